#include "pgwire/bind_message.h"

#include "sql/types/text.h"

namespace quorate::pgwire {
namespace {

void read_formats(FieldReader& fields, auto& formats) {
  formats.resize(fields.read_integer<std::uint16_t>());
  for (sql::ValueFormat& format : formats) {
    const auto code = fields.read_integer<std::int16_t>();
    if (code != 0 && code != 1) {
      sql::throw_sql_error(sql::SqlState::invalid_parameter_value, "unsupported format code: {}",
                           code);
    }
    format = static_cast<sql::ValueFormat>(code);
  }
}

}  // namespace

std::string_view read_name(FieldReader& fields) {
  const std::string_view name = fields.read_string();
  if (name.empty()) {
    return name;
  }
  // Names are quoted in errors and listed in views, which must be valid text.
  sql::validate_utf8(name);
  return sql::truncate_name(name);
}

BindMessage::BindMessage(std::string_view body) {
  FieldReader fields(body);
  const std::string_view portal_name = read_name(fields);
  const std::string_view statement_name = read_name(fields);
  read_formats(fields, parameter_formats_);
  for (auto count = fields.read_integer<std::uint16_t>(); count > 0; --count) {
    const auto size = fields.read_integer<std::int32_t>();
    if (size == -1) {
      parameters_.emplace_back();
    } else {
      parameters_.emplace_back(fields.read_bytes(static_cast<std::uint32_t>(size)));
    }
  }
  read_formats(fields, result_formats_);
  fields.require_end();
  request_ = {portal_name, statement_name, parameter_formats_, parameters_, result_formats_};
}

}  // namespace quorate::pgwire
