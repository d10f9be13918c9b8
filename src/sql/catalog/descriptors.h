#pragma once

// The definitions of schema objects, as the replicated key space stores them. See
// docs/formats/rows.md.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "common/identifiers.h"
#include "common/tagged_fields.h"
#include "common/time.h"
#include "sql/types/evaluation_context.h"
#include "sql/types/key_encoding.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

namespace quorate::sql {

struct StatementContext;

// The key prefix of one index. Never reused; TRUNCATE and table rewrites assign new ones.
using StorageId = Identifier<struct StorageIdTag>;
// An index into Relation::columns, and into a row. PostgreSQL's attnum is one higher.
using ColumnIndex = std::uint16_t;

inline constexpr std::string_view administrator_role_name = "admin";
// "quorate", the only database below cluster version 6.
inline constexpr Oid default_database_oid = 5;
inline constexpr Oid administrator_role_oid = 10;
inline constexpr Oid pg_catalog_schema_oid = 11;
inline constexpr Oid public_schema_oid = 2200;
inline constexpr Oid information_schema_oid = 13000;
inline constexpr Oid quorate_schema_oid = 13001;
// The grantee that stands for every role.
inline constexpr Oid public_role_oid = 0;

// Every database has these.
[[nodiscard]] constexpr bool is_system_schema(Oid schema_oid) {
  return schema_oid == pg_catalog_schema_oid || schema_oid == information_schema_oid ||
         schema_oid == quorate_schema_oid;
}
// Identifies a database in the keys and fields that had a zero there in cluster version 3.
[[nodiscard]] constexpr Oid get_database_key(Oid database_oid) {
  return database_oid == default_database_oid ? 0 : database_oid;
}

inline constexpr std::size_t max_column_count = 1600;
inline constexpr std::size_t max_index_key_count = 32;
// Indexes and constraints of one table.
inline constexpr std::size_t max_table_element_count = 1000;
// Every node keeps all of them in memory.
inline constexpr std::size_t max_descriptor_count = 50000;

// Bits of Grant::privileges, in the order of PostgreSQL's ACL text.
enum class Privilege : std::uint16_t {
  insert = 1U << 0U,
  select = 1U << 1U,
  update = 1U << 2U,
  delete_rows = 1U << 3U,
  truncate = 1U << 4U,
  references = 1U << 5U,
  trigger = 1U << 6U,
  usage = 1U << 7U,
  create = 1U << 8U,
  execute = 1U << 9U,
  temporary = 1U << 10U,
  connect = 1U << 11U,
};

struct Grant {
  Oid grantee = public_role_oid;
  std::uint16_t privileges = 0;

  void serialize(auto& archive) { archive(grantee, privileges); }
};

// The owner and superusers hold every privilege.
struct AccessControl {
  Oid owner = administrator_role_oid;
  std::vector<Grant> grants;

  void serialize(auto& archive) { archive(owner, grants); }
};

// An expression or a query, which sql/definitions/stored_definition.h reads and writes.
struct StoredDefinition {
  std::string bytes;

  [[nodiscard]] bool empty() const { return bytes.empty(); }
  // As cluster version 3 stores it. An encoded tree starts with a zero byte.
  [[nodiscard]] bool is_text() const { return !empty() && bytes[0] != '\0'; }
  friend bool operator==(const StoredDefinition&, const StoredDefinition&) = default;
  void serialize(auto& archive) { archive(bytes); }
};

enum class CommitAction : std::uint8_t { preserve_rows, delete_rows, drop };

enum class ColumnGeneration : std::uint8_t {
  none,
  identity_always,      // default_expression calls nextval
  identity_by_default,  // likewise
  stored,               // default_expression refers to other columns
};

// Where the values of a column are stored. See sql/table/external_values.h. Cluster version 6.
struct ColumnStorage {
  // The values of pg_attribute.attstorage. With `plain` and `main`, new values stay in their rows.
  enum class Mode : char {
    type_default = 0,
    plain = 'p',
    main = 'm',
    extended = 'x',
    external = 'e'
  };

  Mode mode = Mode::type_default;
  // New values of any size are external.
  bool separates_all_values = false;
  // A stored value may be external although it is small, or its column is dropped.
  bool has_irregular_values = false;

