#include "sql/session/replication/replication_commands.h"

#include <absl/strings/ascii.h>

#include "runtime/fiber.h"
#include "sql/catalog/database.h"
#include "sql/feed/wire_fields.h"
#include "sql/session/replication/change_sender.h"
#include "sql/session/replication/feed_session.h"
#include "sql/session/session_state.h"
#include "sql/session/statements/frame_runner.h"
#include "sql/session/statements/statement_runner.h"
#include "sql/types/log_position.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

constexpr Duration drop_retry_interval = std::chrono::milliseconds(50);

// Reads the tokens of a replication command. Throws 42601.
class CommandScanner {
 public:
  explicit CommandScanner(std::string_view text) : remaining_(trim_whitespace(text)) {}

  // `token` is a keyword in lower case, or a punctuation character.
  bool accept_token(std::string_view token) {
    const std::size_t size = std::max<std::size_t>(get_word_size(), 1);
    const bool is_equal = convert_to_lower_case(remaining_.substr(0, size)) == token;
    if (is_equal) {
      remaining_ = trim_whitespace(remaining_.substr(size));
    }
    return is_equal;
  }
  void expect_token(std::string_view token) {
    if (!accept_token(token)) {
      throw_syntax_error();
    }
  }
  // A word in lower case, or a string or identifier without its quotes.
  std::string read_value() {
    std::size_t size = get_word_size();
    std::string value = convert_to_lower_case(remaining_.substr(0, size));
    if (remaining_.starts_with('"') || remaining_.starts_with('\'')) {
      for (const char quote = remaining_[0]; remaining_.substr(size).starts_with(quote);) {
        const std::size_t end = remaining_.find(quote, size + 1);
        if (end == std::string_view::npos) {
          throw_syntax_error();
        }
        // After a doubled quote, the second one belongs to the value.
        value += remaining_.substr(0, end).substr(std::max<std::size_t>(size, 1));
        size = end + 1;
      }
    }
    if (size == 0) {
      throw_syntax_error();
    }
    remaining_ = trim_whitespace(remaining_.substr(size));
    return value;
  }
  // An optional list in parentheses. An option without a value is true.
  OptionList read_options() {
    OptionList options;
    for (bool has_next = accept_token("("); has_next;) {
      std::string name = read_value();
      options.emplace_back(
          std::move(name),
          remaining_.starts_with(',') || remaining_.starts_with(')') ? "true" : read_value());
      has_next = accept_token(",");
      if (!has_next) {
        expect_token(")");
      }
    }
    return options;
  }
  void require_end() {
    accept_token(";");
    if (!remaining_.empty()) {
      throw_syntax_error();
    }
  }

 private:
  [[nodiscard]] std::size_t get_word_size() const {
    return std::ranges::find_if_not(remaining_,
                                    [](char character) {
                                      return absl::ascii_isalnum(character) || character == '_' ||
                                             character == '/';
                                    }) -
           remaining_.begin();
  }
  [[noreturn]] void throw_syntax_error() const {
    throw_sql_error(SqlState::syntax_error, "syntax error in replication command at {:?}",
                    remaining_);
  }

  std::string_view remaining_;
};

Value make_lsn_text(SequenceNumber entry) {
  return Value::from_string(format_lsn(get_end_lsn(entry)));
}

void send_result(SessionState& session, const std::vector<ResultColumn>& columns,
                 const std::vector<Value>& row) {
  session.channel.send_row_description({columns});
  session.channel.send_row(row, {columns}, session.environment.get_evaluation());
}

Transaction take_current_snapshot(SessionState& session) {
  return session.transaction.take_snapshot({.is_linearizable = true});
}

void require_no_block(const SessionState& session, std::string_view command_name) {
  if (session.transaction.is_in_block()) {
    throw_sql_error(SqlState::active_sql_transaction, "{} cannot run inside a transaction block",
                    command_name);
  }
}

void identify_system(SessionState& session, CommandScanner& scanner) {
  scanner.require_end();
  const std::uint64_t history_id =
      session.environment.get_engine().options.get_log_status().history_id;
  send_result(session,
              {{"systemid", types::text},
               {"timeline", types::int4},
               {"xlogpos", types::text},
               {"dbname", types::text}},
              {Value::from_string(std::to_string(history_id & INT64_MAX)), Value::from_integer(1),
               make_lsn_text(take_current_snapshot(session).get_snapshot_sequence_number()),
               Value::from_string(session.environment.get_catalog().get_database().name)});
}

