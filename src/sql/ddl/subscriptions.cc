#include "sql/ddl/subscriptions.h"

#include <spdlog/spdlog.h>

#include "sql/catalog/database.h"
#include "sql/catalog/schema_session.h"
#include "sql/ddl/schema_objects.h"
#include "sql/feed/source_connection.h"
#include "sql/feed/subscription_state.h"
#include "sql/feed/wire_fields.h"
#include "sql/table/change_capture.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

// The options that apply to one statement.
struct StatementOptions {
  bool connects = true;
  std::optional<bool> creates_slot;
  std::optional<bool> copies_data;
  std::optional<bool> is_enabled;
  bool refreshes = true;
};

void require_superuser(const DdlContext& ddl) {
  if (!is_superuser(ddl.catalog, ddl.context.role_oid)) {
    throw SqlError(SqlState::insufficient_privilege, "must be superuser to manage subscriptions");
  }
}

std::uint64_t get_history_id(const DdlContext& ddl) {
  return SchemaSession::from_context(ddl.context).get_service().get_history_id();
}

void apply_stored_option(Subscription& subscription, const PgQuery__DefElem& option) {
  const std::string_view name = option.defname;
  const std::string text = get_option_text(option);
  if (name == "slot_name") {
    if (text.empty()) {
      throw SqlError(SqlState::invalid_name, "slot_name must not be empty");
    }
    subscription.slot_name = text == "none" ? "" : text;
  } else if (name == "binary") {
    subscription.is_binary = get_option_boolean(option);
  } else if (name == "disable_on_error") {
    subscription.disables_on_error = get_option_boolean(option);
  } else if (name == "lsn") {
    subscription.skip_lsn = text == "none" ? 0 : parse_lsn(text);
    if (subscription.skip_lsn == 0 && text != "none") {
      throw SqlError(SqlState::invalid_parameter_value, "lsn must not be 0/0");
    }
  } else if (name == "synchronous_commit") {
    // Every commit is durable on a quorum, which satisfies each value.
    if (text != "local" && text != "remote_write" && text != "remote_apply") {
      std::ignore = get_option_boolean(option);
    }
  } else if (get_option_boolean(option)) {
    throw_unsupported(fmt::format("the subscription option {}", name));
  }
}

StatementOptions apply_options(Subscription& subscription, NodeList options,
                               std::initializer_list<std::string_view> allowed_names) {
  require_distinct_options(options);
  StatementOptions result;
  for (const Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    if (const std::string_view name = option.defname;
        std::ranges::count(allowed_names, name) == 0) {
      throw_sql_error(SqlState::syntax_error, "unrecognized subscription parameter: \"{}\"", name);
    } else if (name == "connect") {
      result.connects = get_option_boolean(option);
    } else if (name == "create_slot") {
      result.creates_slot = get_option_boolean(option);
    } else if (name == "copy_data") {
      result.copies_data = get_option_boolean(option);
    } else if (name == "enabled") {
      result.is_enabled = get_option_boolean(option);
    } else if (name == "refresh") {
      result.refreshes = get_option_boolean(option);
    } else {
      apply_stored_option(subscription, option);
    }
  }
  return result;
}

SourceConnection connect_to_source(DdlContext& ddl, const Subscription& subscription) {
  return {subscription.connection_string, subscription.name,
          ddl.context.evaluation->check_interrupts};
}

void require_only_statement(const DdlContext& ddl, std::string_view command) {
  if (!ddl.allows_online_change) {
    throw_sql_error(SqlState::active_sql_transaction, "{} cannot run inside a transaction block",
                    command);
  }
}

// An unfinished copy starts again, if its table stays.
void replace_tables(DdlContext& ddl, Subscription& subscription,
                    decltype(Subscription::tables) tables) {
  if (tables != subscription.tables) {
    release_copied_tables(ddl.editor, subscription.oid, /*is_complete=*/false);
    subscription.tables = std::move(tables);
  }
}

