#include "sql/session/prepared/client_types.h"

#include <algorithm>
#include <iterator>
#include <vector>

#include "common/random.h"
#include "sql/catalog/schema_service.h"
#include "sql/catalog/schema_session.h"
#include "sql/session/prepared/described_catalog.h"

namespace quorate::sql {
namespace {

// Above it, only the tables of the current transaction are kept.
constexpr std::size_t max_table_count = 4096;

bool has_changed_format(const Relation& seen, const Relation& table, ColumnIndex index) {
  const Column& column = table.columns[index];
  std::optional<ColumnIndex> seen_index = seen.find_column(column.name);
  if (!seen_index && seen.oid == table.oid && index < seen.columns.size()) {
    seen_index = index;
  }
  return seen_index && !have_same_binary_format(seen.columns[*seen_index].type, column.type);
}

// Null unless `type` is a composite type of `catalog`, or an array of one.
RecordShape find_shape(Type type, const Catalog& catalog) {
  const Relation* relation = catalog.find_relation(get_defining_oid(type.oid));
  return relation != nullptr ? relation->make_row_shape() : nullptr;
}

}  // namespace

void ClientTypes::begin_transaction(bool has_changed_schema) {
  ++transaction_number_;
  if (has_changed_schema || tables_.size() > max_table_count) [[unlikely]] {
    tables_ = {};
  }
}

void ClientTypes::record_table(const Catalog& catalog, Oid table_oid,
                               const StatementContext& context, bool is_confirmed) {
  // A savepoint may undo the transaction's own change, and any other one conflicts with it.
  if (table_oid < first_user_oid ||
      (context.transaction != nullptr && !context.transaction->get_catalog_version())) {
    return;
  }
  SeenTable& seen = tables_[table_oid];
  if (std::exchange(seen.transaction_number, transaction_number_) == transaction_number_) {
    seen.is_confirmed |= is_confirmed;
    return;
  }
  seen.is_confirmed = is_confirmed;
  if (std::exchange(seen.catalog_version, catalog.get_version()) != catalog.get_version()) {
    seen.relation = *catalog.get_relations().find_value(table_oid);
  }
  seen.snapshot_sequence_number = context.transaction != nullptr
                                      ? context.transaction->get_snapshot_sequence_number()
                                      : SequenceNumber();
}

bool ClientTypes::take_outdated_table(const Relation& table, std::span<const ColumnIndex> columns,
                                      const StatementContext& context) {
  Transaction& transaction = *context.transaction;
  const auto is_outdated = [&](const auto& entry) {
    const Relation& seen = *entry.second.relation;
    const bool is_same_table =
        seen.oid == table.oid || (seen.schema_oid == table.schema_oid && seen.name == table.name);
    // Without a catalog version, the transaction may have made the change itself.
    return is_same_table &&
           (!entry.second.is_confirmed || entry.second.transaction_number == transaction_number_) &&
           std::ranges::any_of(
               columns,
               [&](ColumnIndex index) { return has_changed_format(seen, table, index); }) &&
           (transaction.get_catalog_version() ||
            transaction.read_commit_sequence_number(make_descriptor_key(table.oid)) >
                entry.second.snapshot_sequence_number);
  };
  // A table that has replaced another one under its name may have been described since.
  if (const auto own = tables_.find(table.oid); own != tables_.end() && !is_outdated(*own)) {
    return false;
  }
  return absl::erase_if(tables_, is_outdated) > 0;
}

void ClientTypes::record_type(Type type, const Catalog& catalog, const StatementContext& context,
                              absl::flat_hash_set<Oid>& visited_oids) {
  if (!type.is_user_defined()) [[likely]] {
    return;
  }
  const bool has_own_changes =
      context.transaction != nullptr && !context.transaction->get_catalog_version();
  if (!has_own_changes && uncommitted_types_.empty()) {
    return;
  }
  for (std::vector<Type> parts = {type}; !parts.empty();) {
    const Type part = parts.back();
    parts.pop_back();
    const Oid oid = get_defining_oid(part.oid);
    if (!part.is_user_defined() || !visited_oids.insert(oid).second) {
      continue;
    }
    if (is_rolled_back(part, catalog, context)) {
      throw SqlError(
          SqlState::feature_not_supported,
          fmt::format("type OID {} has described another type to this connection", part.oid))
          .with_detail("That type was rolled back, and the driver may have cached its fields.")
          .with_hint("Reconnect.");
    }
    const RecordShape shape = find_shape(part, catalog);
    if (shape == nullptr) {
      continue;
    }
    if (has_own_changes) {
      SchemaSession& schema = SchemaSession::from_context(context);
      uncommitted_types_[oid] = {
          schema.uncommitted_enum_ids.try_emplace(oid, generate_random_id()).first->second, shape};
      schema.get_service().reserve_oids_below(catalog.get_header().next_oid);
    }
    std::ranges::transform(*shape, std::back_inserter(parts), &RecordField::type);
  }
}

bool ClientTypes::is_rolled_back(Type type, const Catalog& catalog,
                                 const StatementContext& context) const {
  const auto seen = uncommitted_types_.find(get_defining_oid(type.oid));
  if (seen == uncommitted_types_.end() ||
      !SchemaSession::from_context(context).rolled_back_enum_ids.contains(seen->second.id)) {
    return false;
  }
  const RecordShape shape = find_shape(type, catalog);
  return shape == nullptr || *shape != *seen->second.shape;
}

}  // namespace quorate::sql
