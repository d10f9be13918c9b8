#include "sql/routines/compiled_routine.h"

#include <algorithm>
#include <initializer_list>
#include <iterator>
#include <set>

#include <absl/container/flat_hash_map.h>
#include <boost/smart_ptr/make_local_shared.hpp>

#include "sql/analysis/type_names.h"
#include "sql/catalog/privileges.h"
#include "sql/expression/plan_node.h"
#include "sql/functions/overload_resolution.h"
#include "sql/parser/nodes.h"
#include "sql/routines/program_builder.h"
#include "sql/routines/replay_eligibility.h"
#include "sql/routines/routine_runtime.h"
#include "sql/routines/standard_body.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Of one fragment, for the search paths that a call sets and the shapes of its records.
constexpr std::size_t max_fragment_variant_count = 4;
// Of one routine and trigger, for roles, search paths and argument types.
constexpr std::size_t max_routine_variant_count = 16;

class RoutineCache {
 public:
  // The routine, and the trigger or the role that authorizes the call, or zero.
  using Key = std::pair<Oid, Oid>;

  CompiledPointer find_routine(Key key, std::span<const Type> argument_types,
                               StatementContext& context) {
    if (const auto entry = routines_.find(key); entry != routines_.end()) {
      for (const CompiledPointer& routine : entry->second) {
        if (std::ranges::equal(routine->argument_types, argument_types) &&
            routine->uses_default_settings == context.evaluation->uses_default_settings &&
            routine->is_in_check == context.evaluation->is_in_check &&
            std::ranges::equal(routine->argument_types, argument_types, {}, &Type::domain_oid,
                               &Type::domain_oid) &&
            std::ranges::equal(routine->argument_types, argument_types, {}, &Type::collation,
                               &Type::collation) &&
            routine->stamp.try_reuse(context)) {
          return routine;
        }
      }
    }
    return nullptr;
  }

  void insert_routine(Key key, const CompiledPointer& routine, const StatementContext& context) {
    constexpr std::size_t min_capacity = std::size_t{4} << 20U;
    const std::size_t pool_size =
        context.memory_pool != nullptr ? context.memory_pool->capacity : 0;
    // It counts the routines that have been replaced too, so those of old catalogs leave in time.
    estimated_size_ += (std::size_t{8} << 10U) + 200 * routine->routine.body.size();
    if (estimated_size_ > std::clamp(pool_size / 32, min_capacity, 16 * min_capacity)) {
      routines_.clear();
      estimated_size_ = 0;
      return;
    }
    std::vector<CompiledPointer>& variants = routines_[key];
    variants.resize(std::min(variants.size(), max_routine_variant_count - 1));
    variants.insert(variants.begin(), routine);
  }

 private:
  absl::flat_hash_map<Key, std::vector<CompiledPointer>> routines_;
  std::size_t estimated_size_ = 0;
};

template <bool is_new>
ResolvedFunction make_transition_function(const Relation& table) {
  static const FunctionDefinition definition{
      .name = "transition_table",
      .kind = FunctionKind::set_returning,
      .options = {.volatility = Volatility::stable},
      .make_generator = [](const FunctionCall& call) {
        return RoutineRuntime::from_context(call.context).read_transition_table(is_new);
      }};
  return {.definition = &definition,
          .result_type = table.get_row_type(),
          .output_columns = {{"", table.get_row_type()}},
          .overload = &definition};
}

// Whether it calls a function whose name starts with one of `prefixes`.
bool calls_function(const Program& program, std::initializer_list<std::string_view> prefixes) {
  bool is_found = false;
  for (const SqlFragment& fragment : program.fragments) {
    visit_nodes(*fragment.parsed.node, [&](const Node& node) {
      is_found |=
          node.node_case == PG_QUERY__NODE__NODE_FUNC_CALL &&
          std::ranges::any_of(prefixes, [&](std::string_view prefix) {
            return get_string(*QUORATE_NODES(*node.func_call, funcname).back()).starts_with(prefix);
          });
      return true;
    });
  }
  return is_found;
}

bool has_handler(const Program& program, SqlState condition) {
  return std::ranges::any_of(program.instructions, [&](const Instruction& instruction) {
    const auto* block = std::get_if<instructions::EnterBlock>(&instruction.operation);
    return block != nullptr && std::ranges::any_of(block->handlers, [&](const auto& handler) {
             return std::ranges::count(handler.conditions, condition) != 0;
           });
  });
}

}  // namespace

