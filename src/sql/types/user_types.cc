#include "sql/types/user_types.h"

#include "sql/types/stack_check.h"

namespace quorate::sql {

RecordShape resolve_record_shape(Type type, const EvaluationContext& context) {
  // Types nest without a limit, and callers recurse over the fields.
  check_stack_space();
  if (!is_composite_type(type) || context.catalog == nullptr) {
    throw_unsupported("input of type record");
  }
  RecordShape shape = context.catalog->find_record_shape(type.oid);
  if (shape == nullptr) {
    throw_sql_error(SqlState::undefined_object, "type with OID {} does not exist", type.oid);
  }
  return shape;
}

void check_domain_constraints(const Value& value, Type type, const EvaluationContext& context) {
  if (type.domain_oid == 0) {
    return;
  }
  if (context.catalog == nullptr) {
    throw_unsupported("a domain in this context");
  }
  if (is_domain_type(type)) {
    context.catalog->check_domain_value(value, type.domain_oid);
  } else if (!value.is_null()) {
    for (const Value& element : value.get_elements()) {
      context.catalog->check_domain_value(element, get_defining_oid(type.domain_oid));
    }
  }
}

}  // namespace quorate::sql
