#include "sql/functions/window_functions.h"

#include "sql/functions/ordered_set_aggregates.h"
#include "sql/functions/registry.h"

namespace quorate::sql {

void register_window_functions(FunctionRegistry& registry) {
  register_ordered_set_aggregates(registry);
  for (const char* name : {"row_number", "rank", "dense_rank"}) {
    registry.add_window_function(name, {}, types::int8);
  }
  for (const char* name : {"percent_rank", "cume_dist"}) {
    registry.add_window_function(name, {}, types::float8);
  }
  registry.add_window_function("ntile", {types::int4}, types::int4);
  for (const char* name : {"lag", "lead"}) {
    registry.add_window_function(name, {types::anyelement}, types::anyelement);
    registry.add_window_function(name, {types::anyelement, types::int4}, types::anyelement);
    registry.add_window_function(name, {types::anycompatible, types::int4, types::anycompatible},
                                 types::anycompatible);
  }
  for (const char* name : {"first_value", "last_value"}) {
    registry.add_window_function(name, {types::anyelement}, types::anyelement);
  }
  registry.add_window_function("nth_value", {types::anyelement, types::int4}, types::anyelement);
}

}  // namespace quorate::sql
