#include "sql/subscription/change_applier.h"

#include <spdlog/spdlog.h>

#include "sql/ddl/ddl_context.h"
#include "sql/ddl/statements.h"
#include "sql/feed/source_connection.h"
#include "sql/feed/wire_fields.h"
#include "sql/subscription/change_batch.h"
#include "sql/subscription/status_sender.h"
#include "sql/subscription/truncation.h"
#include "sql/types/logged_error.h"
#include "transaction/commit_chain.h"

namespace quorate::sql {
namespace {

using std::chrono::milliseconds;

// A batch takes what has arrived during the previous commit. These limit it while catching up.
constexpr std::size_t max_buffered_batch_size = std::size_t{6} << 20U;
constexpr std::size_t max_serial_batch_size = std::size_t{32} << 20U;
constexpr Duration max_batch_duration = milliseconds(250);
// Beyond this, the batch's last source transaction is applied as it arrives.
constexpr std::size_t max_buffer_size = std::size_t{12} << 20U;
// A smaller batch takes more changes until its predecessor has committed.
constexpr std::size_t min_pipelined_change_count = 256;
// After a batch that had to be repeated serially, the next ones are likely to need that too.
constexpr Duration serial_duration = std::chrono::seconds(1);
constexpr Duration input_timeout = milliseconds(50);
constexpr Duration commit_poll_interval = milliseconds(1);
// Of the commits that record a position without changes.
constexpr Duration idle_commit_interval = milliseconds(500);
constexpr std::chrono::seconds max_source_timeout{60};

// A batch is buffered, and executed in parallel while its predecessor commits. If that fails for
// any reason, or the batch cannot be buffered, this thread applies it in order after that commit.
class ChangeApplier {
 public:
  ChangeApplier(const WorkerSetup& setup, Lsn& current_lsn, std::chrono::seconds& source_timeout)
      : setup_(setup),
        subscription_(setup.subscription),
        current_lsn_(current_lsn),
        source_timeout_(source_timeout),
        failed_lsn_(std::exchange(current_lsn, 0)),
        session_(setup),
        chain_(setup.service.get_transaction_manager()),
        source_(subscription_.connection_string, subscription_.name, setup.check_interrupts) {}

  [[noreturn]] void run_stream() {
    start_stream();
    receipt_time_ = SystemClock().get_monotonic_time();
    while (true) {
      const std::optional<std::string_view> message =
          source_.read_copy_data(is_batch_ready()              ? Duration::zero()
                                 : chain_.has_pending_commit() ? commit_poll_interval
                                                               : input_timeout);
      if (!message) {
        throw SqlError(SqlState::connection_failure, "the publisher has ended the stream");
      }
      const MonotonicTime time = SystemClock().get_monotonic_time();
      if (!message->empty()) {
        receipt_time_ = time;
        handle_stream_message(Decoder(*message));
      } else if (time >= receipt_time_ + get_source_timeout()) {
        const std::chrono::seconds timeout = get_source_timeout();
        source_timeout_ = std::min(2 * timeout, max_source_timeout);
        throw_sql_error(SqlState::connection_failure, "the publisher has sent nothing for {} s",
                        timeout.count());
      } else if (!chain_.is_committing()) {
        wait_for_predecessor();
      }
      if (current_lsn_ == 0 &&
          (is_batch_open_ ? (message->empty() && is_batch_ready()) || is_batch_full(time)
                          : time >= batch_time_ + idle_commit_interval)) {
        commit_batch();
      }
    }
  }

