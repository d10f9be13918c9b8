#include "sql/ddl/catalog_editor.h"

#include <algorithm>

#include "common/random.h"
#include "sql/catalog/catalog_cache.h"
#include "sql/catalog/definition_keys.h"
#include "sql/catalog/predefined_roles.h"
#include "sql/catalog/schema_service.h"
#include "sql/catalog/schema_session.h"
#include "sql/catalog/upgrade_keys.h"
#include "sql/catalog/version_requirements.h"
#include "sql/ddl/row_type_dependents.h"
#include "sql/table/index_text_rules.h"
#include "sql/table/index_zones.h"
#include "sql/table/row_codec.h"
#include "sql/table/table_keys.h"
#include "sql/types/scoped_assignment.h"
#include "storage/expiry_history.h"
#include "transaction/catalog_merge.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/row_deadlines.h"

namespace quorate::sql {
namespace {

void discard_prefix(Transaction& transaction, const std::string& prefix) {
  transaction.discard_range({prefix, get_prefix_end(prefix)});
}

std::vector<StorageId> list_storage_ids(const Relation& relation) {
  std::vector<StorageId> storage_ids;
  for (const Index& index : relation.indexes) {
    storage_ids.push_back(index.storage_id);
    if (index.next_storage_id) {
      storage_ids.push_back(index.next_storage_id);
    }
  }
  return storage_ids;
}

// The copy stays valid while the same indexes are on the same storage: a change of the stored
// rows assigns new storage. Otherwise it is abandoned, and the table keeps its row identifier.
void cancel_invalid_reclustering(const Relation& old_table, Relation& new_table) {
  if (old_table.has_next_storage() && list_storage_ids(old_table) != list_storage_ids(new_table)) {
    for (Index& index : new_table.indexes) {
      index.next_storage_id = {};
    }
  }
}

// A rewrite does not depend on them, and must not keep a failed foreign key from being removed.
bool only_loses_referencing_tables(const Relation& old_table, Relation new_table) {
  const std::vector<Oid> oids =
      std::exchange(new_table.referencing_table_oids, old_table.referencing_table_oids);
  return oids.size() < old_table.referencing_table_oids.size() &&
         std::ranges::all_of(
             oids,
             [&](Oid oid) {
               return std::ranges::count(old_table.referencing_table_oids, oid) != 0;
             }) &&
         encode(new_table) == encode(old_table);
}

// A rewrite copies the current deadlines, and an upgrade cannot wait for it.
bool only_suspends_expiry(const Relation& old_table, Relation new_table) {
  new_table.referencing_table_oids = old_table.referencing_table_oids;
  return std::exchange(new_table.expiry, old_table.expiry) != old_table.expiry &&
         encode(new_table) == encode(old_table);
}

bool contains_prefix(Transaction& transaction, const std::string& prefix) {
  return transaction
      .scan_prefix(prefix, ScanDirection::forward, {ReadIntent::uncertified, Visibility::latest})
      .next();
}

// An online rewrite takes unique keys for granted, so it would lose the record of duplicates.
void inherit_index_verification(Transaction& transaction, const Relation& old_table,
                                const Relation& new_table) {
  for (const Index& old_index : old_table.indexes) {
    if (old_index.next_storage_id &&
        std::ranges::count(new_table.indexes, old_index.next_storage_id, &Index::storage_id) != 0 &&
        (contains_prefix(transaction, make_unverified_index_key(old_index.storage_id)) ||
         contains_prefix(transaction, make_duplicate_row_prefix(old_index.storage_id)))) {
      transaction.put(make_unverified_index_key(old_index.next_storage_id), {});
    }
  }
}

void discard_unreferenced_storage(Transaction& transaction, const Relation& relation,
                                  const Relation* replacement) {
  for (const StorageId storage_id : list_storage_ids(relation)) {
    if (replacement == nullptr ||
        std::ranges::count(list_storage_ids(*replacement), storage_id) == 0) {
      const std::string prefix = make_storage_prefix(storage_id);
      discard_prefix(transaction, prefix);
      for (const std::string& state_prefix :
           {make_ttl_change_prefix(prefix), make_index_zone_prefix(storage_id),
            make_duplicate_row_prefix(storage_id)}) {
        if (contains_prefix(transaction, state_prefix)) {
          discard_prefix(transaction, state_prefix);
        }
      }
    }
  }
  for (const Oid oid : relation.list_pending_oids()) {
    if (replacement == nullptr || std::ranges::count(replacement->list_pending_oids(), oid) == 0) {
      discard_prefix(transaction, make_progress_key(oid));
    }
  }
  if (relation.sequence && (replacement == nullptr ||
                            replacement->sequence->counter_id != relation.sequence->counter_id)) {
    discard_prefix(transaction, make_sequence_counter_key(*relation.sequence));
  }
}

// A tid means nothing after its session.
void reject_row_locator_columns(const Relation& relation) {
  const auto is_locator = [](const Column& column) {
    return get_scalar_type(column.type).is(types::tid);
  };
  if (std::ranges::any_of(relation.columns, is_locator) ||
      (relation.column_rewrite && is_locator(relation.column_rewrite->column))) {
    throw_unsupported("a column of type tid");
  }
}

// An index that gets empty storage, as by TRUNCATE, takes this node's libraries.
void renew_text_rules(StatementContext& context, const Relation& old_table, Relation& new_table) {
  for (Index& index : new_table.indexes) {
    if (has_foreign_text_rules(index) &&
        std::ranges::count(list_storage_ids(old_table), index.storage_id) == 0) {
      assign_text_rules(new_table, index, context);
    }
  }
}

void pin_zones_of_new_storage(StatementContext& context, const Relation& table,
                              const Relation* old_table) {
  for (const Index& index : table.indexes) {
    for (const StorageId storage_id : {index.storage_id, index.next_storage_id}) {
      if (storage_id && index.has_expressions() &&
          (old_table == nullptr ||
           std::ranges::count(list_storage_ids(*old_table), storage_id) == 0)) {
        pin_constant_zones(context, table, index, storage_id);
      }
    }
  }
}

// For quorate.force_external_values.
void separate_new_columns(Relation& table, const Relation* old_table) {
  const std::size_t old_count = old_table != nullptr ? old_table->columns.size() : 0;
  for (std::size_t index = old_count; index < table.columns.size(); ++index) {
    ColumnStorage& storage = table.columns[index].storage;
    storage.separates_all_values = storage.has_irregular_values = true;
  }
}

bool has_new_user_typed_field(const Relation& old_relation, const Relation& relation) {
  for (std::size_t index = 0; index < relation.columns.size(); ++index) {
    if (const Type type = relation.columns[index].type;
        type.get_declared_oid() >= first_user_oid &&
        (index >= old_relation.columns.size() || type != old_relation.columns[index].type)) {
      return true;
    }
  }
  return false;
}

// Those that `old_header` had not allocated.
void declare_uncommitted_identifiers(TransactionLocks& locks, const Relation& table,
                                     const CatalogHeader& old_header) {
  if (table.oid >= old_header.next_oid) {
    for (const auto make_key : {make_table_key, make_referenced_table_key, make_row_lock_table_key,
                                make_partition_list_key}) {
      locks.add_uncommitted_prefix(make_key(table.oid));
    }
  }
  for (const Index& index : table.indexes) {
    if (index.storage_id >= old_header.next_storage_id) {
      locks.add_uncommitted_prefix(make_storage_prefix(index.storage_id));
    }
  }
}

SessionMerger* select_merger(const StatementContext& context, bool prefers_merge) {
  SessionMerger& merger = SchemaSession::from_context(context).get_merger();
  CatalogMerge merge(*context.transaction);
  // A routine's change within another one follows that.
  if (context.catalog_edit_id == 0) {
    prefers_merge ? merge.enable_merges(merger) : merge.disable_merges();
  }
  return merge.is_enabled() ? &merger : nullptr;
}

}  // namespace

void require_no_column_rewrite(const Relation& table) {
  if (table.column_rewrite) {
    throw SqlError(SqlState::lock_not_available,
                   fmt::format("could not obtain lock on relation \"{}\"", table.name))
        .with_detail(fmt::format("Its column \"{}\" is being rewritten.",
                                 table.column_rewrite->column.name));
  }
}

CatalogEditor::CatalogEditor(StatementContext& context, bool prefers_merge)
    : context_(context),
      old_catalog_(*context.catalog, nullptr),
      merger_(select_merger(context, prefers_merge)),
      catalog_(old_catalog_.make_shared_copy()),
      header_(catalog_->get_header()) {
  context.transaction->require_certification();
  if (merger_ != nullptr) {
    context.transaction->record_effect(Effect::schema_change);
  } else {
    context.transaction->keep_snapshot();
  }
  // A statement that changes nothing, such as DROP ... IF EXISTS, also depends on the catalog.
  context.transaction->certify_key(make_descriptor_key(catalog_header_oid));
  header_.version = generate_random_id();
  update_copies();
  SchemaSession::from_context(context).replace_catalog(catalog_, certified_catalog_);
  context.catalog_edit_id = generate_random_id();
  context.resolution_epoch = 0;
}

const DependencyGraph& CatalogEditor::get_dependency_graph() {
  if (dependency_graph_ == nullptr) {
    dependency_graph_ = std::make_shared<DependencyGraph>(old_catalog_, context_);
  }
  return *dependency_graph_;
}

void CatalogEditor::record_read(std::string_view key) {
  if (key != catalog_header_key) {
    context_.transaction->certify_key(key);
  }
}

void CatalogEditor::update_copies() {
  CatalogObserver& session = SchemaSession::from_context(context_).get_observer();
  *certified_catalog_ = Catalog(*catalog_, merger_ != nullptr ? &session : nullptr);
  observed_catalog_ = Catalog(*catalog_, merger_ != nullptr ? this : nullptr);
}

Oid CatalogEditor::allocate_oid() {
  if (catalog_->get_descriptor_count() >= max_descriptor_count) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "the catalog has reached its limit of {} relations, schemas, types and roles",
                    max_descriptor_count);
  }
  if (merger_ == nullptr) {
    header_.raise_allocators(
        {.next_oid = SchemaSession::from_context(context_).get_service().min_free_oid});
  }
  require_free_oids(header_, 2);
  const Oid oid =
      merger_ != nullptr ? merger_->allocate_oid(*context_.transaction) : header_.next_oid;
  header_.raise_allocators({.next_oid = oid + 2});
  return oid;
}

