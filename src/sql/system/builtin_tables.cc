// The rows of built-in functions, operators, casts and operator classes: those of PostgreSQL that
// are implemented.

#include "sql/system/builtin_tables.h"

#include <algorithm>
#include <set>

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "sql/catalog/token_classes.h"
#include "sql/functions/postgresql_functions.h"
#include "sql/system/information_schema.h"
#include "sql/types/range.h"

namespace quorate::sql {
namespace {

// PostgreSQL assigns the OIDs of pg_amop from here, when it creates a cluster.
constexpr Oid first_assigned_oid = 10000;

template <void (*scan_function)(SystemScan&, const BuiltinFunction&)>
void scan_each_function(SystemScan& scan) {
  for (const postgresql::FunctionEntry& entry : postgresql::list_functions()) {
    if (const FunctionDefinition* definition =
            find_implementation(*scan.context.functions, entry)) {
      scan_function(scan, {entry, *definition});
    }
  }
}

Value list_cells(std::span<const BuiltinParameter> parameters, auto get_cell, int lower_bound = 1) {
  std::vector<Value> values;
  for (const BuiltinParameter& parameter : parameters) {
    values.push_back(Cell(std::invoke(get_cell, parameter)).value);
  }
  return Value::from_array(std::move(values), lower_bound);
}

char get_volatility_code(const FunctionDefinition& definition) {
  return "iisv"[static_cast<int>(definition.options.volatility)];
}

char get_kind_code(const FunctionDefinition& definition) {
  return "fafw"[static_cast<int>(definition.kind)];
}

// A function with several output columns is a generator, even if it returns exactly one row.
bool is_set_returning(const FunctionDefinition& definition) {
  return definition.kind == FunctionKind::set_returning &&
         definition.name != "pg_create_logical_replication_slot" &&
         definition.name != "pg_replication_slot_advance";
}

void scan_function(SystemScan& scan, const BuiltinFunction& function) {
  const auto& [entry, definition] = function;
  const std::vector<BuiltinParameter> parameters = function.list_parameters();
  const auto inputs = std::span(parameters).first(entry.parameter_oids.size());
  const bool has_modes = !parameters.empty() && parameters.back().mode != 'i';
  const bool has_names = !parameters.empty() && !parameters.back().name.empty();
  const bool returns_set = is_set_returning(definition);
  const auto get_oid = [](const BuiltinParameter& parameter) { return parameter.type.oid; };
  scan.emit_row(
      {entry.oid, entry.name, internal_language_oid, Value::from_double(returns_set ? 1000 : 0),
       entry.variadic_oid, get_kind_code(definition),
       definition.options.is_strict && definition.kind != FunctionKind::aggregate, returns_set,
       get_volatility_code(definition), inputs.size(),
       std::ssize(inputs) - std::ranges::count(inputs, "", &BuiltinParameter::default_text),
       entry.result_oid, list_cells(inputs, get_oid, 0),
       has_modes ? list_cells(parameters, get_oid) : Value(),
       has_modes ? list_cells(parameters, &BuiltinParameter::mode) : Value(),
       has_names ? list_cells(parameters, &BuiltinParameter::name) : Value(), entry.name});
}

bool is_ordered_set_aggregate(const BuiltinFunction& function) {
  return function.definition.options.has_direct_argument || function.entry.name == "mode";
}

void scan_aggregate(SystemScan& scan, const BuiltinFunction& function) {
  if (function.definition.kind == FunctionKind::aggregate) {
    scan.emit_row({function.entry.oid, is_ordered_set_aggregate(function) ? 'o' : 'n',
                   function.definition.options.has_direct_argument ? 1 : 0});
  }
}

std::string get_specific_name(const BuiltinFunction& function) {
  return fmt::format("{}_{}", function.entry.name, function.entry.oid);
}

void scan_routine(SystemScan& scan, const BuiltinFunction& function) {
  const auto& [entry, definition] = function;
  set_type_columns(scan, {entry.result_oid}, "type_udt");
  scan.emit_row({get_specific_name(function), entry.name,
                 make_nullable_text(get_kind_code(definition) == 'f' ? "FUNCTION" : ""),
                 format_yes_no(get_volatility_code(definition) == 'i'),
                 format_yes_no(definition.options.is_strict)});
}

void scan_parameters(SystemScan& scan, const BuiltinFunction& function) {
  for (int number = 1; const BuiltinParameter& parameter : function.list_parameters()) {
    set_type_columns(scan, parameter.type);
    scan.emit_row({get_specific_name(function), number, parameter.mode == 'o' ? "OUT" : "IN",
                   make_nullable_text(parameter.name), std::to_string(number),
                   make_nullable_text(parameter.default_text)});
    ++number;
  }
}

void scan_operators(SystemScan& scan) {
  for (const postgresql::OperatorEntry& entry : postgresql::list_operators()) {
    if (const FunctionDefinition* definition =
            find_implementation(*scan.context.functions, entry)) {
      const bool is_equality = definition->comparison == Comparison::equal;
      scan.emit_row({entry.oid, entry.name, entry.left_oid == 0 ? 'l' : 'b', is_equality,
                     is_equality, entry.left_oid, entry.right_oid, entry.result_oid,
                     entry.commutator_oid, entry.negator_oid, entry.function_oid});
    }
  }
}

void scan_casts(SystemScan& scan) {
  for (const postgresql::CastEntry& entry : postgresql::list_casts()) {
    if (find_builtin_type(entry.source_oid) == nullptr ||
        find_builtin_type(entry.target_oid) == nullptr) {
      continue;
    }
    using enum CastContext;
    for (const CastContext context : {implicit, assignment, explicit_cast}) {
      if (find_cast({entry.source_oid}, {entry.target_oid}, context)) {
        scan.emit_row({entry.oid, entry.source_oid, entry.target_oid, entry.function_oid,
                       "iae"[static_cast<int>(context)], entry.method});
        break;
      }
    }
  }
}

// The default classes, and those that CREATE INDEX accepts as their equivalents.
bool is_implemented(const postgresql::OperatorClassEntry& entry) {
  return find_builtin_type(entry.type_oid) != nullptr && entry.name != "record_image_ops";
}

void scan_operator_classes(SystemScan& scan) {
  for (const TokenClass& entry : token_classes) {
    scan.emit_row({entry.oid, get_token_method_oid(entry.method), entry.name,
                   entry.get_family_oid(), entry.type.oid, entry.is_default});
  }
  for (const postgresql::OperatorClassEntry& entry : postgresql::list_operator_classes()) {
    if (is_implemented(entry)) {
      scan.emit_row({entry.oid, btree_access_method_oid, entry.name, entry.family_oid,
                     entry.type_oid, entry.is_default});
    }
  }
}

void scan_operator_families(SystemScan& scan) {
  for (const TokenClass& entry : token_classes) {
    scan.emit_row({entry.get_family_oid(), get_token_method_oid(entry.method), entry.name});
  }
  std::set<Oid> family_oids;
  for (const postgresql::OperatorClassEntry& entry : postgresql::list_operator_classes()) {
    if (is_implemented(entry) && family_oids.insert(entry.family_oid).second) {
      scan.emit_row({entry.family_oid, btree_access_method_oid, entry.family_name});
    }
  }
}

void scan_index_operators(SystemScan& scan) {
  constexpr std::array<std::string_view, 5> strategies = {"<", "<=", "=", ">=", ">"};
  std::map<Oid, Oid> family_oids;
  for (const postgresql::OperatorClassEntry& entry : postgresql::list_operator_classes()) {
    if (entry.is_default) {
      family_oids[entry.type_oid] = entry.family_oid;
    }
  }
  for (const postgresql::OperatorEntry& entry : postgresql::list_operators()) {
    const auto* strategy = std::ranges::find(strategies, entry.name);
    const Oid family_oid = family_oids[entry.left_oid];
    if (strategy != strategies.end() && family_oid != 0 &&
        family_oid == family_oids[entry.right_oid] &&
        find_implementation(*scan.context.functions, entry) != nullptr) {
      scan.emit_row({first_assigned_oid + entry.oid, family_oid, entry.left_oid, entry.right_oid,
                     strategy - strategies.begin() + 1, entry.oid, btree_access_method_oid});
    }
  }
}

void scan_ranges(SystemScan& scan) {
  for (const RangeFamily& family : range_families) {
    scan.emit_row({family.range_type.oid, family.subtype.oid, family.multirange_type.oid,
                   find_operator_class(family.subtype)});
  }
}

}  // namespace

std::optional<BuiltinFunction> BuiltinFunction::from_oid(Oid oid,
                                                         const FunctionRegistry& registry) {
  const postgresql::FunctionEntry* entry = postgresql::find_function(oid);
  const FunctionDefinition* definition =
      entry != nullptr ? find_implementation(registry, *entry) : nullptr;
  return definition != nullptr ? std::optional(BuiltinFunction{*entry, *definition}) : std::nullopt;
}

std::vector<BuiltinParameter> BuiltinFunction::list_parameters() const {
  std::vector<std::string> names = absl::StrSplit(std::string(entry.parameter_names), ' ');
  std::vector<std::string> defaults = list_default_values(entry);
  names.resize(entry.parameter_oids.size());
  defaults.insert(defaults.begin(), names.size() - defaults.size(), "");
  std::vector<BuiltinParameter> parameters;
  for (std::size_t index = 0; const Oid oid : entry.parameter_oids) {
    const bool is_variadic = entry.variadic_oid != 0 && index + 1 == names.size();
    parameters.push_back({{oid}, is_variadic ? 'v' : 'i', names[index], defaults[index]});
    ++index;
  }
  for (const RecordField& column : definition.output_columns) {
    if (!column.name.empty()) {
      parameters.push_back({column.type, 'o', column.name});
    }
  }
  return parameters;
}

std::string BuiltinFunction::format_parameters(bool includes_defaults) const {
  std::string text;
  const std::vector<BuiltinParameter> parameters = list_parameters();
  for (const BuiltinParameter& parameter : parameters) {
    if (is_ordered_set_aggregate(*this) && &parameter == &parameters.back()) {
      text += text.empty() ? "ORDER BY " : " ORDER BY ";
    } else if (!text.empty()) {
      text += ", ";
    }
    text += parameter.mode == 'v' ? "VARIADIC " : parameter.mode == 'o' ? "OUT " : "";
    text += parameter.name.empty() ? "" : parameter.name + " ";
    text += format_type(parameter.type);
    text += includes_defaults && !parameter.default_text.empty()
                ? " DEFAULT " + parameter.default_text
                : "";
  }
  return text;
}

std::string BuiltinFunction::format_result() const {
  return (is_set_returning(definition) ? "SETOF " : "") + format_type({entry.result_oid});
}

std::vector<SystemRowSource> list_builtin_sources() {
  return {
      {"pg_proc",
       "oid, proname, pronamespace=11, proowner=10, prolang, procost=1, prorows, provariadic, "
       "prosupport=0, prokind, prosecdef=f, proleakproof=f, proisstrict, proretset, provolatile, "
       "proparallel=s, pronargs, pronargdefaults, prorettype, proargtypes, proallargtypes, "
       "proargmodes, proargnames, prosrc",
       scan_each_function<scan_function>},
      {"pg_aggregate",
       "aggfnoid, aggkind, aggnumdirectargs, aggtransfn=0, aggfinalfn=0, aggcombinefn=0, "
       "aggserialfn=0, aggdeserialfn=0, aggmtransfn=0, aggminvtransfn=0, aggmfinalfn=0, "
       "aggfinalextra=f, aggmfinalextra=f, aggfinalmodify=r, aggmfinalmodify=r, aggsortop=0, "
       "aggtranstype=2281, aggtransspace=0, aggmtranstype=0, aggmtransspace=0",
       scan_each_function<scan_aggregate>},
      {"pg_operator",
       "oid, oprname, oprnamespace=11, oprowner=10, oprkind, oprcanmerge, oprcanhash, oprleft, "
       "oprright, oprresult, oprcom, oprnegate, oprcode, oprrest=0, oprjoin=0",
       scan_operators},
      {"pg_cast", "oid, castsource, casttarget, castfunc, castcontext, castmethod", scan_casts},
      {"pg_range",
       "rngtypid, rngsubtype, rngmultitypid, rngcollation=0, rngsubopc, rngcanonical=0, "
       "rngsubdiff=0",
       scan_ranges},
      {"pg_opclass",
       "oid, opcmethod, opcname, opcnamespace=11, opcowner=10, opcfamily, opcintype, opcdefault, "
       "opckeytype=0",
       scan_operator_classes},
      {"pg_opfamily", "oid, opfmethod, opfname, opfnamespace=11, opfowner=10",
       scan_operator_families},
      {"pg_amop",
       "oid, amopfamily, amoplefttype, amoprighttype, amopstrategy, amoppurpose=s, amopopr, "
       "amopmethod, amopsortfamily=0",
       scan_index_operators},
      {"information_schema.routines",
       "specific_catalog=CURRENT, specific_schema=pg_catalog, specific_name, "
       "routine_catalog=CURRENT, routine_schema=pg_catalog, routine_name, routine_type, "
       "dtd_identifier=0, routine_body=EXTERNAL, external_language=INTERNAL, "
       "parameter_style=GENERAL, is_deterministic, sql_data_access=MODIFIES, is_null_call, "
       "schema_level_routine=YES, max_dynamic_result_sets=0, security_type=INVOKER, as_locator=NO, "
       "is_udt_dependent=NO",
       scan_each_function<scan_routine>},
      {"information_schema.parameters",
       "specific_catalog=CURRENT, specific_schema=pg_catalog, specific_name, ordinal_position, "
       "parameter_mode, is_result=NO, as_locator=NO, parameter_name, dtd_identifier, "
       "parameter_default",
       scan_each_function<scan_parameters>},
  };
}

}  // namespace quorate::sql
