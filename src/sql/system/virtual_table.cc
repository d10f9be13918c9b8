#include "sql/system/virtual_table.h"

#include <algorithm>

#include <absl/strings/str_split.h>

#include "common/assert.h"
#include "sql/catalog/predefined_roles.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/catalog/version_3_system_tables.h"
#include "sql/system/system_tables.h"
#include "sql/types/postgresql_objects.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

// Views that release 0.3 lacks are numbered from these.
constexpr Oid first_postgresql_view_oid = 12100;
constexpr Oid first_own_view_oid = 12400;
// Added to the OID of a view of the schema quorate, for its copy in pg_catalog.
constexpr Oid listed_view_offset = 2000;

// As in PostgreSQL, only superusers read these.
constexpr std::string_view restricted_table_names[] = {
    "pg_authid",         "pg_backend_memory_contexts",
    "pg_config",         "pg_file_settings",
    "pg_hba_file_rules", "pg_ident_file_mappings",
    "pg_largeobject",    "pg_replication_origin_status",
    "pg_shadow",         "pg_shmem_allocations",
    "pg_statistic",      "pg_statistic_ext_data",
    "pg_user_mapping"};

AccessControl grant_to_public(Privilege privilege) {
  return {.grants = {{public_role_oid, combine_privileges(privilege)}}};
}

std::vector<std::string> split_list(std::string_view list) {
  return absl::StrSplit(std::string(list), ", ", absl::SkipEmpty());
}

Type get_column_type(const std::string& name) {
  // No value of these types can exist here.
  if (name == "anyarray" || name == "_pg_statistic") {
    return types::text_array;
  }
  if (name == "pg_ndistinct" || name == "pg_dependencies" || name == "pg_mcv_list") {
    return types::bytea;
  }
  const std::optional<Type> type = find_builtin_type(name);
  QUORATE_ASSERT(type, "a system column has the unknown type \"{}\"", name);
  return *type;
}

void scan_source(const SystemRowSource& source, const Relation& table, StatementContext& context,
                 SystemScan::RowConsumer consume_row) {
  std::vector<Value> constant_row(table.columns.size());
  std::vector<std::size_t> computed_columns;
  for (const std::string& specification : split_list(source.columns)) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(specification, absl::MaxSplits('=', 1));
    const auto& [name, constant] = parts;
    const std::optional<ColumnIndex> column = table.find_column(name);
    QUORATE_ASSERT(column, "system table {} has no column \"{}\"", table.name, name);
    if (constant.empty()) {
      computed_columns.push_back(*column);
    } else if (constant == "CURRENT") {
      constant_row[*column] = Value::from_string(context.catalog->get_database().name);
    } else {
      constant_row[*column] =
          parse_text_value(constant == "''" ? "" : constant, table.columns[*column].type, {});
    }
  }
  SystemScan scan(context, table.columns, std::move(constant_row), computed_columns, consume_row);
  if (source.scan_rows != nullptr) {
    source.scan_rows(scan);
  }
  if (source.scan_relation != nullptr) {
    for (const auto& [oid, relation] : scan.catalog.get_relations()) {
      if (is_listed_schema(relation->schema_oid)) {
        source.scan_relation(scan, *relation);
      }
    }
  }
}

// The header stands for every object, so the look-ups that follow its read add nothing but
// conflicts with other sessions' temporary objects.
class ListingObserver final : public CatalogObserver {
 public:
  explicit ListingObserver(const Catalog& outer_catalog) : outer_catalog_(outer_catalog) {}

  void record_read(std::string_view key) override {
    if (!has_read_header_) {
      has_read_header_ = key == catalog_header_key;
      outer_catalog_.repeat_reads(std::array{std::string(key)});
    }
  }

 private:
  const Catalog& outer_catalog_;
  bool has_read_header_ = false;
};

Relation make_system_table(const postgresql::RelationEntry& entry,
                           std::vector<SystemRowSource> sources) {
  std::vector<RecordField> columns;
  for (const std::string& specification : split_list(entry.columns)) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(specification, ' ');
    columns.push_back({parts.first, get_column_type(parts.second)});
  }
  Relation table = make_virtual_table(
      entry.is_in_information_schema ? information_schema_oid : pg_catalog_schema_oid,
      std::string(entry.name), columns, nullptr);
  const std::string name =
      (entry.is_in_information_schema ? "information_schema." : "") + table.name;
  std::erase_if(sources, [&](const SystemRowSource& source) { return source.table_name != name; });
  table.row_producer = [sources, name = table.name, schema_oid = table.schema_oid](
                           StatementContext& context, SystemScan::RowConsumer consume_row) {
    ListingObserver observer(*context.catalog);
    const Catalog catalog(*context.catalog, &observer);
    const ScopedAssignment observed_catalog(context.catalog, &catalog);
    // Within a schema change, the outer catalog is the plan's copy, which reports no look-up.
    if (context.catalog_edit_id != 0) {
      SchemaSession::from_context(context).get_observer().record_read(catalog_header_key);
    }
    const Relation& scanned_table = catalog.get_relation(catalog.find_class_oid(schema_oid, name));
    for (const SystemRowSource& source : sources) {
      scan_source(source, scanned_table, context, consume_row);
    }
  };
  if (std::ranges::count(restricted_table_names, entry.name) > 0) {
    table.access.grants.clear();
  }
  return table;
}