  // The state after the mode changes, without a rewrite.
  [[nodiscard]] ColumnStorage with_mode(Mode new_mode) const {
    const bool is_external = new_mode == Mode::external;
    return {new_mode, is_external, has_irregular_values || is_external};
  }
  // Call it when every row is written to new storage.
  void reset_after_rewrite() { has_irregular_values = separates_all_values; }
  friend bool operator==(const ColumnStorage&, const ColumnStorage&) = default;
  void serialize(auto& archive) { archive(mode, separates_all_values, has_irregular_values); }
};

struct Column {
  std::string name;
  Type type;
  bool is_not_null = false;
  // A dropped column keeps its index, and is NULL in every row.
  bool is_dropped = false;
  // The bigint key of a table without a primary key. RowWriter assigns it.
  bool is_row_id = false;
  ColumnGeneration generation = ColumnGeneration::none;
  // Empty means NULL.
  StoredDefinition default_expression;
  // The stored value (storage_encoding.h) in rows that were written before the column was added.
  // Nullopt means NULL.
  std::optional<std::string> missing_value;
  std::string comment;
  // Stored in ElementAttributes.
  ColumnStorage storage;

  // Whether names and `*` resolve to this column.
  [[nodiscard]] bool is_visible() const { return !is_dropped && !is_row_id; }
  [[nodiscard]] bool is_identity() const {
    return generation == ColumnGeneration::identity_always ||
           generation == ColumnGeneration::identity_by_default;
  }
  void serialize(auto& archive) {
    archive(name, type, is_not_null, is_dropped, is_row_id, generation, default_expression,
            missing_value, comment);
  }
};

struct IndexKey {
  // Nullopt for an expression.
  std::optional<ColumnIndex> column;
  StoredDefinition expression;
  Type type;
  KeyOrder order;
  // Empty for the present name of `column`, or "expr". Stored in ElementAttributes.
  std::string name;
  // Empty for the default one. Stored in ElementAttributes, as order.collation is.
  std::string operator_class;

  // Keeps a collation that the index itself names.
  void follow_column_type(Type old_type, Type new_type) {
    if (type.collation != old_type.collation && is_collatable_type(new_type)) {
      new_type.collation = type.collation;
    }
    type = new_type;
  }
  void serialize(auto& archive) { archive(column, expression, type, order); }
};

struct ExclusionElement {
  std::uint32_t key_index = 0;
  std::string operator_name;

  void serialize(auto& archive) { archive(key_index, operator_name); }
};

// Entries are ordered by `keys`, then by the keys of the table's clustered index.
struct Index {
  // Zero, with an empty name, for the clustered index on a row identifier.
  Oid oid = 0;
  std::string name;
  StorageId storage_id;
  // Nonzero while the table is being rewritten online (sql/table/row_mirror.h).
  StorageId next_storage_id;
  std::vector<IndexKey> keys;
  // Empty unless the index is partial.
  StoredDefinition predicate;
  bool is_unique = false;
  bool has_distinct_nulls = true;
  // False during an online build: writes maintain the index, but queries must not use it.
  bool is_ready = true;
  std::string comment;
  // Empty unless the entries depend on it (sql/table/index_text_rules.h). Stored in
  // ElementAttributes.
  std::string text_library_version;
  // "gin" or "gist" for an index with an entry per token (sql/table/token_index.h).
  // Otherwise empty. Stored in ElementAttributes.
  std::string token_method;

  // The following are stored in ElementAttributes.
  // INCLUDE. Entries do not hold their values.
  std::vector<ColumnIndex> included_columns;
  // The partitioned table's index that this one is a part of, or zero.
  Oid parent_oid = 0;
  // Those of an exclusion constraint, in their written order. `keys` starts with those of `=`.
  std::vector<ExclusionElement> exclusion_elements;
  // Only shown: the exclusion constraint was declared with USING gist.
  bool is_declared_as_gist = false;