CompiledRoutine::CompiledRoutine(Routine descriptor, std::span<const Type> call_types,
                                 const TriggerCall* trigger, StatementContext& context)
    : routine(std::move(descriptor)),
      stamp(context),
      argument_types(call_types.begin(), call_types.end()),
      uses_default_settings(context.evaluation->uses_default_settings),
      is_in_check(context.evaluation->is_in_check),
      program(parse_routine(routine)),
      prepared_fragments_(program.fragments.size()) {
  const CatalogReadRecorder recorder(context, stamp.reads);
  description =
      routine.language == RoutineLanguage::sql
          ? fmt::format("SQL function \"{}\"", routine.name)
          : fmt::format(
                "PL/pgSQL function {}{}", routine.name,
                routine.oid != 0 ? routine.format_input_types(context.evaluation->catalog) : "");
  bool calls_waiting_function = false;
  if (routine.volatility == Volatility::volatile_call) {
    calls_waiting_function = calls_function(
        program, {"pg_sleep", "pg_advisory_lock", "pg_try_advisory_lock", "pg_advisory_unlock"});
    sets_lock_timeout = std::ranges::any_of(routine.settings, [](const auto& setting) {
      return convert_to_lower_case(setting.first) == "lock_timeout";
    });
    handles_lock_timeout = has_handler(program, SqlState::lock_not_available);
    handles_deadlock = has_handler(program, SqlState::deadlock_detected);
  }
  is_replayable = !calls_waiting_function && !sets_lock_timeout && !handles_lock_timeout &&
                  !handles_deadlock && has_replayable_settings(routine);
  for (VariableIndex index = 0; const RoutineParameter& parameter : routine.parameters) {
    if (parameter.is_input() || routine.is_procedure) {
      argument_variables.push_back(index);
    }
    if (parameter.is_output()) {
      output_variables.push_back(index);
    }
    ++index;
  }
  if (RoutineRuntime& runtime = RoutineRuntime::from_context(*context.evaluation);
      routine.language == RoutineLanguage::plpgsql && runtime.host->has_own_settings(routine)) {
    run_as_routine(runtime, routine, [&] { resolve_types(trigger, context); });
  } else {
    resolve_types(trigger, context);
  }
  if (!routine.body_references.empty()) {
    bound_names = load_bound_names(routine, program, context);
  }
  if (trigger != nullptr) {
    trigger_oid = trigger->trigger.oid;
    transition_tables[trigger->trigger.old_table_name] =
        make_transition_function<false>(trigger->table);
    transition_tables[trigger->trigger.new_table_name] =
        make_transition_function<true>(trigger->table);
    transition_tables.erase("");
  }
}

void CompiledRoutine::resolve_types(const TriggerCall* trigger, StatementContext& context) {
  // This replaces the polymorphic types of all parameters.
  FunctionDefinition signature = *routine.definition;
  signature.output_columns.clear();
  for (const RoutineParameter& parameter : routine.parameters) {
    signature.output_columns.push_back({parameter.name, parameter.type});
  }
  signature.output_columns.push_back({"", routine.result_type});
  const std::vector<RecordField> parameters =
      instantiate_function(signature, argument_types).output_columns;
  const Type row_type = trigger != nullptr ? trigger->table.get_row_type() : types::record;

  for (const Variable& variable : program.variables) {
    Type type = std::visit(
        Overloaded{[](Type source) { return source; },
                   [&](const ParsedStatement& cast) {
                     require_type_usage(*cast.node->type_cast->type_name, context);
                     return resolve_type_name(*cast.node->type_cast->type_name, context);
                   },
                   [&](Variable::ParameterType source) { return parameters[source.index].type; },
                   [&](Variable::VariableType source) { return variable_types[source.variable]; },
                   [&](const Variable::RelationType& source) {
                     return resolve_relation_type(source.relation_name, source.column_name,
                                                  context);
                   },
                   [&](Variable::TriggerRowType) { return row_type; }},
        variable.type);
    // The collation of the call is that of every variable that names none.
    for (const Type argument_type : argument_types) {
      if (argument_type.collation && is_collatable_type(type) && !routine.has_standard_body) {
        type.collation = argument_type.collation;
      }
    }
    if (variable.collation) {
      type = apply_collation(variable.collation->node->collate_clause, type, context);
    }
    const TypeCategory category = get_type_category(type);
    if ((category == TypeCategory::pseudo && !is_row_type(type)) ||
        category == TypeCategory::unknown) {
      throw_sql_error(SqlState::feature_not_supported, "variable \"{}\" has pseudo-type {}",
                      variable.name, format_type(type));
    }
    if (variable.is_used_as_cursor && !type.is(types::refcursor)) {
      throw_sql_error(SqlState::datatype_mismatch,
                      "variable \"{}\" must be of type cursor or refcursor", variable.name);
    }
    variable_types.push_back(type);
  }

  result_type = trigger != nullptr ? row_type : parameters.back().type;
  if (std::vector<RecordField> fields = routine.list_result_fields(); !fields.empty()) {
    for (std::size_t index = 0; index < fields.size(); ++index) {
      fields[index].type = variable_types[output_variables[index]];
    }
    result_shape = std::make_shared<const std::vector<RecordField>>(std::move(fields));
  } else if (is_composite_type(result_type)) {
    result_shape = context.evaluation->catalog->find_record_shape(result_type.oid);
  }
}

