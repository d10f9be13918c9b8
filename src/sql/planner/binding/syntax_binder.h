#pragma once

#include "sql/planner/binding/type_coercer.h"

namespace quorate::sql {

struct BinderSet;

// The base of the classes that each bind one part of the grammar. They call one another as the
// grammar nests. All methods throw SqlError, after which the binders are unusable.
class SyntaxBinder {
 public:
  SyntaxBinder(BindingContext& context, TypeCoercer& type_coercer, BinderSet& binder_set)
      : binding_context(context), coercer(type_coercer), binders(binder_set) {}

 protected:
  BindingContext& binding_context;
  TypeCoercer& coercer;
  BinderSet& binders;
};

}  // namespace quorate::sql
