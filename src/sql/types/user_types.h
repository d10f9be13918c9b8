#pragma once

#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

// What the values of composite types and domains need from the catalog.

namespace quorate::sql {

// The fields of a composite type. Throws 0A000 for `record`, and 42704 after the type's removal.
[[nodiscard]] RecordShape resolve_record_shape(Type type, const EvaluationContext& context);

// Throws unless `value`, which may be NULL, satisfies the domain of `type` or of its elements.
void check_domain_constraints(const Value& value, Type type, const EvaluationContext& context);

}  // namespace quorate::sql