// Returns "export", "use" or "nothing".
std::string read_snapshot_action(CommandScanner& scanner) {
  std::string action = scanner.accept_token("use_snapshot")        ? "use"
                       : scanner.accept_token("noexport_snapshot") ? "nothing"
                                                                   : "export";
  scanner.accept_token("export_snapshot");
  for (const auto& [name, value] : scanner.accept_token("two_phase")
                                       ? OptionList{{"two_phase", "true"}}
                                       : scanner.read_options()) {
    if (name == "snapshot" && (value == "export" || value == "use" || value == "nothing")) {
      action = value;
    } else if (name != "two_phase" || parse_text_value(value, types::boolean, {}).get_bool()) {
      throw_unsupported(fmt::format("replication slot option {} {:?}", name, value));
    }
  }
  scanner.require_end();
  return action;
}

void create_slot(SessionState& session, CommandScanner& scanner) {
  const std::string name = scanner.read_value();
  const bool is_temporary = scanner.accept_token("temporary");
  if (scanner.accept_token("physical")) {
    throw_unsupported("physical replication");
  }
  scanner.expect_token("logical");
  const std::string plugin = scanner.read_value();
  const std::string action = read_snapshot_action(scanner);
  if (action == "export") {
    require_no_block(session, "CREATE_REPLICATION_SLOT with SNAPSHOT 'export'");
  }
  FeedSession& feed = *session.feed;
  std::shared_ptr<const Snapshot> snapshot;
  feed.create_slot(name, plugin, is_temporary, [&] {
    snapshot = action == "use"
                   ? feed.fix_snapshot("CREATE_REPLICATION_SLOT with SNAPSHOT 'use'", nullptr)
                         .share_snapshot()
                   : take_current_snapshot(session).share_snapshot();
    return snapshot->get_sequence_number();
  });
  Value snapshot_id;
  if (action == "export") {
    feed.slot_snapshot_id = session.environment.get_engine().snapshots->add_snapshot(
        {snapshot, session.environment.get_context().database_oid});
    snapshot_id = Value::from_string(feed.slot_snapshot_id);
  }
  send_result(session,
              {{"slot_name", types::text},
               {"consistent_point", types::text},
               {"snapshot_name", types::text},
               {"output_plugin", types::text}},
              {Value::from_string(name), make_lsn_text(snapshot->get_sequence_number()),
               snapshot_id, Value::from_string(plugin)});
}

void drop_slot(SessionState& session, CommandScanner& scanner) {
  const std::string name = scanner.read_value();
  const bool waits = scanner.accept_token("wait");
  scanner.require_end();
  while (true) {
    try {
      return session.feed->drop_slot(name);
    } catch (const SqlError& error) {
      if (!waits || error.sqlstate != SqlState::object_in_use) {
        throw;
      }
    }
    sleep_for(drop_retry_interval);
    session.monitor.throw_if_interrupted();
  }
}

void start_replication(SessionState& session, CommandScanner& scanner) {
  const std::string name = scanner.accept_token("slot") ? scanner.read_value() : "";
  if (!scanner.accept_token("logical")) {
    throw_unsupported("physical replication");
  }
  const Lsn start_lsn = parse_lsn(scanner.read_value());
  const OptionList option_list = scanner.read_options();
  scanner.require_end();
  require_no_block(session, "START_REPLICATION");
  const std::shared_ptr<AcquiredSlot> slot = session.feed->acquire_slot(name);
  send_changes(session, *slot, start_lsn, option_list);
  session.channel.send_command_complete("COPY 0");
}

void refuse_physical_command(SessionState& /*session*/, CommandScanner& /*scanner*/) {
  throw_unsupported("physical replication");
}

}  // namespace

bool try_run_replication_command(SessionState& session, std::string_view text) {
  using Command = std::pair<std::string_view, void (*)(SessionState&, CommandScanner&)>;
  constexpr Command commands[] = {{"IDENTIFY_SYSTEM", identify_system},
                                  {"CREATE_REPLICATION_SLOT", create_slot},
                                  {"DROP_REPLICATION_SLOT", drop_slot},
                                  {"START_REPLICATION", start_replication},
                                  {"BASE_BACKUP", refuse_physical_command},
                                  {"READ_REPLICATION_SLOT", refuse_physical_command},
                                  {"TIMELINE_HISTORY", refuse_physical_command}};
  session.feed->release_slot_snapshot();
  CommandScanner scanner(text);
  for (const auto& [name, run_command] : commands) {
    if (!scanner.accept_token(convert_to_lower_case(name))) {
      continue;
    }
    const StatementPointer statement = std::make_shared<CompiledStatement>(
        CompiledStatement{.text = std::string(parse_text_value(text, types::text, {}).get_string()),
                          .kind = StatementKind::show});
    session.monitor.record_statement(statement);
    check_block_state(session, *statement);
    run_with_catalog(session, {.is_linearizable = true},
                     [&] { session.feed->require_replication_role(); });
    session.record_effect(Effect::external);
    run_command(session, scanner);
    session.channel.send_command_complete(name);
    return true;
  }
  return false;
}

}  // namespace quorate::sql
