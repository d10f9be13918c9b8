#include <algorithm>
#include <set>

#include "common/random.h"
#include "sql/catalog/schema_session.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/expression/expression.h"
#include "sql/expression/stored_expression.h"
#include "sql/parser/tokens.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Leaves room for 24 successive insertions between the same two labels.
constexpr std::int64_t label_spacing = std::int64_t{1} << 24U;

void require_valid_label(std::string_view label) {
  if (truncate_name(label) != label) {
    throw SqlError(SqlState::invalid_name, fmt::format("invalid enum label \"{}\"", label))
        .with_detail("Labels must be 63 bytes or less.");
  }
}

std::vector<EnumLabel>::iterator resolve_label(std::vector<EnumLabel>& labels,
                                               std::string_view name) {
  const auto label = std::ranges::find(labels, name, &EnumLabel::name);
  if (label == labels.end()) {
    throw_sql_error(SqlState::invalid_parameter_value, "\"{}\" is not an existing enum label",
                    name);
  }
  return label;
}

void insert_label(std::vector<EnumLabel>& labels, std::vector<EnumLabel>::iterator position,
                  std::string_view name) {
  require_valid_label(name);
  std::int64_t sort_key = 0;
  if (position == labels.end()) {
    sort_key = labels.empty() ? 0 : labels.back().sort_key + label_spacing;
  } else if (position == labels.begin()) {
    sort_key = position->sort_key - label_spacing;
  } else {
    const std::int64_t distance = position->sort_key - (position - 1)->sort_key;
    if (distance < 2) {
      throw_sql_error(SqlState::program_limit_exceeded,
                      R"(no further label fits between "{}" and "{}")", (position - 1)->name,
                      position->name);
    }
    sort_key = position->sort_key - distance / 2;
  }
  labels.insert(position, {std::string(name), sort_key});
}

// An online rewrite converts each row with the labels of its own time.
void require_no_conversion(DdlContext& ddl, const EnumDescriptor& enumeration) {
  for (const Relation* table : ddl.list_user_relations()) {
    const std::optional<ColumnRewrite>& rewrite = table->column_rewrite;
    if (!rewrite) {
      continue;
    }
    const StandaloneExpression conversion =
        bind_column_expression(rewrite->expression, ddl.context, *table, rewrite->column);
    visit_expression(*conversion.root, [&](const Expression& part) {
      // A row may have a field of any type.
      if (get_defining_oid(part.type.oid) == enumeration.oid ||
          is_row_type(get_scalar_type(part.type))) {
        throw SqlError(SqlState::lock_not_available,
                       fmt::format("could not obtain lock on type \"{}\"", enumeration.name))
            .with_detail(fmt::format("A rewrite of table \"{}\" converts it.", table->name));
      }
    });
  }
}

// The parse tree has an empty string for both an absent label and an empty one.
PgQuery__Token find_last_label_keyword(std::string_view statement_text) {
  PgQuery__Token keyword = PG_QUERY__TOKEN__VALUE_P;
  for (const PgQuery__Token token : list_tokens(statement_text)) {
    if (token == PG_QUERY__TOKEN__VALUE_P || token == PG_QUERY__TOKEN__TO ||
        token == PG_QUERY__TOKEN__BEFORE || token == PG_QUERY__TOKEN__AFTER) {
      keyword = token;
    }
  }
  return keyword;
}

}  // namespace

void require_unused_type_name(const DdlContext& ddl, const Schema& schema, std::string_view name) {
  if (ddl.catalog.find_type({schema.name, name}, {&schema.name, 1})) {
    throw_sql_error(SqlState::duplicate_object, "type \"{}\" already exists", name);
  }
}

void create_enum(DdlContext& ddl, const PgQuery__CreateEnumStmt& statement) {
  const QualifiedName name = get_name(QUORATE_NODES(statement, type_name));
  const Schema& schema = ddl.resolve_creation_schema(name.schema);
  require_unused_type_name(ddl, schema, name.name);
  EnumDescriptor enumeration{
      .oid = ddl.editor.allocate_oid(),
      .schema_oid = schema.oid,
      .name = std::string(name.name),
      .access = {.owner = ddl.catalog.resolve_role(ddl.context.role_oid).oid}};
  std::set<std::string> names;
  for (const std::string& label : get_strings(QUORATE_NODES(statement, vals))) {
    ddl.context.check_interrupts();
    if (!names.insert(label).second) {
      throw_sql_error(SqlState::unique_violation, "enum label \"{}\" used more than once", label);
    }
    insert_label(enumeration.labels, enumeration.labels.end(), label);
  }
  SchemaSession::from_context(ddl.context).uncommitted_enum_ids[enumeration.oid] =
      generate_random_id();
  ddl.editor.put_descriptor(std::move(enumeration));
}

void alter_enum(DdlContext& ddl, const PgQuery__AlterEnumStmt& statement,
                std::string_view statement_text) {
  EnumDescriptor enumeration = ddl.resolve_owned_enum(QUORATE_NODES(statement, type_name));
  std::vector<EnumLabel>& labels = enumeration.labels;
  const std::string_view new_label = statement.new_val;
  if (std::ranges::count(labels, new_label, &EnumLabel::name) != 0) {
    ddl.report_unless_skipped(statement.skip_if_new_val_exists != 0, SqlState::duplicate_object,
                              fmt::format("enum label \"{}\" already exists", new_label));
    return;
  }
  const PgQuery__Token keyword = find_last_label_keyword(statement_text);
  if (keyword == PG_QUERY__TOKEN__TO) {
    require_no_conversion(ddl, enumeration);
    require_valid_label(new_label);
    resolve_label(labels, statement.old_val)->name = new_label;
  } else if (keyword == PG_QUERY__TOKEN__VALUE_P) {
    insert_label(labels, labels.end(), new_label);
  } else {
    insert_label(labels,
                 resolve_label(labels, statement.new_val_neighbor) + statement.new_val_is_after,
                 new_label);
  }
  ddl.editor.put_descriptor(std::move(enumeration));
  if (keyword == PG_QUERY__TOKEN__TO) {
    preserve_body_literals(ddl.editor);
  } else {
    ++SchemaSession::from_context(ddl.context).savepoint_state.type_change_count;
  }
}

}  // namespace quorate::sql
