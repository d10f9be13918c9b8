// Logging in: the parts of session.h that precede the first statement.

#include <utility>

#include <spdlog/spdlog.h>

#include "replication/status.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/scram_primitives.h"
#include "sql/session/error_mapping.h"
#include "sql/session/replication/feed_session.h"
#include "sql/session/session_state.h"
#include "sql/session/settings/setting_commands.h"
#include "sql/session/settings/settings_memory.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

constexpr std::string_view stale_reads_name = "quorate.allow_stale_reads";

// The connection's options override the role's settings.
bool allows_stale_reads(const StartupRequest& request, const Catalog& catalog) {
  bool is_allowed = false;
  const auto apply_settings = [&is_allowed](const auto& settings) {
    for (const auto& [name, value] : settings) {
      if (convert_to_lower_case(name) == stale_reads_name) {
        is_allowed = normalize_setting(stale_reads_name, value) == "on";
      }
    }
  };
  const Role* role = catalog.find_role(request.user_name);
  if (const Database* database = catalog.find_database(request.database_name);
      role != nullptr && database != nullptr) {
    apply_settings(database->list_login_settings(*role));
  }
  apply_settings(request.settings);
  return is_allowed;
}

struct LoginSnapshot {
  Transaction transaction;
  bool is_stale = false;
};

// Falls back to the last consistent prefix if the node is not synced and the request allows that.
LoginSnapshot take_login_snapshot(Engine::State& engine, const StartupRequest& request,
                                  bool is_linearizable) try {
  engine.upgrade_service.wait_until_prepared();
  std::optional<LoginSnapshot> snapshot;
  try {
    snapshot = {engine.transaction_manager.begin(
        {.is_linearizable = is_linearizable, .reads_only_catalog = true})};
  } catch (const NotSyncedError&) {
    snapshot = {engine.transaction_manager.begin({.allows_stale_reads = true}), true};
  }
  const std::shared_ptr<const Catalog> catalog =
      engine.schema_service.get_catalog(snapshot->transaction);
  if (snapshot->is_stale && !allows_stale_reads(request, *catalog)) {
    throw NotSyncedError();
  }
  if (catalog->find_role(administrator_role_oid) == nullptr) {
    throw SqlError(SqlState::cannot_connect_now, "the cluster is being initialized");
  }
  return *std::move(snapshot);
} catch (const TransactionError&) {
  throw convert_current_exception(Catalog());
}

const Role& resolve_login_role(const Catalog& catalog, const StartupRequest& request) {
  const Role* role = catalog.find_role(request.user_name);
  if (role == nullptr || !role->can_login) {
    throw_sql_error(SqlState::invalid_authorization_specification,
                    "role \"{}\" is not permitted to log in", request.user_name);
  }
  if (request.credentials &&
      (request.credentials->role_oid != role->oid || !request.credentials->are_accepted_by(role))) {
    throw_sql_error(SqlState::invalid_password,
                    "the password of user \"{}\" changed during authentication", request.user_name);
  }
  return *role;
}

const Database& resolve_login_database(const Catalog& catalog, const StartupRequest& request,
                                       ClusterVersion cluster_version) {
  const Role& role = resolve_login_role(catalog, request);
  const Database& database = catalog.resolve_database(request.database_name);
  if (database.oid != default_database_oid && cluster_version < ClusterVersion::v6) {
    throw_sql_error(SqlState::invalid_catalog_name,
                    "database \"{}\" does not exist until every node is upgraded", database.name);
  }
  if (!database.allows_connections) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state,
                    "database \"{}\" is not currently accepting connections", database.name);
  }
  require_privilege(catalog, role.oid, database, Privilege::connect);
  return database;
}

// The first login creates the cluster's key. A node that cannot commit it uses one of its own.
std::string get_salt_key(Engine::State& engine, Transaction& snapshot) {
  static const std::string own_key = generate_random_bytes(32);
  try {
    std::string key;
    if (snapshot.get(salt_secret_key, key)) {
      return key;
    }
    Transaction transaction = engine.transaction_manager.begin();
    if (transaction.get(salt_secret_key, key, {ReadIntent::certified})) {
      return key;
    }
    transaction.put(salt_secret_key, own_key);
    transaction.commit();
  } catch (const TransactionError& error) {
    spdlog::debug("cannot store the key for SCRAM salts: error={:?}",
                  std::string_view(error.what()));
  }
  return own_key;
}

std::shared_ptr<const Settings> share_login_settings(StatementEnvironment& environment) {
  std::shared_ptr<const Settings>& shared = environment.get_shard().login_settings;
  const Settings& settings = environment.get_settings();
  if (shared && shared->values == settings.values && shared->role_oid == settings.role_oid &&
      shared->session_role_oid == settings.session_role_oid) {
    environment.use_settings(shared);
  } else {
    shared = environment.share_settings();
  }
  return shared;
}

}  // namespace

