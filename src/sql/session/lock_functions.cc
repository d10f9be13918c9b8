#include "sql/session/lock_functions.h"

#include <algorithm>
#include <array>
#include <map>

#include "common/codec.h"
#include "sql/catalog/maintenance_scope.h"
#include "sql/functions/registry.h"
#include "sql/session/error_mapping.h"
#include "sql/session/session_state.h"
#include "sql/system/virtual_table.h"
#include "sql/table/key_owner.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

// No row has such a key.
constexpr std::string_view advisory_key_prefix = "\xFF";

// As pg_locks shows it.
struct AdvisoryKey {
  std::uint32_t high_bits = 0;
  std::uint32_t low_bits = 0;
  std::uint32_t argument_count = 0;
  Oid database_key = 0;

  void serialize(auto& archive) {
    archive(high_bits, low_bits, argument_count);
    if (archive.has_trailing_fields(database_key != 0)) {
      archive(database_key);
    }
  }
};

std::string encode_advisory_key(const FunctionCall& call) {
  const auto first = static_cast<std::uint64_t>(call.get_integer(0));
  AdvisoryKey key = call.get_argument_count() == 1
                        ? AdvisoryKey{static_cast<std::uint32_t>(first >> 32U),
                                      static_cast<std::uint32_t>(first), 1}
                        : AdvisoryKey{static_cast<std::uint32_t>(first),
                                      static_cast<std::uint32_t>(call.get_integer(1)), 2};
  key.database_key =
      get_database_key(call.context.get_service<SchemaSession>().get_context().database_oid);
  return std::string(advisory_key_prefix) + encode(key);
}

// A release of the session's locks outlasts a rollback, so its transaction cannot run again.
SessionState& get_session_for_release(const FunctionCall& call) {
  auto& session = call.context.get_service<SessionState>();
  session.record_effect(Effect::external);
  return session;
}

template <AdvisoryScope scope, LockMode mode, LockWaitPolicy policy>
Value lock_advisory_key(const FunctionCall& call) {
  auto& session = call.context.get_service<SessionState>();
  if (scope == AdvisoryScope::session) {
    session.record_effect(Effect::session_lock);
  }
  const bool is_granted =
      session.environment.get_context().transaction->get_locks().lock_advisory_key(
          encode_advisory_key(call), mode, scope, policy);
  return policy == LockWaitPolicy::wait ? Value::from_string("") : Value::from_bool(is_granted);
}

std::string_view get_mode_name(LockMode mode) {
  constexpr std::array<std::string_view, lock_mode_count> names = {
      "RowExclusiveLock",         "AccessShareLock", "RowShareLock",          "RowExclusiveLock",
      "ShareUpdateExclusiveLock", "ShareLock",       "ShareRowExclusiveLock", "ExclusiveLock",
      "AccessExclusiveLock"};
  return names.at(static_cast<std::size_t>(mode));
}

template <LockMode mode>
Value unlock_advisory_key(const FunctionCall& call) {
  SessionState& session = get_session_for_release(call);
  const bool was_held =
      session.transaction.get_locks().unlock_advisory_key(encode_advisory_key(call), mode);
  if (!was_held) {
    session.send_notice(
        {SqlState::warning, fmt::format("you don't own a lock of type {}", get_mode_name(mode))});
  }
  return Value::from_bool(was_held);
}

Value unlock_advisory_keys(const FunctionCall& call) {
  get_session_for_release(call).transaction.get_locks().unlock_advisory_keys();
  return Value::from_string("");
}

template <LockMode mode>
void register_advisory_functions(FunctionRegistry& registry, std::string_view suffix) {
  using enum AdvisoryScope;
  using enum LockWaitPolicy;
  const auto add_overloads = [&](std::string_view stem, Type result_type, auto function) {
    const std::string name = fmt::format("{}{}", stem, suffix);
    registry.add_function(name, {types::int8}, result_type, function, volatile_options);
    registry.add_function(name, {types::int4, types::int4}, result_type, function,
                          volatile_options);
  };
  add_overloads("pg_advisory_lock", types::void_type, lock_advisory_key<session, mode, wait>);
  add_overloads("pg_advisory_xact_lock", types::void_type,
                lock_advisory_key<transaction, mode, wait>);
  add_overloads("pg_try_advisory_lock", types::boolean, lock_advisory_key<session, mode, no_wait>);
  add_overloads("pg_try_advisory_xact_lock", types::boolean,
                lock_advisory_key<transaction, mode, no_wait>);
  add_overloads("pg_advisory_unlock", types::boolean, unlock_advisory_key<mode>);
}

std::vector<std::int32_t> list_blocking_processes(const FunctionCall& call) {
  StatementEnvironment& environment = call.context.get_service<SessionState>().environment;
  return environment.get_engine().transaction_manager.list_blocking_processes(
      static_cast<std::int32_t>(call.get_integer(0)),
      environment.get_context().transaction->get_client());
}

Value get_blocking_processes(const FunctionCall& call) {
  std::vector<Value> process_ids;
  for (const std::int32_t process_id : list_blocking_processes(call)) {
    process_ids.push_back(Value::from_integer(process_id));
  }
  return Value::from_array(std::move(process_ids));
}

Value is_blocked_by_processes(const FunctionCall& call) {
  const std::vector<std::int32_t> process_ids = list_blocking_processes(call);
  return Value::from_bool(
      std::ranges::any_of(call.arguments[1].get_elements(), [&](const Value& candidate) {
        return !candidate.is_null() &&
               std::ranges::count(process_ids, candidate.get_integer()) != 0;
      }));
}

