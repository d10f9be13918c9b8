// NORMALIZE(...) and IS NORMALIZED.

#include <unicode/bytestream.h>
#include <unicode/normalizer2.h>

#include "sql/functions/text_search/registration.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

Value normalize_text(const FunctionCall& call) {
  const std::string form =
      call.get_argument_count() > 1 ? convert_to_lower_case(call.get_string(1)) : "nfc";
  if (form != "nfc" && form != "nfd" && form != "nfkc" && form != "nfkd") {
    throw_sql_error(SqlState::invalid_parameter_value, "invalid normalization form: {}",
                    call.get_string(1));
  }
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2* normalizer = icu::Normalizer2::getInstance(
      nullptr, form.size() == 4 ? "nfkc" : "nfc",
      form.ends_with('c') ? UNORM2_COMPOSE : UNORM2_DECOMPOSE, status);
  std::string result;
  icu::StringByteSink<std::string> sink(&result);
  // ICU cannot be interrupted, and sorts a run of combining marks in quadratic time.
  constexpr std::size_t chunk_size = 8192;
  for (std::string_view rest = call.get_string(0); !rest.empty();) {
    std::size_t end = truncate_text(rest, chunk_size).size();
    while (U_SUCCESS(status) != 0 && end < rest.size() && end <= 2 * chunk_size &&
           normalizer->hasBoundaryBefore(
               static_cast<UChar32>(decode_code_point(rest.substr(end)))) == 0) {
      end += get_character_size(rest[end]);
    }
    if (end > 2 * chunk_size) {
      throw_sql_error(SqlState::program_limit_exceeded,
                      "cannot normalize over {} bytes of consecutive combining marks", chunk_size);
    }
    if (U_SUCCESS(status) != 0) {
      normalizer->normalizeUTF8(0, rest.substr(0, end), sink, nullptr, status);
    }
    if (U_FAILURE(status) != 0) {
      throw_sql_error(SqlState::out_of_memory, "normalization failed: {}", u_errorName(status));
    }
    rest.remove_prefix(end);
    check_value_size(result.size());
  }
  return Value::from_string(result);
}

}  // namespace

void register_normalization_functions(FunctionRegistry& registry) {
  constexpr FunctionOptions options{.optional_parameter_count = 1, .uses_text_libraries = true};
  registry.add_function("normalize", {types::text, types::text}, types::text, normalize_text,
                        options);
  registry.add_function(
      "is_normalized", {types::text, types::text}, types::boolean,
      [](const FunctionCall& call) {
        return Value::from_bool(normalize_text(call).get_string() == call.get_string(0));
      },
      options);
}

}  // namespace quorate::sql
