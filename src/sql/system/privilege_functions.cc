// has_table_privilege() and its kin, and the functions of aclitem.

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "sql/catalog/routine.h"
#include "sql/system/builtin_tables.h"
#include "sql/system/function_arguments.h"
#include "sql/system/system_tables.h"
#include "sql/types/access_item.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

Value get_default_access_list(const FunctionCall& call) {
  // By the kind of object: the privileges of PUBLIC and of the owner.
  static const std::map<char, std::pair<std::string, std::string>> defaults = {
      {'c', {"", ""}},      {'r', {"", "arwdDxt"}}, {'s', {"", "rwU"}}, {'n', {"", "UC"}},
      {'d', {"Tc", "CTc"}}, {'f', {"X", "X"}},      {'l', {"U", "U"}},  {'T', {"U", "U"}},
      {'L', {"", "rw"}},    {'p', {"", "sA"}},      {'t', {"", "C"}},   {'F', {"", "U"}},
      {'S', {"", "U"}}};
  const auto entry = defaults.find(static_cast<char>(call.get_integer(0)));
  if (entry == defaults.end()) {
    throw_sql_error(SqlState::invalid_parameter_value, "unrecognized object type \"{}\"",
                    format_argument(call, 0));
  }
  const Role* role = get_catalog(call).find_role(get_oid(call, 1));
  const std::string owner = role != nullptr ? role->name : std::to_string(get_oid(call, 1));
  std::vector<Value> items;
  for (const AccessItem& item : {AccessItem{"", entry->second.first, owner},
                                 AccessItem{owner, entry->second.second, owner}}) {
    if (!item.privileges.empty()) {
      items.push_back(Value::from_string(item.to_text()));
    }
  }
  return Value::from_array(std::move(items));
}

// The arguments are ([role,] object, privileges).
Oid get_tested_role(const FunctionCall& call) {
  if (call.get_argument_count() == 2) {
    return get_context(call).role_oid;
  }
  if (call[0].get_kind() == ValueKind::integer) {
    return get_oid(call, 0);
  }
  return call.get_string(0) == "public" ? public_role_oid
                                        : get_catalog(call).resolve_role(call.get_string(0)).oid;
}

// Whether `is_granted(keyword, needs_grant_option)` holds for any privilege of the last argument.
// It returns nullopt for a keyword that does not apply.
Value test_privileges(const FunctionCall& call,
                      absl::FunctionRef<std::optional<bool>(const std::string&, bool)> is_granted) {
  bool result = false;
  const std::vector<std::string> items =
      absl::StrSplit(convert_to_lower_case(call.arguments.back().get_string()), ',');
  for (const std::string& item : items) {
    std::string keyword(trim_whitespace(item));
    const bool needs_grant_option =
        keyword.ends_with(" with grant option") || keyword.ends_with(" with admin option");
    keyword.resize(needs_grant_option ? keyword.rfind(" with ") : keyword.size());
    const std::optional<bool> outcome = is_granted(keyword, needs_grant_option);
    if (!outcome) {
      throw_sql_error(SqlState::invalid_parameter_value, "unrecognized privilege type: \"{}\"",
                      keyword);
    }
    result |= *outcome;
  }
  return Value::from_bool(result);
}

Value has_any_privilege(const FunctionCall& call, const auto* descriptor,
                        std::uint16_t valid_privileges) {
  if (descriptor == nullptr) {
    return {};
  }
  const Catalog& catalog = get_catalog(call);
  return test_privileges(call, [&](const std::string& keyword, bool needs_grant_option) {
    const PrivilegeName* name = find_privilege(keyword);
    if (name == nullptr || (combine_privileges(name->privilege) & valid_privileges) == 0) {
      return std::optional<bool>();
    }
    if constexpr (std::is_same_v<decltype(descriptor), const Schema*>) {
      if (!needs_grant_option) {
        return std::optional(
            has_privilege(catalog, get_tested_role(call), *descriptor, name->privilege));
      }
    }
    // Only an owner grants.
    return std::optional(
        needs_grant_option
            ? has_privileges_of_role(catalog, get_tested_role(call), descriptor->access.owner)
            : has_privilege(catalog, get_tested_role(call), descriptor->access, name->privilege));
  });
}

Value has_table_privilege(const FunctionCall& call) {
  const Oid oid = resolve_oid(call, call.get_argument_count() - 2, types::regclass);
  return has_any_privilege(call, get_catalog(call).find_relation(oid), all_table_privileges);
}

// Nullopt stands for any column.
Value test_column_privileges(const FunctionCall& call, const Relation& relation,
                             std::optional<std::size_t> column) {
  const struct {
    AccessControl access;
  } descriptor{merge_column_access(relation, column)};
  return has_any_privilege(call, &descriptor, all_column_privileges);
}

