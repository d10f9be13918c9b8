#include <algorithm>

#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/partitioning.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_elements.h"
#include "sql/executor/execution.h"
#include "sql/executor/long_write.h"
#include "sql/schema_change/existing_rows.h"
#include "sql/table/sequences.h"
#include "sql/table/write_plan.h"
#include "transaction/statement_frame.h"

namespace quorate::sql {
namespace {

// The bits of TableLikeClause::options, in PostgreSQL 15.
constexpr std::uint32_t like_comments = 1U << 0U;
constexpr std::uint32_t like_constraints = 1U << 2U;
constexpr std::uint32_t like_defaults = 1U << 3U;
constexpr std::uint32_t like_generated = 1U << 4U;
constexpr std::uint32_t like_identity = 1U << 5U;
constexpr std::uint32_t like_indexes = 1U << 6U;
constexpr std::uint32_t like_storage = 1U << 8U;

// Adds a table's columns and clauses in PostgreSQL's order, which decides the generated names.
class TableCreator {
 public:
  TableCreator(DdlContext& ddl, Relation table) : ddl_(ddl), table_(std::move(table)) {}

  // Both pointers may be null. A partition of `parent` has no columns of its own.
  void create_from_elements(NodeList elements, const Relation* parent = nullptr,
                            const PgQuery__PartitionSpec* partition_key = nullptr) {
    if (parent != nullptr) {
      inherit_columns(ddl_, *parent, table_);
    }
    for (const Node* element : elements) {
      if (element->node_case == PG_QUERY__NODE__NODE_COLUMN_DEF && parent == nullptr) {
        append_column(table_, {.name = element->column_def->colname,
                               .type = resolve_column_type(*element->column_def, ddl_.context)});
      } else if (element->node_case == PG_QUERY__NODE__NODE_TABLE_LIKE_CLAUSE) {
        copy_columns(*element->table_like_clause);
      }
    }
    for (const auto& [source, column] : copied_defaults_) {
      map_expression(*source, table_.columns[column].default_expression,
                     table_.columns[column].type);
    }
    ddl_.editor.put_descriptor(table_);
    clauses_ = define_columns(ddl_, table_.oid, elements);
    if (partition_key != nullptr) {
      set_partition_key(ddl_, table_.oid, *partition_key);
    }
    if (const Constraint* key = parent != nullptr ? parent->find_primary_key() : nullptr;
        key != nullptr && !parent->has_pending_primary_key()) {
      inherit_index(ddl_, *parent, *parent->find_index(key->index_oid), table_.oid);
    }
    remove_redundant_unique_clauses();
    add_constraints(PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY);
    copy_indexes(true);
    if (get_table().indexes.empty()) {
      ddl_.editor.edit_relation(table_.oid, [&](Relation& table) {
        add_row_id(table);
        table.indexes[0].storage_id = ddl_.editor.allocate_storage_id();
      });
    }
    add_constraints(PG_QUERY__CONSTR_TYPE__CONSTR_CHECK);
    add_constraints(PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE);
    add_constraints(PG_QUERY__CONSTR_TYPE__CONSTR_EXCLUSION);
    copy_indexes(false);
    copy_checks_and_identity();
    add_constraints(PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN);
    // NOT VALID has no effect on an empty table.
    ddl_.editor.edit_relation(table_.oid, [](Relation& table) {
      for (Constraint& constraint : table.constraints) {
        constraint.is_validated = true;
      }
    });
  }

 private:
  struct LikeSource {
    const Relation* relation;
    std::uint32_t options;
  };

  [[nodiscard]] const Relation& get_table() const { return ddl_.catalog.get_relation(table_.oid); }

  [[nodiscard]] ColumnIndex map_column(const Relation& source, ColumnIndex column) const {
    return resolve_column(table_, source.columns[column].name);
  }

  // Makes a copied definition read the new table's columns.
  void map_expression(const Relation& source, StoredDefinition& definition,
                      std::optional<Type> type) const {
    if (!definition.empty()) {
      StatementContext& context = ddl_.context;
      const ResolvedPtr original = load_expression(definition, source, type, context);
      definition = store_expression(
          *reanalyze_expression(*original, source, {&table_, type}, context), table_, context);
    }
  }

  [[nodiscard]] Constraint copy_constraint(const Relation& source, Constraint constraint) const {
    for (ColumnIndex& column : constraint.columns) {
      column = map_column(source, column);
    }
    map_expression(source, constraint.check_expression, types::boolean);
    constraint.comment.clear();
    constraint.parent_oid = 0;
    return constraint;
  }

  void add_constraints(PgQuery__ConstrType type) {
    for (const ConstraintClause& clause : clauses_) {
      if (clause.syntax->contype == type) {
        add_constraint(ddl_, table_.oid, clause);
      }
    }
  }