 private:
  void start_stream() {
    session_.begin_transaction();
    committed_lsn_ = submitted_lsn_ = received_lsn_ = session_.read_state().applied_lsn;
    session_.commit_transaction();
    // The source would silently start at its own position.
    for (const auto& row : source_.execute_command(
             "SELECT confirmed_flush_lsn FROM pg_catalog.pg_replication_slots WHERE slot_name = " +
             quote_literals({subscription_.slot_name}))) {
      if (committed_lsn_ != 0 && parse_lsn(row.at(0)) > committed_lsn_) {
        throw SqlError(
            SqlState::object_not_in_prerequisite_state,
            fmt::format("replication slot \"{}\" is at {}, beyond the applied position {}",
                        subscription_.slot_name, row[0], format_lsn(committed_lsn_)))
            .with_detail(
                "This cluster was restored, or the slot was advanced or created again. Copy the "
                "tables again.");
      }
    }
    // The source frees the slot of a paused worker only after this timeout.
    source_.execute_command(
        "SELECT pg_catalog.set_config(name, '10s', false) FROM pg_catalog.pg_settings "
        "WHERE name = 'wal_sender_timeout' AND source = 'default' AND context = 'user'");
    // A busy PostgreSQL answers only after half of that timeout, if the operator has raised it.
    has_raised_timeout_ =
        !source_
             .execute_command(
                 "SELECT 1 FROM pg_catalog.pg_settings WHERE name = 'wal_sender_timeout' "
                 "AND CASE WHEN unit = 'ms' THEN setting::int NOT BETWEEN 1 AND 10000 END")
             .empty();
    std::string names;
    for (const std::string& name : subscription_.publication_names) {
      names += (names.empty() ? "" : ",") + quote_token(name, '"');
    }
    source_.execute_command(fmt::format(
        "START_REPLICATION SLOT {} LOGICAL {} (proto_version '1', publication_names {}{})",
        quote_token(subscription_.slot_name, '"'), format_lsn(committed_lsn_),
        quote_token(names, '\''), subscription_.is_binary ? ", binary 'true'" : ""));
    status_sender_.emplace(source_);
    send_status(/*requests_reply=*/true);
  }

  [[nodiscard]] std::chrono::seconds get_source_timeout() const {
    return has_raised_timeout_ ? max_source_timeout : source_timeout_;
  }

  void send_status(bool requests_reply) {
    status_sender_.value().send_status(received_lsn_, committed_lsn_, requests_reply);
  }

  void handle_stream_message(Decoder message) {
    const char type = read_field<char>(message);
    const Lsn lsn = read_field<Lsn>(message);
    if (type == 'w') {
      message.read_raw(sizeof(Lsn) + sizeof(std::int64_t));
      return handle_change(message);
    }
    if (const auto time = read_field<std::int64_t>(message);
        current_lsn_ == 0 && lsn >= received_lsn_) {
      received_lsn_ = lsn;
      source_time_ = time;
    }
    if (read_field<char>(message) != 0) {
      send_status(/*requests_reply=*/false);
    }
  }

  void handle_change(Decoder& message) {
    switch (const char type = read_field<char>(message)) {
      case 'B':
        return begin_source_transaction(read_field<Lsn>(message));
      case 'C':
        message.read_raw(1 + sizeof(Lsn));
        if (writer_) {
          run_deferred_checks();
        }
        received_lsn_ = std::max(received_lsn_, read_field<Lsn>(message));
        source_time_ = read_field<std::int64_t>(message);
        current_lsn_ = 0;
        return;
      case 'R':
        return read_relation(message);
      case 'I':
      case 'U':
      case 'D':
        if (const SourceTable* table = find_source_table(read_field<Oid>(message))) {
          add_change({table, current_lsn_, type, message.get_remaining()});
        }
        return;
      case 'T':
        return apply_truncation(message);
      // The origin of a transaction, and the name of a type.
      case 'O':
      case 'Y':
        return;
      default:
        throw DecodeError(fmt::format("unknown logical replication message type {:?}", type));
    }
  }

  void begin_source_transaction(Lsn commit_lsn) {
    if (is_batch_open_ && commit_lsn == failed_lsn_) {
      commit_batch();
    }
    if (!std::exchange(is_batch_open_, true)) {
      batch_time_ = SystemClock().get_monotonic_time();
    }
    current_lsn_ = commit_lsn;
  }

