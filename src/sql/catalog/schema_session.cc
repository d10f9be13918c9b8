#include "sql/catalog/schema_session.h"

#include <queue>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "sql/catalog/privileges.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/routine_runner.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/functions/postgresql_functions.h"
#include "sql/types/routine_references.h"
#include "sql/types/text.h"
#include "transaction/catalog_merge.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

// For a caller that reads only the relation's name and row type. CatalogEditor writes the key of
// the name when those change, so a new index or constraint does not abort the caller's transaction.
const Relation* find_relation_by_identity(const Catalog& catalog, Oid oid) {
  const Catalog uncertified(catalog, nullptr);
  const Relation* relation = uncertified.find_relation(oid);
  if (relation == nullptr || oid < first_user_oid || is_temporary_object(uncertified, oid)) {
    return catalog.find_relation(oid);
  }
  catalog.repeat_reads(
      std::array{make_name_key({NameKind::relation, relation->schema_oid, relation->name})});
  return relation;
}

// The system catalogs show the names and OIDs of every session's temporary objects.
SearchPath select_lookup_path(const std::string& schema_name, SearchPath search_path) {
  return is_temporary_schema_name(schema_name) ? SearchPath(&schema_name, 1) : search_path;
}

// `pool` may be null.
void charge_memory(QueryMemoryPool* pool, std::ptrdiff_t size_change) {
  if (pool == nullptr) {
    return;
  }
  const auto change = static_cast<std::size_t>(size_change);
  const std::size_t used_byte_count = pool->used_byte_count += change;
  // The other half stays free for the statements that use the values.
  if (size_change > 0 && used_byte_count > pool->capacity / 2) {
    pool->used_byte_count -= change;
    throw SqlError(SqlState::out_of_memory, "out of memory")
        .with_detail("The transaction has returned too many values of ctid.");
  }
}

// Calls DeferredCheck::check_written_children before the triggers of one run of `checks`.
class ChildCheckQueue {
 public:
  explicit ChildCheckQueue(const std::vector<DeferredCheck>& checks) : checks_(checks) {}

  // For the children that were written between the previous trigger's event and this one's.
  void check_children_before(std::size_t trigger_index,
                             absl::FunctionRef<bool(const DeferredCheck&)> is_selected,
                             StatementContext& context) {
    for (next_index_ = std::max(next_index_, trigger_index); next_index_ < checks_.size();
         ++next_index_) {
      if (const DeferredCheck& check = checks_[next_index_];
          check.check_written_children && is_selected(check)) {
        removals_.emplace(start_.write_count, next_index_);
      }
    }
    const WritePosition end = checks_[trigger_index].event_position;
    if (end.write_count <= start_.write_count) {
      return;
    }
    while (!removals_.empty() && removals_.top().first < end.write_count) {
      const std::size_t index = removals_.top().second;
      removals_.pop();
      const DeferredCheck& check = checks_[index];
      if (const auto next_position = check.is_pending()
                                         ? check.check_written_children(start_, end, context)
                                         : std::nullopt) {
        removals_.emplace(next_position->write_count, index);
      }
    }
    start_ = end;
  }

 private:
  // The position of the first child that may lack its parent, and an index into checks_.
  using Removal = std::pair<std::uint32_t, std::size_t>;

  const std::vector<DeferredCheck>& checks_;
  std::size_t next_index_ = 0;
  WritePosition start_;
  std::priority_queue<Removal, std::vector<Removal>, std::greater<>> removals_;
};

}  // namespace

SchemaSession::SchemaSession(SchemaService& service, StatementContext& context)
    : service_(service),
      context_(context),
      row_locators_(*context.evaluation, std::bind_front(charge_memory, context.memory_pool)) {
  context.evaluation->catalog = this;
  context.evaluation->set_service(this);
  context.evaluation->set_service(&row_locators_);
}

SchemaSession::~SchemaSession() = default;