  void remove_redundant_unique_clauses() {
    for (std::size_t index = clauses_.size(); index-- > 0;) {
      const ConstraintClause& clause = clauses_[index];
      const auto is_equivalent = [&](const ConstraintClause& other) {
        return other.column_names == clause.column_names &&
               get_strings(QUORATE_NODES(*other.syntax, including)) ==
                   get_strings(QUORATE_NODES(*clause.syntax, including)) &&
               other.syntax->nulls_not_distinct == clause.syntax->nulls_not_distinct &&
               (other.syntax->contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY ||
                (other.syntax->contype == clause.syntax->contype && &other < &clause));
      };
      if (clause.syntax->contype == PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE &&
          *clause.syntax->conname == '\0' && !clause.is_deferrable &&
          std::ranges::any_of(clauses_, is_equivalent)) {
        clauses_.erase(clauses_.begin() + static_cast<std::ptrdiff_t>(index));
      }
    }
  }

  void copy_columns(const PgQuery__TableLikeClause& like) {
    const Relation& source =
        ddl_.catalog.resolve_relation(get_name(*like.relation), ddl_.context.search_path);
    require_privilege(ddl_.catalog, ddl_.context.role_oid, source, Privilege::select);
    if (source.sequence) {
      throw_sql_error(SqlState::wrong_object_type, "relation \"{}\" is invalid in LIKE clause",
                      source.name);
    }
    like_sources_.push_back({&source, like.options});
    for (const Column& original : source.columns) {
      if (!original.is_visible()) {
        continue;
      }
      Column column{
          .name = original.name, .type = original.type, .is_not_null = original.is_not_null};
      const bool is_generated = original.generation == ColumnGeneration::stored;
      if (!original.is_identity() &&
          (like.options & (is_generated ? like_generated : like_defaults)) != 0) {
        column.generation = original.generation;
        column.default_expression = original.default_expression;
        copied_defaults_.emplace_back(&source, table_.columns.size());
      }
      if ((like.options & like_comments) != 0) {
        column.comment = original.comment;
      }
      if ((like.options & like_storage) != 0) {
        column.storage = column.storage.with_mode(original.storage.mode);
      }
      append_column(table_, std::move(column));
    }
  }

  void copy_indexes(bool copies_primary_key) {
    for (const auto& [source, options] : like_sources_) {
      for (Index index : source->indexes) {
        const Constraint* original = source->find_constraint_of_index(index.oid);
        const bool is_primary =
            original != nullptr && original->kind == ConstraintKind::primary_key;
        if ((options & like_indexes) == 0 || index.oid == 0 || !index.is_ready ||
            is_primary != copies_primary_key) {
          continue;
        }
        if (is_primary && get_table().find_primary_key() != nullptr) {
          throw_sql_error(SqlState::invalid_table_definition,
                          "multiple primary keys for table \"{}\" are not allowed", table_.name);
        }
        const std::vector<std::string> names = source->list_key_names(index);
        for (IndexKey& key : index.keys) {
          map_expression(*source, key.expression, std::nullopt);
          key.column = key.column ? std::optional(map_column(*source, *key.column)) : std::nullopt;
        }
        for (ColumnIndex& column : index.included_columns) {
          column = map_column(*source, column);
        }
        index.parent_oid = 0;
        index.name = is_primary ? ddl_.choose_name(table_, {}, "pkey")
                                : ddl_.choose_name(table_, names,
                                                   !index.exclusion_elements.empty() ? "excl"
                                                   : original                        ? "key"
                                                                                     : "idx");
        if ((options & like_comments) == 0) {
          index.comment.clear();
        }
        index.next_storage_id = {};
        map_expression(*source, index.predicate, types::boolean);
        std::optional<Constraint> constraint;
        if (original != nullptr) {
          constraint = copy_constraint(*source, *original);
          constraint->oid = ddl_.editor.allocate_oid();
          constraint->name = index.name;
        }
        add_index(ddl_, table_.oid, std::move(index), std::move(constraint));
      }
    }
  }

  void copy_checks_and_identity() {
    for (const auto& [source, options] : like_sources_) {
      for (const Constraint& constraint : source->constraints) {
        if ((options & like_constraints) != 0 && constraint.kind == ConstraintKind::check &&
            constraint.pending_validation != PendingValidation::drop_on_failure) {
          require_unused_constraint_name(get_table(), constraint.name);
          Constraint copy = copy_constraint(*source, constraint);
          if ((options & like_comments) != 0) {
            copy.comment = constraint.comment;
          }
          add_checked_constraint(ddl_, table_.oid, std::move(copy), false);
        }
      }
      for (const Relation* sequence : ddl_.list_owned_sequences(source->oid)) {
        const Column& original = source->columns[sequence->sequence->owning_column];
        if ((options & like_identity) == 0 || !is_identity_sequence(ddl_.catalog, *sequence)) {
          continue;
        }
        const ColumnIndex column = resolve_column(table_, original.name);
        attach_sequence(ddl_, table_.oid, column, original.generation, {});
        ddl_.editor.edit_relation(ddl_.list_owned_sequences(table_.oid, column)[0]->oid,
                                  [&](Relation& copy) {
                                    copy.sequence = sequence->sequence;
                                    copy.sequence->owning_table_oid = table_.oid;
                                    copy.sequence->owning_column = column;
                                    restart_sequence(*copy.sequence, copy.sequence->start);
                                  });
      }
    }
  }

