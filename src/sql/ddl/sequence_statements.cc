#include "sql/ddl/sequence_statements.h"

#include <map>

#include "sql/analysis/type_names.h"
#include "sql/catalog/privileges.h"
#include "sql/table/sequences.h"

namespace quorate::sql {
namespace {

std::int64_t get_type_maximum(Type type) {
  return type.is(types::int2) ? INT16_MAX : type.is(types::int4) ? INT32_MAX : INT64_MAX;
}

std::int64_t get_type_minimum(Type type) {
  return -get_type_maximum(type) - 1;
}

void require_valid(bool is_valid, std::string_view message) {
  if (!is_valid) {
    throw SqlError(SqlState::invalid_parameter_value, std::string(message));
  }
}

void require_within_bounds(const SequenceOptions& sequence, std::int64_t value,
                           std::string_view option_name) {
  require_valid(value >= sequence.minimum,
                fmt::format("{} value ({}) cannot be less than MINVALUE ({})", option_name, value,
                            sequence.minimum));
  require_valid(value <= sequence.maximum,
                fmt::format("{} value ({}) cannot be greater than MAXVALUE ({})", option_name,
                            value, sequence.maximum));
}

void set_owning_column(DdlContext& ddl, Relation& relation, NodeList name_parts) {
  SequenceOptions& sequence = *relation.sequence;
  if (is_identity_sequence(ddl.catalog, relation)) {
    throw_sql_error(SqlState::feature_not_supported,
                    "cannot change ownership of identity sequence");
  }
  if (name_parts.size() == 1) {
    if (get_string(*name_parts[0]) != "none") {
      throw_sql_error(SqlState::syntax_error, "invalid OWNED BY option");
    }
    sequence.owning_table_oid = 0;
    return;
  }
  const Relation& table =
      *ddl.find_owned_relation(get_name(name_parts.first(name_parts.size() - 1)), false);
  require_relation_kind(table, RelationKind::table);
  if (table.access.owner != relation.access.owner || table.schema_oid != relation.schema_oid) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state,
                    "sequence must have same owner and schema as table it is linked to");
  }
  sequence.owning_table_oid = table.oid;
  sequence.owning_column = resolve_column(table, get_string(*name_parts.back()));
}

// A new sequence has counter_id 0.
void apply_options(DdlContext& ddl, Relation& relation, NodeList option_nodes,
                   std::optional<Type> new_type) {
  require_distinct_options(option_nodes);
  std::map<std::string_view, const PgQuery__DefElem*> options;
  for (const Node* node : option_nodes) {
    options[node->def_elem->defname] = node->def_elem;
  }
  const auto find_integer = [&](std::string_view name) -> std::optional<std::int64_t> {
    return options.contains(name) && is_present(options[name]->arg)
               ? std::optional(get_option_integer(*options[name], ddl.context))
               : std::nullopt;
  };
  SequenceOptions& sequence = *relation.sequence;
  const bool is_new = sequence.counter_id == 0;
  const SequenceOptions old_sequence = sequence;
  sequence.type = options.contains("as")
                      ? resolve_type_name(*options["as"]->arg->type_name, ddl.context)
                      : new_type.value_or(sequence.type.get_base_type());
  require_valid(is_integer_type(sequence.type) && sequence.type.domain_oid == 0,
                "sequence type must be smallint, integer, or bigint");
  sequence.increment = find_integer("increment").value_or(sequence.increment);
  require_valid(sequence.increment != 0, "INCREMENT must not be zero");
  const bool is_ascending = sequence.increment > 0;
  const std::int64_t type_minimum = get_type_minimum(sequence.type);
  const std::int64_t type_maximum = get_type_maximum(sequence.type);
  if (is_new || options.contains("maxvalue")) {
    sequence.maximum = find_integer("maxvalue").value_or(is_ascending ? type_maximum : -1);
  } else if (sequence.maximum == get_type_maximum(old_sequence.type)) {
    sequence.maximum = type_maximum;
  }
  if (is_new || options.contains("minvalue")) {
    sequence.minimum = find_integer("minvalue").value_or(is_ascending ? 1 : type_minimum);
  } else if (sequence.minimum == get_type_minimum(old_sequence.type)) {
    sequence.minimum = type_minimum;
  }
  require_valid(
      sequence.minimum >= type_minimum && sequence.maximum <= type_maximum,
      fmt::format("MINVALUE ({}) or MAXVALUE ({}) is out of range for sequence data type {}",
                  sequence.minimum, sequence.maximum, format_type(sequence.type)));
  require_valid(sequence.minimum < sequence.maximum,
                fmt::format("MINVALUE ({}) must be less than MAXVALUE ({})", sequence.minimum,
                            sequence.maximum));
  sequence.start = find_integer("start").value_or(!is_new        ? sequence.start
                                                  : is_ascending ? sequence.minimum
                                                                 : sequence.maximum);
  require_within_bounds(sequence, sequence.start, "START");
  sequence.cache_size = find_integer("cache").value_or(sequence.cache_size);
  require_valid(sequence.cache_size > 0,
                fmt::format("CACHE ({}) must be greater than zero", sequence.cache_size));
  if (options.contains("cycle")) {
    sequence.is_cyclic = get_option_boolean(*options["cycle"]);
  }
  if (is_new || options.contains("restart")) {
    restart_sequence(sequence, find_integer("restart").value_or(sequence.start));
  } else {
    isolate_sequence_counter(relation, old_sequence, ddl.context);
  }
  require_within_bounds(sequence, read_sequence_position(sequence, ddl.context).value, "RESTART");
  if (options.contains("owned_by")) {
    set_owning_column(ddl, relation, get_list_items(*options["owned_by"]->arg));
  }
}

