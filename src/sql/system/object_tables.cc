// The tables of pg_catalog that describe everything but relations.

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/domain.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/token_classes.h"
#include "sql/definitions/stored_definition.h"
#include "sql/system/routine_tables.h"
#include "sql/system/system_tables.h"
#include "sql/types/collation.h"
#include "sql/types/postgresql_objects.h"
#include "sql/types/range.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Precondition: PostgreSQL has exactly one function with this name.
Oid get_function_oid(std::string_view name) {
  return postgresql::list_overloads(name)[0]->oid;
}

void scan_time_zones(SystemScan& scan) {
  const std::int64_t timestamp = convert_to_timestamp(scan.context.evaluation->transaction_time);
  for (const TimeZone& zone : TimeZone::list_named_zones()) {
    const Duration offset = std::chrono::seconds(zone.get_offset_at_utc(timestamp));
    scan.emit_row({zone.get_name(), zone.get_abbreviation(timestamp),
                   Value::from_interval({.microseconds = offset.count()}),
                   zone.is_daylight_saving_time(timestamp)});
  }
}

void scan_zone_abbreviations(SystemScan& scan) {
  for (const ZoneAbbreviation& abbreviation : list_zone_abbreviations()) {
    const Duration offset = std::chrono::minutes(abbreviation.offset_minutes);
    scan.emit_row({absl::AsciiStrToUpper(std::string(abbreviation.name)),
                   Value::from_interval({.microseconds = offset.count()}),
                   is_daylight_saving_abbreviation(abbreviation.name)});
  }
}

void scan_databases(SystemScan& scan) {
  for (const auto& [oid, database] : scan.catalog.get_databases()) {
    const AccessControl& access = database->access;
    const Value access_list =
        encode(access.grants) == encode(Database().access.grants) ? Value()
        : access.grants.empty()
            ? Value::from_array({Value::from_string(format_access_item(
                  scan.catalog, access.owner, access.owner, all_database_privileges))})
            : make_access_list(scan.catalog, access, all_database_privileges);
    const std::string_view collation_name = database->locale.default_collation.get_name();
    const bool is_icu = database->locale.default_collation.has_linguistic_order();
    scan.set_column("datlocprovider", is_icu ? 'i' : 'c');
    scan.set_column("datcollate", database->get_locale_name("lc_collate"));
    scan.set_column("datctype", database->get_locale_name("lc_ctype"));
    scan.set_column("daticulocale", is_icu ? Value::from_string(collation_name.substr(
                                                 0, collation_name.rfind(icu_collation_suffix)))
                                           : Value());
    scan.emit_row(
        {oid, database->name, access.owner, database->is_template, database->allows_connections,
         database->connection_limit ? std::int64_t{*database->connection_limit} : -1, access_list});
  }
}

void scan_schemas(SystemScan& scan) {
  for (const auto& [oid, schema] : scan.catalog.get_schemas()) {
    if (!is_listed_schema(oid)) {
      continue;
    }
    // pg_dump would emit the grants of a system schema.
    scan.emit_row({oid, schema->name, schema->access.owner,
                   is_system_schema(oid)
                       ? Value()
                       : make_access_list(scan.catalog, schema->access, all_schema_privileges)});
  }
}

void emit_type(SystemScan& scan, Type type, const std::string& name, Oid schema_oid,
               Oid owner_oid) {
  set_type_functions(scan, type);
  set_user_type_columns(scan, type);
  const TypeDescriptor& descriptor = get_descriptor(type);
  const bool is_array = is_array_type(type) && !is_domain_type(type);
  const TypeCategory category =
      get_scalar_type(type).is(types::record) && type.get_declared_oid() < first_user_oid
          ? TypeCategory::pseudo
          : descriptor.category;
  const char kind = category == TypeCategory::pseudo || type.is(types::unknown) ? 'p'
                    : is_domain_type(type)                                      ? 'd'
                    : is_composite_type(type)                                   ? 'c'
                    : is_enum_type(type)                                        ? 'e'
                    : is_multirange_type(type)                                  ? 'm'
                    : category == TypeCategory::range                           ? 'r'
                                                                                : 'b';
  scan.emit_row({type.get_declared_oid(), name, schema_oid, owner_oid, descriptor.length,
                 is_passed_by_value(type), kind, static_cast<char>(category),
                 descriptor.is_preferred && type.domain_oid == 0,
                 is_array ? get_element_type(type).get_declared_oid() : 0,
                 descriptor.array_oid != 0 ? get_array_type(type).get_declared_oid() : 0,
                 get_type_alignment(type), get_type_storage(type), get_type_collation(type)});
}

