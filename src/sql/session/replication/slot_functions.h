#pragma once

namespace quorate::sql {

class FunctionRegistry;

void register_slot_functions(FunctionRegistry& registry);

}  // namespace quorate::sql
