#include "sql/routines/standard_body.h"

#include <algorithm>

#include <absl/strings/str_replace.h>

#include "sql/analysis/analysis.h"
#include "sql/analysis/resolved_modification.h"
#include "sql/analysis/tree_codec.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/analysis/type_names.h"
#include "sql/catalog/maintenance_scope.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/context/identity_scope.h"
#include "sql/definitions/sql_printer.h"
#include "sql/definitions/stored_definition.h"
#include "sql/parser/tokens.h"
#include "sql/routines/compiled_routine.h"
#include "sql/routines/routine_runtime.h"
#include "sql/types/row_conformer.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

std::vector<std::string> list_own_search_path(const Routine& routine) {
  const auto setting = routine.settings.find("search_path");
  return setting == routine.settings.end() || setting->second.empty() || setting->second == "\"\""
             ? std::vector<std::string>()
             : split_identifiers(setting->second, ',');
}

struct AnalyzedBody {
  std::vector<QueryPtr> statements;
  NameRecord names;
};

// A new body has no body_references yet, and uses context.search_path. With `records_names`, it may
// run code of the routine's owner.
AnalyzedBody analyze_body(const Routine& routine, StatementContext& context,
                          bool records_names = true) {
  const CompiledRoutine compiled(routine, routine.definition->parameter_types, nullptr, context);
  const std::vector<Value> values(compiled.variable_types.size());
  AnalyzedBody body;
  for (const SqlFragment& fragment : compiled.program.fragments) {
    const Node& node = *fragment.parsed.node;
    if (!is_plannable_statement(node) || node.node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT) {
      throw_unsupported("a statement other than a query in BEGIN ATOMIC");
    }
    const PreparedFragment prepared(
        fragment, {compiled.variable_types, values, compiled.program.name_conflict}, context);
    const AnalyzedStatement analyzed =
        analyze_statement(node, context,
                          {.variables = prepared.variables.get(),
                           .bound_names = compiled.bound_names.get(),
                           .name_record = records_names ? &body.names : nullptr});
    if (compiled.bound_names == nullptr) {
      require_schema_usage(*context.catalog, context.role_oid, analyzed.used_schema_oids);
    }
    body.statements.push_back(analyzed.query);
  }
  return body;
}

// Nullopt if the body is invalid, as after an earlier release has renamed one of its enum labels.
std::optional<AnalyzedBody> try_analyze_body(const Routine& routine, StatementContext& context,
                                             bool records_names) {
  try {
    return analyze_body(routine, context, records_names);
  } catch (const SqlError& error) {
    if (!is_definition_error(error)) {
      throw;
    }
    return std::nullopt;
  }
}

// The text of each literal that means its value in every session. A literal that is read as
// several types, with different texts, is omitted.
std::map<int, std::string> format_literals(const NameRecord& names, StatementContext& context) {
  const IdentityScope search_path(context, {.search_path = SearchPath()});
  const ScopedAssignment default_settings(context.evaluation->uses_default_settings, true);
  std::map<int, std::set<std::string>> variants;
  std::set<int> plain_locations;
  for (const auto& [location, constant] : names.literals) {
    if (constant == nullptr) {
      plain_locations.insert(location);
      continue;
    }
    variants[location].insert(format_value(
        RowConformer(*context.evaluation).conform_value(constant->value, constant->type),
        constant->type, *context.evaluation));
  }
  std::map<int, std::string> texts;
  for (const auto& [location, alternatives] : variants) {
    if (alternatives.size() == 1 && !plain_locations.contains(location)) {
      texts[location] = *alternatives.begin();
    }
  }
  return texts;
}

struct BodyEdits {
  bool qualifies_names = false;
  // Replaces the qualifier of `routine.parameter` unless it is empty.
  std::string routine_name;
  std::map<int, std::string> literals;
};