void scan_types(SystemScan& scan) {
  for (const TypeDescriptor& descriptor : get_builtin_types()) {
    emit_type(scan, {descriptor.oid}, descriptor.name, pg_catalog_schema_oid,
              administrator_role_oid);
  }
  const auto scan_descriptors = [&](const auto& descriptors) {
    for (const auto& [oid, descriptor] : descriptors) {
      for (const Oid type_oid : {oid, oid + 1}) {
        if (const std::optional<Type> type = scan.catalog.find_type(type_oid)) {
          emit_type(scan, *type, (type_oid == oid ? "" : "_") + descriptor->name,
                    descriptor->schema_oid, descriptor->access.owner);
        }
      }
    }
  };
  scan_descriptors(scan.catalog.get_enums());
  scan_descriptors(scan.catalog.get_domains());
  scan_descriptors(scan.catalog.get_relations());
}

void scan_enum_labels(SystemScan& scan) {
  Oid label_oid = first_user_oid;
  for (const auto& [oid, enumeration] : scan.catalog.get_enums()) {
    double position = 0;
    for (const EnumLabel& label : enumeration->labels) {
      scan.emit_row({label_oid++, oid, Value::from_double(++position), label.name});
    }
  }
}

// An extension is listed, with an OID that pg_dump exports, while an object needs it. The dump
// then restores into PostgreSQL.
void scan_extensions(SystemScan& scan) {
  constexpr Oid plpgsql_extension_oid = 13559;
  bool needs_uuid = false;
  bool needs_citext = false;
  bool needs_trigrams = false;
  bool needs_btree_gist = false;
  const auto check_type = [&](Type type) {
    needs_citext |= get_scalar_type(type).is(types::citext);
  };
  const auto check_node = [&](const ResolvedExpression& node, std::size_t /*depth*/) {
    check_type(node.type);
    if (node.call != nullptr && node.get_overload().routine_oid == 0 && !node.arguments.empty() &&
        node.arguments[0]->type.is(types::text)) {
      needs_trigrams |= is_trigram_function(node.get_overload().name);
    }
    const auto overloads =
        postgresql::list_overloads(node.call != nullptr ? node.get_overload().name : "");
    needs_uuid |= !overloads.empty() &&
                  overloads[0]->oid >= postgresql::first_extension_function_oid &&
                  overloads[0]->name.starts_with("uuid_");
    return true;
  };
  visit_definition_owners(scan.catalog, [&](const auto& owner) {
    visit_definitions(owner, [&](const StoredDefinition& definition, const DefinitionSite& site) {
      const LoadedDefinition loaded =
          load_definition(get_definition_table(owner), definition, site, scan.context);
      if (loaded.query != nullptr) {
        walk_expressions(*loaded.query, check_node);
      } else if (loaded.expression != nullptr) {
        walk_expressions(*loaded.expression, check_node);
      }
    });
  });
  for (const auto& [oid, domain] : scan.catalog.get_domains()) {
    check_type(domain->base_type);
  }
  for (const auto& [oid, routine] : scan.catalog.get_routines()) {
    check_type(routine->result_type);
    std::ranges::for_each(routine->parameters, check_type, &RoutineParameter::type);
    // A name may also be in the text of a dynamic statement.
    const std::string body = convert_to_lower_case(routine->body);
    needs_citext |= absl::StrContains(body, "citext");
    needs_uuid |= absl::StrContains(body, "uuid_generate_v") ||
                  absl::StrContains(body, "uuid_nil") || absl::StrContains(body, "uuid_ns_");
  }
  for (const auto& entry : scan.catalog.get_relations()) {
    const Relation& relation = *entry.second;
    std::ranges::for_each(relation.columns, check_type, &Column::type);
    for (const Index& index : relation.indexes) {
      needs_trigrams |= std::ranges::any_of(index.keys, [](const IndexKey& key) {
        return key.operator_class.ends_with("_trgm_ops");
      });
    }
    needs_btree_gist |= std::ranges::any_of(relation.indexes, &Index::is_declared_as_gist);
  }
  scan.emit_row({plpgsql_extension_oid, "plpgsql", "1.0"});
  if (needs_trigrams) {
    scan.emit_row({INT32_MAX - 2, trigram_extension.name, trigram_extension.version});
  }
  if (needs_btree_gist) {
    scan.emit_row({INT32_MAX - 9, btree_gist_extension.name, btree_gist_extension.version});
  }
  if (needs_citext) {
    scan.emit_row({INT32_MAX - 1, citext_extension.name, citext_extension.version});
  }
  if (needs_uuid) {
    scan.emit_row({INT32_MAX, uuid_extension.name, uuid_extension.version});
  }
}