std::shared_ptr<const Catalog> look_up_credentials(Engine& engine, StartupRequest& request) {
  LoginSnapshot snapshot =
      take_login_snapshot(engine.get_state(), request, /*is_linearizable=*/true);
  std::shared_ptr<const Catalog> catalog =
      engine.get_state().schema_service.get_catalog(snapshot.transaction);
  request.salt_key = get_salt_key(engine.get_state(), snapshot.transaction);
  request.credentials = {.login_time = SystemClock().get_wall_time(),
                         .are_confirmed = !snapshot.is_stale};
  if (const Role* role = catalog->find_role(request.user_name)) {
    Credentials& credentials = *request.credentials;
    credentials.role_oid = role->oid;
    if (!Credentials::has_password_expired(*role, credentials.login_time)) {
      credentials.verifier = role->scram_verifier;
      credentials.second_verifier = role->second_scram_verifier;
    }
  }
  return catalog;
}

bool confirm_credentials(Engine& engine, StartupRequest& request) {
  LoginSnapshot snapshot =
      take_login_snapshot(engine.get_state(), request, /*is_linearizable=*/true);
  Credentials& credentials = request.credentials.value();
  credentials.are_confirmed = !snapshot.is_stale;
  return credentials.are_accepted_by(engine.get_state()
                                         .schema_service.get_catalog(snapshot.transaction)
                                         ->find_role(request.user_name));
}

void audit_login_failure(Engine& engine, const StartupRequest& request, std::string_view reason) {
  engine.get_state().audit_log.append_event("login_failure",
                                            {{"role", request.user_name},
                                             {"database", request.database_name},
                                             {"client_address", request.client_address},
                                             {"client_dn", request.certificate_subject},
                                             {"reason", reason}});
}

Session::Session(Engine& engine, ClientChannel& channel, const StartupRequest& request,
                 std::function<void()> request_termination)
    : state_(std::make_unique<State>(engine.get_state(), channel)) {
  SessionState& session = *state_;
  StatementEnvironment& environment = session.environment;
  {
    LoginSnapshot snapshot =
        take_login_snapshot(engine.get_state(), request, /*is_linearizable=*/false);
    environment.get_schema().select_database(
        resolve_login_database(*engine.get_state().schema_service.get_catalog(snapshot.transaction),
                               request, snapshot.transaction.get_cluster_version())
            .oid);
    environment.attach_transaction(snapshot.transaction);
    environment.detach_transaction();
  }
  const Role& role = resolve_login_role(environment.get_catalog(), request);
  const Database& database = environment.get_catalog().get_database();
  session.authenticated_role_oid = role.oid;
  if (request.credentials && !request.credentials->are_confirmed) {
    session.transaction.defer_login_check(*request.credentials);
  }

  auto settings = std::make_shared<Settings>();
  assign_session_role(*settings, role);
  if (engine.get_state().options.is_read_only ||
      engine.get_state().transaction_manager.get_node_kind() == NodeKind::read_only_replica) {
    assign_setting(*settings, "in_hot_standby", "on");
  }
  const auto threshold =
      std::chrono::floor<std::chrono::milliseconds>(engine.get_state().slow_query_threshold.load());
  assign_setting(*settings, "max_connections",
                 std::to_string(engine.get_state().max_connection_count));
  constexpr std::string_view threshold_name = "log_min_duration_statement";
  assign_setting(*settings, threshold_name,
                 normalize_setting(threshold_name, std::to_string(threshold.count())));
  for (const auto& [name, value] : database.locale_names) {
    assign_setting(*settings, name, value);
  }
  for (const auto& [stored_name, value] : database.list_login_settings(role)) {
    const std::string name = convert_to_lower_case(stored_name);
    try {
      assign_setting(*settings, name, normalize_setting(name, value));
    } catch (const SqlError& error) {
      // A time zone or setting that this node lacks must not lock the role out.
      channel.send_notice("WARNING", error);
    }
  }
  session.startup_settings = charge_settings(engine.get_state().memory, std::move(settings));
  environment.client_channel = &channel;
  environment.use_settings(session.startup_settings);
  for (const auto& [name, value] : request.settings) {
    set_setting(session, name, value, false);
  }
  session.transaction.finish_transaction(true);
  session.startup_settings = share_login_settings(environment);
  if (request.is_replication) {
    FeedSession::from_session(session).is_replication = true;
    session.feed->require_replication_role();
  }

  SessionRecord& record = session.monitor.get_record();
  record.role_oid = session.authenticated_role_oid;
  record.user_name = request.user_name;
  record.database_oid = database.oid;
  record.database_name = database.name;
  record.database_connection_limit = role.is_superuser ? std::nullopt : database.connection_limit;
  record.client_address = request.client_address;
  record.is_encrypted = request.is_encrypted;
  record.client_port = request.client_port;
  record.start_time = SystemClock().get_wall_time();
  record.authentication = request.credentials ? request.credentials->get_kind_name() : "";
  record.certificate_subject = request.certificate_subject;
  record.default_slow_query_threshold = threshold;
  record.request_termination = std::move(request_termination);
  session.monitor.register_session(role.is_superuser ? std::nullopt : role.connection_limit);
  record_ = &record;
  engine.get_state().update_auditing(record, environment.get_catalog());
  engine.get_state().audit_log.append_event("login", {{"pid", record.key.process_id},
                                                      {"role", record.user_name},
                                                      {"database", record.database_name},
                                                      {"client_address", record.client_address},
                                                      {"authentication", record.authentication},
                                                      {"client_dn", record.certificate_subject}});
}

}  // namespace quorate::sql
