#include "sql/session/replication/slot_functions.h"

#include "sql/catalog/version_requirements.h"
#include "sql/feed/change_encoder.h"
#include "sql/feed/wire_fields.h"
#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/session/replication/feed_session.h"
#include "sql/session/replication/peer_log.h"
#include "sql/session/session_state.h"
#include "sql/types/log_position.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

FeedSession& get_feed(const FunctionCall& call) {
  auto& session = call.context.get_service<SessionState>();
  session.record_effect(Effect::external);
  return FeedSession::from_session(session);
}

// At least that of every commit that was acknowledged before the call, on any node.
SequenceNumber get_current_entry(const FunctionCall& call) {
  auto& session = call.context.get_service<SessionState>();
  return session.environment.get_engine()
      .transaction_manager
      .begin({.is_linearizable = true, .reads_only_catalog = true, .client = &session.monitor})
      .get_snapshot_sequence_number();
}

Value get_current_lsn(const FunctionCall& call) {
  return make_log_position(get_end_lsn(get_current_entry(call)));
}

Value emit_message(const FunctionCall& call) {
  auto& session = call.context.get_service<SessionState>();
  const StatementContext& context = session.environment.get_context();
  // An earlier release cannot apply a log record.
  require_cluster_version(context.transaction->get_cluster_version(), ClusterVersion::v6,
                          "pg_logical_emit_message");
  const bool is_transactional = call.get_bool(0);
  const std::string record = encode(ChangeRecord(MessageRecord{
      context.database_oid, is_transactional, call.get_string(1), call.get_string(2)}));
  if (is_transactional) {
    session.record_effect(Effect::notification);
    context.transaction->append_log_record(LogRecordKind::change, record);
    // Only the commit assigns the message's position, which is after this one.
    return make_log_position(get_end_lsn(context.transaction->get_snapshot_sequence_number()));
  }
  session.record_effect(Effect::external);
  Transaction separate = session.environment.get_engine().transaction_manager.begin(
      {.starts_with_write = true, .client = &session.monitor});
  separate.append_log_record(LogRecordKind::change, record);
  try {
    return make_log_position(get_end_lsn(separate.commit()));
  } catch (const CommitOutcomeUnknownError&) {
    // The client's transaction has not committed.
    throw NotPrimaryError();
  }
}

// Identifiers do not follow the order of commits, so no range of them describes a snapshot.
Value reject_snapshot_function(const FunctionCall& call) {
  throw_unsupported(fmt::format("function {}", call.function.definition->name));
}

std::unique_ptr<RowGenerator> make_slot_result(const FunctionCall& call, SequenceNumber entry) {
  auto result = std::make_unique<RowList>();
  result->rows.push_back({call[0], make_log_position(get_end_lsn(entry))});
  return result;
}

std::unique_ptr<RowGenerator> create_slot(const FunctionCall& call) {
  if (call.get_argument_count() > 3 && call.get_bool(3)) {
    throw_unsupported("two-phase commit");
  }
  SequenceNumber entry;
  get_feed(call).create_slot(std::string(call.get_string(0)), call.get_string(1),
                             call.get_argument_count() > 2 && call.get_bool(2),
                             [&] { return entry = get_current_entry(call); });
  return make_slot_result(call, entry);
}

Value drop_slot(const FunctionCall& call) {
  get_feed(call).drop_slot(std::string(call.get_string(0)));
  return Value::from_string("");
}

std::shared_ptr<AcquiredSlot> acquire_valid_slot(const FunctionCall& call) {
  FeedSession& feed = get_feed(call);
  std::shared_ptr<AcquiredSlot> slot = feed.acquire_slot(std::string(call.get_string(0)));
  feed.require_valid_slot(*slot);
  return slot;
}

std::unique_ptr<RowGenerator> advance_slot(const FunctionCall& call) {
  const std::shared_ptr<AcquiredSlot> slot = acquire_valid_slot(call);
  const Lsn lsn = get_log_position(call[1]);
  if (const Lsn minimum = get_end_lsn(slot->get_slot().confirmed_entry); lsn < minimum) {
    throw_sql_error(SqlState::object_not_in_prerequisite_state,
                    "cannot advance replication slot to {}, minimum is {}", format_lsn(lsn),
                    format_lsn(minimum));
  }
  slot->confirm_entry(std::min(get_last_entry(lsn), get_current_entry(call)));
  return make_slot_result(call, slot->get_slot().confirmed_entry);
}

