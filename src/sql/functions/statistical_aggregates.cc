// Variance, standard deviation, covariance and regression.

#include <cmath>

#include "sql/functions/builtins.h"
#include "sql/functions/numeric_math.h"
#include "sql/types/big_decimal.h"
#include "sql/types/floating_point.h"
#include "sql/types/numeric.h"

namespace quorate::sql {
namespace {

template <bool is_sample, bool takes_root>
class ExactVarianceAccumulator final : public Accumulator {
 public:
  void add_row(const FunctionCall& call) override {
    const Value value =
        call[0].get_kind() == ValueKind::integer ? make_numeric(call.get_integer(0)) : call[0];
    ++row_count_;
    sum_ = add_numerics(sum_, value);
    if (has_inexact_square(value)) {
      sum_of_long_squares_ += compute_long_square(value);
    } else {
      sum_of_squares_ = add_numerics(sum_of_squares_, multiply_numerics(value, value));
    }
  }

  [[nodiscard]] Value get_result() const override {
    if (row_count_ <= (is_sample ? 1 : 0)) {
      return {};
    }
    Value numerator = compute_numerator();
    if (get_numeric_sign(numerator) <= 0) {
      return is_nan_numeric(numerator) ? numerator : make_numeric(0);
    }
    Value variance = divide_numerics(
        numerator, make_numeric(Int128{row_count_} * (row_count_ - (is_sample ? 1 : 0))));
    return takes_root ? compute_square_root_to_scale(variance, get_numeric_scale(variance))
                      : variance;
  }

 private:
  static constexpr int long_scale = 2 * max_numeric_scale;

  static bool has_inexact_square(const Value& value) {
    return is_finite_numeric(value) && 2 * get_numeric_scale(value) > max_numeric_scale;
  }

  // The coefficient at long_scale.
  static BigInteger compute_long_square(const Value& value) {
    const BigDecimal number = convert_to_big_decimal(value);
    return rescale_coefficient({number.coefficient * number.coefficient, 2 * number.scale},
                               long_scale);
  }

  [[nodiscard]] Value compute_numerator() const {
    if (!has_inexact_square(sum_)) {
      return subtract_numerics(multiply_numerics(make_numeric(row_count_), sum_of_squares_),
                               multiply_numerics(sum_, sum_));
    }
    const BigInteger sum_of_squares =
        sum_of_long_squares_ +
        rescale_coefficient(convert_to_big_decimal(sum_of_squares_), long_scale);
    const BigDecimal numerator{row_count_ * sum_of_squares - compute_long_square(sum_), long_scale};
    // Truncation leaves the rounding of the shorter quotient unchanged.
    return make_numeric_from_big_decimal(
        {rescale_coefficient(numerator, max_numeric_scale, RoundingMode::toward_zero),
         max_numeric_scale});
  }

  std::int64_t row_count_ = 0;
  Value sum_ = make_numeric(0);
  Value sum_of_squares_ = make_numeric(0);
  BigInteger sum_of_long_squares_;
};

// Sums of squared deviations from the mean, updated by the Youngs-Cramer recurrence.
struct Moments {
  double count = 0;
  double sum_x = 0;
  double sum_y = 0;
  double sum_xx = 0;
  double sum_yy = 0;
  double sum_xy = 0;
};

using MomentFunction = std::optional<double> (*)(const Moments& moments);

// The arguments are (y, x); a single argument serves as both.
template <MomentFunction compute_result>
class MomentAccumulator final : public Accumulator {
 public:
  void add_row(const FunctionCall& call) override {
    const double y = call.get_double(0);
    const double x = call.arguments.back().get_double();
    const bool are_inputs_finite = std::isfinite(x) && std::isfinite(y) &&
                                   std::isfinite(moments_.sum_x) && std::isfinite(moments_.sum_y);
    const double previous_count = moments_.count++;
    moments_.sum_x += x;
    moments_.sum_y += y;
    // These are 0 for a finite first row, and NaN for any row that is not finite.
    const double deviation_x = x * moments_.count - moments_.sum_x;
    const double deviation_y = y * moments_.count - moments_.sum_y;
    const double divisor = moments_.count * std::max(previous_count, 1.0);
    // The two forms round differently; this choice reproduces PostgreSQL's last digit.
    const auto scale_product = [&](double product) {
      return call.get_argument_count() == 1 ? product / divisor : product * (1 / divisor);
    };
    moments_.sum_xx += scale_product(deviation_x * deviation_x);
    moments_.sum_yy += scale_product(deviation_y * deviation_y);
    moments_.sum_xy += scale_product(deviation_x * deviation_y);
    for (double* sum : {&moments_.sum_xx, &moments_.sum_yy, &moments_.sum_xy}) {
      if (std::isinf(*sum)) {
        if (are_inputs_finite) {
          throw_float_overflow();
        }
        *sum = NAN;
      }
    }
  }

