#include "sql/system/system_tables.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "common/assert.h"
#include "sql/catalog/privileges.h"
#include "sql/system/virtual_table.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

Relation make_system_table(Oid schema_oid, const SystemTable& definition) {
  std::vector<RecordField> columns;
  std::vector<Value> constant_row;
  std::vector<std::size_t> computed_columns;
  const std::vector<std::string> specifications =
      absl::StrSplit(std::string(definition.columns), ", ");
  for (const std::string& specification : specifications) {
    const std::vector<std::string> parts =
        absl::StrSplit(specification, absl::MaxSplits(absl::ByAnyChar(" ="), 2));
    const std::optional<Type> type = find_builtin_type(parts.at(1));
    QUORATE_ASSERT(type, "unknown type in system column \"{}\"", specification);
    if (parts.size() == 2) {
      computed_columns.push_back(columns.size());
    }
    const bool has_constant = parts.size() == 3 && !parts[2].empty();
    constant_row.push_back(
        has_constant ? parse_text_value(parts[2] == "''" ? "" : parts[2], *type, {}) : Value());
    columns.push_back({parts[0], *type});
  }
  Relation table =
      make_virtual_table(schema_oid, std::string(definition.name), columns,
                         [=](StatementContext& context, SystemScan::RowConsumer consume_row) {
                           SystemScan scan(context, constant_row, computed_columns, consume_row);
                           if (definition.scan_rows != nullptr) {
                             definition.scan_rows(scan);
                           }
                           if (definition.scan_relation != nullptr) {
                             for (const auto& [oid, relation] : scan.catalog.get_relations()) {
                               definition.scan_relation(scan, *relation);
                             }
                           }
                         });
  table.oid = definition.oid;
  return table;
}

}  // namespace

Value make_nullable_text(std::string_view text) {
  return text.empty() ? Value() : Value::from_string(text);
}

Value make_nullable_array(std::vector<Value> elements) {
  return elements.empty() ? Value() : Value::from_array(std::move(elements));
}

void SystemScan::emit_row(std::initializer_list<Cell> cells) {
  QUORATE_ASSERT(cells.size() == computed_columns_.size(), "a system row has {} cells, expected {}",
                 cells.size(), computed_columns_.size());
  auto column = computed_columns_.begin();
  for (const Cell& cell : cells) {
    row_[*column++] = cell.value;
  }
  consume_row_(row_);
}

std::string SystemScan::get_role_name(Oid role_oid) const {
  const Role* role = catalog.find_role(role_oid);
  return role != nullptr ? role->name : "PUBLIC";
}

void add_system_tables(std::vector<Relation>& tables) {
  for (const auto& definitions :
       {list_relation_tables(), list_object_tables(), list_empty_tables()}) {
    for (const SystemTable& definition : definitions) {
      tables.push_back(make_system_table(pg_catalog_schema_oid, definition));
    }
  }
  for (const SystemTable& definition : list_information_schema_tables()) {
    tables.push_back(make_system_table(information_schema_oid, definition));
  }
  // The order decides the OIDs, which stored definitions contain. Add further tables at the end.
  tables.push_back(make_system_table(pg_catalog_schema_oid, get_table_io_view()));
}

std::string format_access_item(const Catalog& catalog, Oid grantee, Oid owner,
                               std::uint16_t privileges) {
  const auto format_role = [&](Oid oid) {
    const Role* role = catalog.find_role(oid);
    const std::string name = role != nullptr ? role->name : "";
    const bool is_plain = std::ranges::all_of(
        name, [](char letter) { return absl::ascii_isalnum(letter) || letter == '_'; });
    return is_plain ? name : quote_identifier(name);
  };
  std::string letters;
  for (const PrivilegeName& name : privilege_names) {
    letters.append((privileges & combine_privileges(name.privilege)) != 0 ? 1 : 0, name.acl_letter);
  }
  return fmt::format("{}={}/{}", format_role(grantee), letters, format_role(owner));
}

Value make_access_list(const Catalog& catalog, const AccessControl& access,
                       std::uint16_t owner_privileges) {
  if (access.grants.empty()) {
    return {};
  }
  std::vector<Value> items = {Value::from_string(
      format_access_item(catalog, access.owner, access.owner, owner_privileges))};
  for (const Grant& grant : access.grants) {
    items.push_back(Value::from_string(
        format_access_item(catalog, grant.grantee, access.owner, grant.privileges)));
  }
  return Value::from_array(std::move(items));
}

Oid get_type_collation(Type type) {
  constexpr Oid default_collation_oid = 100;
  return is_collatable_type(type) ? default_collation_oid : 0;
}

char get_type_alignment(Type type) {
  const std::int16_t length = get_type_length(type);
  return length == 1 ? 'c' : length == 2 ? 's' : length == 8 ? 'd' : 'i';
}

char get_type_storage(Type type) {
  return type.is(types::numeric) ? 'm' : get_type_length(type) == -1 ? 'x' : 'p';
}

void visit_comments(const Catalog& catalog,
                    absl::FunctionRef<void(Oid, Oid, int, const std::string&)> visitor) {
  const auto visit_object = [&](const auto& object, Oid class_oid) {
    if (!object.comment.empty()) {
      visitor(object.oid, class_oid, 0, object.comment);
    }
  };
  for (const auto& [oid, schema] : catalog.get_schemas()) {
    visit_object(*schema, pg_namespace_oid);
  }
  for (const auto& [oid, enumeration] : catalog.get_enums()) {
    visit_object(*enumeration, pg_type_oid);
  }
  for (const auto& [oid, relation] : catalog.get_relations()) {
    visit_object(*relation, pg_class_oid);
    for (std::size_t column = 0; column < relation->columns.size(); ++column) {
      if (!relation->columns[column].comment.empty()) {
        visitor(oid, pg_class_oid, static_cast<int>(column + 1), relation->columns[column].comment);
      }
    }
    for (const Index& index : relation->indexes) {
      visit_object(index, pg_class_oid);
    }
    for (const Constraint& constraint : relation->constraints) {
      visit_object(constraint, pg_constraint_oid);
    }
  }
}

}  // namespace quorate::sql