std::string edit_body(std::string_view text, const NameRecord& names, const BodyEdits& edits,
                      const Catalog& catalog) {
  std::vector<Token> tokens;
  visit_tokens(text, [&](const Token& token) {
    if (!token.is_comment()) {
      tokens.push_back(token);
    }
  });
  const auto format_qualifier = [&](Oid schema_oid) {
    return quote_identifier(catalog.get_schema(schema_oid).name) + ".";
  };
  std::string result;
  const char* unedited = text.begin();
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    const Token& token = tokens[index];
    const auto location = static_cast<int>(token.text.begin() - text.begin());
    const auto replace_tokens = [&](std::size_t count, const std::string& replacement) {
      result.append(unedited, token.text.begin());
      // A quote may be all that separated the token from the previous one.
      const bool needs_space = !result.empty() && (std::isalnum(result.back() & 0xFF) != 0);
      result.append(needs_space ? " " : "").append(replacement);
      index += count - 1;
      unedited = tokens.at(index).text.end();
    };
    if (edits.literals.contains(location) &&
        (token.kind == PG_QUERY__TOKEN__SCONST || token.kind == PG_QUERY__TOKEN__USCONST)) {
      const bool has_escape_clause =
          index + 1 < tokens.size() && tokens[index + 1].kind == PG_QUERY__TOKEN__UESCAPE;
      replace_tokens(has_escape_clause ? 3 : 1,
                     "'" + absl::StrReplaceAll(edits.literals.at(location), {{"'", "''"}}) + "'");
    } else if (!edits.routine_name.empty() && names.qualified_parameters.contains(location)) {
      replace_tokens(1, quote_identifier(edits.routine_name));
    } else if (edits.qualifies_names && names.schema_oids.contains(location)) {
      replace_tokens(1, format_qualifier(names.schema_oids.at(location)) + std::string(token.text));
    } else if (edits.qualifies_names && names.row_call_oids.contains(location)) {
      const Routine& callee = catalog.resolve_routine(names.row_call_oids.at(location));
      replace_tokens(3, fmt::format("{}{}({}.*)", format_qualifier(callee.schema_oid),
                                    quote_identifier(callee.name), token.text));
    }
  }
  return result.append(unedited, text.end());
}

// Collects the index of each ON CONFLICT ON CONSTRAINT, which a dump must then create first.
struct ArbiterCollector final : TreeVisitor {
  bool visit_expression(const ResolvedExpression& /*node*/, std::size_t /*depth*/) override {
    return false;
  }
  void visit_query(const ResolvedQuery& query) override {
    const Modification* modification = query.modification.get();
    if (modification != nullptr && modification->conflict) {
      const Constraint* constraint =
          modification->target->find_constraint(modification->conflict->constraint_name);
      if (constraint != nullptr && constraint->has_own_index()) {
        references.insert({constraint->index_oid});
      }
    }
  }

  std::set<ObjectReference> references;
};

const PgQuery__RangeVar* find_named_relation(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_RANGE_VAR:
      return node.range_var;
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return node.insert_stmt->relation;
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return node.update_stmt->relation;
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return node.delete_stmt->relation;
    case PG_QUERY__NODE__NODE_MERGE_STMT:
      return node.merge_stmt->relation;
    default:
      return nullptr;
  }
}

// The types of the rows that an unqualified name in `node` may provide.
std::vector<Type> list_row_types(const Node& node, const BoundNames& names,
                                 StatementContext& context) {
  const Catalog& catalog = *context.catalog;
  std::vector<Type> types;
  if (node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL && node.func_call->n_funcname == 1) {
    const QualifiedName name{{}, get_string(*node.func_call->funcname[0])};
    for (const Routine* routine : catalog.list_routines(name, context.search_path)) {
      if (!names.oids.contains(routine->oid)) {
        types.push_back(routine->result_type);
      }
    }
    return types;
  }
  std::string_view name;
  if (node.node_case == PG_QUERY__NODE__NODE_TYPE_CAST && node.type_cast->type_name->n_names == 1) {
    name = get_string(*node.type_cast->type_name->names[0]);
  } else if (const PgQuery__RangeVar* range = find_named_relation(node);
             range != nullptr && *range->schemaname == '\0') {
    name = range->relname;
  }
  if (!name.empty()) {
    const BoundNameScope bound_name(context, &names, name);
    if (const std::optional<Type> type = catalog.find_type({{}, name}, context.search_path)) {
      types.push_back(*type);
    }
  }
  return types;
}