// Adds the rows of `part` to `table`, and the columns that only `part` has.
void merge_table(Relation& table, const Relation& part) {
  for (const Column& column : part.columns) {
    if (const std::optional<ColumnIndex> index = table.find_column(column.name); !index) {
      table.columns.push_back(column);
    } else if (!table.columns[*index].type.is(column.type)) {
      // See is_version_3_column().
      QUORATE_ASSERT(std::ranges::count(part.columns, column.name, &Column::name) == 2,
                     "column {}.{} has another type in PostgreSQL", part.name, column.name);
      table.columns.insert(table.columns.begin() + *index + 1, column)->is_dropped = true;
    }
  }
  std::vector<std::size_t> positions;
  positions.reserve(part.columns.size());
  for (const Column& column : part.columns) {
    const auto is_same = [&](const Column& other) {
      return other.name == column.name && other.type.is(column.type);
    };
    positions.push_back(std::ranges::find_if(table.columns, is_same) - table.columns.begin());
  }
  table.row_producer = [positions, column_count = table.columns.size(),
                        produce_own_rows = table.row_producer, produce_part = part.row_producer](
                           StatementContext& context, SystemScan::RowConsumer consume_row) {
    produce_own_rows(context, consume_row);
    std::vector<Value> row(column_count);
    produce_part(context, [&](std::span<const Value> values) {
      for (std::size_t index = 0; index < values.size(); ++index) {
        row[positions[index]] = values[index];
      }
      consume_row(row);
    });
  };
}

}  // namespace

Relation make_virtual_table(Oid schema_oid, std::string name,
                            const std::vector<RecordField>& columns,
                            VirtualRowProducer row_producer) {
  Relation table{.schema_oid = schema_oid,
                 .name = std::move(name),
                 .kind = RelationKind::virtual_table,
                 .access = grant_to_public(Privilege::select),
                 .row_producer = std::move(row_producer)};
  for (const RecordField& column : columns) {
    table.columns.push_back({.name = column.name, .type = column.type});
  }
  return table;
}

std::shared_ptr<const Catalog> make_system_catalog(std::vector<Relation> tables) {
  auto catalog = std::make_shared<Catalog>();
  for (const auto& [oid, name] : {std::pair(pg_catalog_schema_oid, "pg_catalog"),
                                  std::pair(information_schema_oid, "information_schema"),
                                  std::pair(quorate_schema_oid, "quorate")}) {
    catalog->put_descriptor(
        std::make_shared<const Schema>(Schema{oid, name, grant_to_public(Privilege::usage)}));
  }
  add_predefined_roles(*catalog);
  const auto put_table = [&](Relation table, Oid new_oid) {
    const Oid old_oid = find_version_3_table_oid(table.name);
    const Oid oid = table.oid = old_oid != 0 ? old_oid : new_oid;
    catalog->put_descriptor(std::make_shared<const Relation>(std::move(table)));
    return oid;
  };
  const std::vector<SystemRowSource> sources = list_all_sources();
  Oid next_oid = first_postgresql_view_oid;
  for (const postgresql::RelationEntry& entry : postgresql::list_relations()) {
    Relation table = make_system_table(entry, sources);
    if (const auto part = std::ranges::find(tables, table.name, &Relation::name);
        part != tables.end() && part->schema_oid == table.schema_oid) {
      merge_table(table, *part);
      tables.erase(part);
    }
    put_table(std::move(table), entry.oid != 0 ? entry.oid : next_oid++);
  }
  next_oid = first_own_view_oid;
  for (Relation& table : tables) {
    const Oid oid = put_table(table, next_oid++);
    if (!is_listed_schema(table.schema_oid)) {
      table.schema_oid = pg_catalog_schema_oid;
      table.name.insert(0, "quorate_");
      put_table(std::move(table), oid + listed_view_offset);
    }
  }
  return catalog;
}

}  // namespace quorate::sql
