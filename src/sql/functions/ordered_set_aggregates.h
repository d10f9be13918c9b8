#pragma once

namespace quorate::sql {

class FunctionRegistry;

// Adds percentile_cont, percentile_disc and mode. The binder passes the WITHIN GROUP expression as
// their last argument, and the executor delivers the rows in its order.
void register_ordered_set_aggregates(FunctionRegistry& registry);

}  // namespace quorate::sql