void refresh_tables(DdlContext& ddl, Subscription& subscription, SourceConnection& source,
                    bool copies_data) {
  for (const std::string& name : subscription.publication_names) {
    if (source
            .execute_command("SELECT 1 FROM pg_catalog.pg_publication WHERE pubname = " +
                             quote_literal(name))
            .empty()) {
      throw_sql_error(SqlState::undefined_object,
                      "publication \"{}\" does not exist on the publisher", name);
    }
  }
  decltype(Subscription::tables) tables;
  for (const auto& row :
       source.execute_command(fmt::format("SELECT DISTINCT schemaname, tablename FROM "
                                          "pg_catalog.pg_publication_tables WHERE pubname IN ({})",
                                          quote_literals(subscription.publication_names)))) {
    const Relation& table = ddl.catalog.resolve_relation({row.at(0), row.at(1)}, {});
    require_relation_kind(table, RelationKind::table);
    if (table.is_materialized_view()) {
      throw_unsupported(fmt::format("subscribing the materialized view \"{}\"", table.name));
    }
    const auto known = subscription.tables.find(table.oid);
    tables[table.oid] = known != subscription.tables.end() ? known->second
                        : copies_data                      ? std::nullopt
                                                           : std::optional(Lsn{0});
  }
  replace_tables(ddl, subscription, std::move(tables));
}

void add_publications(Subscription& subscription, NodeList names) {
  for (const std::string& name : get_strings(names)) {
    if (std::ranges::count(subscription.publication_names, name) > 0) {
      throw_sql_error(SqlState::duplicate_object,
                      R"(publication "{}" is already in subscription "{}")", name,
                      subscription.name);
    }
    subscription.publication_names.push_back(name);
  }
}

void drop_publications(Subscription& subscription, NodeList names) {
  for (const std::string& name : get_strings(names)) {
    if (std::erase(subscription.publication_names, name) == 0) {
      throw_sql_error(SqlState::invalid_object_definition,
                      R"(publication "{}" is not in subscription "{}")", name, subscription.name);
    }
  }
  if (subscription.publication_names.empty()) {
    throw SqlError(SqlState::invalid_object_definition,
                   "cannot drop all the publications from a subscription");
  }
}

void store_subscription(DdlContext& ddl, const Subscription& subscription) {
  std::ignore = remove_passwords(subscription.connection_string);
  if (subscription.is_enabled && subscription.slot_name.empty()) {
    throw SqlError(SqlState::object_not_in_prerequisite_state,
                   "a subscription with slot_name = NONE must be disabled");
  }
  Database database = ddl.catalog.get_database();
  if (const Subscription* other = find_by_name(database.subscriptions, subscription.name);
      other != nullptr && other->oid != subscription.oid) {
    throw_sql_error(SqlState::duplicate_object, "subscription \"{}\" already exists",
                    subscription.name);
  }
  if (Subscription* stored = find_by_oid(database.subscriptions, subscription.oid)) {
    *stored = subscription;
  } else if (database.subscriptions.size() < max_publication_count) {
    database.subscriptions.push_back(subscription);
  } else {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "a database cannot have more than {} subscriptions", max_publication_count);
  }
  ddl.editor.put_descriptor(std::move(database));
}

void alter_publications(DdlContext& ddl, Subscription& subscription,
                        const PgQuery__AlterSubscriptionStmt& statement) {
  const StatementOptions options =
      apply_options(subscription, QUORATE_NODES(statement, options),
                    {"copy_data", statement.n_publication > 0 ? "refresh" : ""});
  if (statement.kind == PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_SET_PUBLICATION) {
    subscription.publication_names.clear();
  }
  if (statement.kind == PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_DROP_PUBLICATION) {
    drop_publications(subscription, QUORATE_NODES(statement, publication));
  } else {
    add_publications(subscription, QUORATE_NODES(statement, publication));
  }
  if (options.refreshes) {
    SourceConnection source = connect_to_source(ddl, subscription);
    refresh_tables(ddl, subscription, source, options.copies_data.value_or(true));
  }
}

// The worker holds the slot until it sees that this transaction waits for its lock.
void stop_worker(DdlContext& ddl, const Subscription& subscription) {
  Transaction& transaction = *ddl.context.transaction;
  std::ignore = transaction.get_locks().lock_advisory_key(
      make_subscription_lock_key(subscription.oid), LockMode::exclusive, AdvisoryScope::transaction,
      LockWaitPolicy::wait);
  std::ignore = transaction.refresh_snapshot();
}

void drop_slot(SourceConnection source, const Subscription& subscription) {
  source.execute_command(
      fmt::format("DROP_REPLICATION_SLOT {} WAIT", quote_token(subscription.slot_name, '"')));
}

