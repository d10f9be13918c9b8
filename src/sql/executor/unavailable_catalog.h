#pragma once

#include "sql/types/evaluation_context.h"
#include "transaction/parallel_ranges.h"

namespace quorate::sql {

// For the workers of a query or COPY. The session's catalog certifies each look-up, so it is not
// thread-safe: every method throws WorkerRefusalError, and the session then does the work.
class UnavailableCatalog : public TypeCatalog {
 public:
  [[nodiscard]] std::optional<Type> find_type(Oid) const override { throw WorkerRefusalError(); }
  [[nodiscard]] std::vector<Oid> list_routine_oids(const RoutineReference&) const override {
    throw WorkerRefusalError();
  }
  void record_catalog_query() const override { throw WorkerRefusalError(); }
  [[nodiscard]] RecordShape find_record_shape(Oid) const override { throw WorkerRefusalError(); }
  void check_domain_value(const Value&, Oid) const override { throw WorkerRefusalError(); }
  [[nodiscard]] std::span<const EnumLabel> get_enum_labels(Oid) const override {
    throw WorkerRefusalError();
  }
  [[nodiscard]] std::optional<std::string> find_object_name(Type, Oid) const override {
    throw WorkerRefusalError();
  }
  [[nodiscard]] std::optional<Oid> find_object_oid(Type, std::string_view,
                                                   std::string_view) const override {
    throw WorkerRefusalError();
  }
  [[nodiscard]] bool has_builtin_function(Oid) const override { throw WorkerRefusalError(); }
};

}  // namespace quorate::sql