  void serialize_attributes(auto& archive) {
    serialize_tagged_fields(archive, tag_field<180>(included_columns), tag_field<181>(parent_oid),
                            tag_field<182>(exclusion_elements),
                            tag_field<183>(is_declared_as_gist));
  }
  // The keys in their written order.
  [[nodiscard]] std::vector<IndexKey> list_declared_keys() const;
  // In a key or as the predicate. The extraction of tokens counts as one.
  [[nodiscard]] bool has_expressions() const;
  // Marks a pending index that only the commit of a block may complete.
  [[nodiscard]] static std::string make_provisional_name(Oid oid) {
    return "quorate_provisional_index_" + std::to_string(oid);
  }
  void serialize(auto& archive) {
    archive(oid, name, storage_id, next_storage_id, keys, predicate, is_unique, has_distinct_nulls,
            is_ready, comment);
  }
};

// not_null exists only until an online SET NOT NULL completes.
enum class ConstraintKind : std::uint8_t {
  primary_key,
  unique,
  check,
  foreign_key,
  not_null,
  exclusion
};
// What an online validation that fails does to its constraint.
enum class PendingValidation : std::uint8_t { none, drop_on_failure, keep_on_failure };
enum class ReferentialAction : std::uint8_t { no_action, restrict, cascade, set_null, set_default };

struct Constraint {
  Oid oid = 0;
  std::string name;
  ConstraintKind kind = ConstraintKind::check;
  std::vector<ColumnIndex> columns;
  // The index that enforces a primary or unique key, or the referenced unique index.
  Oid index_oid = 0;
  StoredDefinition check_expression;
  Oid referenced_table_oid = 0;
  std::vector<ColumnIndex> referenced_columns;
  ReferentialAction update_action = ReferentialAction::no_action;
  ReferentialAction delete_action = ReferentialAction::no_action;
  bool is_match_full = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  // False if only new writes are known to satisfy it.
  bool is_validated = true;
  PendingValidation pending_validation = PendingValidation::none;
  std::string comment;
  // CHECK ... NO INHERIT. Stored in ElementAttributes.
  bool is_no_inherit = false;
  // The partitioned table's check or foreign key that this one copies. Stored in ElementAttributes.
  Oid parent_oid = 0;

  [[nodiscard]] bool has_own_index() const {
    return kind == ConstraintKind::primary_key || kind == ConstraintKind::unique ||
           kind == ConstraintKind::exclusion;
  }
  void serialize(auto& archive) {
    archive(oid, name, kind, columns, index_oid, check_expression, referenced_table_oid,
            referenced_columns, update_action, delete_action, is_match_full, is_deferrable,
            is_initially_deferred, is_validated, pending_validation, comment);
  }
};

// A row expires `duration` after the value of `column` or, without one, after its last write.
struct RowExpiry {
  // The option ttl, or suspended_ttl (upgrade_keys.h).
  Duration duration{};
  std::optional<ColumnIndex> column;

  friend bool operator==(const RowExpiry&, const RowExpiry&) = default;
  void serialize(auto& archive) { archive(duration, column); }
};

// Takes effect once an online rewrite has given every row the deadline of its ttl_column.
struct PendingExpiry {
  RowExpiry expiry;
  std::map<std::string, std::string> options;

  void serialize(auto& archive) { archive(expiry, options); }
};

// A column that an online rewrite retypes or adds. No other change of the table may overlap it.
struct ColumnRewrite {
  // Identifies the pending change.
  Oid oid = 0;
  ColumnIndex position = 0;
  Column column;
  // The new value, from the current columns. It calls built-in functions only.
  StoredDefinition expression;
  // Every writer evaluates `expression` with these settings of the statement.
  std::string time_zone_name;
  WallTime statement_time;
  int extra_float_digits = 1;

  void serialize(auto& archive) {
    archive(oid, position, column, expression, time_zone_name, statement_time, extra_float_digits);
  }
};

struct SequenceOptions {
  Type type;
  std::int64_t start = 1;
  std::int64_t increment = 1;
  std::int64_t minimum = 1;
  std::int64_t maximum = 1;
  // The smallest block that a node reserves.
  std::int64_t cache_size = 1;
  bool is_cyclic = false;
  // Random. Names the stored counter; changing it abandons every node's block.
  std::uint64_t counter_id = 0;
  // The first value after a restart.
  std::int64_t initial_value = 1;
  // The serial or identity column, or the column of OWNED BY.
  Oid owning_table_oid = 0;
  ColumnIndex owning_column = 0;

  void serialize(auto& archive) {
    archive(type, start, increment, minimum, maximum, cache_size, is_cyclic, counter_id,
            initial_value, owning_table_oid, owning_column);
  }
};

struct ViewDependency {
  Oid relation_oid = 0;
  // The relation's column count when the view was created. `*` expands to no later column.
  ColumnIndex column_count = 0;
  std::vector<ColumnIndex> read_columns;