Value has_any_column_privilege(const FunctionCall& call) {
  const Relation* relation = get_catalog(call).find_relation(
      resolve_oid(call, call.get_argument_count() - 2, types::regclass));
  return relation != nullptr ? test_column_privileges(call, *relation, std::nullopt) : Value();
}

Value has_sequence_privilege(const FunctionCall& call) {
  const Oid oid = resolve_oid(call, call.get_argument_count() - 2, types::regclass);
  const Relation* relation = get_catalog(call).find_relation(oid);
  if (relation != nullptr && !relation->sequence) {
    throw_sql_error(SqlState::wrong_object_type, "\"{}\" is not a sequence", relation->name);
  }
  return has_any_privilege(call, relation, all_sequence_privileges);
}

Value has_schema_privilege(const FunctionCall& call) {
  const Value& schema = call[call.get_argument_count() - 2];
  return has_any_privilege(
      call,
      schema.get_kind() == ValueKind::integer
          ? get_catalog(call).find_schema(static_cast<Oid>(schema.get_integer()))
          : &get_catalog(call).resolve_schema(schema.get_string()),
      all_schema_privileges);
}

Value has_role(const FunctionCall& call) {
  const Catalog& catalog = get_catalog(call);
  const Value& role = call[call.get_argument_count() - 2];
  const Oid role_oid = role.get_kind() == ValueKind::integer
                           ? static_cast<Oid>(role.get_integer())
                           : catalog.resolve_role(role.get_string()).oid;
  return test_privileges(call, [&](const std::string& keyword, bool needs_admin_option) {
    if (keyword != "usage" && keyword != "member") {
      return std::optional<bool>();
    }
    const auto is_member = keyword == "usage" ? has_privileges_of_role : is_member_of_role;
    return std::optional(needs_admin_option ? is_superuser(catalog, get_tested_role(call))
                                            : is_member(catalog, get_tested_role(call), role_oid));
  });
}

Value has_column_privilege(const FunctionCall& call) {
  const std::size_t column_index = call.get_argument_count() - 2;
  const Relation* relation =
      get_catalog(call).find_relation(resolve_oid(call, column_index - 1, types::regclass));
  if (relation == nullptr) {
    return {};
  }
  const Value& key = call[column_index];
  const bool is_number = key.get_kind() == ValueKind::integer;
  std::optional<std::size_t> index;
  visit_numbered_columns(*relation, [&](const Column& column, int number) {
    if (column.is_visible() &&
        (is_number ? number == key.get_integer() : column.name == key.get_string())) {
      index = static_cast<std::size_t>(&column - relation->columns.data());
    }
  });
  if (!index && !is_number) {
    throw_sql_error(SqlState::undefined_column, R"(column "{}" of relation "{}" does not exist)",
                    key.get_string(), relation->name);
  }
  std::vector<Value> arguments(call.arguments.begin(), call.arguments.end());
  arguments.erase(arguments.end() - 2);
  return index ? test_column_privileges({arguments, call.function, call.context}, *relation, index)
               : Value();
}

// For an object whose privileges cannot be changed. Only superusers have "create".
Value has_fixed_privilege(const FunctionCall& call,
                          std::initializer_list<std::string_view> keywords) {
  return test_privileges(call, [&](const std::string& keyword, bool needs_grant_option) {
    return std::ranges::count(keywords, keyword) == 0
               ? std::nullopt
               : std::optional((keyword != "create" && !needs_grant_option) ||
                               is_superuser(get_catalog(call), get_tested_role(call)));
  });
}

// Whether the object is among `objects`. Throws if it is not, and the call has its name.
bool is_known_object(const FunctionCall& call, std::string_view kind,
                     std::initializer_list<std::pair<Oid, std::string_view>> objects) {
  const Value& key = call[call.get_argument_count() - 2];
  const bool is_oid = key.get_kind() == ValueKind::integer;
  const bool is_known = std::ranges::any_of(objects, [&](const auto& object) {
    return is_oid ? object.first == key.get_integer() : object.second == key.get_string();
  });
  if (!is_known && !is_oid) {
    throw_sql_error(SqlState::undefined_object, "{} \"{}\" does not exist", kind, key.get_string());
  }
  return is_known;
}

Value has_database_privilege(const FunctionCall& call) {
  return has_any_privilege(call, find_database_argument(call, call.get_argument_count() - 2),
                           all_database_privileges);
}

Value has_tablespace_privilege(const FunctionCall& call) {
  return is_known_object(call, "tablespace", {{default_tablespace_oid, "pg_default"}})
             ? has_fixed_privilege(call, {"create"})
             : Value();
}

