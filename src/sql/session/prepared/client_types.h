#pragma once

#include <map>
#include <memory>
#include <span>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "sql/catalog/catalog.h"
#include "sql/context/statement_context.h"
#include "sql/planner/plan.h"

namespace quorate::sql {

// The types that a client may have taken from the descriptions of results and parameters, and by
// which it may encode binary values later. Not thread-safe.
class ClientTypes {
 public:
  // `has_changed_schema` refers to the previous transaction, whose changes the client knows.
  void begin_transaction(bool has_changed_schema);

  // The client has seen the columns of the table in `catalog`, or has locked it. The first version
  // of a transaction stays, as PostgreSQL would delay a change until the transaction ends.
  // With `is_confirmed`, it reflects every acknowledged change, and ends with the transaction.
  void record_table(const Catalog& catalog, Oid table_oid, const StatementContext& context,
                    bool is_confirmed = false);
  // Whether another session has changed the binary format of one of `columns` since the client saw
  // the table. It then forgets that version, so that a retry succeeds.
  [[nodiscard]] bool take_outdated_table(const Relation& table,
                                         std::span<const ColumnIndex> columns,
                                         const StatementContext& context);

  // Call before the client receives the OID of `type`, by which drivers cache the fields of a
  // composite type. Throws 0A000 if it has received that OID for a type that was rolled back.
  // `visited_oids` has the types that the same description has already recorded.
  void record_type(Type type, const Catalog& catalog, const StatementContext& context,
                   absl::flat_hash_set<Oid>& visited_oids);
  // Whether `type` has the OID of such a type, which is absent or different in `catalog`.
  [[nodiscard]] bool is_rolled_back(Type type, const Catalog& catalog,
                                    const StatementContext& context) const;

 private:
  struct SeenTable {
    std::shared_ptr<const Relation> relation;
    std::uint64_t catalog_version = 0;
    SequenceNumber snapshot_sequence_number;
    std::uint64_t transaction_number = 0;
    bool is_confirmed = false;
  };
  struct UncommittedType {
    // From SchemaSession::uncommitted_enum_ids.
    std::uint64_t id = 0;
    RecordShape shape;
  };

  std::uint64_t transaction_number_ = 0;
  absl::flat_hash_map<Oid, SeenTable> tables_;
  std::map<Oid, UncommittedType> uncommitted_types_;
};

}  // namespace quorate::sql
