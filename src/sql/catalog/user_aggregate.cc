#include "sql/catalog/user_aggregate.h"

#include <algorithm>

#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/functions/overload_resolution.h"
#include "sql/functions/postgresql_functions.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

class UserAccumulator final : public Accumulator {
 public:
  explicit UserAccumulator(const ResolvedFunction& function) : function_(function) {}

  void add_row(const FunctionCall& call) override {
    initialize_state(call.context);
    if (transition_.definition->options.is_strict) {
      if (std::ranges::any_of(call.arguments, &Value::is_null)) {
        return;
      }
      if (std::exchange(awaits_first_value_, false)) {
        arguments_[0] = call[0];
        return;
      }
    }
    std::ranges::copy(call.arguments, arguments_.begin() + 1);
    arguments_[0] = call_function(transition_);
    std::fill(arguments_.begin() + 1, arguments_.end(), Value());
  }

  [[nodiscard]] Value get_result() const override {
    if (context_ == nullptr) {
      UserAccumulator empty(function_);
      empty.initialize_state(*EvaluationScope::find_context());
      return empty.get_result();
    }
    return final_.definition != nullptr ? call_function(final_) : arguments_[0];
  }

  [[nodiscard]] std::size_t get_heap_size() const override {
    return context_ != nullptr ? 2 * sizeof(*this) + arguments_[0].get_heap_size() : 0;
  }

 private:
  void initialize_state(const EvaluationContext& evaluation) {
    if (context_ != nullptr) {
      return;
    }
    StatementContext& context = evaluation.get_service<SchemaSession>().get_context();
    const Routine& routine = context.catalog->resolve_routine(function_.definition->routine_oid);
    require_privilege(*context.catalog, context.role_oid, routine);
    const AggregateDefinition& aggregate = routine.aggregate.value();
    std::vector<Type> types = function_.argument_types;
    const FunctionDefinition state_signature{
        .parameter_types = function_.definition->parameter_types,
        .result_type = aggregate.state_type};
    types.insert(types.begin(), instantiate_function(state_signature, types).result_type);
    transition_ = bind_function(aggregate.transition_oid, types, context);
    if (aggregate.final_oid != 0) {
      final_ = bind_function(
          aggregate.final_oid,
          std::span(types).first(aggregate.has_final_arguments ? types.size() : 1), context);
    }
    transition_.authorizing_role_oid = final_.authorizing_role_oid = routine.access.owner;
    arguments_.resize(types.size());
    awaits_first_value_ = !aggregate.initial_state;
    if (aggregate.initial_state) {
      arguments_[0] = parse_text_value(*aggregate.initial_state, types[0], evaluation);
    }
    context_ = &context;
  }

  // The result has the collation and the locale of the aggregate's call.
  [[nodiscard]] ResolvedFunction bind_function(Oid oid, std::span<const Type> argument_types,
                                               const StatementContext& context) const {
    const bool is_routine = oid >= first_user_oid && postgresql::find_function(oid) == nullptr;
    ResolvedFunction function =
        is_routine ? instantiate_routine(context.catalog->resolve_routine(oid), argument_types)
                   : instantiate_function(
                         *find_implementation(*context.functions, *postgresql::find_function(oid)),
                         argument_types);
    function.locale = function_.locale;
    const CollationId collation =
        function_.collation ? function_.collation : function_.locale.default_collation;
    for (Type& type : function.argument_types) {
      if (!is_collatable_type(type)) {
        continue;
      }
      if (is_routine) {
        function.collation = type.collation = function_.collation;
      } else if (collation.has_unicode_rules()) {
        function.collation = collation;
      }
    }
    return function;
  }

  [[nodiscard]] Value call_function(const ResolvedFunction& function) const {
    const auto arguments = std::span(arguments_).first(function.argument_types.size());
    return function.definition->options.is_strict && std::ranges::any_of(arguments, &Value::is_null)
               ? Value()
               : function.definition->scalar_function({arguments, function, *context_->evaluation});
  }

  const ResolvedFunction& function_;
  // Null before the first row.
  StatementContext* context_ = nullptr;
  ResolvedFunction transition_;
  ResolvedFunction final_;
  // The state, then one per argument.
  std::vector<Value> arguments_;
  // A strict transition function without an initial state starts with the first value.
  bool awaits_first_value_ = false;
};

}  // namespace

std::unique_ptr<Accumulator> make_user_accumulator(const ResolvedFunction& function) {
  return std::make_unique<UserAccumulator>(function);
}

}  // namespace quorate::sql
