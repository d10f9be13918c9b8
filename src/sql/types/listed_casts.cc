#include "sql/types/listed_casts.h"

#include <algorithm>

#include "sql/types/bit_string.h"
#include "sql/types/integer.h"
#include "sql/types/network_address.h"

namespace quorate::sql {
namespace {

using Context = EvaluationContext;
using enum CastContext;

Value cast_to_cidr(const Value& value, const Cast&, const Context&) {
  return NetworkAddress::from_value(value).get_network().to_value();
}

// Unlike the output of an inet, it always has the prefix length.
Value cast_address_to_string(const Value& value, const Cast& cast, const Context&) {
  return Value::from_string(NetworkAddress::from_value(value).format_with_length(),
                            get_descriptor(cast.target_type).value_kind);
}

Value cast_hardware_address(const Value& value, const Cast&, const Context&) {
  return value.get_string().size() == 6 ? convert_to_macaddr8(value) : convert_to_macaddr(value);
}

// Keeps the lowest bits, and extends the sign.
Value cast_integer_to_bits(const Value& value, const Cast& cast, const Context&) {
  const auto bit_count = static_cast<std::size_t>(std::max(cast.target_type.typmod, 1));
  check_value_size(bit_count);
  std::string digits(bit_count, value.get_integer() < 0 ? '1' : '0');
  for (std::size_t index = 0; index < std::min<std::size_t>(bit_count, 64); ++index) {
    digits[bit_count - 1 - index] = ((value.get_integer() >> index) & 1) != 0 ? '1' : '0';
  }
  return make_bit_string(digits);
}

template <typename Integer>
Value cast_bits_to_integer(const Value& value, const Cast& cast, const Context&) {
  if (get_bit_count(value) > 8 * sizeof(Integer)) {
    throw_integer_out_of_range(cast.target_type);
  }
  std::uint64_t bits = 0;
  for (const char digit : get_bit_digits(value)) {
    bits = 2 * bits + (digit == '1' ? 1 : 0);
  }
  return Value::from_integer(static_cast<Integer>(bits));
}

constexpr ListedCast listed_casts[] = {
    {types::cidr, types::inet, implicit},
    {types::inet, types::cidr, assignment, cast_to_cidr},
    {types::inet, types::text, assignment, cast_address_to_string},
    {types::inet, types::varchar, assignment, cast_address_to_string},
    {types::inet, types::bpchar, assignment, cast_address_to_string},
    {types::inet, types::citext, assignment, cast_address_to_string},
    {types::macaddr, types::macaddr8, implicit, cast_hardware_address},
    {types::macaddr8, types::macaddr, implicit, cast_hardware_address},
    {types::bit, types::varbit, implicit},
    {types::varbit, types::bit, implicit},
    {types::int4, types::bit, explicit_cast, cast_integer_to_bits},
    {types::int8, types::bit, explicit_cast, cast_integer_to_bits},
    {types::bit, types::int4, explicit_cast, cast_bits_to_integer<std::int32_t>},
    {types::bit, types::int8, explicit_cast, cast_bits_to_integer<std::int64_t>},
    {types::regproc, types::regprocedure, implicit},
    {types::regprocedure, types::regproc, implicit},
    {types::regoper, types::regoperator, implicit},
    {types::regoperator, types::regoper, implicit},
};

}  // namespace

const ListedCast* find_listed_cast(Type source_type, Type target_type) {
  const ListedCast* cast = std::ranges::find_if(listed_casts, [&](const ListedCast& candidate) {
    return candidate.source_type.is(source_type) && candidate.target_type.is(target_type);
  });
  return cast != std::end(listed_casts) ? cast : nullptr;
}

}  // namespace quorate::sql
