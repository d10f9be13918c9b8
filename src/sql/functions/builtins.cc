#include "sql/functions/builtins.h"

#include <algorithm>
#include <cstring>

#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

class ListGenerator final : public RowGenerator {
 public:
  explicit ListGenerator(std::vector<Value> values) : values_(std::move(values)) {}

  bool generate_row(std::span<Value> row) override {
    if (next_index_ == values_.size()) {
      return false;
    }
    for (Value& slot : row) {
      slot = std::move(values_[next_index_++]);
    }
    return true;
  }

 private:
  std::vector<Value> values_;
  std::size_t next_index_ = 0;
};

}  // namespace

bool is_unimplemented_function(std::string_view name) {
  static constexpr std::string_view prefixes[] = {"json_",
                                                  "jsonb_",
                                                  "pg_",
                                                  "lo_",
                                                  "ts_",
                                                  "to_ts",
                                                  "txid_",
                                                  "xml",
                                                  "xpath",
                                                  "inet_",
                                                  "range_",
                                                  "regr_",
                                                  "regexp_",
                                                  "percentile_",
                                                  "int4range",
                                                  "int8range",
                                                  "numrange",
                                                  "daterange",
                                                  "tsrange",
                                                  "tstzrange",
                                                  "plainto_tsquery",
                                                  "websearch_to_tsquery"};
  static constexpr std::string_view names =
      " abbrev acosd area array_to_tsvector asind atan2d atand bit_count bound_box broadcast "
      "cash_words center convert cosd cotd current_query datemultirange diagonal diameter "
      "family getdatabaseencoding has_column_privilege has_database_privilege "
      "has_foreign_data_wrapper_privilege has_function_privilege has_language_privilege "
      "has_parameter_privilege has_server_privilege has_tablespace_privilege has_type_privilege "
      "hashtext hashtextextended height host hostmask int4multirange int8multirange "
      "is_normalized isclosed isempty isopen line lower_inc lower_inf lseg makeaclitem masklen "
      "multirange netmask network normalize npoints nummultirange numnode oidvectortypes "
      "parse_ident pclose phraseto_tsquery point popen query_to_xml querytree radius "
      "row_security_active set_masklen setweight sind slope strip table_to_xml tand timeofday "
      "timetz to_ascii to_number tsmultirange tstzmultirange unistr upper_inc upper_inf width ";
  return std::ranges::any_of(prefixes, [name](auto prefix) { return name.starts_with(prefix); }) ||
         (name.find(' ') == std::string_view::npos &&
          names.find(" " + std::string(name) + " ") != std::string_view::npos);
}

std::unique_ptr<RowGenerator> make_list_generator(std::vector<Value> values) {
  return std::make_unique<ListGenerator>(std::move(values));
}

std::string format_argument(const FunctionCall& call, std::size_t index) {
  return format_value(call[index], call.function.argument_types[index], call.context);
}

Value cast_argument_to_text(const FunctionCall& call, std::size_t index) {
  return resolve_cast(call.function.argument_types[index], types::text, CastContext::explicit_cast)
      .apply(call[index], call.context);
}

const TimeZone& get_zone_for_type(const FunctionCall& call, Type type) {
  static const TimeZone utc;
  return type.is(types::timestamptz) ? call.context.get_settings().time_zone : utc;
}

TimeZone get_zone_argument(const FunctionCall& call, std::size_t index) {
  // Rows usually repeat one name.
  thread_local std::string cached_name;
  thread_local std::optional<TimeZone> zone;
  if (!zone || cached_name != call.get_string(index)) {
    zone = TimeZone::find_by_name(call.get_string(index));
    cached_name = zone ? call.get_string(index) : "";
  }
  if (!zone) {
    throw_sql_error(SqlState::invalid_parameter_value, "time zone \"{}\" not recognized",
                    call.get_string(index));
  }
  TimeZone result = *zone;
  if (call.context.pin_zone_rules) {
    call.context.pin_zone_rules(result);
  }
  return result;
}

void check_interrupts(const FunctionCall& call) {
  if (call.context.check_interrupts) {
    call.context.check_interrupts();
  }
}

}  // namespace quorate::sql
