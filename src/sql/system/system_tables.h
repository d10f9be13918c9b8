#pragma once

// pg_catalog and information_schema, computed from the catalog on each scan. Their tables and
// columns are those of sql/types/postgresql_objects.h, and their rows come from SystemRowSources.

#include <concepts>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/catalog/database.h"
#include "sql/catalog/privileges.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// PostgreSQL's OIDs, which clients hard-code.
inline constexpr Oid pg_type_oid = 1247;
inline constexpr Oid pg_proc_oid = 1255;
inline constexpr Oid pg_authid_oid = 1260;
inline constexpr Oid pg_database_oid = 1262;
inline constexpr Oid pg_class_oid = 1259;
inline constexpr Oid pg_attrdef_oid = 2604;
inline constexpr Oid pg_constraint_oid = 2606;
inline constexpr Oid pg_namespace_oid = 2615;
inline constexpr Oid pg_rewrite_oid = 2618;
inline constexpr Oid pg_extension_oid = 3079;
inline constexpr Oid pg_policy_oid = 3256;
inline constexpr Oid pg_publication_oid = 6104;
inline constexpr Oid pg_publication_rel_oid = 6106;
inline constexpr Oid pg_publication_namespace_oid = 6237;
inline constexpr Oid heap_access_method_oid = 2;
inline constexpr Oid btree_access_method_oid = 403;
inline constexpr Oid default_tablespace_oid = 1663;
inline constexpr Oid internal_language_oid = 12;
inline constexpr Oid sql_language_oid = 14;
inline constexpr Oid plpgsql_language_oid = 13563;

// Converts the C++ form of a system column's value.
// NOLINTBEGIN(google-explicit-constructor)
struct Cell {
  Cell(Value cell_value) : value(std::move(cell_value)) {}
  Cell(std::nullopt_t) {}
  template <std::integral Integer>
  Cell(Integer integer) : value(Value::from_integer(static_cast<std::int64_t>(integer))) {}
  Cell(std::string_view text) : value(Value::from_string(text)) {}
  Cell(const char* text) : Cell(std::string_view(text)) {}
  Cell(const std::string& text) : Cell(std::string_view(text)) {}
  template <typename T>
  Cell(const std::optional<T>& optional) : value(optional ? Cell(*optional).value : Value()) {}

  Value value;
};
// NOLINTEND(google-explicit-constructor)

// NULL if `text` is empty.
[[nodiscard]] Value make_nullable_text(std::string_view text);
// NULL if `elements` is empty.
[[nodiscard]] Value make_nullable_array(std::vector<Value> elements);

class SystemScan {
 public:
  using RowConsumer = absl::FunctionRef<void(std::span<const Value>)>;

  SystemScan(StatementContext& statement_context, std::span<const Column> columns,
             std::vector<Value> constant_row, const std::vector<std::size_t>& computed_columns,
             RowConsumer consume_row)
      : context(statement_context),
        catalog(*statement_context.catalog),
        columns_(columns),
        row_(std::move(constant_row)),
        computed_columns_(computed_columns),
        consume_row_(consume_row) {}

  // One cell per column of SystemRowSource::columns that has no constant.
  void emit_row(std::initializer_list<Cell> cells);
  // Gives another column its value in the following rows. Does nothing if the table lacks it.
  void set_column(std::string_view name, const Cell& cell);

  [[nodiscard]] const std::string& get_schema_name(const Relation& relation) const {
    return catalog.get_schema(relation.schema_oid).name;
  }
  [[nodiscard]] std::string get_role_name(Oid role_oid) const;

  StatementContext& context;
  const Catalog& catalog;

 private:
  std::span<const Column> columns_;
  std::vector<Value> row_;
  const std::vector<std::size_t>& computed_columns_;
  RowConsumer consume_row_;
};

// Some of the rows of a system table. A table without a source is empty.
struct SystemRowSource {
  // "pg_class" or "information_schema.tables".
  std::string_view table_name;
  // "name, name=constant", with the constant in text form, or CURRENT for the name of the
  // database. The other columns are NULL.
  std::string_view columns;
  void (*scan_rows)(SystemScan& scan) = nullptr;
  // Called for each relation outside the schema quorate, after scan_rows.
  void (*scan_relation)(SystemScan& scan, const Relation& relation) = nullptr;
};

[[nodiscard]] std::vector<SystemRowSource> list_builtin_sources();
[[nodiscard]] std::vector<SystemRowSource> list_information_schema_sources();
[[nodiscard]] std::vector<SystemRowSource> list_object_sources();
[[nodiscard]] std::vector<SystemRowSource> list_policy_sources();
[[nodiscard]] std::vector<SystemRowSource> list_privilege_sources();
[[nodiscard]] std::vector<SystemRowSource> list_relation_sources();
[[nodiscard]] std::vector<SystemRowSource> list_role_sources();
[[nodiscard]] std::vector<SystemRowSource> list_statistics_sources();
[[nodiscard]] std::vector<SystemRowSource> list_all_sources();

// The scan_rows of a source whose one row has only constants.
void emit_constant_row(SystemScan& scan);

// The schema quorate and its views are in no system table, because tools take any schema other
// than PostgreSQL's for a user's. Each of its views is listed as pg_catalog.quorate_NAME.
[[nodiscard]] constexpr bool is_listed_schema(Oid schema_oid) {
  return schema_oid != quorate_schema_oid;
}
// pg_class.relkind.
[[nodiscard]] char get_kind_code(const Relation& relation);
// Without the clustered index on a row identifier.
[[nodiscard]] std::span<const Index> list_named_indexes(const Relation& relation);
// The keys in their written order, then the included columns.
[[nodiscard]] std::vector<IndexKey> list_index_attributes(const Relation& table,
                                                          const Index& index);
// Calls `visitor` with each column that pg_attribute lists, and its number there.
void visit_numbered_columns(const Relation& relation,
                            absl::FunctionRef<void(const Column&, int number)> visitor);
[[nodiscard]] inline const char* format_yes_no(bool value) {
  return value ? "YES" : "NO";
}

// An aclitem[]; NULL if only the owner has privileges.
[[nodiscard]] Value make_access_list(const Catalog& catalog, const AccessControl& access,
                                     std::uint16_t owner_privileges);
[[nodiscard]] std::string format_access_item(const Catalog& catalog, Oid grantee, Oid owner,
                                             std::uint16_t privileges);
// Sets the columns of pg_type that name the input, output and subscript functions of `type`.
void set_type_functions(SystemScan& scan, Type type);
// pg_type.typcollation, typalign and typstorage.
[[nodiscard]] Oid get_type_collation(Type type);
[[nodiscard]] char get_type_alignment(Type type);
[[nodiscard]] char get_type_storage(Type type);
[[nodiscard]] bool is_passed_by_value(Type type);
// The OID of the default btree operator class, or zero.
[[nodiscard]] Oid find_operator_class(Type type);

// Calls `visitor` with the arguments of pg_description's columns.
void visit_comments(const Catalog& catalog,
                    absl::FunctionRef<void(Oid object_oid, Oid class_oid, int column_number,
                                           const std::string& comment)>
                        visitor);

}  // namespace quorate::sql