  void read_relation(Decoder& message) {
    const Oid oid = read_field<Oid>(message);
    replaced_tables_.push_back(std::exchange(tables_[oid], std::make_unique<SourceTable>(oid)));
    SourceTable& table = *tables_[oid];
    table.schema_name = read_text_field(message);
    table.name = read_text_field(message);
    table.has_full_identity = read_field<char>(message) == static_cast<char>(ReplicaIdentity::full);
    for (auto count = read_field<std::uint16_t>(message); count > 0; --count) {
      table.key_flags.push_back((read_field<std::uint8_t>(message) & 1U) != 0);
      table.column_names.emplace_back(read_text_field(message));
      message.read_raw(sizeof(Oid) + sizeof(std::int32_t));
    }
  }

  void apply_truncation(Decoder& message) {
    auto count = read_field<std::uint32_t>(message);
    const auto flags = read_field<std::uint8_t>(message);
    TruncationRecord truncation{.is_cascade = (flags & 1U) != 0,
                                .restarts_identity = (flags & 2U) != 0};
    begin_serial_batch();
    for (; count > 0; --count) {
      const SourceTable* source = find_source_table(read_field<Oid>(message));
      if (const Relation* table =
              source != nullptr ? writer_->find_applied_table(*source, current_lsn_) : nullptr) {
        truncation.table_oids.push_back(table->oid);
      }
    }
    if (!truncation.table_oids.empty()) {
      writer_->forget_tables();
      truncate_target_tables(truncation, session_.get_context());
    }
  }

  // Null if the current transaction is not applied.
  const SourceTable* find_source_table(Oid source_oid) {
    const auto entry = tables_.find(source_oid);
    if (entry == tables_.end() || current_lsn_ == 0) {
      throw DecodeError("a change lacks its Begin or Relation message");
    }
    return current_lsn_ < received_lsn_ || current_lsn_ == subscription_.skip_lsn
               ? nullptr
               : entry->second.get();
  }

  void add_change(const SourceChange& change) {
    if (batch_time_ < serial_end_time_ ||
        buffer_.get_memory_size() + change.tuples.size() > max_buffer_size) {
      begin_serial_batch();
    }
    writer_ ? writer_->apply_change(change) : buffer_.add_change(change);
  }

  void run_deferred_checks() {
    SchemaSession::from_context(session_.get_context()).run_deferred_checks();
  }

  // Applies the buffered changes. From now on, the batch's changes are applied as they arrive.
  void begin_serial_batch() {
    if (writer_) {
      return;
    }
    const Lsn receiving_lsn = std::exchange(current_lsn_, 0);
    wait_for_predecessor();
    session_.begin_transaction();
    writer_.emplace(subscription_, session_.get_context());
    const auto enter_transaction = [this](Lsn commit_lsn) {
      if (commit_lsn != current_lsn_) {
        run_deferred_checks();
        current_lsn_ = commit_lsn;
      }
    };
    for (const SourceChange& change : buffer_.get_changes()) {
      enter_transaction(change.commit_lsn);
      writer_->apply_change(change);
    }
    enter_transaction(receiving_lsn);
    buffer_.clear();
  }

  [[nodiscard]] bool is_batch_ready() const {
    return is_batch_open_ && current_lsn_ == 0 &&
           (!chain_.has_pending_commit() ||
            buffer_.get_changes().size() >= min_pipelined_change_count);
  }

  [[nodiscard]] bool is_batch_full(MonotonicTime time) {
    return time >= batch_time_ + max_batch_duration ||
           (writer_ ? session_.get_context().transaction->get_written_byte_count() >=
                          max_serial_batch_size
                    : buffer_.get_memory_size() >= max_buffered_batch_size);
  }

  void commit_batch() {
    if (buffer_.get_changes().empty() || !try_start_pipelined_commit()) {
      batch_time_ = is_batch_open_ ? batch_time_ : SystemClock().get_monotonic_time();
      begin_serial_batch();
      writer_.reset();
      write_position();
      session_.commit_transaction();
      confirm_position();
    }
    is_batch_open_ = false;
    replaced_tables_.clear();
  }

