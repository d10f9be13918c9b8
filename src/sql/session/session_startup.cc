// Logging in: the parts of session.h that precede the first statement.

#include <utility>

#include <spdlog/spdlog.h>

#include "sql/catalog/catalog_store.h"
#include "sql/catalog/scram_primitives.h"
#include "sql/session/error_mapping.h"
#include "sql/session/session_state.h"
#include "sql/session/settings/setting_commands.h"
#include "sql/session/settings/settings_memory.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

constexpr std::string_view stale_reads_name = "quorate.allow_stale_reads";

// The connection's options override the role's settings.
bool allows_stale_reads(const StartupRequest& request, const Role* role) {
  bool is_allowed = false;
  const auto apply_settings = [&is_allowed](const auto& settings) {
    for (const auto& [name, value] : settings) {
      if (convert_to_lower_case(name) == stale_reads_name) {
        is_allowed = normalize_setting(stale_reads_name, value) == "on";
      }
    }
  };
  if (role != nullptr) {
    apply_settings(role->settings);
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
  engine.upgrade_service.prepare_inherited_tables();
  std::optional<LoginSnapshot> snapshot;
  try {
    snapshot = {engine.transaction_manager.begin(
        {.is_linearizable = is_linearizable, .reads_only_catalog = true})};
  } catch (const NotSyncedError&) {
    snapshot = {engine.transaction_manager.begin({.allows_stale_reads = true}), true};
  }
  const std::shared_ptr<const Catalog> catalog =
      engine.schema_service.get_catalog(snapshot->transaction);
  if (snapshot->is_stale && !allows_stale_reads(request, catalog->find_role(request.user_name))) {
    throw NotSyncedError();
  }
  if (catalog->get_roles().empty()) {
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
  if (request.database_name != database_name) {
    throw SqlError(SqlState::invalid_catalog_name,
                   fmt::format("database \"{}\" does not exist", request.database_name))
        .with_hint(fmt::format("The cluster's database is \"{}\".", database_name));
  }
  return *role;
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

std::optional<std::string> find_password_verifier(Engine& engine, StartupRequest& request) {
  LoginSnapshot snapshot =
      take_login_snapshot(engine.get_state(), request, /*is_linearizable=*/true);
  const std::shared_ptr<const Catalog> catalog =
      engine.get_state().schema_service.get_catalog(snapshot.transaction);
  request.salt_key = get_salt_key(engine.get_state(), snapshot.transaction);
  const Role* role = catalog->find_role(request.user_name);
  const WallTime current_time = SystemClock().get_wall_time();
  if (role == nullptr || role->scram_verifier.empty() ||
      Credentials::has_password_expired(*role, current_time)) {
    return std::nullopt;
  }
  request.credentials = {role->oid, role->scram_verifier, current_time, !snapshot.is_stale};
  return role->scram_verifier;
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

void cancel_statement(Engine& engine, CancellationKey key) {
  const std::shared_ptr<SessionRecord> record =
      engine.get_state().sessions.find_session(key.process_id);
  if (record && record->key.secret == key.secret) {
    record->is_cancel_requested = true;
  }
}

Session::Session(Engine& engine, ClientChannel& channel, const StartupRequest& request,
                 std::function<void()> request_termination)
    : state_(std::make_unique<State>(engine.get_state(), channel)) {
  SessionState& session = *state_;
  StatementEnvironment& environment = session.environment;
  {
    LoginSnapshot snapshot =
        take_login_snapshot(engine.get_state(), request, /*is_linearizable=*/false);
    environment.attach_transaction(snapshot.transaction);
    environment.detach_transaction();
  }
  const Role& role = resolve_login_role(environment.get_catalog(), request);
  session.authenticated_role_oid = role.oid;
  if (request.credentials && !request.credentials->are_confirmed) {
    session.transaction.defer_login_check(*request.credentials);
  }

  auto settings = std::make_shared<Settings>();
  assign_session_role(*settings, role);
  const auto threshold = std::chrono::floor<std::chrono::milliseconds>(
      std::max(engine.get_state().options.slow_query_threshold, Duration(-1)));
  assign_setting(*settings, "max_connections",
                 std::to_string(engine.get_state().options.max_connection_count));
  constexpr std::string_view threshold_name = "log_min_duration_statement";
  assign_setting(*settings, threshold_name,
                 normalize_setting(threshold_name, std::to_string(threshold.count())));
  for (const auto& [stored_name, value] : role.settings) {
    const std::string name = convert_to_lower_case(stored_name);
    try {
      assign_setting(*settings, name, normalize_setting(name, value));
    } catch (const SqlError& error) {
      // A time zone or setting that this node lacks must not lock the role out.
      channel.send_notice("WARNING", error);
    }
  }
  session.startup_settings = charge_settings(engine.get_state().memory, std::move(settings));
  environment.use_settings(session.startup_settings);
  for (const auto& [name, value] : request.settings) {
    set_setting(session, name, value, false);
  }
  session.transaction.finish_transaction(true);
  session.startup_settings = share_login_settings(environment);

  SessionRecord& record = session.monitor.get_record();
  record.role_oid = session.authenticated_role_oid;
  record.user_name = request.user_name;
  record.client_address = request.client_address;
  record.is_encrypted = request.is_encrypted;
  record.client_port = request.client_port;
  record.start_time = SystemClock().get_wall_time();
  record.request_termination = std::move(request_termination);
  session.monitor.register_session(role.is_superuser ? std::nullopt : role.connection_limit);
  record_ = &record;
}

}  // namespace quorate::sql
