// The operators and functions of pg_lsn.

#include <charconv>

#include "sql/functions/builtins.h"
#include "sql/types/log_position.h"
#include "sql/types/numeric.h"

namespace quorate::sql {
namespace {

using Call = FunctionCall;

// Argument `index` is a pg_lsn or a numeric.
Value get_number(const Call& call, std::size_t index) {
  return call[index].get_kind() == ValueKind::numeric ? call[index]
                                                      : make_numeric(get_log_position(call[index]));
}

Value convert_to_position(const Value& number) {
  if (!is_finite_numeric(number)) {
    throw_unsupported("converting NaN or infinity to pg_lsn");
  }
  std::string digits;
  append_numeric(digits, round_numeric(number, 0));
  std::uint64_t position = 0;
  if (std::from_chars(digits.data(), digits.data() + digits.size(), position).ec != std::errc()) {
    throw_sql_error(SqlState::invalid_parameter_value, "pg_lsn out of range");
  }
  return make_log_position(position);
}

Value add_byte_count(const Call& call) {
  return convert_to_position(add_numerics(get_number(call, 0), get_number(call, 1)));
}

Value get_difference(const Call& call) {
  return subtract_numerics(get_number(call, 0), get_number(call, 1));
}

}  // namespace

void register_log_position_functions(FunctionRegistry& registry) {
  using types::numeric, types::pg_lsn;
  add_comparison_operators(registry, pg_lsn);
  add_extremum_aggregates(registry, pg_lsn);
  registry.add_operator("+", {pg_lsn, numeric}, pg_lsn, add_byte_count);
  registry.add_operator("+", {numeric, pg_lsn}, pg_lsn, add_byte_count);
  registry.add_operator("-", {pg_lsn, numeric}, pg_lsn,
                        [](const Call& call) { return convert_to_position(get_difference(call)); });
  registry.add_operator("-", {pg_lsn, pg_lsn}, numeric, get_difference);
  registry.add_function("pg_wal_lsn_diff", {pg_lsn, pg_lsn}, numeric, get_difference);
}

}  // namespace quorate::sql