template <bool consumes_changes, bool is_text>
std::unique_ptr<RowGenerator> read_changes(const FunctionCall& call) {
  const std::span<const Value> option_values = call.arguments.subspan(3);
  if (call[0].is_null() || option_values.size() % 2 != 0 ||
      std::ranges::any_of(option_values, &Value::is_null)) {
    throw SqlError(SqlState::invalid_parameter_value,
                   "the slot name and the options must not be null, and each option needs a value");
  }
  OptionList options;
  for (std::size_t index = 0; index < option_values.size(); index += 2) {
    options.emplace_back(option_values[index].get_string(), option_values[index + 1].get_string());
  }
  const std::shared_ptr<AcquiredSlot> slot = acquire_valid_slot(call);
  auto& environment = call.context.get_service<StatementEnvironment>();
  const TransactionManager& manager = environment.get_engine().transaction_manager;
  const SequenceNumber applied = manager.get_applied_sequence_number();
  const SequenceNumber last =
      call[1].is_null() ? applied : std::min(applied, get_last_entry(get_log_position(call[1])));
  const std::int64_t max_row_count =
      call[2].is_null() || call.get_integer(2) == 0 ? INT64_MAX : call.get_integer(2);
  auto result = std::make_unique<RowList>();
  LogFollower follower = follow_changes(environment.get_engine(), slot->get_slot().confirmed_entry);
  const auto add_row = [&](Lsn lsn, std::string_view message) {
    environment.get_context().check_interrupts();
    call.context.check_memory(message.size());
    if (is_text) {
      // The content of a logical message may be any bytes.
      validate_utf8(message);
    }
    result->rows.push_back(
        {make_log_position(lsn),
         Value::from_integer(ChangeEncoder::get_transaction_id(follower.get_position())),
         Value::from_string(message)});
  };
  const std::unique_ptr<ChangeEncoder> encoder = ChangeEncoder::create(
      slot->get_slot(), options, environment.get_catalog(), {call.context, add_row});
  if (is_text && !encoder->has_text_output()) {
    throw_unsupported(
        fmt::format("reading the binary output of plugin \"{}\" as text", slot->get_slot().plugin));
  }
  try {
    while (follower.get_position() < last && std::ssize(result->rows) < max_row_count) {
      call.context.check_interrupts();
      if (const OrderedCommit* commit = follower.find_next_commit(applied);
          commit != nullptr && commit->sequence_number <= last) {
        encoder->encode_commit(*commit, follower);
      }
    }
  } catch (const MissingLogError& error) {
    slot->throw_missing_log(error.sequence_number);
  }
  if (consumes_changes) {
    slot->confirm_entry(std::min(last, follower.get_position()));
  }
  return result;
}

}  // namespace

void register_slot_functions(FunctionRegistry& registry) {
  using namespace types;
  for (const char* function_name :
       {"pg_current_wal_lsn", "pg_current_wal_insert_lsn", "pg_current_wal_flush_lsn"}) {
    registry.add_function(function_name, {}, pg_lsn, get_current_lsn, volatile_options);
  }
  registry.add_function(
      "pg_export_snapshot", {}, text,
      [](const FunctionCall& call) { return Value::from_string(get_feed(call).export_snapshot()); },
      volatile_options);
  registry.add_set_returning_function(
      "pg_create_logical_replication_slot", {name, name, boolean, boolean},
      {{"slot_name", name}, {"lsn", pg_lsn}}, create_slot,
      {.volatility = Volatility::volatile_call, .optional_parameter_count = 2});
  for (const Type content_type : {text, bytea}) {
    registry.add_function("pg_logical_emit_message", {boolean, text, content_type}, pg_lsn,
                          emit_message, volatile_options);
  }
  // Airbyte names these two in a branch for standbys. Their type txid_snapshot does not exist.
  registry.add_function("txid_current_snapshot", {}, void_type, reject_snapshot_function,
                        volatile_options);
  registry.add_function("txid_snapshot_xmin", {void_type}, int8, reject_snapshot_function,
                        volatile_options);
  registry.add_function("pg_relation_filenode", {regclass}, oid,
                        [](const FunctionCall&) { return Value(); },
                        {.volatility = Volatility::stable});
  registry.add_function("pg_drop_replication_slot", {name}, void_type, drop_slot, volatile_options);
  registry.add_set_returning_function("pg_replication_slot_advance", {name, pg_lsn},
                                      {{"slot_name", name}, {"end_lsn", pg_lsn}}, advance_slot,
                                      volatile_options);
  const auto add_reader = [&](const char* function_name, Type data_type, GeneratorFactory factory) {
    const std::initializer_list<RecordField> columns{
        {"lsn", pg_lsn}, {"xid", xid}, {"data", data_type}};
    FunctionOptions options{.volatility = Volatility::volatile_call, .is_strict = false};
    registry.add_set_returning_function(function_name, {name, pg_lsn, int4}, columns, factory,
                                        options);
    options.is_variadic = true;
    registry.add_set_returning_function(function_name, {name, pg_lsn, int4, text}, columns, factory,
                                        options);
  };
  add_reader("pg_logical_slot_get_changes", text, read_changes<true, true>);
  add_reader("pg_logical_slot_peek_changes", text, read_changes<false, true>);
  add_reader("pg_logical_slot_get_binary_changes", bytea, read_changes<true, false>);
  add_reader("pg_logical_slot_peek_binary_changes", bytea, read_changes<false, false>);
}

}  // namespace quorate::sql
