#include <algorithm>
#include <cmath>

#include "sql/catalog/published_tables.h"
#include "sql/catalog/upgrade_keys.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/table_elements.h"
#include "sql/schema_change/existing_rows.h"
#include "sql/schema_change/online_change.h"
#include "sql/table/row_expiry.h"
#include "sql/table/table_lock.h"
#include "sql/types/value_io.h"
#include "storage/expiry_history.h"
#include "transaction/row_deadlines.h"

namespace quorate::sql {
namespace {

void derive_expiry(Relation& table, const EvaluationContext& context) {
  const auto lifetime = table.options.find("ttl");
  const auto column_name = table.options.find("ttl_column");
  if (lifetime == table.options.end()) {
    if (column_name != table.options.end()) {
      throw SqlError(SqlState::invalid_parameter_value,
                     R"(option "ttl_column" requires option "ttl")");
    }
    table.expiry.reset();
    return;
  }
  if (!table.referencing_table_oids.empty()) {
    throw_unsupported("row expiry on a table that a foreign key references");
  }
  table.expiry = RowExpiry{.duration = parse_ttl(lifetime->second, context)};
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

void apply_options(const DdlContext& ddl, Relation& table, NodeList options, bool is_reset) {
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string name = option.defname;
    if (is_reset && is_present(option.arg)) {
      throw_sql_error(SqlState::syntax_error, "RESET must not include values for parameters");
    }
    if (!is_reset && name == "skip_expiry") {
      require_cluster_version(ddl, ClusterVersion::v6, "the option skip_expiry");
    } else if (!is_reset && name != "ttl" && name != "ttl_column") {
      require_ignorable_option(option);
    }
    if (is_reset) {
      table.options.erase(name);
    } else if (name != "oids" && *option.defnamespace == '\0') {
      table.options[name] = is_present(option.arg) ? get_option_text(option) : "true";
    }
  }
  if (is_reset && !table.options.contains("ttl")) {
    table.options.erase("ttl_column");
  }
  std::ignore = list_pending_expiry_publications(table);
}

// A new ttl counts from the start times that the deadlines imply, so it must wait until those are
// verified. Any other change replaces every deadline.
void keep_unverified_expiry_suspended(DdlContext& ddl, const Relation& table, Relation& new_table) {
  if (!table.expiry || !new_table.expiry || new_table.expiry->column != table.expiry->column ||
      !ddl.context.transaction->contains(make_unverified_deadlines_key(table.oid),
                                         {ReadIntent::existence})) {
    return;
  }
  new_table.expiry->duration = suspended_ttl;
  new_table.referencing_table_oids = table.referencing_table_oids;
  ddl.send_notice(fmt::format(
      "no row of table \"{}\" expires until the upgrade has verified its deadlines", table.name));
}

}  // namespace

Duration parse_ttl(const std::string& text, const EvaluationContext& context) {
  constexpr __int128 microseconds_per_day = 86'400'000'000;
  constexpr __int128 max_day_count = 366'000;
  const Interval interval = parse_text_value(text, types::interval, context).get_interval();
  // The longest year and month, so that no row expires before its calendar date.
  const __int128 day_count = __int128{366} * (interval.months / 12) +
                             __int128{31} * (interval.months % 12) + interval.days;
  const __int128 microseconds = interval.microseconds + day_count * microseconds_per_day;
  if (microseconds < 0 || microseconds > max_day_count * microseconds_per_day) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "value \"{}\" for option \"ttl\" is not between 0 and 1000 years", text);
  }
  return Duration(static_cast<std::int64_t>(microseconds));
}

