#include <algorithm>
#include <array>

#include "sql/ddl/existing_rows.h"
#include "sql/ddl/table_elements.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

Duration parse_lifetime(const std::string& text, const EvaluationContext& context) {
  constexpr __int128 microseconds_per_day = 86'400'000'000;
  constexpr __int128 max_day_count = 365'000;
  const Interval interval = parse_text_value(text, types::interval, context).get_interval();
  const __int128 microseconds =
      interval.microseconds +
      (interval.days + __int128{30} * interval.months) * microseconds_per_day;
  if (microseconds < 0 || microseconds > max_day_count * microseconds_per_day) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "value \"{}\" for option \"ttl\" is not between 0 and 1000 years", text);
  }
  return Duration(static_cast<std::int64_t>(microseconds));
}

void derive_expiry(Relation& table, const EvaluationContext& context) {
  const auto lifetime = table.options.find("ttl");
  const auto column_name = table.options.find("ttl_column");
  if (lifetime == table.options.end()) {
    if (column_name != table.options.end()) {
      throw_sql_error(SqlState::invalid_parameter_value,
                      R"(option "ttl_column" requires option "ttl")");
    }
    if (table.expiry) {
      table.expiry = RowExpiry{.duration = Duration::max()};
    }
    return;
  }
  if (!table.referencing_table_oids.empty()) {
    throw_unsupported("row expiry on a table that a foreign key references");
  }
  table.expiry = RowExpiry{.duration = parse_lifetime(lifetime->second, context)};
  if (column_name != table.options.end()) {
    table.expiry->column = resolve_column(table, column_name->second);
    const Type type = table.columns[*table.expiry->column].type;
    if (!type.is(types::timestamptz) && !type.is(types::timestamp)) {
      throw_sql_error(SqlState::datatype_mismatch,
                      "ttl_column \"{}\" has type {}, expected timestamp or timestamptz",
                      column_name->second, format_type(type, context.catalog));
    }
  } else if (table.expiry->duration == Duration::zero()) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    R"(option "ttl" must be positive without option "ttl_column")");
  }
}

}  // namespace

void require_ignorable_option(const PgQuery__DefElem& option) {
  constexpr std::array names = {
      "fillfactor",      "toast_tuple_target",   "parallel_workers",           "deduplicate_items",
      "vacuum_truncate", "vacuum_index_cleanup", "log_autovacuum_min_duration"};
  const std::string_view name = option.defname;
  if (!name.starts_with("autovacuum_") && std::ranges::count(names, name) == 0 &&
      (name != "oids" || get_option_boolean(option))) {
    throw_sql_error(SqlState::invalid_parameter_value, "unrecognized parameter \"{}\"", name);
  }
}

void require_default_storage(std::string_view tablespace, std::string_view access_method,
                             std::string_view default_access_method) {
  if (!tablespace.empty() && tablespace != "pg_default") {
    throw_unsupported(fmt::format("tablespace \"{}\"", tablespace));
  }
  if (!access_method.empty() && access_method != default_access_method) {
    throw_unsupported(fmt::format("access method \"{}\"", access_method));
  }
}

void set_table_options(DdlContext& ddl, Oid table_oid, NodeList options, bool is_reset) {
  if (options.empty()) {
    return;
  }
  bool changes_expiry = false;
  ddl.editor.edit_relation(table_oid, [&](Relation& table) {
    for (const Node* node : options) {
      const PgQuery__DefElem& option = *node->def_elem;
      const std::string name = option.defname;
      if (name == "ttl" || name == "ttl_column") {
        changes_expiry = true;
      } else {
        require_ignorable_option(option);
      }
      if (is_reset) {
        table.options.erase(name);
      } else if (name != "oids" && *option.defnamespace == '\0') {
        table.options[name] = is_present(option.arg) ? get_option_text(option) : "true";
      }
    }
    derive_expiry(table, *ddl.context.evaluation);
  });
  const Relation& table = ddl.catalog.get_relation(table_oid);
  if (changes_expiry && measure_table(ddl.context, table, 0) > 0) {
    ddl.send_notice(fmt::format(
        "existing rows of table \"{}\" keep their deadlines until they are updated", table.name));
  }
}

}  // namespace quorate::sql
