#include "sql/types/transaction_id.h"

#include <absl/strings/numbers.h>

#include "sql/types/binary_fields.h"
#include "sql/types/text.h"

namespace quorate::sql {

Value make_transaction_id(std::uint64_t id) {
  std::string bytes;
  write_integer<std::uint64_t>(bytes, id);
  return Value::from_string(bytes);
}

std::uint64_t get_transaction_id(const Value& value) {
  std::string_view bytes = value.get_string();
  return read_integer<std::uint64_t>(bytes);
}

constexpr TextFormat text_formats::transaction_id{
    [](std::string_view text, Type, const EvaluationContext&) {
      std::uint64_t id = 0;
      if (!absl::SimpleAtoi({text.data(), text.size()}, &id)) {
        throw_invalid_input("xid8", text);
      }
      return make_transaction_id(id);
    },
    [](std::string& output, const Value& value, Type, const EvaluationContext&) {
      output += std::to_string(get_transaction_id(value));
    }};

}  // namespace quorate::sql