void SchemaSession::refresh_catalog() {
  context_.resolution_epoch = 0;
  // The routine runs within a schema change, whose descriptors are not written yet.
  if (context_.routine_depth > 0 && context_.catalog_edit_id != 0) [[unlikely]] {
    return;
  }
  const std::optional<SequenceNumber> version = context_.transaction->get_catalog_version();
  if (has_catalog_version(version)) {
    return;
  }
  std::shared_ptr<const Catalog> catalog = service_.get_catalog(*context_.transaction);
  storage_version_ = version;
  CatalogMerge(*context_.transaction).finish_statement();
  if (catalog != cluster_catalog_ || !replaced_catalogs_.empty()) [[unlikely]] {
    cluster_catalog_ = std::move(catalog);
    catalog_ = std::make_shared<Catalog>(cluster_catalog_->select_database(context_.database_oid));
    context_.catalog = &certified_catalog_.emplace(Catalog(*catalog_, this));
    replaced_catalogs_.clear();
  }
}

void SchemaSession::select_database(Oid database_oid) {
  if (std::exchange(context_.database_oid, database_oid) != database_oid) {
    storage_version_.reset();
    cluster_catalog_.reset();
  }
}

void SchemaSession::record_read(std::string_view key) {
  if (context_.transaction == nullptr) {
    return;
  }
  if (key == catalog_header_key) [[unlikely]] {
    merger_.record_listing();
    if (context_.is_in_block && context_.catalog_edit_id == 0) {
      CatalogMerge(*context_.transaction).enable_merges(merger_);
    }
  } else if (!context_.transaction->is_direct() &&
             CatalogMerge(*context_.transaction).is_enabled() &&
             key.starts_with(catalog_key_prefix) && !context_.requires_primary &&
             !context_.transaction->get_statement_effects().contains(Effect::write)) [[unlikely]] {
    // A query of the system catalogs also meets the temporary objects of other sessions.
    const auto oid = static_cast<Oid>(Decoder(key.substr(1)).read_varint());
    if (const Schema* schema = find_temporary_schema(*catalog_, oid);
        schema != nullptr && is_other_temporary_schema(schema->name, context_.search_path)) {
      return;
    }
  }
  context_.transaction->certify_key(key);
}

void SchemaSession::replace_catalog(std::shared_ptr<const Catalog> catalog,
                                    std::shared_ptr<const Catalog> certified_catalog) {
  first_uncommitted_oid_ = first_uncommitted_oid_.value_or(catalog->get_header().next_oid);
  replaced_catalogs_.push_back(std::exchange(catalog_, std::move(catalog)));
  context_.catalog = replaced_catalogs_.emplace_back(std::move(certified_catalog)).get();
}

void ConstraintTiming::set_all_deferred(bool is_deferred, WritePosition position) {
  initially_deferred_mode_.set_deferred(is_deferred, position);
  initially_immediate_mode_.set_deferred(is_deferred, position);
  for (auto& [oid, mode] : named_modes_) {
    mode.set_deferred(is_deferred, position);
  }
}

void ConstraintTiming::set_deferred(const Constraint& constraint, bool is_deferred,
                                    WritePosition position) {
  named_modes_.try_emplace(constraint.oid, get_mode(constraint))
      .first->second.set_deferred(is_deferred, position);
}

void MovedChildren::add_move(WritePosition position) {
  std::uint32_t first_position = position.write_count;
  if (std::exchange(is_last_run_open_, true)) {
    first_position = runs_.extract(std::prev(runs_.end())).mapped();
  }
  runs_.emplace(position.write_count, first_position);
}

bool MovedChildren::contains_write(WritePosition position) const {
  const auto run = runs_.lower_bound(position.write_count);
  return run != runs_.end() && run->second <= position.write_count;
}

void SchemaSession::defer_check(DeferredCheck check) {
  check.write_position = context_.transaction->get_write_position();
  deferred_checks_.push_back(std::move(check));
}