StorageId CatalogEditor::allocate_storage_id() {
  const StorageId storage_id = merger_ != nullptr
                                   ? merger_->allocate_storage_id(*context_.transaction)
                                   : header_.next_storage_id;
  header_.raise_allocators({.next_storage_id = storage_id + 1});
  return storage_id;
}

void CatalogEditor::put_descriptor(StoredDescriptor descriptor) {
  if (const auto* role = std::get_if<Role>(&descriptor);
      role != nullptr && is_predefined_role(role->oid)) {
    throw_sql_error(SqlState::reserved_name, "role name \"{}\" is reserved",
                    catalog_->resolve_role(role->oid).name);
  }
  SchemaSession::from_context(context_).has_put_type_or_role |=
      !std::holds_alternative<Routine>(descriptor) && !std::holds_alternative<Schema>(descriptor);
  restrict_stored_types(descriptor, context_.transaction->get_cluster_version());
  if (auto* relation = std::get_if<Relation>(&descriptor)) {
    if (relation->indexes.size() + relation->constraints.size() > max_table_element_count) {
      throw_sql_error(SqlState::program_limit_exceeded,
                      "table \"{}\" exceeds the limit of {} indexes and constraints",
                      relation->name, max_table_element_count);
    }
    reject_row_locator_columns(*relation);
    if (context_.forces_external_values && relation->kind == RelationKind::table &&
        context_.transaction->get_cluster_version() >= ClusterVersion::v6) {
      separate_new_columns(*relation, catalog_->find_relation(relation->oid));
    }
    if (const Relation* old_relation = catalog_->find_relation(relation->oid)) {
      if (old_relation->column_rewrite && relation->column_rewrite && !allows_column_rewrite_ &&
          !only_loses_referencing_tables(*old_relation, *relation) &&
          !only_suspends_expiry(*old_relation, *relation)) {
        require_no_column_rewrite(*old_relation);
      }
      SchemaSession::from_context(context_).savepoint_state.type_change_count +=
          has_new_user_typed_field(*old_relation, *relation) ? 1 : 0;
      renew_text_rules(context_, *old_relation, *relation);
      cancel_invalid_reclustering(*old_relation, *relation);
      inherit_index_verification(*context_.transaction, *old_relation, *relation);
    }
    // No other transaction can get a merger's identifiers.
    if (merger_ == nullptr) {
      declare_uncommitted_identifiers(context_.transaction->get_locks(), *relation,
                                      old_catalog_.get_header());
    }
  }
  std::vector<StoredDescriptor> dependents = adapt_dependents(*this, descriptor);
  const Oid oid = std::visit([](const auto& alternative) { return alternative.oid; }, descriptor);
  retire_descriptor(oid, std::get_if<Relation>(&descriptor));
  add_descriptor(*catalog_, std::move(descriptor));
  keep_snapshot_if_permanent(oid);
  update_copies();
  for (StoredDescriptor& dependent : dependents) {
    put_descriptor(std::move(dependent));
  }
}