  void serialize(auto& archive) { archive(relation_oid, column_count, read_columns); }
};

// The values of both are their bits in pg_trigger.tgtype.
enum class TriggerTiming : std::uint8_t { after = 0, before = 2, instead_of = 64 };
enum class TriggerEvent : std::uint8_t { insert = 4, remove = 8, update = 16, truncate = 32 };

[[nodiscard]] std::string_view get_keywords(TriggerTiming timing);
[[nodiscard]] std::string_view get_keywords(TriggerEvent event);

// The values of pg_trigger.tgenabled.
enum class TriggerMode : char { origin = 'O', disabled = 'D', replica = 'R', always = 'A' };

struct Trigger {
  // The row of a constraint trigger in pg_constraint has the next OID.
  Oid oid = 0;
  std::string name;
  Oid function_oid = 0;
  std::vector<std::string> arguments;
  TriggerTiming timing = TriggerTiming::after;
  // Bits of TriggerEvent.
  std::uint8_t events = 0;
  bool is_for_each_row = false;
  // Those of UPDATE OF.
  std::vector<ColumnIndex> columns;
  // WHEN. It reads the new row as table_range, and the old one as old_row_range.
  StoredDefinition condition;
  // Empty without that transition table.
  std::string old_table_name;
  std::string new_table_name;
  TriggerMode mode = TriggerMode::origin;
  bool is_constraint = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  std::string comment;
  // The partitioned table's trigger that this one copies, or zero. Stored in ElementAttributes.
  Oid parent_oid = 0;

  [[nodiscard]] bool has_event(TriggerEvent event) const {
    return (events & static_cast<unsigned>(event)) != 0;
  }

  void serialize(auto& archive) {
    archive(oid, name, function_oid, arguments, timing, events, is_for_each_row, columns, condition,
            old_table_name, new_table_name, mode, is_constraint, is_deferrable,
            is_initially_deferred, comment);
  }
};

// The values of pg_policy.polcmd.
enum class PolicyCommand : char {
  all = '*',
  select = 'r',
  insert = 'a',
  update = 'w',
  remove = 'd'
};

struct Policy {
  Oid oid = 0;
  std::string name;
  PolicyCommand command = PolicyCommand::all;
  bool is_permissive = true;
  std::vector<Oid> role_oids;
  // Each is empty, or a query of the table whose WHERE clause is the condition.
  StoredDefinition using_query;
  StoredDefinition check_query;
  std::string comment;

  void serialize(auto& archive) {
    archive(oid, name, command, is_permissive, role_oids, using_query, check_query, comment);
  }
};

// The values of pg_partitioned_table.partstrat.
enum class PartitionStrategy : char { range = 'r', list = 'l', hash = 'h' };

// All that routing needs, so a write depends on no partition but its own. See
// sql/table/partitions.h.
struct PartitionScheme {
  struct Partition {
    Oid oid = 0;
    // Zero unless the strategy is hash.
    std::uint32_t modulus = 0;
    std::uint32_t remainder = 0;

    void serialize(auto& archive) { archive(oid, modulus, remainder); }
  };
  // The encoded keys from `begin` to before `end`.
  struct Interval {
    std::string begin;
    std::string end;
    Oid partition_oid = 0;

    void serialize(auto& archive) { archive(begin, end, partition_oid); }
  };

  PartitionStrategy strategy = PartitionStrategy::range;
  std::vector<IndexKey> keys;
  // In the order of their bounds, with the default one last.
  std::vector<Partition> partitions;
  // Ascending and disjoint: one for each range or list value.
  std::vector<Interval> intervals;
  Oid default_partition_oid = 0;

  void serialize(auto& archive) {
    archive(strategy, keys, partitions, intervals, default_partition_oid);
  }
};

// One value of FOR VALUES.
struct BoundValue {
  // Also the first byte of its encoded key.
  enum class Kind : char { minimum = 1, finite, maximum, null };

  Kind kind = Kind::finite;
  // See storage_encoding.h.
  std::string stored_value;

  void serialize(auto& archive) { archive(kind, stored_value); }
};

// The values of pg_class.relreplident.
enum class ReplicaIdentity : char { primary_key = 'd', nothing = 'n', full = 'f', index = 'i' };

// How a publication that names a table publishes it.
struct PublicationMember {
  Oid oid = 0;
  // Ascending. Empty for all.
  std::vector<ColumnIndex> columns;
  StoredDefinition filter;

