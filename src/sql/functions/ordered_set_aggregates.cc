#include "sql/functions/ordered_set_aggregates.h"

#include <cmath>
#include <map>

#include "sql/functions/registry.h"
#include "sql/types/comparison.h"
#include "sql/types/interval.h"

namespace quorate::sql {
namespace {

class PercentileAccumulator final : public Accumulator {
 public:
  explicit PercentileAccumulator(bool interpolates) : interpolates_(interpolates) {}

  void add_row(const FunctionCall& call) override {
    if (const auto selected = values_.find(next_index_++); selected != values_.end()) {
      selected->second = call[1];
      heap_size_ += sizeof(Value) + call[1].get_heap_size();
    }
  }
  void set_direct_argument(const Value& fractions, std::size_t row_count) override {
    fractions_ = fractions;
    row_count_ = row_count;
    for (const Value& fraction : fractions.get_kind() == ValueKind::array
                                     ? fractions.get_elements()
                                     : std::span(&fractions, 1)) {
      if (!fraction.is_null() && row_count > 0) {
        const double position = get_position(fraction.get_double());
        values_.try_emplace(static_cast<std::size_t>(position));
        values_.try_emplace(static_cast<std::size_t>(std::ceil(position)));
      }
    }
  }
  [[nodiscard]] Value get_result() const override {
    if (fractions_.get_kind() != ValueKind::array) {
      return find_percentile(fractions_);
    }
    if (row_count_ == 0) {
      return {};
    }
    std::vector<Value> results;
    for (const Value& fraction : fractions_.get_elements()) {
      results.push_back(find_percentile(fraction));
    }
    return Value::from_array(std::move(results), fractions_.list_dimensions());
  }
  [[nodiscard]] std::size_t get_heap_size() const override { return heap_size_; }

 private:
  // A zero-based index into the sorted rows, which may lie between two.
  [[nodiscard]] double get_position(double fraction) const {
    if (std::isnan(fraction) || fraction < 0 || fraction > 1) {
      throw_sql_error(SqlState::numeric_value_out_of_range,
                      "percentile value {:g} is not between 0 and 1", fraction);
    }
    const auto size = static_cast<double>(row_count_);
    return interpolates_ ? fraction * (size - 1) : std::max(std::ceil(fraction * size), 1.0) - 1;
  }

  [[nodiscard]] Value find_percentile(const Value& fraction) const {
    if (fraction.is_null()) {
      return {};
    }
    const double position = get_position(fraction.get_double());
    if (row_count_ == 0) {
      return {};
    }
    const Value& lower = values_.at(static_cast<std::size_t>(position));
    const Value& upper = values_.at(static_cast<std::size_t>(std::ceil(position)));
    const double weight = position - std::floor(position);
    if (weight == 0) {
      return lower;
    }
    if (lower.get_kind() == ValueKind::interval) {
      const Interval distance =
          add_intervals(upper.get_interval(), negate_interval(lower.get_interval()));
      return Value::from_interval(
          add_intervals(multiply_interval(distance, weight), lower.get_interval()));
    }
    return Value::from_double(lower.get_double() +
                              weight * (upper.get_double() - lower.get_double()));
  }

  bool interpolates_;
  Value fractions_;
  std::size_t row_count_ = 0;
  std::size_t next_index_ = 0;
  // By index: only the rows that a fraction selects.
  std::map<std::size_t, Value> values_;
  std::size_t heap_size_ = 0;
};

class ModeAccumulator final : public Accumulator {
 public:
  void add_row(const FunctionCall& call) override {
    if (!are_values_equal(call[0], run_value_)) {
      run_value_ = call[0];
      run_length_ = 0;
    }
    if (++run_length_ > mode_length_) {
      mode_ = run_value_;
      mode_length_ = run_length_;
    }
  }
  [[nodiscard]] Value get_result() const override { return mode_; }

 private:
  Value run_value_;
  std::size_t run_length_ = 0;
  Value mode_;
  std::size_t mode_length_ = 0;
};

template <bool interpolates>
std::unique_ptr<Accumulator> make_percentile(const ResolvedFunction& /*function*/) {
  return std::make_unique<PercentileAccumulator>(interpolates);
}

}  // namespace

void register_ordered_set_aggregates(FunctionRegistry& registry) {
  constexpr FunctionOptions options{.has_direct_argument = true};
  for (const Type fractions : {types::float8, types::float8_array}) {
    registry.add_aggregate("percentile_cont", {fractions, types::float8}, fractions,
                           make_percentile<true>, options);
    registry.add_aggregate(
        "percentile_cont", {fractions, types::interval},
        fractions.is(types::float8) ? types::interval : get_array_type(types::interval),
        make_percentile<true>, options);
    registry.add_aggregate("percentile_disc", {fractions, types::anyelement},
                           fractions.is(types::float8) ? types::anyelement : types::anyarray,
                           make_percentile<false>, options);
  }
  registry.add_aggregate("mode", {types::anyelement}, types::anyelement,
                         [](const ResolvedFunction&) -> std::unique_ptr<Accumulator> {
                           return std::make_unique<ModeAccumulator>();
                         });
}

}  // namespace quorate::sql
