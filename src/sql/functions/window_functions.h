#pragma once

namespace quorate::sql {

class FunctionRegistry;

// Adds the functions that depend on the executor's row order: row_number, lag, percentile_cont, ...
void register_window_functions(FunctionRegistry& registry);

}  // namespace quorate::sql