// Call it after the transaction of CREATE SUBSCRIPTION has ended, with any outcome.
void drop_slot_unless_subscribed(SchemaService& service, Oid database_oid,
                                 const Subscription& subscription) try {
  constexpr Duration timeout = std::chrono::seconds(10);
  TransactionManager& manager = service.get_transaction_manager();
  const auto is_subscribed = [&] {
    Transaction transaction = manager.begin();
    const std::shared_ptr<const Catalog> catalog = service.get_catalog(transaction);
    const Database* database = catalog->find_database(database_oid);
    return database != nullptr &&
           std::ranges::any_of(database->subscriptions, [&](const Subscription& other) {
             return other.slot_name == subscription.slot_name &&
                    (other.oid == subscription.oid ||
                     other.connection_string == subscription.connection_string);
           });
  };
  if (is_subscribed()) {
    return;
  }
  // A commit with an unknown outcome cannot be ordered after a later one of this node.
  Transaction fence = manager.begin({.starts_with_write = true});
  fence.require_certification();
  fence.commit();
  if (is_subscribed()) {
    return;
  }
  const auto check_deadline = [deadline = SystemClock().get_monotonic_time() + timeout] {
    if (SystemClock().get_monotonic_time() > deadline) {
      throw SqlError(SqlState::connection_failure, "the publisher has not answered within 10 s");
    }
  };
  drop_slot({subscription.connection_string, subscription.name, check_deadline}, subscription);
} catch (const std::exception& error) {
  spdlog::warn(
      "a failed CREATE SUBSCRIPTION may have left its slot on the publisher: slot_name={:?} "
      "error={:?}",
      subscription.slot_name, std::string_view(error.what()));
}

void drop_source_slot(DdlContext& ddl, const Subscription& subscription) try {
  if (subscription.history_id != get_history_id(ddl)) {
    return ddl.send_notice(
        fmt::format("replication slot \"{}\" stays on the publisher, because this cluster was "
                    "restored or recovered and another may use it",
                    subscription.slot_name),
        SqlState::warning);
  }
  drop_slot(connect_to_source(ddl, subscription), subscription);
  ddl.send_notice(
      fmt::format("dropped replication slot \"{}\" on publisher", subscription.slot_name));
} catch (SqlError& error) {
  if (error.sqlstate != SqlState::undefined_object) {
    error.hint =
        "To leave the slot on the publisher, first use ALTER SUBSCRIPTION ... DISABLE and ALTER "
        "SUBSCRIPTION ... SET (slot_name = NONE).";
    throw;
  }
}

}  // namespace

void create_subscription(DdlContext& ddl, const PgQuery__CreateSubscriptionStmt& statement) {
  require_cluster_version(ddl, ClusterVersion::v6, "a subscription");
  require_superuser(ddl);
  Subscription subscription{.oid = ddl.editor.allocate_oid(),
                            .name = statement.subname,
                            .access = {ddl.context.role_oid},
                            .connection_string = statement.conninfo,
                            .slot_name = statement.subname,
                            .history_id = get_history_id(ddl)};
  add_publications(subscription, QUORATE_NODES(statement, publication));
  const StatementOptions options =
      apply_options(subscription, QUORATE_NODES(statement, options),
                    {"connect", "create_slot", "copy_data", "enabled", "slot_name", "binary",
                     "disable_on_error", "synchronous_commit", "streaming", "two_phase"});
  subscription.is_enabled = options.is_enabled.value_or(options.connects);
  const bool creates_slot = options.creates_slot.value_or(options.connects);
  if (!options.connects &&
      (subscription.is_enabled || creates_slot || options.copies_data.value_or(false))) {
    throw SqlError(SqlState::syntax_error,
                   "connect = false excludes enabled, create_slot and copy_data");
  }
  if (subscription.slot_name.empty() && (subscription.is_enabled || creates_slot)) {
    throw SqlError(SqlState::syntax_error,
                   "slot_name = NONE requires enabled = false and create_slot = false");
  }
  if (creates_slot) {
    require_only_statement(ddl, "CREATE SUBSCRIPTION ... WITH (create_slot = true)");
  }
  store_subscription(ddl, subscription);
  if (!options.connects) {
    return ddl.send_notice(
        "the subscription has no tables until ALTER SUBSCRIPTION ... REFRESH PUBLICATION",
        SqlState::warning);
  }
  SourceConnection source = connect_to_source(ddl, subscription);
  refresh_tables(ddl, subscription, source, options.copies_data.value_or(true));
  store_subscription(ddl, subscription);
  if (creates_slot) {
    ddl.context.evaluation->record_effect(Effect::external);
    const auto rows = source.execute_command(
        fmt::format("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput NOEXPORT_SNAPSHOT",
                    quote_token(subscription.slot_name, '"')));
    SchemaSession& session = SchemaSession::from_context(ddl.context);
    session.add_cleanup_task(
        [&service = session.get_service(), database_oid = ddl.context.database_oid, subscription] {
          drop_slot_unless_subscribed(service, database_oid, subscription);
        });
    ddl.context.transaction->put(make_subscription_state_key(subscription.oid),
                                 encode(SubscriptionState{parse_lsn(rows.at(0).at(1))}));
    ddl.send_notice(
        fmt::format("created replication slot \"{}\" on publisher", subscription.slot_name));
  }
}