void SchemaSession::add_post_commit_task(std::function<void(StatementContext&)> task) {
  post_commit_tasks_.push_back(std::move(task));
}

void SchemaSession::run_deferred_checks() {
  run_selected_checks([](const DeferredCheck&) { return true; });
}

void SchemaSession::run_deferred_checks(Oid table_oid) {
  const auto passes_now = [this](const DeferredCheck& check) {
    try {
      check.run_check(context_);
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::foreign_key_violation) {
        throw;
      }
      return false;
    }
    return true;
  };
  for (DeferredCheck& check : deferred_checks_) {
    if (check.is_pending() && check.table_oid == table_oid) {
      if (check.is_trigger || !passes_now(check)) {
        throw_sql_error(SqlState::object_in_use,
                        "cannot change table \"{}\" because it has pending trigger events",
                        context_.catalog->get_relation(table_oid).name);
      }
      check.completion_position = context_.transaction->get_write_position();
    }
  }
}

// The checks are kept: a rollback to a savepoint can undo the writes that satisfied them.
void SchemaSession::run_selected_checks(absl::FunctionRef<bool(const DeferredCheck&)> is_selected) {
  const int depth = ++selection_depth_;
  const absl::Cleanup end_selection = [&] {
    --selection_depth_;
    for (DeferredCheck& check : deferred_checks_) {
      check.selection_depth = check.selection_depth == depth ? 0 : check.selection_depth;
    }
  };
  ChildCheckQueue child_checks(deferred_checks_);
  // A trigger may append checks, which form the next round. As in PostgreSQL, its SET CONSTRAINTS
  // does not run those of the current round.
  for (std::size_t index = 0, round_end = 0; index < deferred_checks_.size(); ++index) {
    for (const bool is_new_round = index == round_end;
         is_new_round && round_end < deferred_checks_.size(); ++round_end) {
      if (DeferredCheck& check = deferred_checks_[round_end];
          check.selection_depth == 0 && is_selected(check)) {
        check.selection_depth = depth;
      }
    }
    DeferredCheck& check = deferred_checks_[index];
    if (!check.is_pending() || check.selection_depth != depth) {
      continue;
    }
    if (!check.is_trigger) {
      check.run_check(context_);
      continue;
    }
    child_checks.check_children_before(index, is_selected, context_);
    check.firing_number = ++savepoint_state.fired_trigger_count;
    const auto fire_trigger = check.run_check;
    fire_trigger(context_);
  }
}

bool SchemaSession::has_deferred_triggers() const {
  return std::ranges::any_of(deferred_checks_, &DeferredCheck::is_trigger);
}

RoutineRunner& SchemaSession::get_routine_runner() const {
  if (!context_.permits_effect(Effect::routine_call)) [[unlikely]] {
    throw_unsupported_in_context("calling a routine in this context");
  }
  if (routine_runner_ == nullptr) [[unlikely]] {
    routine_runner_ = service_.create_routine_runner(context_);
  }
  return *routine_runner_;
}

std::vector<Oid> SchemaSession::list_routine_oids(const RoutineReference& reference) const {
  if (const Schema* schema = context_.catalog->find_schema(reference.schema_name)) {
    require_privilege(*context_.catalog, context_.role_oid, *schema, Privilege::usage);
  }
  std::vector<Oid> oids;
  for (const Routine* routine : context_.catalog->list_routines(
           {reference.schema_name, reference.name},
           select_lookup_path(reference.schema_name, context_.search_path))) {
    if (!reference.parameter_oids || reference.parameter_oids == routine->list_input_type_oids()) {
      oids.push_back(routine->oid);
    }
  }
  return oids;
}

void SchemaSession::record_catalog_query() const {
  if (context_.transaction != nullptr) {
    context_.transaction->record_untraced_read();
  }
}

RecordShape SchemaSession::find_record_shape(Oid type_oid) const {
  const Relation* relation = context_.catalog != nullptr
                                 ? find_relation_by_identity(*context_.catalog, type_oid)
                                 : nullptr;
  return relation != nullptr ? relation->make_row_shape() : nullptr;
}

