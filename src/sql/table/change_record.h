#pragma once

// The payloads of LogRecordKind::change. See docs/formats/change-feed.md.

#include <string>
#include <variant>
#include <vector>

#include "sql/catalog/publication.h"

namespace quorate::sql {

// A table as of the changes that follow in the same transaction. Each statement repeats it, so a
// reader needs no catalog of an earlier time.
struct TableDescription {
  struct Column {
    std::string name;
    Type type;
    // Only a slot of test_decoding has it logged, and receives it.
    bool is_generated = false;

    void serialize(auto& archive) { archive(name, type, is_generated); }
  };
  struct UserType {
    Oid oid = 0;
    // Those of the base type, for a domain. The schema of a built-in type is empty.
    std::string schema_name;
    std::string name;
    // As format_type() gives it.
    std::string sql_name;

    void serialize(auto& archive) { archive(oid, schema_name, name, sql_name); }
  };
  struct Publication {
    Oid oid = 0;
    std::string name;
    std::uint8_t change_kinds = 0;
    // Empty for all.
    std::vector<ColumnIndex> columns;

    void serialize(auto& archive) { archive(oid, name, change_kinds, columns); }
  };

  Oid database_oid = 0;
  std::string schema_name;
  std::string name;
  ReplicaIdentity identity = ReplicaIdentity::primary_key;
  // The other lists of columns hold ascending indexes into this one.
  std::vector<Column> columns;
  // Those of find_key_index().
  std::vector<ColumnIndex> key_columns;
  // A consumer may still have an expired row with the key of a new one.
  bool may_reuse_expired_keys = false;
  std::vector<UserType> user_types;
  std::vector<Publication> publications;
  // These publish the same changes as those of an ancestor, which takes precedence.
  std::vector<Publication> ancestor_publications;

  void serialize(auto& archive) {
    archive(database_oid, schema_name, name, identity, columns, key_columns, may_reuse_expired_keys,
            user_types, publications, ancestor_publications);
  }
};

struct DescriptionRecord {
  Oid table_oid = 0;
  // An encoded TableDescription.
  std::string_view description;

  void serialize(auto& archive) { archive(table_oid, description); }
};

struct RowRecord {
  Oid table_oid = 0;
  ChangeKind kind = ChangeKind::insert;
  // Bit n is set if the row filter of TableDescription::publications[n] rejects that row.
  std::uint64_t old_rejections = 0;
  std::uint64_t new_rejections = 0;
  // One stored value per column, in text form if its type depends on the catalog. The old row has
  // NULL outside the replica identity, and is empty for an update that keeps the identity's index
  // key.
  std::string_view old_values;
  std::string_view new_values;

  void serialize(auto& archive) {
    archive(table_oid, kind, old_rejections, new_rejections, old_values, new_values);
  }
};

struct TruncationRecord {
  std::vector<Oid> table_oids;
  bool is_cascade = false;
  bool restarts_identity = false;

  void serialize(auto& archive) { archive(table_oids, is_cascade, restarts_identity); }
};

// Of pg_logical_emit_message().
struct MessageRecord {
  Oid database_oid = 0;
  // Otherwise it is the only record of its commit.
  bool is_transactional = false;
  std::string_view prefix;
  std::string_view content;

  void serialize(auto& archive) { archive(database_oid, is_transactional, prefix, content); }
};

using ChangeRecord = std::variant<DescriptionRecord, RowRecord, TruncationRecord, MessageRecord>;

}  // namespace quorate::sql
