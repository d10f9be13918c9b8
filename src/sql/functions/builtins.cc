#include "sql/functions/builtins.h"

#include <algorithm>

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
  static constexpr std::string_view names[] = {
      "mode", "normalize", "is_normalized", "to_ascii", "convert", "unistr", "timetz", "setweight"};
  return std::ranges::any_of(prefixes, [name](auto prefix) { return name.starts_with(prefix); }) ||
         std::ranges::find(names, name) != std::end(names);
}

std::unique_ptr<RowGenerator> make_list_generator(std::vector<Value> values) {
  return std::make_unique<ListGenerator>(std::move(values));
}

std::string format_argument(const FunctionCall& call, std::size_t index) {
  return format_value(call[index], call.function.argument_types[index], call.context);
}

void check_interrupts(const FunctionCall& call) {
  if (call.context.check_interrupts) {
    call.context.check_interrupts();
  }
}

}  // namespace quorate::sql