void SchemaSession::check_domain_value(const Value& value, Oid domain_oid) const {
  if (context_.checks_domains) {
    get_routine_runner().check_domain_value(value, domain_oid);
  }
}

void SchemaSession::finish_commit() {
  const TaskList tasks = std::move(post_commit_tasks_);
  first_uncommitted_oid_.reset();
  uncommitted_enum_ids.clear();
  finish_rollback();
  // The tasks change the catalog in transactions of their own.
  const absl::Cleanup forget_task_changes = [&] { first_uncommitted_oid_.reset(); };
  for (const auto& task : tasks) {
    task(context_);
  }
}

void SchemaSession::run_cleanup_tasks() {
  for (; !cleanup_tasks_.empty(); cleanup_tasks_.pop_back()) {
    try {
      cleanup_tasks_.back()();
    } catch (const std::exception& error) {
      spdlog::warn("the cleanup of a schema change was postponed: error={:?}",
                   std::string_view(error.what()));
    }
  }
}

void SchemaSession::finish_rollback() {
  if (deferred_checks_.capacity() > 0 || post_commit_tasks_.capacity() > 0) {
    deferred_checks_ = std::vector<DeferredCheck>();
    post_commit_tasks_ = TaskList();
  }
  sequence_reset_counts.clear();
  moved_children.clear();
  has_put_type_or_role = false;
  savepoint_state.type_change_count = 0;
  savepoint_state.constraint_timing = {};
  first_freed_oid = std::exchange(first_uncommitted_oid_, {});
  if (first_freed_oid) {
    forget_uncommitted_enums(nullptr);
    forget_freed_sequences(*first_freed_oid);
  }
  row_locators_.finish_transaction();
  merger_.finish_transaction(context_.search_path);
}

void SchemaSession::finish_rollback_to(WritePosition savepoint) {
  // Only a transaction's single statement has such tasks.
  post_commit_tasks_.clear();
  std::erase_if(deferred_checks_, [&](const DeferredCheck& check) {
    return check.write_position.write_count > savepoint.write_count;
  });
  for (DeferredCheck& check : deferred_checks_) {
    check.firing_number =
        check.firing_number > savepoint_state.fired_trigger_count ? 0 : check.firing_number;
    if (check.completion_position.value_or(savepoint).write_count > savepoint.write_count) {
      check.completion_position.reset();
    }
  }
  if (first_uncommitted_oid_) {
    forget_uncommitted_enums(catalog_.get());
    forget_freed_sequences(catalog_->get_header().next_oid);
  }
}

void SchemaSession::forget_uncommitted_enums(const Catalog* catalog) {
  std::erase_if(uncommitted_enum_ids, [&](const auto& entry) {
    const bool is_rolled_back = catalog == nullptr || catalog->find_enum(entry.first) == nullptr;
    if (is_rolled_back) {
      rolled_back_enum_ids.insert(entry.second);
    }
    return is_rolled_back;
  });
}

void SchemaSession::forget_freed_sequences(Oid first_oid) {
  SequenceValues& sequences = context_.evaluation->variables.sequences;
  std::erase_if(sequences.entries, [&](const SequenceValues::Entry& entry) {
    return entry.sequence_oid >= first_oid;
  });
  if (sequences.last_sequence_oid >= first_oid) {
    sequences.last_sequence_oid = 0;
  }
}

std::optional<Type> SchemaSession::find_type(Oid oid) const {
  return context_.catalog != nullptr ? context_.catalog->find_type(oid) : std::nullopt;
}

bool SchemaSession::has_builtin_function(Oid oid) const {
  return find_implementation(*context_.functions, *postgresql::find_function(oid)) != nullptr;
}