  DdlContext& ddl_;
  // The table as first stored, with its columns only.
  Relation table_;
  std::vector<ConstraintClause> clauses_;
  std::vector<LikeSource> like_sources_;
  // A generation expression can read later columns, so it is mapped once the table has them all.
  std::vector<std::pair<const Relation*, std::size_t>> copied_defaults_;
};

void set_commit_action(const Catalog& catalog, Relation& table, PgQuery__OnCommitAction action) {
  table.commit_action = action == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DROP ? CommitAction::drop
                        : action == PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_DELETE_ROWS
                            ? CommitAction::delete_rows
                            : CommitAction::preserve_rows;
  if (action > PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_NOOP &&
      !is_temporary_schema(catalog, table.schema_oid)) {
    throw_sql_error(SqlState::invalid_table_definition,
                    "ON COMMIT can only be used on temporary tables");
  }
}

}  // namespace

void create_table(DdlContext& ddl, const PgQuery__CreateStmt& statement) {
  if (statement.n_inh_relations > 0 && statement.partbound == nullptr) {
    throw_unsupported("table inheritance");
  }
  if (statement.of_typename != nullptr) {
    throw_unsupported("a typed table");
  }
  require_default_storage(statement.tablespacename, statement.access_method, "heap");
  std::optional<Relation> table =
      ddl.make_relation(*statement.relation, RelationKind::table, statement.if_not_exists != 0);
  if (table) {
    set_commit_action(ddl.catalog, *table, statement.oncommit);
    const Relation* parent = statement.partbound != nullptr
                                 ? &ddl.resolve_owned_table(*statement.inh_relations[0]->range_var)
                                 : nullptr;
    TableCreator(ddl, *table)
        .create_from_elements(QUORATE_NODES(statement, table_elts), parent, statement.partspec);
    if (parent != nullptr) {
      attach_partition(ddl, parent->oid, table->oid, *statement.partbound);
    }
    set_table_options(ddl, table->oid, QUORATE_NODES(statement, options));
  }
}

std::optional<std::uint64_t> create_table_as(DdlContext& ddl, const PgQuery__IntoClause& into,
                                             const Node& query, bool if_not_exists,
                                             const UtilityOptions& options) {
  if (query.node_case != PG_QUERY__NODE__NODE_SELECT_STMT) {
    throw_unsupported("CREATE TABLE AS EXECUTE");
  }
  require_default_storage(into.table_space_name, into.access_method, "heap");
  const std::shared_ptr<const Plan> plan =
      create_plan(query, ddl.context,
                  {.parameter_type_hints = options.parameter_types.first(options.parameters.size()),
                   .allows_parameters = !options.parameters.empty(),
                   .source_text = ddl.source_text,
                   .variables = options.variables});
  // WITH NO DATA does not execute the plan.
  require_schema_usage(ddl.catalog, ddl.context.role_oid, plan->body->used_schema_oids);
  std::optional<Relation> table = ddl.make_relation(*into.rel, RelationKind::table, if_not_exists);
  if (!table) {
    return std::nullopt;
  }
  set_commit_action(ddl.catalog, *table, into.on_commit);
  const std::vector<std::string> names = get_strings(QUORATE_NODES(into, col_names));
  if (names.size() > plan->columns.size()) {
    throw_sql_error(SqlState::syntax_error, "too many column names were specified");
  }
  for (std::size_t index = 0; index < plan->columns.size(); ++index) {
    append_column(*table, {.name = index < names.size() ? names[index] : plan->columns[index].name,
                           .type = plan->columns[index].type});
  }
  TableCreator(ddl, *table).create_from_elements({});
  set_table_options(ddl, table->oid, QUORATE_NODES(into, options));
  if (into.skip_data != 0) {
    return std::nullopt;
  }
  const bool is_temporary = is_temporary_schema(ddl.catalog, table->schema_oid);
  ddl.context.write_targets.has_temporary_table |= is_temporary;
  if (ddl.context.routine_depth == 0 && !ddl.context.write_targets.has_permanent_table &&
      !plan->body->required_privileges.empty() && (is_temporary || options.is_first_statement)) {
    request_current_source(ddl.context);
  }
  return fill_table(ddl, ddl.catalog.get_relation(table->oid), plan, options.parameters);
}

std::uint64_t fill_table(DdlContext& ddl, const Relation& created,
                         const std::shared_ptr<const Plan>& plan,
                         std::span<const Value> parameters) {
  const std::shared_ptr<const WritePlan> write_plan =
      create_write_plan(created, ModificationCause::table_creation, ddl.context);
  StatementModifications modifications;
  ModificationPipeline pipeline(*write_plan, modifications, ddl.context);
  const QueryFrame frame(*ddl.context.transaction);
  Execution execution(plan, parameters, ddl.context);
  Row row(created.columns.size());
  while (execution.next()) {
    std::ranges::copy(execution.get_row(), row.begin());
    pipeline.insert_row(row);
  }
  modifications.finish_statement(ddl.context);
  return execution.get_row_count();
}

}  // namespace quorate::sql