void CatalogEditor::remove_descriptor(Oid oid) {
  keep_snapshot_if_permanent(oid);
  retire_descriptor(oid, nullptr);
  catalog_->remove_descriptor(oid);
  update_copies();
}

const Relation& CatalogEditor::edit_relation(Oid oid, absl::FunctionRef<void(Relation&)> edit) {
  Relation relation = catalog_->get_relation(oid);
  edit(relation);
  put_descriptor(std::move(relation));
  return catalog_->get_relation(oid);
}

void CatalogEditor::edit_partition_list(Oid oid, absl::FunctionRef<void(Relation&)> edit) {
  const bool is_redefined = changed_oids_.contains(oid) && !relisted_oids_.contains(oid);
  const ScopedAssignment allowed(allows_column_rewrite_, true);
  edit_relation(oid, edit);
  if (!is_redefined) {
    relisted_oids_.insert(oid);
  }
}

void CatalogEditor::invalidate_definition(Oid oid) {
  const ScopedAssignment allowed(allows_column_rewrite_, true);
  edit_relation(oid, [](Relation&) {});
}

void CatalogEditor::change_ttl(const Relation& table, TtlChange change) {
  change.limits_rounding = context_.transaction->get_cluster_version() >= ClusterVersion::v6;
  for (const StorageId storage_id : list_storage_ids(table)) {
    context_.transaction->get_deadlines().change_ttl(make_storage_prefix(storage_id), change);
    // The rows come first. A new index also has entries for those of other transactions.
    change.requires_live_writes = false;
  }
}

