#pragma once

// What a function, operator or aggregate is, before and after overload resolution.

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/cast.h"
#include "sql/types/evaluation_context.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace quorate::sql {

struct ResolvedFunction;

struct FunctionCall {
  // Already converted to function.argument_types. Variadic arguments are passed one by one.
  std::span<const Value> arguments;
  const ResolvedFunction& function;
  EvaluationContext& context;

  [[nodiscard]] const Value& operator[](std::size_t index) const { return arguments[index]; }
  [[nodiscard]] std::size_t get_argument_count() const { return arguments.size(); }
  [[nodiscard]] bool get_bool(std::size_t index) const { return arguments[index].get_bool(); }
  [[nodiscard]] std::int64_t get_integer(std::size_t index) const {
    return arguments[index].get_integer();
  }
  [[nodiscard]] double get_double(std::size_t index) const { return arguments[index].get_double(); }
  [[nodiscard]] std::string_view get_string(std::size_t index) const {
    return arguments[index].get_string();
  }
};

// The state of one aggregate over one group. The executor applies DISTINCT, ORDER BY and FILTER,
// and skips rows with a NULL argument if the aggregate is strict.
class Accumulator {
 public:
  virtual ~Accumulator() = default;
  virtual void add_row(const FunctionCall& call) = 0;
  // Undoes add_row() for a sliding window frame. Returns false, changing nothing, if it cannot.
  virtual bool remove_row(const FunctionCall& /*call*/) { return false; }
  // Called once before the `row_count` rows, even if there are none, if
  // FunctionOptions::has_direct_argument.
  virtual void set_direct_argument(const Value& /*argument*/, std::size_t /*row_count*/) {}
  // The state in a form that add_partial_state() accepts. Nullopt, also before the first row, if
  // that would not give exactly the result of adding the rows one by one.
  [[nodiscard]] virtual std::optional<Value> get_partial_state() const { return std::nullopt; }
  // Adds the next `row_count` rows, at least one. The only argument of `call` is their state.
  virtual void add_partial_state(const FunctionCall& /*call*/, std::int64_t /*row_count*/) {}
  // May be called between rows, as window frames need.
  [[nodiscard]] virtual Value get_result() const = 0;
  // Bytes that grow with the input, for memory accounting.
  [[nodiscard]] virtual std::size_t get_heap_size() const { return 0; }
};

// The rows of one call of a set-returning function. It keeps copies of the arguments it needs.
class RowGenerator {
 public:
  virtual ~RowGenerator() = default;
  // `row` has one slot per ResolvedFunction::output_columns. Returns false at the end.
  virtual bool generate_row(std::span<Value> row) = 0;
};

using ScalarFunction = Value (*)(const FunctionCall& call);
using AccumulatorFactory = std::unique_ptr<Accumulator> (*)(const ResolvedFunction& function);
using GeneratorFactory = std::unique_ptr<RowGenerator> (*)(const FunctionCall& call);

// The executor implements window functions; the registry only resolves their signatures.
enum class FunctionKind : std::uint8_t { scalar, aggregate, set_returning, window };

enum class Comparison : std::uint8_t {
  equal,
  not_equal,
  less,
  less_or_equal,
  greater,
  greater_or_equal,
};

struct FunctionOptions {
  Volatility volatility = Volatility::immutable;
  // A strict function is not called with a NULL argument: the result is NULL, or no rows.
  bool is_strict = true;
  // The last parameter type repeats one or more times.
  bool is_variadic = false;
  // This many trailing parameters may be omitted; the implementation checks the argument count.
  std::uint8_t optional_parameter_count = 0;
  // An ordered-set aggregate whose first argument is the same for a whole group.
  bool has_direct_argument = false;
  // A volatile function changes only SessionVariables, or records its other effects. Otherwise a
  // call has Effect::undeclared, and nothing that contains it runs again.
  bool records_effects = false;
  // The result can change with the version of ICU or Snowball, whatever its collation is.
  bool uses_text_libraries = false;
};

// Those of the built-in volatile functions.
inline constexpr FunctionOptions volatile_options{.volatility = Volatility::volatile_call,
                                                  .records_effects = true};

struct FunctionDefinition {
  std::string name;
  FunctionKind kind = FunctionKind::scalar;
  std::vector<Type> parameter_types;
  // types::record for a set-returning function with several columns.
  Type result_type;
  FunctionOptions options;
  ScalarFunction scalar_function = nullptr;
  AccumulatorFactory make_accumulator = nullptr;
  GeneratorFactory make_generator = nullptr;
  // Set-returning functions only. A single column with an empty name takes the alias or `name`.
  std::vector<RecordField> output_columns;
  // Set if the operator is exactly this test on compare_values() of its converted arguments. It can
  // then be inlined, hashed, or turned into an index range with append_key().
  std::optional<Comparison> comparison;
  // For calls in named notation; empty if the parameters have no names.
  std::vector<std::string> parameter_names;
  // Resolution rejects an array argument whose elements have no ordering, such as json[].
  bool requires_comparable_elements = false;
  // Earlier releases lack it, so no stored definition may call it below this version.
  ClusterVersion min_cluster_version = ClusterVersion::v1;
  // The text form of the values of the optional parameters, for a call in named notation that omits
  // one before its last argument. Empty if the parameters have no names.
  std::vector<std::string> default_literals;
  // Nonzero for a user's function or procedure.
  Oid routine_oid = 0;
};

// See sql/functions/volatile_results.h.
class VolatileCallHandler {
 public:
  virtual ~VolatileCallHandler() = default;
  virtual Value call_function(const FunctionCall& call) = 0;

  // Whether the routines of its statement may be replayed.
  bool permits_routines = false;
};

// Immutable; a plan stores it by value.
struct ResolvedFunction {
  // Owned by the registry.
  const FunctionDefinition* definition = nullptr;
  // One per argument, with polymorphic types replaced. Analysis converts each argument with an
  // implicit cast, and infers an untyped parameter's type from it. An argument for "any" keeps its
  // own type, which may be types::unknown.
  std::vector<Type> argument_types;
  Type result_type;
  std::vector<RecordField> output_columns;

  // The overload that resolution chose. `definition` differs from it only if every call must fail.
  const FunctionDefinition* overload = nullptr;
  // Keeps the definition of a user's routine, which is not in the registry.
  std::shared_ptr<const FunctionDefinition> owned_definition;
  // Lowering assigns these two: the collation of the arguments, and the database's locale.
  CollationId collation;
  DatabaseLocale locale;
  // If nonzero, this role needs EXECUTE on a routine instead of its caller.
  Oid authorizing_role_oid = 0;

  // Calls a scalar function or operator, applying strictness.
  [[nodiscard]] Value evaluate(std::span<const Value> arguments, EvaluationContext& context) const {
    for (const Value& argument : arguments) {
      if (argument.is_null() && definition->options.is_strict) {
        return {};
      }
      // One row can make any number of calls, whose small results cause no check.
      if (argument.get_heap_size() >= EvaluationScope::large_value_size) [[unlikely]] {
        EvaluationScope::check_interrupts();
      }
    }
    const FunctionCall call{arguments, *this, context};
    if (definition->options.volatility == Volatility::volatile_call) [[unlikely]] {
      if (!definition->options.records_effects && context.record_effect) {
        context.record_effect(Effect::undeclared);
      }
      // A replay runs a routine again, and answers the calls within it.
      if (context.volatile_call_handler != nullptr && definition->routine_oid == 0) {
        return context.volatile_call_handler->call_function(call);
      }
    }
    return definition->scalar_function(call);
  }
};

}  // namespace quorate::sql