  void serialize(auto& archive) { archive(oid, columns, filter); }
};

// A table's part in publications and subscriptions (publication.h).
struct TableFeed {
  ReplicaIdentity identity = ReplicaIdentity::primary_key;
  Oid identity_index_oid = 0;
  // By the OID of the publication.
  std::map<Oid, PublicationMember> members;
  // Makes each change of a publication conflict with the writers of its tables.
  std::uint64_t publication_change_count = 0;
  // It has lost its ttl while it was published.
  bool has_had_expiry = false;
  // Nonzero while all rows belong to this subscription's unfinished copy. Nothing else may write.
  Oid copying_subscription_oid = 0;

  [[nodiscard]] bool is_default() const { return encode(*this) == encode(TableFeed{}); }
  void serialize(auto& archive) {
    archive(identity, identity_index_oid, members, publication_change_count, has_had_expiry,
            copying_subscription_oid);
  }
};

enum class RelationKind : std::uint8_t { table, view, sequence, virtual_table, composite_type };

// Calls `emit_row` once per row, with one value per column. The values live until it returns.
using VirtualRowProducer = std::function<void(
    StatementContext& context, absl::FunctionRef<void(std::span<const Value>)> emit_row)>;

struct Relation;

// The fields of a table's columns, indexes and constraints that exist from cluster version 4 on.
struct ElementAttributes {
  // Of all keys of all indexes. Empty if none has a name.
  std::vector<std::string> key_names;
  std::vector<Oid> no_inherit_oids;
  // By the position among all keys, or among the indexes. Only those that are set.
  std::map<std::size_t, CollationId> key_collations;
  std::map<std::size_t, std::string> key_operator_classes;
  std::map<std::size_t, std::string> text_library_versions;
  std::map<std::size_t, std::string> token_methods;
  // By OID, the result of Index::serialize_attributes(), unless it has no field.
  std::map<Oid, std::string> index_attributes;
  // By the OID of a constraint or a trigger.
  std::map<Oid, Oid> parent_oids;
  // By the column's index. Only those that are set.
  std::map<std::size_t, ColumnStorage> column_storages;

  [[nodiscard]] static ElementAttributes from_table(const Relation& table);
  void assign_to_table(Relation& table) const;
  friend bool operator==(const ElementAttributes&, const ElementAttributes&) = default;
};

struct Relation {
  Oid oid = 0;
  Oid schema_oid = 0;
  std::string name;
  RelationKind kind = RelationKind::table;
  AccessControl access;
  std::vector<Column> columns;
  std::string comment;

  // Tables only. indexes[0] is the clustered index, which holds the rows. Its keys are ascending
  // NOT NULL columns: the primary key, or the row identifier.
  std::vector<Index> indexes;
  std::vector<Constraint> constraints;
  // The tables that have a foreign key to this one, possibly itself.
  std::vector<Oid> referencing_table_oids;
  std::optional<RowExpiry> expiry;
  std::optional<ColumnRewrite> column_rewrite;
  // Only with a column_rewrite that changes no value.
  std::optional<PendingExpiry> pending_expiry;
  // Only with a column_rewrite: by OID, the CHECK constraints as they read the retyped column.
  std::map<Oid, StoredDefinition> rewritten_checks;
  // The last one that succeeded. Its statement learns the outcome from this.
  Oid completed_rewrite_oid = 0;
  // Options of WITH (...), as pg_class.reloptions shows them.
  std::map<std::string, std::string> options;

  // Views and materialized views only. Its first columns.size() result columns are the view's. It
  // runs with the owner's privileges.
  StoredDefinition view_query;
  // Only while view_query is text.
  std::vector<ViewDependency> view_text_dependencies;
  // False for a view from below cluster version 6, whose owner needs USAGE on the schemas of its
  // relations at each execution. Revoking that may be how the view was disabled.
  bool skips_schema_usage = false;

  std::optional<SequenceOptions> sequence;

  // Tables and views only. In the order of their names, in which they fire.
  std::vector<Trigger> triggers;
  // After DISABLE TRIGGER ALL, changes of this table neither check foreign keys nor cascade.
  bool ignores_foreign_keys = false;
  // The exceptions: the keys from or to this table that were added since. Cluster version 5.
  std::vector<Oid> enforced_foreign_key_oids;
  // Only shown: the relation is replicated and durable like any other.
  bool is_unlogged = false;
  // Temporary tables only.
  CommitAction commit_action = CommitAction::preserve_rows;
  // A materialized view after WITH NO DATA.
  bool is_unpopulated = false;