std::span<const EnumLabel> SchemaSession::get_enum_labels(Oid enum_oid) const {
  const EnumDescriptor* enumeration =
      context_.catalog != nullptr ? context_.catalog->find_enum(enum_oid) : nullptr;
  return enumeration != nullptr ? std::span(enumeration->labels) : std::span<const EnumLabel>();
}

std::optional<std::string> SchemaSession::find_object_name(Type reference_type, Oid oid) const {
  if (context_.catalog == nullptr) {
    return std::nullopt;
  }
  const Catalog& catalog = *context_.catalog;
  const auto format_name = [&](Oid schema_oid, std::string_view name) {
    return find_object_oid(reference_type, {}, name) == oid
               ? quote_identifier(name)
               : quote_identifier(catalog.get_schema(schema_oid).name) + "." +
                     quote_identifier(name);
  };
  if (reference_type.is(types::regclass)) {
    if (const Relation* relation = catalog.find_relation(oid)) {
      return format_name(relation->schema_oid, relation->name);
    }
    if (const Relation* table = catalog.find_table_of_index(oid)) {
      return format_name(table->schema_oid, table->find_index(oid)->name);
    }
  } else if (reference_type.is(types::regtype)) {
    if (const std::optional<CatalogName> name = catalog.find_type_name(oid)) {
      return format_name(name->schema_oid, name->name);
    }
  } else if (reference_type.is(types::regproc) || reference_type.is(types::regprocedure)) {
    if (const Routine* routine = catalog.find_routine(oid)) {
      const bool has_types = reference_type.is(types::regprocedure);
      const bool is_visible =
          list_routine_oids({"", routine->name,
                             has_types ? std::optional(routine->list_input_type_oids())
                                       : std::nullopt}) == std::vector{oid};
      return (is_visible ? ""
                         : quote_identifier(catalog.get_schema(routine->schema_oid).name) + ".") +
             quote_identifier(routine->name) + (has_types ? routine->format_input_types(this) : "");
    }
  } else if (reference_type.is(types::regnamespace)) {
    if (const Schema* schema = catalog.find_schema(oid)) {
      return quote_identifier(schema->name);
    }
  } else if (reference_type.is(types::regrole)) {
    if (const Role* role = catalog.find_role(oid)) {
      return quote_identifier(role->name);
    }
  }
  return std::nullopt;
}

std::optional<Oid> SchemaSession::find_object_oid(Type reference_type, std::string_view schema_name,
                                                  std::string_view name) const {
  if (context_.catalog == nullptr) {
    return std::nullopt;
  }
  const Catalog& catalog = *context_.catalog;
  const auto get_oid = [](const auto* descriptor) {
    return descriptor != nullptr ? std::optional(descriptor->oid) : std::nullopt;
  };
  if (!schema_name.empty() &&
      (reference_type.is(types::regclass) || reference_type.is(types::regtype))) {
    if (const Schema* schema = catalog.find_schema(schema_name)) {
      require_privilege(catalog, context_.role_oid, *schema, Privilege::usage);
    }
  }
  const std::string qualifier(schema_name);
  const SearchPath search_path = select_lookup_path(qualifier, context_.search_path);
  switch (reference_type.oid) {
    case types::regclass.oid: {
      if (const Relation* relation =
              schema_name.empty()
                  ? nullptr
                  : Catalog(catalog, nullptr).find_relation({schema_name, name}, search_path)) {
        return find_relation_by_identity(catalog, relation->oid)->oid;
      }
      const Oid oid = catalog.find_class_oid({schema_name, name}, search_path);
      return oid != 0 ? std::optional(oid) : std::nullopt;
    }
    case types::regtype.oid: {
      const std::optional<Type> type = catalog.find_type({schema_name, name}, search_path);
      return type ? std::optional(type->get_declared_oid()) : std::nullopt;
    }
    case types::regnamespace.oid:
      return get_oid(catalog.find_schema(name));
    case types::regrole.oid:
      return get_oid(catalog.find_role(name));
    default:
      return std::nullopt;
  }
}

}  // namespace quorate::sql