void scan_collations(SystemScan& scan) {
  for (const auto& [oid, name, icu_locale] : list_collations()) {
    const bool is_icu = !icu_locale.empty();
    const Value locale = is_icu || name == "default"
                             ? Value()
                             : Value::from_string(name == "ucs_basic" ? "C" : name);
    scan.set_column("oid", oid);
    scan.set_column("collprovider", is_icu ? 'i' : locale.is_null() ? 'd' : 'c');
    scan.set_column("collencoding", name == "ucs_basic" || name == "C.utf8" ? 6 : -1);
    scan.set_column("collcollate", locale);
    scan.set_column("collctype", locale);
    scan.set_column("colliculocale", is_icu ? Value::from_string(icu_locale) : Value());
    scan.emit_row({name});
  }
}

void scan_comments(SystemScan& scan) {
  visit_comments(scan.catalog,
                 [&](Oid oid, Oid class_oid, int column_number, const std::string& comment) {
                   scan.emit_row({oid, class_oid, column_number, comment});
                 });
}

}  // namespace

void set_type_functions(SystemScan& scan, Type type) {
  postgresql::TypeEntry entry{};
  if (const postgresql::TypeEntry* own_entry = postgresql::find_type(type.oid)) {
    entry = *own_entry;
  } else {
    const std::string prefix = is_array_type(type)  ? "array"
                               : is_enum_type(type) ? "enum"
                                                    : "record";
    entry.text_input = get_function_oid(prefix + "_in");
    entry.text_output = get_function_oid(prefix + "_out");
    entry.binary_input = get_function_oid(prefix + "_recv");
    entry.binary_output = get_function_oid(prefix + "_send");
    entry.subscript_handler = is_array_type(type) ? get_function_oid("array_subscript_handler") : 0;
  }
  if (is_domain_type(type)) {
    entry.text_input = get_function_oid("domain_in");
    entry.binary_input = get_function_oid("domain_recv");
    entry.subscript_handler = 0;
  }
  scan.set_column("typinput", entry.text_input);
  scan.set_column("typoutput", entry.text_output);
  scan.set_column("typreceive", entry.binary_input);
  scan.set_column("typsend", entry.binary_output);
  scan.set_column("typsubscript",
                  is_array_type(type) || type.is(types::jsonb) ? entry.subscript_handler : 0);
}

