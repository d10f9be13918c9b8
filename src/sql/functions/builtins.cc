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

std::unique_ptr<RowGenerator> make_list_generator(std::vector<Value> values) {
  return std::make_unique<ListGenerator>(std::move(values));
}

std::string format_argument(const FunctionCall& call, std::size_t index) {
  return format_value(call[index], call.function.argument_types[index], call.context);
}

Value cast_argument(const FunctionCall& call) {
  return resolve_cast(call.function.argument_types[0], call.function.result_type,
                      CastContext::explicit_cast)
      .apply(call[0], call.context);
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
