#pragma once

#include <memory>
#include <set>
#include <vector>

#include "sql/catalog/catalog_store.h"
#include "sql/catalog/session_merger.h"
#include "sql/context/statement_context.h"
#include "storage/expiry_history.h"

namespace quorate::sql {

class DependencyGraph;

// Throws 55P03 while a column of `table` is being rewritten.
void require_no_column_rewrite(const Relation& table);

// Changes the catalog within context.transaction. Each change is visible in context.catalog at
// once. A replaced or removed descriptor stays valid as long as the editor.
class CatalogEditor final : private CatalogObserver {
 public:
  // Requires certification of the transaction. `context` has a SchemaSession. With `prefers_merge`,
  // the change can commit beside independent ones, and its identifiers cost a separate commit. A
  // transaction's first change decides for the later ones.
  explicit CatalogEditor(StatementContext& context, bool prefers_merge = false);
  CatalogEditor(const CatalogEditor&) = delete;
  CatalogEditor& operator=(const CatalogEditor&) = delete;
  ~CatalogEditor() override { context_.catalog_edit_id = outer_edit_id_; }

  [[nodiscard]] const Catalog& get_catalog() const { return observed_catalog_; }
  [[nodiscard]] StatementContext& get_context() const { return context_; }
  // As it was when the editor was created.
  [[nodiscard]] const Catalog& get_old_catalog() const { return old_catalog_; }
  [[nodiscard]] const std::set<Oid>& get_changed_oids() const { return changed_oids_; }
  // Those of them that only edit_partition_list() has changed.
  [[nodiscard]] const std::set<Oid>& get_relisted_oids() const { return relisted_oids_; }
  // Of the old catalog.
  [[nodiscard]] const DependencyGraph& get_dependency_graph();

  // Returns an even OID and reserves the next one too, as types require.
  [[nodiscard]] Oid allocate_oid();
  [[nodiscard]] StorageId allocate_storage_id();
  // Keeps the identifiers below those of `limits` from being allocated again.
  void raise_allocators(const CatalogHeader& limits) { header_.raise_allocators(limits); }

  // Both reclaim, at commit, the indexes and sequence counters that are no longer referenced.
  // Putting a relation with other columns also adapts the definitions that use its row type.
  void put_descriptor(StoredDescriptor descriptor);
  void remove_descriptor(Oid oid);

  // Applies `edit` to a copy of the relation, stores the copy and returns it.
  const Relation& edit_relation(Oid oid, absl::FunctionRef<void(Relation&)> edit);

  // The same for an `edit` of only the partitions of a table, or of the partitions among its
  // referencing tables. It aborts only those who depend on these lists (definition_keys.h).
  void edit_partition_list(Oid oid, absl::FunctionRef<void(Relation&)> edit);
  // Aborts those who depend on the table, as a change of it does.
  void invalidate_definition(Oid oid);

  // Applies `change` to the rows and index entries of the table, whose descriptor the caller edits.
  void change_ttl(const Relation& table, TtlChange change);

  // See CatalogHeader. Precondition: the cluster version is at least 5.
  void set_version_5_rules(std::vector<Oid> unverified_index_oids);

  // Writes each changed descriptor once, and publishes the catalog to later statements. Call it
  // last.
  void finish();

 private:
  void record_read(std::string_view key) override;
  // Call after each change of catalog_.
  void update_copies();
  void keep_snapshot_if_permanent(Oid oid);
  void write_name_keys(Oid oid);
  void write_definition_key(Oid oid);
  void check_memory_size() const;
  void retire_descriptor(Oid oid, const Relation* replacement);

  StatementContext& context_;
  const std::uint64_t outer_edit_id_ = context_.catalog_edit_id;
  const Catalog old_catalog_;
  // Null unless the transaction merges its changes. Otherwise it certifies the header instead of
  // each look-up.
  SessionMerger* const merger_;
  std::shared_ptr<Catalog> catalog_;
  // Copies of *catalog_: for context.catalog, and for get_catalog(), whose listings are no reads.
  std::shared_ptr<Catalog> certified_catalog_ = std::make_shared<Catalog>();
  Catalog observed_catalog_;
  CatalogHeader header_;
  std::vector<std::shared_ptr<const void>> retired_descriptors_;
  std::set<Oid> changed_oids_;
  std::set<Oid> relisted_oids_;
  // Set during an edit on which no column rewrite depends.
  bool allows_column_rewrite_ = false;
  bool has_changed_rules_ = false;
  std::shared_ptr<const DependencyGraph> dependency_graph_;
};

}  // namespace quorate::sql
