#pragma once

#include <memory>
#include <span>
#include <vector>

#include <boost/smart_ptr/local_shared_ptr.hpp>

#include "sql/expression/expression.h"
#include "sql/planner/plan.h"
#include "sql/routines/program.h"
#include "sql/routines/resolution_stamp.h"

namespace quorate::sql {

// The variables that a fragment may read.
struct VariableSet {
  std::span<const Type> types;
  std::span<const Value> values;
  NameConflict name_conflict = NameConflict::error;
  // May be null.
  const decltype(StatementVariables::tables)* tables = nullptr;
  std::shared_ptr<const BoundNames> bound_names;
};

// An SqlFragment that is resolved for the types of its variables. It stays on one thread.
struct PreparedFragment {
  // A row variable whose fields the fragment may select by position.
  struct ShapeDependency {
    VariableIndex variable = 0;
    RecordShape shape;
    // NULL has this shape too.
    bool accepts_null = false;
  };

  // With `allows_expression`, a SELECT of one plain value gets no plan. Throws SqlError.
  PreparedFragment(const SqlFragment& fragment, const VariableSet& variable_set,
                   bool allows_expression, StatementContext& context);

  // Sets only `variables`, in which the index of a parameter is that of its variable.
  PreparedFragment(const SqlFragment& fragment, const VariableSet& variable_set,
                   StatementContext& context);

  [[nodiscard]] bool try_reuse(std::span<const Value> values, StatementContext& context) {
    return (shapes.empty() || have_same_shapes(values)) && stamp.try_reuse(context);
  }
  [[nodiscard]] bool have_same_shapes(std::span<const Value> values);
  // Returns `plan`, or an equivalent one without the indexes that the innermost view lacks.
  [[nodiscard]] std::shared_ptr<const Plan> select_plan_for_view(StatementContext& context);

  ResolutionStamp stamp;
  std::vector<ShapeDependency> shapes;
  // At most one of these is set. The parameters of the expression are all the variables.
  ExpressionPtr expression;
  std::shared_ptr<const Plan> plan;
  // Without `expression`, these two have an element for each parameter.
  std::vector<VariableIndex> parameter_variables;
  std::vector<Type> parameter_types;
  std::shared_ptr<const StatementVariables> variables;
  // Null unless it returns rows.
  RecordShape columns;
  // The latest conversion of its value.
  std::optional<Cast> cast;

 private:
  void bind_variables(const SqlFragment& fragment, const VariableSet& variable_set,
                      bool passes_all_variables, StatementContext& context);
  void try_lower_expression(const SqlFragment& fragment, StatementContext& context);

  // That of `plan`.
  ParsedStatement parsed_;
  // The latest other result of select_plan_for_view(), and the indexes that it avoids.
  std::shared_ptr<const Plan> view_plan_;
  std::vector<StorageId> avoided_storage_ids_;
};

using PreparedPointer = boost::local_shared_ptr<PreparedFragment>;

[[nodiscard]] RecordShape make_result_shape(const Plan& plan);

}  // namespace quorate::sql