void edit_subscription(DdlContext& ddl, std::string_view name,
                       absl::FunctionRef<void(Subscription&)> edit) {
  const Subscription* stored = find_by_name(ddl.catalog.get_database().subscriptions, name);
  if (stored == nullptr) {
    throw_sql_error(SqlState::undefined_object, "subscription \"{}\" does not exist", name);
  }
  require_superuser(ddl);
  Subscription subscription = *stored;
  edit(subscription);
  store_subscription(ddl, subscription);
}

void alter_subscription(DdlContext& ddl, const PgQuery__AlterSubscriptionStmt& statement) {
  edit_subscription(ddl, statement.subname, [&](Subscription& subscription) {
    const NodeList options = QUORATE_NODES(statement, options);
    const std::string old_slot_name = subscription.slot_name;
    switch (statement.kind) {
      case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_OPTIONS:
        apply_options(
            subscription, options,
            {"slot_name", "binary", "disable_on_error", "synchronous_commit", "streaming"});
        if (subscription.slot_name != old_slot_name) {
          stop_worker(ddl, subscription);
          ddl.context.transaction->remove(make_subscription_state_key(subscription.oid));
        }
        break;
      case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_CONNECTION:
        subscription.connection_string = statement.conninfo;
        break;
      case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_ENABLED:
        subscription.is_enabled =
            apply_options(subscription, options, {"enabled"}).is_enabled.value();
        if (subscription.is_enabled) {
          subscription.history_id = get_history_id(ddl);
        }
        break;
      case PG_QUERY__ALTER_SUBSCRIPTION_TYPE__ALTER_SUBSCRIPTION_SKIP:
        apply_options(subscription, options, {"lsn"});
        break;
      default:
        alter_publications(ddl, subscription, statement);
    }
  });
}

void drop_subscription(DdlContext& ddl, const PgQuery__DropSubscriptionStmt& statement) {
  if (statement.missing_ok != 0 &&
      find_by_name(ddl.catalog.get_database().subscriptions, statement.subname) == nullptr) {
    return ddl.send_notice(
        fmt::format("subscription \"{}\" does not exist, skipping", statement.subname));
  }
  edit_subscription(ddl, statement.subname, [&](Subscription& subscription) {
    if (!subscription.slot_name.empty()) {
      require_only_statement(ddl, "DROP SUBSCRIPTION");
    }
    stop_worker(ddl, subscription);
    if (!subscription.slot_name.empty()) {
      drop_source_slot(ddl, subscription);
    }
    replace_tables(ddl, subscription, {});
    ddl.context.transaction->remove(make_subscription_state_key(subscription.oid));
  });
  Database database = ddl.catalog.get_database();
  std::erase_if(database.subscriptions,
                [&](const Subscription& other) { return other.name == statement.subname; });
  ddl.editor.put_descriptor(std::move(database));
}

void release_copied_tables(CatalogEditor& editor, Oid subscription_oid, bool is_complete) {
  std::vector<Oid> oids;
  for (const auto& [oid, table] : editor.get_catalog().get_relations()) {
    if (table->feed.copying_subscription_oid == subscription_oid) {
      oids.push_back(oid);
    }
  }
  for (const Oid oid : oids) {
    editor.edit_relation(oid, [&](Relation& table) {
      table.feed.copying_subscription_oid = 0;
      for (Index& index : table.indexes) {
        index.storage_id = is_complete ? index.storage_id : editor.allocate_storage_id();
      }
    });
  }
  if (!is_complete) {
    capture_truncation({std::move(oids)}, editor.get_context());
  }
}

}  // namespace quorate::sql
