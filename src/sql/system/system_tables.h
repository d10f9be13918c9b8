#pragma once

// pg_catalog and information_schema, computed from the catalog on each scan. They have the columns
// that psql, pg_dump, drivers and ORMs read.

#include <concepts>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

// PostgreSQL's OIDs, which clients hard-code.
inline constexpr Oid pg_type_oid = 1247;
inline constexpr Oid pg_class_oid = 1259;
inline constexpr Oid pg_attrdef_oid = 2604;
inline constexpr Oid pg_constraint_oid = 2606;
inline constexpr Oid pg_namespace_oid = 2615;
inline constexpr Oid pg_rewrite_oid = 2618;
inline constexpr Oid pg_extension_oid = 3079;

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

  SystemScan(StatementContext& statement_context, std::vector<Value> constant_row,
             const std::vector<std::size_t>& computed_columns, RowConsumer consume_row)
      : context(statement_context),
        catalog(*statement_context.catalog),
        row_(std::move(constant_row)),
        computed_columns_(computed_columns),
        consume_row_(consume_row) {}

  // One cell per column that has no constant.
  void emit_row(std::initializer_list<Cell> cells);

  [[nodiscard]] const std::string& get_schema_name(const Relation& relation) const {
    return catalog.get_schema(relation.schema_oid).name;
  }
  [[nodiscard]] std::string get_role_name(Oid role_oid) const;

  StatementContext& context;
  const Catalog& catalog;

 private:
  std::vector<Value> row_;
  const std::vector<std::size_t>& computed_columns_;
  RowConsumer consume_row_;
};

struct SystemTable {
  // Zero for a view, whose OID no client knows.
  Oid oid;
  std::string_view name;
  // "name type, name type=constant, name type=": a constant in text form, or NULL after "=".
  std::string_view columns;
  // Null for a table that is always empty.
  void (*scan_rows)(SystemScan& scan) = nullptr;
  // Called per relation, as an alternative to scan_rows.
  void (*scan_relation)(SystemScan& scan, const Relation& relation) = nullptr;
};

[[nodiscard]] std::vector<SystemTable> list_relation_tables();
// pg_statio_all_tables, without its counters. Sequelize finds column comments through it.
[[nodiscard]] SystemTable get_table_io_view();
[[nodiscard]] std::vector<SystemTable> list_object_tables();
[[nodiscard]] std::vector<SystemTable> list_empty_tables();
[[nodiscard]] std::vector<SystemTable> list_information_schema_tables();
void add_system_tables(std::vector<Relation>& tables);

// An aclitem[]; NULL if only the owner has privileges.
[[nodiscard]] Value make_access_list(const Catalog& catalog, const AccessControl& access,
                                     std::uint16_t owner_privileges);
[[nodiscard]] std::string format_access_item(const Catalog& catalog, Oid grantee, Oid owner,
                                             std::uint16_t privileges);
// pg_type.typcollation, typalign and typstorage.
[[nodiscard]] Oid get_type_collation(Type type);
[[nodiscard]] char get_type_alignment(Type type);
[[nodiscard]] char get_type_storage(Type type);

// Calls `visitor` with the arguments of pg_description's columns.
void visit_comments(const Catalog& catalog,
                    absl::FunctionRef<void(Oid object_oid, Oid class_oid, int column_number,
                                           const std::string& comment)>
                        visitor);

}  // namespace quorate::sql