// ALTER FUNCTION of release 0.4.0 changed the search path, but not the references. A relation that
// the body has used since then has all its columns.
void add_redirected_relations(BoundNames& names, const Node& statement, StatementContext& context) {
  const std::vector<std::string> schema_names = names.expand_search_path(*context.catalog);
  const IdentityScope search_path(context, {.search_path = schema_names});
  const auto add_relations = [&](const Node& node) {
    for (const Type type : list_row_types(node, names, context)) {
      const Relation* relation = context.catalog->find_relation(get_scalar_type(type).oid);
      if (relation == nullptr || names.oids.contains(relation->oid)) {
        continue;
      }
      for (std::size_t index = 0; index < relation->columns.size(); ++index) {
        names.columns->emplace(relation->oid, index);
      }
    }
    return true;
  };
  add_relations(statement);
  visit_nodes(statement, add_relations);
}

void add_column_prefixes(BoundNames& names, const Relation& target) {
  std::vector<std::string> later_names;
  for (ColumnIndex index = 0; const Column& column : target.columns) {
    if (!names.contains_column({target.oid, index++}) && column.is_visible()) {
      later_names.push_back(column.name);
      names.copied_column_prefixes.insert(later_names);
    }
  }
}

void add_copied_columns(BoundNames& names, const Node& statement, const Catalog& catalog) {
  const auto add_target = [&](const Node& node) {
    if (node.node_case != PG_QUERY__NODE__NODE_INSERT_STMT || node.insert_stmt->n_cols > 0) {
      return true;
    }
    for (const Oid oid : names.oids) {
      const Relation* target = catalog.find_relation(oid);
      if (target != nullptr && target->name == node.insert_stmt->relation->relname) {
        add_column_prefixes(names, *target);
      }
    }
    return true;
  };
  add_target(statement);
  visit_nodes(statement, add_target);
}

// The fields of a whole row become the output parameters by position.
void record_returned_fields(AnalyzedBody& body, const Routine& routine, const Catalog& catalog) {
  if (body.statements.empty() || body.statements.back()->column_count != 1 ||
      !routine.result_type.is(types::record) || routine.list_result_fields().size() < 2) {
    return;
  }
  if (const Type type = body.statements.back()->targets[0].value->type; is_composite_type(type)) {
    const RecordShape shape = catalog.get_relation(type.oid).make_row_shape();
    for (const RecordField& field : *shape) {
      body.names.add_column({field.relation_oid, field.column_index});
    }
  }
}

StoredDefinition store_body_references(const AnalyzedBody& body) {
  ArbiterCollector arbiters;
  for (const QueryPtr& statement : body.statements) {
    walk_tree(*statement, arbiters);
  }
  std::set<ObjectReference> references = std::move(arbiters.references);
  for (const QueryPtr& statement : body.statements) {
    std::ranges::copy(collect_named_references(*statement),
                      std::inserter(references, references.end()));
  }
  for (const auto* oids : {&body.names.type_oids, &body.names.routine_oids}) {
    for (const Oid oid : *oids) {
      references.insert({oid});
    }
  }
  for (const auto& [oid, column] : body.names.columns) {
    references.insert({oid, static_cast<ColumnIndex>(column)});
  }
  return store_references({references.begin(), references.end()});
}

}  // namespace

RecordShape bind_standard_body(Routine& routine, StatementContext& context) {
  // As in PostgreSQL, the session's path applies. The dumps of release 0.4.0 need the clause's too.
  std::vector<std::string> schema_names(context.search_path.begin(), context.search_path.end());
  for (const std::string& name : list_own_search_path(routine)) {
    const Schema* schema = context.catalog->find_schema(
        name == "$user" ? context.catalog->resolve_role(context.role_oid).name : name);
    if (schema != nullptr && schema->oid != pg_catalog_schema_oid &&
        !is_temporary_schema_name(schema->name) &&
        has_privilege(*context.catalog, context.role_oid, schema->access, Privilege::usage)) {
      schema_names.push_back(schema->name);
    }
  }
  AnalyzedBody body = [&] {
    const IdentityScope search_path(context, {.search_path = schema_names});
    return analyze_body(routine, context);
  }();
  for (const QueryPtr& statement : body.statements) {
    require_storable_statement(*statement, context);
  }
  routine.body =
      edit_body(routine.body, body.names,
                {.qualifies_names = true, .literals = format_literals(body.names, context)},
                *context.catalog);
  record_returned_fields(body, routine, *context.catalog);
  routine.body_references = store_body_references(body);
  routine.has_qualified_body = true;
  if (body.statements.empty() || (body.statements.back()->modification != nullptr &&
                                  body.statements.back()->column_count == 0)) {
    return nullptr;
  }
  auto columns = std::make_shared<std::vector<RecordField>>();
  for (const NamedValue& column : body.statements.back()->get_columns()) {
    columns->push_back({column.name, column.value->type});
  }
  return columns;
}

