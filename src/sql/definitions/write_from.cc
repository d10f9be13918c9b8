#include <algorithm>
#include <array>

#include "sql/analysis/statement_limits.h"
#include "sql/definitions/query_writer.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

std::string format_collate_clause(Type type) {
  return type.collation ? " COLLATE " + quote_identifier(type.collation.get_name()) : "";
}

}  // namespace

void QueryWriter::write_from_clause(const ResolvedQuery& query) {
  write_separated(query.from, [&](const FromItem& item) {
    &item == query.from.data() ? start_clause("FROM") : start_line(-level_indent / 2);
    write_from_item(item);
  });
}

void QueryWriter::write_from_item(const FromItem& item) {
  check_stack_space();
  write_text(item.is_lateral ? "LATERAL " : "");
  std::string default_alias;
  if (const auto* relation = item.find_source<RelationSource>()) {
    const std::string name = write_relation_name(relation->oid);
    default_alias = item.alias.empty() ? name : "";
  } else if (const auto* subquery = item.find_source<SubquerySource>()) {
    write_text("(");
    write_query(*subquery->query, {{}, true});
    write_text(")");
  } else if (const auto* reference = item.find_source<CommonTableSource>()) {
    default_alias =
        (*std::ranges::find(common_tables_, reference->table, &CommonTableDefinition::id))->name;
    write_text(quote_identifier(default_alias));
  } else if (const auto* functions = item.find_source<FunctionSource>()) {
    names_.get_names(item.range).omits_columns ? write_function_subquery(item, *functions)
                                               : write_function_source(*functions);
  } else if (const auto* records = item.find_source<JsonRecordSource>()) {
    write_text(records->get_function_name(), "(");
    write_expression(*records->document);
    write_text(")");
  } else {
    write_join(item, std::get<JoinSource>(item.source));
  }
  write_alias(item, default_alias);
}

std::string QueryWriter::write_relation_name(Oid oid) {
  const Catalog& catalog = *context_.catalog;
  const Relation& relation = catalog.get_relation(oid);
  if (style_ == SqlStyle::portable ||
      catalog.find_class_oid({{}, relation.name}, context_.search_path) != oid ||
      std::ranges::count(common_tables_, relation.name, &CommonTableDefinition::name) > 0) {
    write_text(quote_identifier(catalog.get_schema(relation.schema_oid).name), ".");
  }
  write_text(quote_identifier(relation.name));
  return relation.name;
}

void QueryWriter::write_function_source(const FunctionSource& source) {
  const auto has_definition_list = [](const ResolvedExpression& item) {
    return item.kind == ResolvedKind::record_columns && !is_composite_type(item.type) &&
           item.index != 0;
  };
  const auto write_call_syntax = [&](const ResolvedPtr& item) {
    const bool is_expanded = item->kind == ResolvedKind::record_columns;
    const ResolvedPtr& call = is_expanded ? item->arguments[0] : item;
    if (is_printed_as_call(*call) && !find_reference(*call)) {
      write_expression(*call);
      if (has_definition_list(*item)) {
        write_text(" AS (");
        write_separated(*item->record_shape, [&](const RecordField& field) {
          write_text(quote_identifier(field.name), " ", format_type_name(field.type),
                     format_collate_clause(field.type));
        });
        write_text(")");
      }
      return;
    }
    write_text("CAST(");
    write_expression(*call);
    write_text(" AS ", format_type_name(call->type), ")");
  };
  const auto is_unnest = [](const ResolvedPtr& call) {
    return call->kind == ResolvedKind::set_call && call->get_overload().name == "unnest" &&
           call->get_overload().routine_oid == 0;
  };
  if (source.calls.size() == 1 && !has_definition_list(*source.calls[0])) {
    write_call_syntax(source.calls[0]);
  } else if (std::ranges::all_of(source.calls, is_unnest)) {
    write_text("UNNEST(");
    write_separated(source.calls, [&](const ResolvedPtr& call) { write_list(call->arguments); });
    write_text(")");
  } else {
    write_text("ROWS FROM(");
    write_separated(source.calls, write_call_syntax);
    write_text(")");
  }
  write_text(source.has_ordinality ? " WITH ORDINALITY" : "");
}

void QueryWriter::write_function_subquery(const FromItem& item, const FunctionSource& source) {
  const RangeNames::ItemNames& names = names_.get_names(item.range);
  const std::string alias = quote_identifier(names.alias);
  write_text("(SELECT ");
  write_separated(names.columns, [&](const NamedValue& column) {
    write_text(fmt::format("{}.column{}", alias, column.value->index + 1));
  });
  write_text(" FROM ");
  write_function_source(source);
  write_text(" ", alias, "(");
  std::size_t column_number = 0;
  write_separated(item.column_names, [&](const std::string& /*name*/) {
    write_text(fmt::format("column{}", ++column_number));
  });
  write_text("))");
}

void QueryWriter::write_join(const FromItem& item, const JoinSource& join) {
  constexpr std::array kinds = {"", "LEFT ", "RIGHT ", "FULL "};
  const bool is_pretty = style_ == SqlStyle::pretty;
  const bool is_enclosed = !is_pretty || !item.alias.empty();
  const bool is_conditional = join.condition != nullptr || !join.merged_columns.empty();
  const bool is_cross = join.kind == JoinKind::inner && !is_conditional;
  const FromItem& right = join.inputs[1];
  const bool encloses_right =
      is_pretty && right.find_source<JoinSource>() != nullptr && right.alias.empty();
  write_text(is_enclosed ? "(" : "");
  write_from_item(join.inputs[0]);
  start_line(1 - level_indent / 2);
  write_text(is_cross ? "CROSS " : kinds.at(static_cast<std::size_t>(join.kind)), "JOIN ",
             encloses_right ? "(" : "");
  write_from_item(right);
  write_text(encloses_right ? ")" : "");
  if (join.condition != nullptr) {
    write_text(" ON ", is_pretty ? "" : "(");
    write_expression(*join.condition, Casts::hidden);
    write_text(is_pretty ? "" : ")");
  } else if (is_conditional) {
    write_text(" USING (");
    write_separated(names_.get_names(item.range).using_names,
                    [&](const std::string& name) { write_text(quote_identifier(name)); });
    write_text(")", join.using_alias.empty()
                        ? ""
                        : " AS " + quote_identifier(names_.get_names(join.using_range).alias));
  }
  write_text(is_enclosed ? ")" : "");
  names_.hide_join_inputs(item);
}

void QueryWriter::write_alias(const FromItem& item, std::string_view default_alias) {
  const RangeNames::ItemNames& names = names_.get_names(item.range);
  const auto* records = item.find_source<JsonRecordSource>();
  const bool has_list = !names.columns.empty() &&
                        (names.has_renamed_column || records != nullptr ||
                         item.find_source<FunctionSource>() != nullptr ||
                         (item.has_alias_list && item.find_source<RelationSource>() == nullptr));
  if (names.alias == default_alias && !has_list) {
    return;
  }
  write_text(" ", quote_identifier(names.alias));
  if (has_list) {
    write_text("(");
    write_separated(names.columns, [&](const NamedValue& column) {
      write_text(quote_identifier(column.name));
      if (records != nullptr) {
        const Type type = records->columns[column.value->index].type;
        write_text(" ", format_type_name(type), format_collate_clause(type));
      }
    });
    write_text(")");
  }
}

}  // namespace quorate::sql
