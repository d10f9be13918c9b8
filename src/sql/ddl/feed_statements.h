#pragma once

#include <string_view>

#include "sql/ddl/ddl_context.h"

namespace quorate::sql {

// Empty unless `statement` is about a publication or a subscription.
[[nodiscard]] std::string find_feed_command_tag(const Node& statement);

void run_feed_statement(DdlContext& ddl, const Node& statement);

}  // namespace quorate::sql