Value has_language_privilege(const FunctionCall& call) {
  return is_known_object(call, "language",
                         {{internal_language_oid, "internal"},
                          {sql_language_oid, "sql"},
                          {plpgsql_language_oid, "plpgsql"}})
             ? has_fixed_privilege(call, {"usage"})
             : Value();
}

Value has_type_privilege(const FunctionCall& call) {
  const Oid oid = resolve_oid(call, call.get_argument_count() - 2, types::regtype);
  return find_builtin_type(oid) != nullptr || get_catalog(call).find_type(oid)
             ? has_fixed_privilege(call, {"usage"})
             : Value();
}

Value has_function_privilege(const FunctionCall& call) {
  const Oid oid = resolve_oid(call, call.get_argument_count() - 2, types::regprocedure);
  if (const Routine* routine = get_catalog(call).find_routine(oid)) {
    return has_any_privilege(call, routine, get_all_privileges(GrantTarget::routine));
  }
  return BuiltinFunction::from_oid(oid, *get_context(call).functions)
             ? has_fixed_privilege(call, {"execute"})
             : Value();
}

std::unique_ptr<RowGenerator> explode_access_list(const FunctionCall& call) {
  const auto get_role_oid = [&](const std::string& name) {
    return Value::from_integer(name.empty() ? public_role_oid
                                            : get_catalog(call).resolve_role(name).oid);
  };
  std::map<char, std::string_view> keywords = {
      {'T', "temporary"}, {'c', "connect"}, {'X', "execute"}, {'s', "set"}, {'A', "alter system"}};
  for (const PrivilegeName& name : privilege_names) {
    keywords[name.acl_letter] = name.keyword;
  }
  std::vector<Value> cells;
  for (const Value& element : call[0].get_elements()) {
    if (element.is_null()) {
      throw SqlError(SqlState::null_value_not_allowed, "ACL arrays must not contain null values");
    }
    const AccessItem item = AccessItem::from_text(element.get_string());
    for (std::string_view letters = item.privileges; !letters.empty();) {
      const std::string keyword(keywords.at(letters[0]));
      letters.remove_prefix(1);
      cells.insert(cells.end(), {get_role_oid(item.grantor), get_role_oid(item.grantee),
                                 Value::from_string(absl::AsciiStrToUpper(keyword)),
                                 Value::from_bool(consume_character(letters, '*'))});
    }
    check_value_size(cells.size() * sizeof(Value));
  }
  return make_list_generator(std::move(cells));
}

// The parameters are ([role,] object, [column,] privileges).
void add_privilege_function(FunctionRegistry& registry, const char* name, ScalarFunction function,
                            std::optional<Type> column_type = std::nullopt) {
  for (const Type object_type : {types::text, types::oid}) {
    std::vector<Type> parameters = {object_type, types::text};
    if (column_type) {
      parameters.insert(parameters.begin() + 1, *column_type);
    }
    registry.add_function(name, parameters, types::boolean, function, stable_options);
    parameters.insert(parameters.begin(), types::name);
    registry.add_function(name, parameters, types::boolean, function, stable_options);
    parameters[0] = types::oid;
    registry.add_function(name, parameters, types::boolean, function, stable_options);
  }
}

void register_version_4_functions(FunctionRegistry& registry) {
  add_privilege_function(registry, "has_column_privilege", has_column_privilege, types::text);
  add_privilege_function(registry, "has_column_privilege", has_column_privilege, types::int2);
  add_privilege_function(registry, "has_database_privilege", has_database_privilege);
  add_privilege_function(registry, "has_function_privilege", has_function_privilege);
  add_privilege_function(registry, "has_language_privilege", has_language_privilege);
  add_privilege_function(registry, "has_tablespace_privilege", has_tablespace_privilege);
  add_privilege_function(registry, "has_type_privilege", has_type_privilege);
  registry.add_set_returning_function("aclexplode", {types::aclitem_array},
                                      {{"grantor", types::oid},
                                       {"grantee", types::oid},
                                       {"privilege_type", types::text},
                                       {"is_grantable", types::boolean}},
                                      explode_access_list, stable_options);
}

}  // namespace

void register_privilege_functions(FunctionRegistry& registry) {
  add_privilege_function(registry, "has_table_privilege", has_table_privilege);
  add_privilege_function(registry, "has_any_column_privilege", has_any_column_privilege);
  add_privilege_function(registry, "has_sequence_privilege", has_sequence_privilege);
  add_privilege_function(registry, "has_schema_privilege", has_schema_privilege);
  add_privilege_function(registry, "pg_has_role", has_role);
  registry.add_function("acldefault", {types::internal_char, types::oid}, types::aclitem_array,
                        get_default_access_list, stable_options);
  registry.add_definitions_since(ClusterVersion::v4, register_version_4_functions);
}

}  // namespace quorate::sql