const PreparedPointer& CompiledRoutine::add_prepared_fragment(FragmentIndex index,
                                                              std::span<const Value> values,
                                                              bool allows_expression,
                                                              StatementContext& context) {
  auto prepared = boost::make_local_shared<PreparedFragment>(
      program.fragments[index],
      VariableSet{variable_types, values, program.name_conflict, &transition_tables, bound_names},
      allows_expression, context);
  std::vector<PreparedPointer>& variants = prepared_fragments_[index];
  variants.resize(std::min(variants.size(), max_fragment_variant_count - 1));
  return *variants.insert(variants.begin(), std::move(prepared));
}

std::shared_ptr<const Program> CompiledRoutine::parse_dynamic_text(std::string_view text,
                                                                   std::size_t argument_count) {
  constexpr std::size_t max_cached_size = 1024;
  if (dynamic_program_ != nullptr && text == dynamic_text_ &&
      dynamic_program_->variables.size() == argument_count) {
    return dynamic_program_;
  }
  auto program = std::make_shared<const Program>(parse_dynamic_statements(text, argument_count));
  if (text.size() <= max_cached_size) {
    dynamic_text_ = text;
    dynamic_program_ = program;
  }
  return program;
}

CompiledPointer try_compile_block(const Node& statement, StatementContext& context) {
  if (statement.node_case != PG_QUERY__NODE__NODE_DO_STMT) {
    return nullptr;
  }
  Routine block{.name = "inline_code_block", .language = RoutineLanguage::plpgsql};
  std::set<std::string_view> option_names;
  for (const Node* node : QUORATE_NODES(*statement.do_stmt, args)) {
    const std::string_view name = node->def_elem->defname;
    if (!option_names.insert(name).second) {
      throw SqlError(SqlState::syntax_error, "conflicting or redundant options");
    }
    if (name == "as") {
      block.body = get_string(*node->def_elem->arg);
    } else if (resolve_language(get_string(*node->def_elem->arg)) != block.language) {
      throw_unsupported("DO in language sql");
    }
  }
  block.create_definition();
  return boost::make_local_shared<CompiledRoutine>(std::move(block), std::span<const Type>(),
                                                   nullptr, context);
}

CompiledPointer load_routine(Oid oid, std::span<const Type> argument_types,
                             const TriggerCall* trigger, StatementContext& context,
                             Oid authorizing_role_oid) {
  static thread_local RoutineCache cache;
  const RoutineCache::Key key{oid,
                              trigger != nullptr ? trigger->trigger.oid : authorizing_role_oid};
  if (CompiledPointer cached = cache.find_routine(key, argument_types, context)) [[likely]] {
    return cached;
  }
  CatalogReads reads;
  CompiledPointer compiled;
  {
    const CatalogReadRecorder recorder(context, reads);
    const Routine& routine = context.catalog->resolve_routine(oid);
    if (trigger == nullptr && routine.result_type.is(types::trigger)) {
      throw SqlError(SqlState::feature_not_supported,
                     "trigger functions can only be called as triggers");
    }
    // Work without a client has no role.
    if (trigger == nullptr && context.role_oid != public_role_oid) {
      require_privilege(*context.catalog,
                        authorizing_role_oid != 0 ? authorizing_role_oid : context.role_oid,
                        routine);
    }
    compiled = boost::make_local_shared<CompiledRoutine>(routine, argument_types, trigger, context);
  }
  compiled->stamp.reads = std::move(reads);
  cache.insert_routine(key, compiled, context);
  return compiled;
}

}  // namespace quorate::sql
