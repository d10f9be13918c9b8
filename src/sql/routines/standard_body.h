#pragma once

// RETURN and BEGIN ATOMIC bodies, which are stored as text but keep the meaning of their creation.

#include <memory>

#include "sql/analysis/bound_names.h"
#include "sql/catalog/routine.h"
#include "sql/routines/program.h"

namespace quorate::sql {

// Qualifies the names of the new body of `routine`, makes its literals independent of the session,
// and sets body_references. Returns the result columns of its last statement, or null.
RecordShape bind_standard_body(Routine& routine, StatementContext& context);

// Precondition: `routine` has body_references.
[[nodiscard]] std::shared_ptr<const BoundNames> load_bound_names(const Routine& routine,
                                                                 const Program& program,
                                                                 StatementContext& context);

}  // namespace quorate::sql
