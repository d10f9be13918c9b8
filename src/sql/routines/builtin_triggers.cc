#include "sql/routines/builtin_triggers.h"

#include "sql/catalog/database_locale.h"
#include "sql/functions/text_search/dictionary.h"
#include "sql/types/comparison.h"
#include "sql/types/postgresql_objects.h"

namespace quorate::sql {
namespace {

std::size_t find_field(const Value& row, std::string_view name, Type type) {
  const std::vector<RecordField>& fields = *row.get_record_shape();
  const auto field = std::ranges::find(fields, name, &RecordField::name);
  if (field == fields.end()) {
    throw_sql_error(SqlState::undefined_column, "column \"{}\" does not exist", name);
  }
  if (!type.is(field->type.is(types::varchar) ? types::text : field->type)) {
    throw_sql_error(SqlState::datatype_mismatch, "column \"{}\" is not of type {}", name,
                    format_type(type));
  }
  return field - fields.begin();
}

Value update_search_vector(const TriggerCall& call, bool has_language_column,
                           const StatementContext& context) {
  const std::vector<std::string>& arguments = call.trigger.arguments;
  if (arguments.size() < 3 ||
      (!has_language_column && arguments[1].find('.') == std::string::npos)) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "trigger \"{}\" needs as arguments a tsvector column, a configuration such as "
                    "pg_catalog.english, and text columns",
                    call.trigger.name);
  }
  const std::span<const Value> fields = call.new_row.get_elements();
  const std::size_t target = find_field(call.new_row, arguments[0], types::tsvector);
  const Value language =
      has_language_column
          ? fields[find_field(call.new_row, arguments[1], types::regconfig)]
          : Value::from_integer(
                resolve_search_language(types::regconfig, arguments[1]).configuration_oid);
  if (language.is_null()) {
    throw_sql_error(SqlState::null_value_not_allowed,
                    "configuration column \"{}\" must not be null", arguments[1]);
  }
  const TextAnalyzer analyzer{
      resolve_search_language(types::regconfig, static_cast<Oid>(language.get_integer())),
      get_database_locale(context.catalog, &call.table).character_rules};
  std::vector<Lexeme> lexemes;
  std::int64_t last_position = 0;
  bool is_affected = call.event == TriggerEvent::insert;
  for (const std::string& name : std::span(arguments).subspan(2)) {
    const std::size_t index = find_field(call.new_row, name, types::text);
    is_affected |=
        std::ranges::count(call.updated_columns, call.table.find_column(name).value()) != 0;
    if (!fields[index].is_null()) {
      last_position = analyzer.append_lexemes(lexemes, fields[index].get_string(), last_position);
    }
  }
  Value row = call.new_row;
  if (is_affected) {
    row.set_element(target, make_document_vector(std::move(lexemes)));
  }
  return row;
}

}  // namespace

Value call_builtin_trigger(const TriggerCall& call, const StatementContext& context) {
  const std::string_view name = postgresql::find_function(call.trigger.function_oid)->name;
  const bool updates_vector = name.starts_with("tsvector");
  if (!call.trigger.is_for_each_row || call.trigger.timing != TriggerTiming::before ||
      (call.event != TriggerEvent::update &&
       (call.event != TriggerEvent::insert || !updates_vector))) {
    throw_sql_error(SqlState::trigger_protocol_violated, "{} must be fired BEFORE {} FOR EACH ROW",
                    name, updates_vector ? "INSERT OR UPDATE" : "UPDATE");
  }
  if (updates_vector) {
    return update_search_vector(call, name.ends_with("column"), context);
  }
  return are_values_identical(call.old_row, call.new_row) ? Value() : call.new_row;
}

}  // namespace quorate::sql