void CatalogEditor::set_version_5_rules(std::vector<Oid> unverified_index_oids) {
  header_.has_version_5_rules = true;
  header_.unverified_index_oids = std::move(unverified_index_oids);
  has_changed_rules_ = true;
}

void CatalogEditor::finish() {
  if (changed_oids_.empty() && !has_changed_rules_) {
    return;
  }
  check_memory_size();
  catalog_->set_header(header_);
  update_copies();
  Transaction& transaction = *context_.transaction;
  const CatalogMerge merge(transaction);
  // A stale catalog lacks the changes that the statement has passed, so it gets another version.
  CatalogHeader stored_header = header_;
  stored_header.version = merge.is_statement_catalog_stale()
                              ? generate_random_id()
                              : CatalogCache::convert_version(transaction, header_.version);
  write_catalog_header(transaction, stored_header);
  write_catalog_change(
      transaction,
      {old_catalog_.get_version(), header_.version, {changed_oids_.begin(), changed_oids_.end()}});
  for (const Oid oid : changed_oids_) {
    if (const std::optional<std::string> value = encode_descriptor(*catalog_, oid)) {
      transaction.put(make_descriptor_key(oid), *value);
    } else {
      erase_descriptor(transaction, oid);
    }
    if (const Relation* relation = catalog_->find_relation(oid)) {
      pin_zones_of_new_storage(context_, *relation, old_catalog_.find_relation(oid));
    }
    write_name_keys(oid);
    write_definition_key(oid);
  }
  merge.validate_statement_changes();
  SchemaSession::from_context(context_).get_service().get_catalog_cache().insert_catalog(
      std::make_shared<Catalog>(catalog_->select_database(0)));
}

