// The value of an enum is only a sort key, which a rollback of ADD VALUE frees for another label.
// A rollback also frees the OID of a type, which a type with another representation may then take.

#include <algorithm>

#include "sql/context/value_log.h"
#include "sql/routines/activation.h"

namespace quorate::sql {
namespace {

void reject_undone_type(Type type, const Catalog& catalog) {
  const Oid oid = type.get_declared_oid();
  if (oid < first_user_oid) {
    return;
  }
  // The OID of a dropped type stays in use.
  if (const std::optional<Type> current = catalog.find_type(oid);
      current ? !current->is(type) || current->descriptor_oid != type.descriptor_oid ||
                    current->domain_oid != type.domain_oid
              : oid >= catalog.get_header().next_oid) {
    throw_sql_error(SqlState::unsafe_new_enum_value_usage,
                    "unsafe use of a value of the type with OID {}, which has been rolled back",
                    oid);
  }
}

void reject_undone_labels(const Value& value, Type type, const Catalog& catalog) {
  reject_undone_type(type, catalog);
  const Type scalar_type = get_scalar_type(type);
  if (value.is_null() || (!scalar_type.is_user_defined() && !scalar_type.is(types::record))) {
    return;
  }
  if (value.get_kind() == ValueKind::array || value.get_kind() == ValueKind::record) {
    for (std::size_t index = 0; const Value& element : value.get_elements()) {
      reject_undone_labels(element,
                           value.get_kind() == ValueKind::array
                               ? scalar_type
                               : (*value.get_record_shape())[index++].type,
                           catalog);
    }
  } else if (const EnumDescriptor* enumeration = catalog.find_enum(type.oid);
             enumeration != nullptr &&
             !std::ranges::binary_search(enumeration->labels, value.get_integer(), {},
                                         &EnumLabel::sort_key)) {
    throw_sql_error(SqlState::unsafe_new_enum_value_usage,
                    "unsafe use of a new value of enum type {}, which has been rolled back",
                    enumeration->name);
  }
}

void reject_undone_labels(ValueLog& values, Type type, const Catalog& catalog) {
  for (std::size_t index = 0; index < values.get_size(); ++index) {
    reject_undone_labels(values.read_value(index), type, catalog);
  }
}

}  // namespace

void Activation::reject_undone_values() try {
  const Catalog& catalog = *context_->catalog;
  for (std::size_t index = 0; index < variables_.size(); ++index) {
    reject_undone_labels(variables_[index], routine_->variable_types[index], catalog);
  }
  if (result_set_ != nullptr) {
    reject_undone_labels(*result_set_, routine_->result_type, catalog);
  }
  for (const Scope& scope : scopes_) {
    if (const auto* loop = std::get_if<ArrayLoop>(&scope.state)) {
      reject_undone_labels(loop->array, loop->element_type, catalog);
    } else if (const auto* rows = std::get_if<StoredLoop>(&scope.state)) {
      reject_undone_labels(*rows->records, types::record, catalog);
    }
  }
} catch (const SqlError&) {
  // No handler of this routine may continue with that value.
  scopes_.clear();
  throw;
}

}  // namespace quorate::sql
