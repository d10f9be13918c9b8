#include "sql/session/audit/audit_events.h"

#include <algorithm>

#include "common/random.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/database.h"
#include "sql/catalog/predefined_roles.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/parser/nodes.h"
#include "sql/parser/redaction.h"
#include "sql/session/monitoring/activity_views.h"
#include "sql/session/monitoring/view_values.h"
#include "sql/system/system_tables.h"
#include "sql/system/virtual_table.h"

namespace quorate::sql {
namespace {

constexpr std::string_view event_key_prefix = "\001a";
constexpr std::uint64_t max_removal_count = 10'000;

std::string generate_event_key() {
  return fmt::format("{}{:016x}{:016x}", event_key_prefix,
                     SystemClock().get_wall_time().time_since_epoch().count(),
                     generate_random_id());
}

void put_with_current_time(Transaction& transaction, std::string_view key, AuditEvent event) {
  event.commit_time = SystemClock().get_wall_time();
  transaction.put(key, encode(event));
}

bool is_permanent_object(const Catalog& catalog, Oid oid) {
  const std::vector<CatalogName> names = catalog.list_names(oid);
  if (names.empty()) {
    return encode_descriptor(catalog, oid).has_value();
  }
  const Schema* schema =
      catalog.find_schema(names[0].kind == NameKind::schema ? oid : names[0].schema_oid);
  return schema == nullptr || !is_temporary_schema_name(schema->name);
}

bool has_permanent_change(const StatementContext& context, const Catalog& old_catalog) {
  const Catalog catalog(*context.catalog, nullptr);
  if (catalog.get_version() == old_catalog.get_version()) {
    return false;
  }
  for (const CatalogChange& change :
       read_catalog_changes(*context.transaction, catalog.get_version())) {
    if (std::ranges::any_of(change.oids, [&](Oid oid) {
          return is_permanent_object(old_catalog, oid) || is_permanent_object(catalog, oid);
        })) {
      return true;
    }
    if (change.old_version == old_catalog.get_version()) {
      return false;
    }
  }
  // The statement has changed more objects than the list holds.
  return true;
}

// The client gets SELECT and a row count for these.
std::string get_creation_tag(const Node& node) {
  const bool is_view = node.node_case == PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT &&
                       node.create_table_as_stmt->objtype == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW;
  return is_view ? "CREATE MATERIALIZED VIEW" : "CREATE TABLE AS";
}

void list_events(StatementContext& context, RowSink emit_row) {
  for (Cursor cursor = context.transaction->scan_prefix(event_key_prefix); cursor.next();
       context.check_interrupts()) {
    const auto event = decode<AuditEvent>(cursor.get_value());
    const SequenceNumber sequence_number = cursor.get_sequence_number();
    // The transaction's own events have none yet.
    if (sequence_number && sequence_number <= context.transaction->get_snapshot_sequence_number()) {
      emit_row(std::array{make_timestamp(event.commit_time), make_count(sequence_number.value),
                          make_text(event.node_name), make_nullable_text(event.role_name),
                          make_client_address(event.client_address), make_text(event.statement),
                          make_text(event.command_tag), make_nullable_text(event.database_name),
                          make_nullable_text(event.current_role_name)});
    }
  }
}

}  // namespace

std::string write_audit_event(Transaction& transaction, AuditEvent event) {
  if (transaction.get_cluster_version() < ClusterVersion::v6) {
    return {};
  }
  std::string key = generate_event_key();
  put_with_current_time(transaction, key, std::move(event));
  return key;
}

std::string encode_audit_mutations(AuditEvent event) {
  event.commit_time = SystemClock().get_wall_time();
  std::string mutations;
  append_mutation(mutations, {.key = generate_event_key(), .value = encode(event)});
  return mutations;
}

std::uint64_t remove_audit_events(Transaction& transaction, WallTime time) {
  std::vector<std::string> keys;
  for (Cursor cursor = transaction.scan_prefix(event_key_prefix, ScanDirection::forward,
                                               {ReadIntent::uncertified});
       keys.size() < max_removal_count && cursor.next();) {
    if (decode<AuditEvent>(cursor.get_value()).commit_time < time) {
      keys.emplace_back(cursor.get_key());
    }
  }
  for (const std::string& key : keys) {
    transaction.remove(key);
  }
  return keys.size();
}

std::string execute_audited_statement(SessionState& session, const ParsedStatement& statement,
                                      UtilityClient& client, const UtilityOptions& options) {
  StatementEnvironment& environment = session.environment;
  StatementContext& context = environment.get_context();
  const Catalog old_catalog(*context.catalog, nullptr);
  std::string tag = execute_utility_statement(statement, context, client, options);
  // A load may assign new storage to its table, and a lock wait may refresh the catalog.
  const auto kind = statement.node->node_case;
  if (kind == PG_QUERY__NODE__NODE_COPY_STMT || kind == PG_QUERY__NODE__NODE_LOCK_STMT ||
      kind == PG_QUERY__NODE__NODE_VACUUM_STMT || !has_permanent_change(context, old_catalog)) {
    return tag;
  }
  const SessionRecord& record = session.monitor.get_record();
  const AuditEvent event{
      .node_name = environment.get_engine().options.node_name,
      .role_name = record.user_name,
      .current_role_name = std::string(environment.get_role_name(context.role_oid)),
      .client_address = record.client_address,
      .database_name = old_catalog.get_database().name,
      .command_tag = tag.starts_with("SELECT") ? get_creation_tag(*statement.node) : tag,
      .statement = redact_statement(statement.text)};
  if (std::string key = write_audit_event(*context.transaction, event); !key.empty()) {
    session.audit_event_keys.push_back(std::move(key));
  }
  return tag;
}

void stamp_audit_events(SessionState& session) {
  Transaction* transaction = session.transaction.find_attempt();
  for (const std::string& key : std::exchange(session.audit_event_keys, {})) {
    if (std::string value;
        transaction != nullptr &&
        transaction->get(key, value, {ReadIntent::uncertified, Visibility::latest})) {
      put_with_current_time(*transaction, key, decode<AuditEvent>(value));
    }
  }
}

Relation make_audit_events_view() {
  Relation view = make_virtual_table(quorate_schema_oid, "audit_events",
                                     {{"committed_at", types::timestamptz},
                                      {"sequence_number", types::int8},
                                      {"node", types::text},
                                      {"role_name", types::name},
                                      {"client_address", types::inet},
                                      {"statement", types::text},
                                      {"command_tag", types::text},
                                      {"database_name", types::name},
                                      {"current_role_name", types::name}},
                                     list_events);
  view.access.grants[0].grantee = monitor_role_oid;
  return view;
}

}  // namespace quorate::sql