void store_new_sequence(DdlContext& ddl, Relation relation, SequenceOptions sequence,
                        NodeList options) {
  relation.columns = {{.name = "last_value", .type = types::int8, .is_not_null = true},
                      {.name = "log_cnt", .type = types::int8, .is_not_null = true},
                      {.name = "is_called", .type = types::boolean, .is_not_null = true}};
  relation.sequence = sequence;
  apply_options(ddl, relation, options, std::nullopt);
  ddl.editor.put_descriptor(std::move(relation));
}

}  // namespace

void create_sequence(DdlContext& ddl, const PgQuery__CreateSeqStmt& statement) {
  if (std::optional<Relation> relation = ddl.make_relation(
          *statement.sequence, RelationKind::sequence, statement.if_not_exists != 0)) {
    store_new_sequence(ddl, std::move(*relation), {.type = types::int8},
                       QUORATE_NODES(statement, options));
  }
}

Oid create_column_sequence(DdlContext& ddl, const Relation& table, ColumnIndex column,
                           NodeList options) {
  const Column& owner = table.columns[column];
  require_valid(is_integer_type(owner.type) && owner.type.domain_oid == 0,
                "identity column type must be smallint, integer, or bigint");
  const Oid oid = ddl.editor.allocate_oid();
  Relation relation{.oid = oid,
                    .schema_oid = table.schema_oid,
                    .name = ddl.choose_name(table, std::span(&owner.name, 1), "seq"),
                    .kind = RelationKind::sequence,
                    .access = make_default_access(ddl.catalog, table.access.owner, table.schema_oid,
                                                  GrantTarget::sequence),
                    .is_unlogged = table.is_unlogged};
  for (const Node* option : options) {
    if (std::string_view(option->def_elem->defname) == "sequence_name") {
      relation.name = get_name(get_list_items(*option->def_elem->arg)).name;
      ddl.require_unused_class_name(table.schema_oid, relation.name);
    }
  }
  store_new_sequence(ddl, std::move(relation),
                     {.type = owner.type, .owning_table_oid = table.oid, .owning_column = column},
                     options);
  return oid;
}

void alter_sequence_options(DdlContext& ddl, Oid sequence_oid, NodeList options,
                            std::optional<Type> new_type) {
  ddl.editor.edit_relation(
      sequence_oid, [&](Relation& relation) { apply_options(ddl, relation, options, new_type); });
}

void alter_sequence(DdlContext& ddl, const PgQuery__AlterSeqStmt& statement) {
  if (const Relation* relation =
          ddl.find_owned_relation(get_name(*statement.sequence), statement.missing_ok != 0)) {
    require_relation_kind(*relation, RelationKind::sequence);
    alter_sequence_options(ddl, relation->oid, QUORATE_NODES(statement, options));
  }
}

}  // namespace quorate::sql