std::vector<SystemRowSource> list_object_sources() {
  return {
      {"pg_namespace", "oid, nspname, nspowner, nspacl", scan_schemas},
      {"pg_type",
       "oid, typname, typnamespace, typowner, typlen, typbyval, typtype, typcategory, "
       "typispreferred, typisdefined=t, typdelim=,, typrelid=0, typelem, typarray, typmodin=0, "
       "typmodout=0, typanalyze=0, typalign, typstorage, typnotnull=f, typbasetype=0, "
       "typtypmod=-1, typndims=0, typcollation",
       scan_types},
      {"pg_enum", "oid, enumtypid, enumsortorder, enumlabel", scan_enum_labels},
      {"pg_description", "objoid, classoid, objsubid, description", scan_comments},
      {"pg_database",
       "oid, datname, datdba, encoding=6, datistemplate, datallowconn, "
       "datconnlimit, datfrozenxid=0, datminmxid=0, dattablespace=1663, datacl",
       scan_databases},
      {"pg_shdescription", "objoid, classoid, description",
       [](SystemScan& scan) {
         for (const auto& [oid, database] : scan.catalog.get_databases()) {
           if (!database->comment.empty()) {
             scan.emit_row({oid, pg_database_oid, database->comment});
           }
         }
       }},
      {"pg_tablespace", "oid=1663, spcname=pg_default, spcowner=10", emit_constant_row},
      {"pg_am", "oid, amname, amhandler, amtype",
       [](SystemScan& scan) {
         scan.emit_row(
             {heap_access_method_oid, "heap", get_function_oid("heap_tableam_handler"), 't'});
         scan.emit_row({btree_access_method_oid, "btree", get_function_oid("bthandler"), 'i'});
         for (const std::string name : {"gist", "gin"}) {
           scan.emit_row(
               {get_token_method_oid(name), name, get_function_oid(name + "handler"), 'i'});
         }
       }},
      {"pg_collation", "collname, collnamespace=11, collowner=10, collisdeterministic=t",
       scan_collations},
      {"information_schema.collations",
       "collation_catalog=CURRENT, collation_schema=pg_catalog, collation_name, pad_attribute=NO "
       "PAD",
       scan_collations},
      {"information_schema.collation_character_set_applicability",
       "collation_catalog=CURRENT, collation_schema=pg_catalog, collation_name, "
       "character_set_name=UTF8",
       scan_collations},
      {"information_schema.character_sets",
       "character_set_name=UTF8, character_repertoire=UCS, form_of_use=UTF8, "
       "default_collate_catalog=CURRENT, default_collate_schema=pg_catalog, default_collate_name=C",
       emit_constant_row},
      {"information_schema.information_schema_catalog_name", "catalog_name=CURRENT",
       emit_constant_row},
      {"pg_language",
       "oid, lanname, lanowner=10, lanispl, lanpltrusted, lanplcallfoid=0, laninline=0, "
       "lanvalidator=0",
       [](SystemScan& scan) {
         scan.emit_row({internal_language_oid, "internal", false, false});
         scan.emit_row({sql_language_oid, "sql", false, true});
         scan.emit_row({plpgsql_language_oid, "plpgsql", true, true});
       }},
      {"pg_available_extension_versions",
       "name, version, installed=t, superuser=f, trusted=t, relocatable=f, schema=pg_catalog, "
       "comment",
       [](SystemScan& scan) {
         for (const Extension& extension : builtin_extensions) {
           scan.emit_row({extension.name, extension.version, extension.comment});
         }
       }},
      {"pg_timezone_names", "name, abbrev, utc_offset, is_dst", scan_time_zones},
      {"pg_timezone_abbrevs", "abbrev, utc_offset, is_dst", scan_zone_abbreviations},
      {"pg_extension", "oid, extname, extowner=10, extnamespace=11, extrelocatable=f, extversion",
       scan_extensions},
      {"pg_available_extensions", "name, default_version, installed_version, comment",
       [](SystemScan& scan) {
         for (const Extension& extension : builtin_extensions) {
           scan.emit_row({extension.name, extension.version, extension.version, extension.comment});
         }
       }},
  };
}

}  // namespace quorate::sql