  // Set for a partitioned table. Its own indexes stay empty.
  std::optional<PartitionScheme> partitioning;
  // Nonzero for a partition.
  Oid parent_oid = 0;
  // Those of IN, or those of FROM followed by those of TO.
  std::vector<BoundValue> bound_values;

  // In the order of their names.
  std::vector<Policy> policies;
  bool has_row_security = false;
  bool forces_row_security = false;

  TableFeed feed;

  // By the column's index, in addition to `access`. No list is empty. Cluster version 6.
  std::map<std::size_t, std::vector<Grant>> column_grants;

  // Virtual tables and sequences only. Not stored.
  VirtualRowProducer row_producer;

  [[nodiscard]] bool is_materialized_view() const {
    return kind == RelationKind::table && !view_query.empty();
  }
  // Finds visible columns only.
  [[nodiscard]] std::optional<ColumnIndex> find_column(std::string_view column_name) const;
  [[nodiscard]] const Index* find_index(Oid index_oid) const;
  [[nodiscard]] const Constraint* find_constraint(std::string_view constraint_name) const;
  [[nodiscard]] const Constraint* find_constraint(Oid constraint_oid) const;
  [[nodiscard]] const Constraint* find_primary_key() const;
  // The primary or unique constraint that the index enforces.
  [[nodiscard]] const Constraint* find_constraint_of_index(Oid index_oid) const;
  [[nodiscard]] bool has_next_storage() const {
    return !indexes.empty() && indexes.back().next_storage_id;
  }
  // In an index or the partition key.
  [[nodiscard]] bool has_key_expressions() const;
  // Whether the primary key is not yet known to hold for the existing rows.
  [[nodiscard]] bool has_pending_primary_key() const;
  // The indexes, constraints and column rewrite whose online scan has not finished, and the table
  // itself while it is being reclustered by a complete primary key.
  [[nodiscard]] std::vector<Oid> list_pending_oids() const;
  [[nodiscard]] bool has_provisional_index(Oid index_oid) const;
  // The distinct names that pg_attribute gives the declared keys and the included columns of an
  // index.
  [[nodiscard]] std::vector<std::string> list_key_names(const Index& index) const;
  // The visible columns, as the fields of a whole row.
  [[nodiscard]] RecordShape make_row_shape() const;
  // A composite type with the relation's OID. A sequence or a system table has only `record`.
  [[nodiscard]] Type get_row_type() const {
    return oid >= first_user_oid && !sequence
               ? Type{.oid = oid, .descriptor_oid = composite_descriptor_oid}
               : types::record;
  }
  // Such as "table" or "materialized view", for messages.
  [[nodiscard]] std::string_view get_kind_name() const;
  [[nodiscard]] const Index& get_clustered_index() const { return indexes.front(); }

  void serialize(auto& archive) {
    archive(oid, schema_oid, name, kind, access, columns, comment, indexes, constraints,
            referencing_table_oids, expiry, column_rewrite, completed_rewrite_oid, options,
            view_query, view_text_dependencies, sequence);
    const ElementAttributes own_attributes = ElementAttributes::from_table(*this);
    ElementAttributes attributes = own_attributes;
    if (archive.has_trailing_fields(
            pending_expiry || !feed.is_default() || !rewritten_checks.empty() ||
            !triggers.empty() || ignores_foreign_keys || is_unlogged ||
            commit_action != CommitAction::preserve_rows || is_unpopulated || partitioning ||
            parent_oid != 0 || !policies.empty() || has_row_security || forces_row_security ||
            !column_grants.empty() || skips_schema_usage || attributes != ElementAttributes{})) {
      archive(pending_expiry);
      serialize_trailing_tagged_fields(
          archive, tag_field<1>(rewritten_checks), tag_field<30>(attributes.key_names),
          tag_field<31>(attributes.no_inherit_oids), tag_field<50>(triggers),
          tag_field<51>(ignores_foreign_keys), tag_field<52>(is_unlogged),
          tag_field<53>(commit_action), tag_field<54>(enforced_foreign_key_oids),
          tag_field<140>(feed), tag_field<180>(attributes.index_attributes),
          tag_field<181>(attributes.parent_oids), tag_field<182>(is_unpopulated),
          tag_field<183>(partitioning), tag_field<184>(parent_oid), tag_field<185>(bound_values),
          tag_field<186>(policies), tag_field<187>(has_row_security),
          tag_field<188>(forces_row_security), tag_field<210>(attributes.key_collations),
          tag_field<211>(attributes.key_operator_classes),
          tag_field<212>(attributes.text_library_versions),
          tag_field<213>(attributes.token_methods), tag_field<220>(attributes.column_storages),
          tag_field<221>(column_grants), tag_field<222>(skips_schema_usage));
    }
    // Only decoding changes them.
    if (attributes != own_attributes) {
      attributes.assign_to_table(*this);
    }
  }
};

struct Schema {
  Oid oid = 0;
  std::string name;
  AccessControl access;
  std::string comment;
  Oid database_oid = default_database_oid;