void require_ignorable_option(const PgQuery__DefElem& option) {
  constexpr std::tuple<std::string_view, int, int> bounds[] = {
      {"fillfactor", 10, 100},
      {"toast_tuple_target", 128, 8160},
      {"parallel_workers", 0, 1024},
      {"log_autovacuum_min_duration", -1, INT32_MAX}};
  const std::string_view name = option.defname;
  if (name == "vacuum_index_cleanup" || (name == "oids" && !get_option_boolean(option))) {
    return;
  }
  const auto* bound =
      std::ranges::find(bounds, name, [](const auto& entry) { return std::get<0>(entry); });
  const bool is_boolean =
      name == "deduplicate_items" || name == "vacuum_truncate" || name == "autovacuum_enabled";
  if (!is_boolean && bound == std::end(bounds) && !name.starts_with("autovacuum_")) {
    throw_sql_error(SqlState::invalid_parameter_value, "unrecognized parameter \"{}\"", name);
  }
  const std::string text = is_present(option.arg) ? get_option_text(option) : "true";
  try {
    const Value value = parse_text_value(text, is_boolean ? types::boolean : types::float8, {});
    if (is_boolean || (bound == std::end(bounds)
                           ? value.get_double() >= -1 &&
                                 (!name.ends_with("_scale_factor") || value.get_double() <= 100)
                           : std::rint(value.get_double()) >= std::get<1>(*bound) &&
                                 std::rint(value.get_double()) <= std::get<2>(*bound))) {
      return;
    }
  } catch (const SqlError& error) {
    rethrow_if_interruption(error);
  }
  throw_sql_error(SqlState::invalid_parameter_value, "invalid value for option \"{}\": {}", name,
                  text);
}

void validate_compression(std::string_view method, Type type) {
  if (method.empty() || method == "default") {
    return;
  }
  if (get_type_length(type) != -1) {
    throw_unsupported("compression of a column of fixed size");
  }
  if (method != "pglz" && method != "lz4") {
    throw_sql_error(SqlState::invalid_parameter_value, "invalid compression method \"{}\"", method);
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

void set_table_options(DdlContext& ddl, Oid table_oid, NodeList options) {
  if (!options.empty()) {
    ddl.editor.edit_relation(table_oid, [&](Relation& table) {
      apply_options(ddl, table, options, false);
      derive_expiry(table, *ddl.context.evaluation);
      if (table.expiry) {
        ddl.context.transaction->get_deadlines().defer_expiry();
      }
    });
  }
}

void alter_table_options(DdlContext& ddl, const Relation& table,
                         std::span<const PgQuery__AlterTableCmd* const> commands) {
  Relation new_table = table;
  for (const PgQuery__AlterTableCmd* command : commands) {
    apply_options(ddl, new_table, get_list_items(*command->def),
                  command->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions);
  }
  clear_ttl_fence(new_table);
  derive_expiry(new_table, *ddl.context.evaluation);
  keep_unverified_expiry_suspended(ddl, table, new_table);
  const std::optional<RowExpiry> expiry = new_table.expiry;
  if (expiry == table.expiry) {
    ddl.editor.put_descriptor(std::move(new_table));
    return;
  }
  if (expiry && table.expiry && expiry->column == table.expiry->column) {
    if (expiry->duration < table.expiry->duration) {
      reject_premature_ttl_reduction(ddl.context);
    }
    ddl.editor.change_ttl(table, {.old_ttl = table.expiry->duration,
                                  .new_ttl = expiry->duration,
                                  .requires_live_writes = !expiry->column});
  } else if (!expiry) {
    ddl.editor.change_ttl(table, {.common_deadline = no_expiry});
  } else if (!expiry->column) {
    // A row that another transaction wrote from here to the commit would get this deadline too.
    lock_table(*ddl.context.transaction, table, LockMode::share_row_exclusive);
    ddl.editor.change_ttl(table, {.common_deadline = compute_deadline_from(
                                      SystemClock().get_wall_time(), *expiry, ddl.context),
                                  .requires_live_writes = true});
  } else {
    // The start times are in the rows, and index entries lack them.
    if (table.expiry || !try_set_deadlines_online(ddl, table, {*expiry, new_table.options})) {
      rewrite_table(ddl.editor, ddl.context, table, std::move(new_table));
    }
    return;
  }
  ddl.editor.put_descriptor(std::move(new_table));
}

}  // namespace quorate::sql