// The columns of pg_locks that say what is locked.
struct LockTarget {
  std::string_view type;
  Value relation;
  std::array<Value, 3> advisory_key;
  // Set for an advisory lock.
  Oid database_oid = 0;
};

LockTarget describe_target(const LockRequest& request, const Catalog& catalog) {
  std::string_view key = request.intervals.front().begin;
  if (const std::optional<Oid> table_oid = find_table_of_lock_key(key)) {
    return {"relation", Value::from_integer(*table_oid)};
  }
  if (key.starts_with(advisory_key_prefix)) {
    const auto advisory = decode<AdvisoryKey>(key.substr(advisory_key_prefix.size()));
    return {
        .type = "advisory",
        .advisory_key = {Value::from_integer(advisory.high_bits),
                         Value::from_integer(advisory.low_bits),
                         Value::from_integer(advisory.argument_count)},
        .database_oid = advisory.database_key != 0 ? advisory.database_key : default_database_oid};
  }
  if (!is_row_key(key)) {
    return {.type = "object"};
  }
  const Relation* table = find_key_owner(catalog, key).table;
  return {key.empty() ? "relation" : "tuple",
          table != nullptr ? Value::from_integer(table->oid) : Value()};
}

void list_locks(StatementContext& context,
                absl::FunctionRef<void(std::span<const Value>)> emit_row) {
  constexpr std::array<std::string_view, 8> cause_names = {
      "statement", "statement", "retry", "commit", "commit", "write", "reference", "retry"};
  // Maintenance has no session, and may read it too. A replay must not wait for the barrier.
  if (context.evaluation->find_service<MaintenanceScope>() == nullptr) {
    std::ignore = context.evaluation->get_service<SessionState>();
  }
  TransactionManager& manager =
      SchemaSession::from_context(context).get_service().get_transaction_manager();
  for (const QueuedLock& lock : manager.list_locks(context.transaction->get_client())) {
    const LockRequest& request = lock.request;
    const Catalog catalog = context.catalog->select_database(0);
    LockTarget target = describe_target(request, catalog);
    if (const Relation* table =
            target.relation.is_null()
                ? nullptr
                : catalog.find_relation(static_cast<Oid>(target.relation.get_integer()))) {
      target.database_oid = catalog.get_schema(table->schema_oid).database_oid;
    }
    // The keys of sql/table/table_keys.h follow those of the rows.
    const auto key_count =
        std::ranges::count_if(request.intervals, [](const KeyInterval& interval) {
          return !interval.begin.starts_with(advisory_key_prefix);
        });
    emit_row(std::array{
        Value::from_string(target.type),
        Value::from_integer(target.database_oid != 0 ? target.database_oid : context.database_oid),
        target.relation,
        Value(),
        Value(),
        Value(),
        Value(),
        target.advisory_key[0],
        target.advisory_key[1],
        target.advisory_key[2],
        Value(),
        Value::from_integer(request.process_id),
        Value::from_string(get_mode_name(request.mode)),
        Value::from_bool(lock.is_granted()),
        Value::from_bool(false),
        Value(),
        Value::from_string(request.node_name),
        Value::from_string(cause_names.at(static_cast<std::size_t>(request.kind))),
        Value::from_integer(std::max<std::int64_t>(key_count, 1)),
        Value()});
  }
}

}  // namespace

std::optional<Oid> find_table_of_lock_key(std::string_view key) {
  if (!key.starts_with(advisory_key_prefix)) {
    return std::nullopt;
  }
  const auto advisory = decode<AdvisoryKey>(key.substr(advisory_key_prefix.size()));
  return advisory.argument_count == 0 ? std::optional(advisory.high_bits) : std::nullopt;
}

void register_lock_functions(FunctionRegistry& registry) {
  register_advisory_functions<LockMode::exclusive>(registry, "");
  register_advisory_functions<LockMode::share>(registry, "_shared");
  registry.add_function("pg_blocking_pids", {types::int4}, types::int4_array,
                        get_blocking_processes, volatile_options);
  registry.add_function("pg_isolation_test_session_is_blocked", {types::int4, types::int4_array},
                        types::boolean, is_blocked_by_processes, volatile_options);
  registry.add_function("pg_advisory_unlock_all", {}, types::void_type, unlock_advisory_keys,
                        volatile_options);
}

Relation make_locks_view() {
  return make_virtual_table(pg_catalog_schema_oid, "pg_locks",
                            {{"locktype", types::text},
                             {"database", types::oid},
                             {"relation", types::oid},
                             {"page", types::int4},
                             {"tuple", types::int2},
                             {"virtualxid", types::text},
                             {"transactionid", types::oid},
                             {"classid", types::oid},
                             {"objid", types::oid},
                             {"objsubid", types::int2},
                             {"virtualtransaction", types::text},
                             {"pid", types::int4},
                             {"mode", types::text},
                             {"granted", types::boolean},
                             {"fastpath", types::boolean},
                             {"waitstart", types::timestamptz},
                             {"node_name", types::text},
                             {"cause", types::text},
                             {"key_count", types::int8},
                             // That of type oid remains for the definitions of release 0.3.
                             {"transactionid", types::xid}},
                            list_locks);
}

}  // namespace quorate::sql