  [[nodiscard]] Value get_result() const override {
    const std::optional<double> result =
        moments_.count > 0 ? compute_result(moments_) : std::nullopt;
    return result ? Value::from_double(*result) : Value();
  }

 private:
  Moments moments_;
};

template <bool is_sample, bool takes_root>
std::optional<double> compute_covariance(const Moments& moments) {
  const double divisor = moments.count - (is_sample ? 1 : 0);
  if (divisor == 0) {
    return std::nullopt;
  }
  return takes_root ? std::sqrt(moments.sum_xy / divisor) : moments.sum_xy / divisor;
}

std::optional<double> compute_correlation(const Moments& moments) {
  if (moments.sum_xx == 0 || moments.sum_yy == 0) {
    return std::nullopt;
  }
  return moments.sum_xy / std::sqrt(moments.sum_xx * moments.sum_yy);
}

std::optional<double> compute_slope(const Moments& moments) {
  return moments.sum_xx == 0 ? std::nullopt : std::optional(moments.sum_xy / moments.sum_xx);
}

std::optional<double> compute_intercept(const Moments& moments) {
  if (moments.sum_xx == 0) {
    return std::nullopt;
  }
  return (moments.sum_y - moments.sum_x * moments.sum_xy / moments.sum_xx) / moments.count;
}

std::optional<double> compute_determination(const Moments& moments) {
  if (moments.sum_xx == 0) {
    return std::nullopt;
  }
  return moments.sum_yy == 0 ? 1
                             : moments.sum_xy * moments.sum_xy / (moments.sum_xx * moments.sum_yy);
}

template <double Moments::* sum, bool is_averaged>
std::optional<double> get_moment(const Moments& moments) {
  return is_averaged ? moments.*sum / moments.count : moments.*sum;
}

template <MomentFunction compute_result>
constexpr AccumulatorFactory make_moments = make_accumulator<MomentAccumulator<compute_result>>;

template <bool is_sample, bool takes_root>
void add_variance(FunctionRegistry& registry, const char* name) {
  for (const Type type : {types::int2, types::int4, types::int8, types::numeric}) {
    registry.add_aggregate(name, {type}, types::numeric,
                           make_accumulator<ExactVarianceAccumulator<is_sample, takes_root>>);
  }
  for (const Type type : float_types) {
    registry.add_aggregate(name, {type}, types::float8,
                           make_moments<compute_covariance<is_sample, takes_root>>);
  }
}

}  // namespace

void register_statistical_aggregates(FunctionRegistry& registry) {
  add_variance<true, false>(registry, "variance");
  add_variance<true, false>(registry, "var_samp");
  add_variance<false, false>(registry, "var_pop");
  add_variance<true, true>(registry, "stddev");
  add_variance<true, true>(registry, "stddev_samp");
  add_variance<false, true>(registry, "stddev_pop");
  const std::pair<const char*, AccumulatorFactory> binary_aggregates[] = {
      {"covar_samp", make_moments<compute_covariance<true, false>>},
      {"covar_pop", make_moments<compute_covariance<false, false>>},
      {"corr", make_moments<compute_correlation>},
      {"regr_r2", make_moments<compute_determination>},
      {"regr_avgx", make_moments<get_moment<&Moments::sum_x, true>>},
      {"regr_avgy", make_moments<get_moment<&Moments::sum_y, true>>},
      {"regr_sxx", make_moments<get_moment<&Moments::sum_xx, false>>},
      {"regr_syy", make_moments<get_moment<&Moments::sum_yy, false>>},
      {"regr_sxy", make_moments<get_moment<&Moments::sum_xy, false>>},
      {"regr_slope", make_moments<compute_slope>},
      {"regr_intercept", make_moments<compute_intercept>}};
  for (const auto& [name, factory] : binary_aggregates) {
    registry.add_aggregate(name, {types::float8, types::float8}, types::float8, factory);
  }
}

}  // namespace quorate::sql
