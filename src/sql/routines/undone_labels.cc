// The value of an enum is only a sort key, which a rollback of ADD VALUE frees for another label.
// A rollback also frees the OID of a type, which a type with another representation may then take.

#include <algorithm>

#include "sql/context/value_log.h"
#include "sql/routines/activation.h"

namespace quorate::sql {
namespace {

struct Rollback {
  const Catalog& catalog;
  Oid first_freed_oid;
};

void reject_undone_type(Type type, const Rollback& rollback) {
  if (const Oid oid = type.get_declared_oid(); oid >= rollback.first_freed_oid) {
    throw_sql_error(SqlState::unsafe_new_enum_value_usage,
                    "unsafe use of a value of the type with OID {}, which has been rolled back",
                    oid);
  }
}

void reject_undone_labels(const Value& value, Type type, const Rollback& rollback) {
  reject_undone_type(type, rollback);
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
                           rollback);
    }
  } else if (const EnumDescriptor* enumeration = rollback.catalog.find_enum(type.oid);
             enumeration != nullptr &&
             !std::ranges::binary_search(enumeration->labels, value.get_integer(), {},
                                         &EnumLabel::sort_key)) {
    throw_sql_error(SqlState::unsafe_new_enum_value_usage,
                    "unsafe use of a new value of enum type {}, which has been rolled back",
                    enumeration->name);
  }
}

void reject_undone_labels(ValueLog& values, Type type, const Rollback& rollback) {
  for (std::size_t index = 0; index < values.get_size(); ++index) {
    reject_undone_labels(values.read_value(index), type, rollback);
  }
}

}  // namespace

void Activation::reject_undone_values(std::optional<Oid> first_freed_oid) try {
  const Catalog& catalog = *context_->catalog;
  const Rollback rollback{catalog, first_freed_oid.value_or(catalog.get_header().next_oid)};
  for (std::size_t index = 0; index < variables_.size(); ++index) {
    reject_undone_labels(variables_[index], routine_->variable_types[index], rollback);
  }
  if (result_set_ != nullptr) {
    reject_undone_labels(*result_set_, routine_->result_type, rollback);
  }
  for (const Scope& scope : scopes_) {
    if (const auto* loop = std::get_if<ArrayLoop>(&scope.state)) {
      reject_undone_labels(loop->array, loop->element_type, rollback);
    } else if (const auto* rows = std::get_if<StoredLoop>(&scope.state)) {
      reject_undone_labels(*rows->records, types::record, rollback);
    }
  }
} catch (const SqlError&) {
  // No handler of this routine may continue with that value.
  scopes_.clear();
  throw;
}

}  // namespace quorate::sql