  void serialize(auto& archive) {
    archive(oid, name, access, comment);
    if (archive.has_trailing_fields(database_oid != default_database_oid)) {
      serialize_tagged_fields(archive, tag_field<180>(database_oid));
    }
  }
};

struct EnumDescriptor {
  // Even; the array type has the next OID.
  Oid oid = 0;
  Oid schema_oid = 0;
  std::string name;
  AccessControl access;
  // In ascending order.
  std::vector<EnumLabel> labels;
  std::string comment;

  [[nodiscard]] Type get_type() const {
    return {.oid = oid, .descriptor_oid = enum_descriptor_oid};
  }
  void serialize(auto& archive) { archive(oid, schema_oid, name, access, labels, comment); }
};

// The values of pg_default_acl.defaclobjtype.
enum class GrantTarget : char { table = 'r', sequence = 'S', schema = 'n', routine = 'f' };

// What a role's new objects grant.
struct DefaultPrivileges {
  Oid oid = 0;
  // get_database_key() for all schemas of a database.
  Oid schema_oid = 0;
  GrantTarget target = GrantTarget::table;
  AccessControl access;

  void serialize(auto& archive) { archive(oid, schema_oid, target, access); }
};

struct Role {
  Oid oid = 0;
  std::string name;
  bool is_superuser = false;
  bool can_login = false;
  bool can_create_roles = false;
  bool inherits_privileges = true;
  // PostgreSQL's "SCRAM-SHA-256$iterations:salt$stored_key:server_key". Empty: no password.
  std::string scram_verifier;
  // During a rotation. It has the salt and the iteration count of the first.
  std::string second_scram_verifier;
  std::optional<WallTime> password_expiry;
  // The roles of which this one is a direct member.
  std::vector<Oid> parent_role_oids;
  // Canonical values by name, as SHOW spells it. They apply when the role logs in.
  std::map<std::string, std::string> settings;
  // On each node.
  std::optional<std::uint32_t> connection_limit;
  std::vector<DefaultPrivileges> default_privileges;
  bool can_create_databases = false;
  bool bypasses_row_security = false;
  bool can_replicate = false;

  [[nodiscard]] bool needs_cluster_version_2() const {
    return !settings.empty() || connection_limit || !default_privileges.empty();
  }
  [[nodiscard]] bool defaults_to_read_committed() const {
    const auto level = settings.find("default_transaction_isolation");
    return level != settings.end() && level->second.starts_with("read ");
  }
  void serialize(auto& archive) {
    archive(oid, name, is_superuser, can_login, can_create_roles, inherits_privileges,
            scram_verifier, password_expiry, parent_role_oids);
    if (archive.has_trailing_fields(needs_cluster_version_2() || can_replicate ||
                                    can_create_databases || bypasses_row_security ||
                                    !second_scram_verifier.empty())) {
      archive(settings, connection_limit, default_privileges);
    }
    // Before version 4, READ COMMITTED meant REPEATABLE READ.
    bool has_statement_snapshots = defaults_to_read_committed();
    if (archive.has_trailing_fields(has_statement_snapshots || can_replicate ||
                                    can_create_databases || bypasses_row_security ||
                                    !second_scram_verifier.empty())) {
      serialize_tagged_fields(archive, tag_field<10>(has_statement_snapshots),
                              tag_field<140>(can_replicate), tag_field<160>(second_scram_verifier),
                              tag_field<180>(can_create_databases),
                              tag_field<181>(bypasses_row_security));
    } else if (has_statement_snapshots) {
      settings["default_transaction_isolation"] = "repeatable read";
    }
  }
};

}  // namespace quorate::sql
