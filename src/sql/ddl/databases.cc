#include <absl/strings/ascii.h>

#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/types/collation.h"

namespace quorate::sql {
namespace {

void require_single_statement(const DdlContext& ddl, std::string_view command_name) {
  require_cluster_version(ddl, ClusterVersion::v6, command_name);
  if (!ddl.allows_online_change) {
    throw_sql_error(SqlState::active_sql_transaction, "{} cannot run inside a transaction block",
                    command_name);
  }
}

void require_database_creation(const DdlContext& ddl) {
  const Role& role = ddl.catalog.resolve_role(ddl.context.role_oid);
  if (!role.is_superuser && !role.can_create_databases) {
    throw SqlError(SqlState::insufficient_privilege, "permission denied to create database");
  }
}

void require_unused_database_name(const DdlContext& ddl, std::string_view name) {
  if (ddl.catalog.find_database(name) != nullptr) {
    throw_sql_error(SqlState::duplicate_database, "database \"{}\" already exists", name);
  }
}

// A client that has just disconnected may still have its session.
void wait_for_disconnections(DdlContext& ddl, const Database& database, bool terminates_sessions) {
  constexpr std::chrono::seconds timeout(5);
  constexpr std::chrono::milliseconds poll_interval(20);
  const auto deadline = SystemClock().get_monotonic_time() + timeout;
  while (const std::size_t count =
             ddl.get_client().count_database_sessions(database.oid, terminates_sessions)) {
    if (SystemClock().get_monotonic_time() >= deadline) {
      throw SqlError(SqlState::object_in_use,
                     fmt::format("database \"{}\" is being accessed by other users", database.name))
          .with_detail(fmt::format("Other sessions of the database: {}.", count));
    }
    ddl.context.evaluation->check_interrupts();
    sleep_for(poll_interval);
  }
}

std::vector<Oid> list_database_objects(const Catalog& source, Oid database_oid) {
  return source.select_database(database_oid).list_database_object_oids();
}

void apply_option(DdlContext& ddl, Database& database, const PgQuery__DefElem& option) {
  const std::string_view name = option.defname;
  if (name == "is_template") {
    database.is_template = is_present(option.arg) && get_option_boolean(option);
  } else if (name == "allow_connections") {
    database.allows_connections = get_option_boolean(option);
  } else if (name == "connection_limit") {
    const std::int64_t limit =
        is_present(option.arg) ? get_option_integer(option, ddl.context) : -1;
    if (limit < -1 || limit > INT32_MAX) {
      throw_sql_error(SqlState::invalid_parameter_value, "invalid connection limit: {}", limit);
    }
    database.connection_limit =
        limit < 0 ? std::nullopt : std::optional(static_cast<std::uint32_t>(limit));
  } else if (name != "tablespace") {
    throw_sql_error(SqlState::syntax_error, "option \"{}\" not recognized", name);
  } else if (is_present(option.arg) && get_option_text(option) != "pg_default") {
    throw_sql_error(SqlState::undefined_object, "tablespace \"{}\" does not exist",
                    get_option_text(option));
  }
}

// `options` has those of encoding, locale, lc_collate, lc_ctype, icu_locale, locale_provider and
// collation_version that the statement gives.
// Whether the locale `name` has the character rules of C.utf8, rather than those of "C". Throws
// 0A000 if it has neither, or if its order is needed and is not that of bytes.
bool is_unicode_locale(const std::string& name, bool needs_order) {
  const std::string text = absl::AsciiStrToLower(name);
  const bool is_unicode =
      (text.ends_with(".utf8") || text.ends_with(".utf-8")) &&
      (text.starts_with("c.") ||
       (!needs_order && text.find('_') == 2 && !text.starts_with("tr") && !text.starts_with("az")));
  if (!is_unicode && name != "C") {
    throw make_unsupported_error(fmt::format("locale \"{}\"", name))
        .with_hint(
            "Use LOCALE 'C.utf8', and for a language's order add LOCALE_PROVIDER icu and an "
            "ICU_LOCALE such as 'de-DE'.");
  }
  return is_unicode;
}

void apply_locale_options(Database& database, const Database& source,
                          const std::map<std::string, std::string>& options) {
  const auto get_option = [&](const std::string& name, const std::string& default_value) {
    return options.contains(name) ? options.at(name) : default_value;
  };
  if (const std::string encoding = absl::AsciiStrToLower(get_option("encoding", "utf8"));
      encoding != "utf8" && encoding != "utf-8" && encoding != "unicode" && encoding != "6") {
    throw_unsupported(fmt::format("a database with encoding \"{}\"", options.at("encoding")));
  }
  if (options.contains("collation_version")) {
    throw_unsupported("COLLATION_VERSION");
  }
  CollationId collation = source.locale.default_collation;
  const std::string provider = absl::AsciiStrToLower(
      get_option("locale_provider", collation.has_linguistic_order() ? "icu" : "libc"));
  if (options.contains("icu_locale")) {
    collation = resolve_icu_locale(options.at("icu_locale"));
  }
  if (provider != "icu" && (provider != "libc" || options.contains("icu_locale"))) {
    throw_sql_error(SqlState::invalid_object_definition,
                    "LOCALE_PROVIDER is \"{}\", but must be icu, or libc without an ICU_LOCALE",
                    provider);
  }
  if (provider == "icu" && !collation.has_linguistic_order()) {
    throw SqlError(SqlState::invalid_parameter_value, "ICU locale must be specified");
  }
  for (const std::string category : {"lc_collate", "lc_ctype"}) {
    const std::string name =
        get_option(category, get_option("locale", source.get_locale_name(category)));
    if (name != "POSIX" &&
        is_unicode_locale(name, category == "lc_collate" && provider == "libc")) {
      database.locale_names[category] = name;
    }
  }
  const CollationId character_rules =
      database.locale_names.contains("lc_ctype") ? collations::c_utf8 : CollationId();
  database.locale = {provider == "icu" ? collation : character_rules, character_rules};
  if (source.oid != template0_database_oid &&
      (database.locale != source.locale || database.locale_names != source.locale_names)) {
    throw SqlError(SqlState::invalid_parameter_value,
                   fmt::format("the new locale differs from that of template \"{}\"", source.name))
        .with_hint("Use TEMPLATE template0.");
  }
}

void require_empty_template(const DdlContext& ddl, const Database& source) {
  if (!source.is_template) {
    require_ownership(ddl.catalog, ddl.context.role_oid, source.access, "database", source.name);
  }
  for (const Oid oid : list_database_objects(ddl.catalog, source.oid)) {
    Schema initial_schema = make_public_schema(oid, source.oid);
    initial_schema.access.owner = source.access.owner;
    if (encode_descriptor(ddl.catalog, oid) != encode(StoredDescriptor(initial_schema))) {
      throw_unsupported(fmt::format("copying the objects of template \"{}\"", source.name));
    }
  }
}

}  // namespace

const Database& resolve_owned_database(const DdlContext& ddl, std::string_view name) {
  const Database& database = ddl.catalog.resolve_database(name);
  require_ownership(ddl.catalog, ddl.context.role_oid, database.access, "database", name);
  require_cluster_version(ddl, ClusterVersion::v6, "changing a database");
  return database;
}

void create_database(DdlContext& ddl, const PgQuery__CreatedbStmt& statement) {
  require_single_statement(ddl, "CREATE DATABASE");
  require_distinct_options(QUORATE_NODES(statement, options));
  require_database_creation(ddl);
  Database database{.oid = ddl.editor.allocate_oid(), .name = statement.dbname};
  database.access.owner = ddl.context.role_oid;
  std::string template_name = "template1";
  std::map<std::string, std::string> locale_options;
  for (const Node* node : QUORATE_NODES(statement, options)) {
    const std::string name = node->def_elem->defname;
    std::string value = get_option_text(*node->def_elem);
    if (!is_present(node->def_elem->arg)) {
      continue;
    }
    if (name == "owner") {
      database.access.owner = resolve_new_owner(
          ddl, {.roletype = PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING, .rolename = value.data()});
    } else if (name == "template") {
      template_name = value;
    } else if (name == "encoding" || name == "locale" || name == "lc_collate" ||
               name == "lc_ctype" || name == "icu_locale" || name == "locale_provider" ||
               name == "collation_version") {
      locale_options[name] = value;
    } else if (name == "oid" || name == "location" || name == "strategy") {
      throw_unsupported(fmt::format("database option \"{}\"", name));
    } else {
      apply_option(ddl, database, *node->def_elem);
    }
  }
  require_empty_template(ddl, ddl.catalog.resolve_database(template_name));
  apply_locale_options(database, ddl.catalog.resolve_database(template_name), locale_options);
  require_unused_database_name(ddl, database.name);
  Schema schema = make_public_schema(ddl.editor.allocate_oid(), database.oid);
  schema.access.owner = database.access.owner;
  ddl.editor.put_descriptor(std::move(database));
  ddl.editor.put_descriptor(std::move(schema));
}

void alter_database(DdlContext& ddl, const PgQuery__AlterDatabaseStmt& statement) {
  require_distinct_options(QUORATE_NODES(statement, options));
  Database database = resolve_owned_database(ddl, statement.dbname);
  for (const Node* node : QUORATE_NODES(statement, options)) {
    apply_option(ddl, database, *node->def_elem);
  }
  if (!database.allows_connections && database.oid == ddl.context.database_oid) {
    throw SqlError(SqlState::invalid_parameter_value,
                   "cannot disallow connections for current database");
  }
  ddl.editor.put_descriptor(std::move(database));
}

void edit_database_settings(DdlContext& ddl, Database database, Oid role_oid,
                            const PgQuery__VariableSetStmt& command) {
  ddl.get_client().edit_role_settings(database.settings_by_role[role_oid], command);
  std::erase_if(database.settings_by_role, [](const auto& entry) { return entry.second.empty(); });
  ddl.editor.put_descriptor(std::move(database));
}

void alter_database_setting(DdlContext& ddl, const PgQuery__AlterDatabaseSetStmt& statement) {
  edit_database_settings(ddl, resolve_owned_database(ddl, statement.dbname), public_role_oid,
                         *statement.setstmt);
}

void rename_database(DdlContext& ddl, std::string_view old_name, std::string_view new_name) {
  Database database = resolve_owned_database(ddl, old_name);
  require_database_creation(ddl);
  require_unused_database_name(ddl, new_name);
  if (database.oid == ddl.context.database_oid) {
    throw SqlError(SqlState::feature_not_supported, "current database cannot be renamed");
  }
  wait_for_disconnections(ddl, database, /*terminates_sessions=*/false);
  database.name = new_name;
  ddl.editor.put_descriptor(std::move(database));
}

void change_database_owner(DdlContext& ddl, std::string_view name, const PgQuery__RoleSpec& owner) {
  Database database = resolve_owned_database(ddl, name);
  const Oid owner_oid = resolve_new_owner(ddl, owner);
  if (owner_oid == database.access.owner) {
    return;
  }
  require_database_creation(ddl);
  // PostgreSQL's schema "public" belongs to whichever role owns the database.
  if (const Schema* old_schema = ddl.catalog.select_database(database.oid).find_schema("public");
      old_schema != nullptr && old_schema->access.owner == database.access.owner) {
    Schema schema = *old_schema;
    set_owner(schema.access, owner_oid);
    ddl.editor.put_descriptor(std::move(schema));
  }
  set_owner(database.access, owner_oid);
  ddl.editor.put_descriptor(std::move(database));
}

void drop_database(DdlContext& ddl, const PgQuery__DropdbStmt& statement) {
  require_single_statement(ddl, "DROP DATABASE");
  if (statement.missing_ok != 0 && ddl.catalog.find_database(statement.dbname) == nullptr) {
    return ddl.send_notice(
        fmt::format("database \"{}\" does not exist, skipping", statement.dbname));
  }
  const Database& database = resolve_owned_database(ddl, statement.dbname);
  if (database.is_template) {
    throw SqlError(SqlState::wrong_object_type, "cannot drop a template database");
  }
  if (database.oid == ddl.context.database_oid) {
    throw SqlError(SqlState::object_in_use, "cannot drop the currently open database");
  }
  if (!database.subscriptions.empty()) {
    throw_sql_error(SqlState::object_in_use,
                    "database \"{}\" is being used by logical replication subscription",
                    database.name);
  }
  // FORCE is the only option.
  wait_for_disconnections(ddl, database, statement.n_options > 0);
  for (const Oid oid : list_database_objects(ddl.catalog, database.oid)) {
    ddl.check_limits();
    if (ddl.editor.get_old_catalog().select_database(database.oid).find_schema(oid) != nullptr) {
      drop_default_privileges(ddl, oid);
    }
    ddl.editor.remove_descriptor(oid);
  }
  drop_default_privileges(ddl, get_database_key(database.oid));
  ddl.editor.remove_descriptor(database.oid);
}

}  // namespace quorate::sql