// A schema change takes no lock that would keep its tables as they are.
void CatalogEditor::keep_snapshot_if_permanent(Oid oid) {
  if (context_.transaction->is_read_committed() && !is_temporary_object(*catalog_, oid)) {
    context_.transaction->keep_snapshot();
  }
}

void CatalogEditor::write_name_keys(Oid oid) {
  // Only one session creates objects in a temporary schema, and a shared key could abort others.
  // Nodes of release 0.5.0 certify the names of their temporary relations.
  if (context_.transaction->get_cluster_version() >= ClusterVersion::v6 &&
      (is_temporary_object(*catalog_, oid) || is_temporary_object(old_catalog_, oid))) {
    return;
  }
  // SchemaSession certifies only the name of a relation whose OID or row type is all it reads.
  const Relation* before = old_catalog_.find_relation(oid);
  const Relation* after = catalog_->find_relation(oid);
  if (before != nullptr &&
      (after == nullptr || after->schema_oid != before->schema_oid || after->name != before->name ||
       *after->make_row_shape() != *before->make_row_shape())) {
    context_.transaction->put(make_name_key({NameKind::relation, before->schema_oid, before->name}),
                              encode(header_.version));
  }
  const std::vector<CatalogName> old_names = old_catalog_.list_names(oid);
  for (const CatalogName& name : catalog_->list_names(oid)) {
    if (std::ranges::find(old_names, name) == old_names.end()) {
      context_.transaction->put(make_name_key(name), encode(header_.version));
    }
  }
}

void CatalogEditor::write_definition_key(Oid oid) {
  const bool had_key = has_separate_definition_key(old_catalog_, oid);
  if (!has_separate_definition_key(*catalog_, oid)) {
    if (had_key) {
      context_.transaction->remove(make_separate_definition_key(oid));
    }
  } else if (!had_key || !relisted_oids_.contains(oid)) {
    context_.transaction->put(make_separate_definition_key(oid), encode(header_.version));
  }
}

void CatalogEditor::check_memory_size() const {
  // TRUNCATE may lengthen an identifier, and must not be refused.
  constexpr std::size_t max_ignored_growth = 64;
  const std::size_t size = catalog_->get_memory_size();
  if (context_.memory_pool != nullptr && size / 2 > context_.memory_pool->capacity &&
      size > old_catalog_.get_memory_size() + max_ignored_growth) {
    throw SqlError(SqlState::out_of_memory, "out of memory for the catalog")
        .with_detail(fmt::format("It would take {} bytes, over a quarter of memory_budget.", size));
  }
}

void CatalogEditor::retire_descriptor(Oid oid, const Relation* replacement) {
  changed_oids_.insert(oid);
  relisted_oids_.erase(oid);
  if (merger_ != nullptr) {
    record_read(make_descriptor_key(oid));
  }
  ++context_.catalog_edit_id;
  context_.resolution_epoch = 0;
  catalog_->set_header(header_);
  retired_descriptors_.push_back(catalog_->share_descriptor(oid));
  if (const Relation* relation = catalog_->select_database(0).find_relation(oid)) {
    discard_unreferenced_storage(*context_.transaction, *relation, replacement);
  }
}

}  // namespace quorate::sql