std::shared_ptr<const BoundNames> load_bound_names(const Routine& routine, const Program& program,
                                                   StatementContext& context) {
  auto names = std::make_shared<BoundNames>();
  names->columns.emplace();
  for (const ObjectReference& object : list_references(
           {}, routine.body_references, {routine.oid, DefinitionSite::Kind::routine}, context)) {
    names->oids.insert(object.oid);
    if (object.column) {
      names->columns->emplace(object.oid, *object.column);
    }
  }
  names->result_relation_oid = routine.result_type.oid;
  names->requires_schema_usage = !routine.skips_schema_usage;
  names->has_aliased_columns = names->has_discarded_names = routine.has_qualified_body;
  if (!routine.has_qualified_body) {
    names->search_path = list_own_search_path(routine);
    names->inherited_column_counts = routine.inherited_column_counts;
    if (const Relation* result_relation = context.catalog->find_relation(routine.result_type.oid)) {
      add_column_prefixes(*names, *result_relation);
    }
    for (const SqlFragment& fragment : program.fragments) {
      add_redirected_relations(*names, *fragment.parsed.node, context);
      add_copied_columns(*names, *fragment.parsed.node, *context.catalog);
    }
  }
  return names;
}

void RoutineRuntime::preserve_standard_body(Routine& routine, const Catalog& old_catalog) {
  const Routine* old_routine = old_catalog.find_routine(routine.oid);
  if (old_routine == nullptr || !routine.has_standard_body || routine.body != old_routine->body) {
    return;
  }
  const MaintenanceScope maintenance(context, old_routine->access.owner);
  std::map<int, std::string> old_literals;
  std::optional<AnalyzedBody> body;
  {
    const ScopedAssignment catalog(context.catalog, &old_catalog);
    body = try_analyze_body(*old_routine, context, /*records_names=*/true);
    if (!body) {
      return;
    }
    old_literals = format_literals(body->names, context);
  }
  BodyEdits edits{.qualifies_names = routine.settings != old_routine->settings,
                  .literals = format_literals(body->names, context)};
  std::erase_if(edits.literals, [&](const auto& literal) {
    const bool is_qualified =
        edits.qualifies_names &&
        is_object_name_type(body->names.literals.find(literal.first)->second->type);
    return !is_qualified && old_literals[literal.first] == literal.second;
  });
  if (routine.name != old_routine->name && !body->names.qualified_parameters.empty()) {
    edits.routine_name = routine.name;
  }
  routine.body = edit_body(old_routine->body, body->names, edits, *context.catalog);
  // A FROM item that has the routine's new name would capture its parameters.
  if (!edits.routine_name.empty() &&
      analyze_body(routine, context).names.qualified_parameters.size() !=
          body->names.qualified_parameters.size()) {
    throw_unsupported(
        fmt::format("renaming a routine to \"{}\", a name that its body uses", routine.name));
  }
}

std::string RoutineRuntime::format_standard_body(const Routine& routine) {
  const std::optional<AnalyzedBody> body =
      try_analyze_body(routine, context, /*records_names=*/false);
  if (!body) {
    return routine.body;
  }
  if (list_tokens(routine.body).at(0) == PG_QUERY__TOKEN__RETURN &&
      body->statements.at(0)->column_count == 1) {
    return "RETURN " + print_returned_value(*body->statements[0], routine, context);
  }
  std::string text = "BEGIN ATOMIC\n";
  for (const QueryPtr& statement : body->statements) {
    text += print_statement(*statement, routine, context) + ";\n";
  }
  return text + "END";
}

}  // namespace quorate::sql