  [[nodiscard]] bool try_start_pipelined_commit() {
    std::vector<WriteSet> parts;
    try {
      parts = buffer_.execute_parts(setup_, chain_.take_snapshot());
    } catch (const std::exception& error) {
      return suspend_pipelining(format_logged_error(error));
    }
    wait_for_predecessor();
    session_.begin_transaction();
    if (!chain_.try_merge_parts(std::move(parts), *session_.get_context().transaction)) {
      return suspend_pipelining("another part or transaction has written a key of a part");
    }
    write_position();
    chain_.start_commit(session_.release_transaction());
    buffer_.clear();
    return true;
  }

  // Returns false.
  bool suspend_pipelining(std::string_view reason) {
    spdlog::debug("a subscription applies its changes serially: name={:?} reason={:?}",
                  subscription_.name, reason);
    serial_end_time_ = SystemClock().get_monotonic_time() + serial_duration;
    return false;
  }

  // The write of the state conflicts with any other worker's batch, so a batch commits only
  // directly after its predecessor.
  void write_position() {
    SubscriptionState state = session_.read_state();
    if (state.applied_lsn != committed_lsn_) {
      throw WorkerRestart();
    }
    const bool has_recovered = state.error && source_time_ != 0 && received_lsn_ > state.error_lsn;
    if (has_recovered) {
      state.error.reset();
      state.error_lsn = 0;
    }
    if (received_lsn_ > committed_lsn_ || has_recovered) {
      state.applied_lsn = received_lsn_;
      state.source_time = source_time_;
      state.apply_time = convert_to_timestamp(SystemClock().get_wall_time());
      session_.write_state(state);
    }
    submitted_lsn_ = received_lsn_;
  }

  void wait_for_predecessor() {
    if (chain_.has_pending_commit()) {
      // Its error does not belong to the transaction that is being received.
      const Lsn receiving_lsn = std::exchange(current_lsn_, 0);
      chain_.wait_for_commit();
      current_lsn_ = receiving_lsn;
      confirm_position();
    }
  }

  // Call it once the last submitted batch has committed.
  void confirm_position() {
    if (std::exchange(committed_lsn_, submitted_lsn_) != submitted_lsn_) {
      source_timeout_ = min_source_timeout;
      receipt_time_ = SystemClock().get_monotonic_time();
    }
    send_status(/*requests_reply=*/false);
  }

  const WorkerSetup& setup_;
  const Subscription& subscription_;
  Lsn& current_lsn_;
  std::chrono::seconds& source_timeout_;
  Lsn failed_lsn_;
  WorkerSession session_;
  CommitChain chain_;
  SourceConnection source_;
  std::optional<StatusSender> status_sender_;
  // By the source's OID.
  std::map<Oid, std::unique_ptr<SourceTable>> tables_;
  // The open batch may refer to these.
  std::vector<std::unique_ptr<SourceTable>> replaced_tables_;
  // The open batch is in one or the other.
  ChangeBatch buffer_;
  std::optional<ChangeWriter> writer_;
  MonotonicTime serial_end_time_;
  // The end of the last batch whose commit has started.
  Lsn submitted_lsn_ = 0;
  Lsn committed_lsn_ = 0;
  // The transactions before it are committed or in the open batch.
  Lsn received_lsn_ = 0;
  std::int64_t source_time_ = 0;
  bool is_batch_open_ = false;
  // The source's wal_sender_timeout is disabled, or above min_source_timeout.
  bool has_raised_timeout_ = false;
  MonotonicTime batch_time_;
  MonotonicTime receipt_time_;
};

}  // namespace

void apply_changes(const WorkerSetup& setup, Lsn& current_lsn,
                   std::chrono::seconds& source_timeout) {
  ChangeApplier(setup, current_lsn, source_timeout).run_stream();
}

}  // namespace quorate::sql
