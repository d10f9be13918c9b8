#pragma once

#include <string>

#include "sql/parser/nodes.h"
#include "sql/session/session.h"

namespace quorate::sql {

class FunctionRegistry;

// Runs LISTEN, UNLISTEN or NOTIFY, and returns the command tag.
std::string run_notification_command(Session::State& session, const Node& command);

void register_notification_functions(FunctionRegistry& registry);

}  // namespace quorate::sql
