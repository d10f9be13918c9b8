#include "sql/session/replication/change_sender.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "runtime/fiber.h"
#include "runtime/fiber_run_time.h"
#include "sql/feed/wire_fields.h"
#include "sql/session/replication/feed_session.h"
#include "sql/session/replication/peer_log.h"
#include "sql/session/session_state.h"

namespace quorate::sql {
namespace {

using std::chrono::milliseconds;

// Polling keeps the applier's path unchanged, and sends several batches with one system call.
constexpr Duration busy_poll_interval = milliseconds(1);
constexpr Duration idle_poll_interval = milliseconds(5);
// Of the checks of the slot, the keepalive messages and the commits of the confirmed position.
constexpr Duration maintenance_interval = milliseconds(200);
constexpr Duration max_reply_request_interval = std::chrono::seconds(10);

// Nullopt if wal_sender_timeout is zero.
std::optional<milliseconds> find_reply_timeout(const Settings& settings) {
  const milliseconds timeout(parse_setting_number(
      SettingType::duration, find_setting_value(settings, "wal_sender_timeout").value()));
  return timeout > milliseconds::zero() ? std::optional(timeout) : std::nullopt;
}

class ChangeSender {
 public:
  ChangeSender(SessionState& session, AcquiredSlot& slot, SequenceNumber start,
               const OptionList& options)
      : session_(session),
        manager_(session.environment.get_engine().transaction_manager),
        slot_(slot),
        follower_(follow_changes(session.environment.get_engine(), start)),
        encoder_(ChangeEncoder::create(
            slot.get_slot(), options, session.environment.get_catalog(),
            {session.environment.get_evaluation(),
             [this](Lsn lsn, std::string_view message) { send_data(lsn, message); }})) {}
  ChangeSender(const ChangeSender&) = delete;
  ChangeSender& operator=(const ChangeSender&) = delete;
  // Waits until the client's last confirmation is committed, or has failed.
  ~ChangeSender() {
    while (is_confirming_) {
      sleep_for(busy_poll_interval);
    }
    commit_confirmation();
    publish_progress(std::nullopt);
  }

  void run_stream() {
    session_.channel.begin_copy_both();
    session_.channel.set_blocked_output_handler([this] { handle_blocked_output(); });
    const absl::Cleanup remove_handler = [this] {
      session_.channel.set_blocked_output_handler({});
    };
    while (answer_replies()) {
      const SequenceNumber applied = manager_.get_applied_sequence_number();
      const bool is_idle = follower_.get_position() >= applied;
      send_time_ = convert_to_timestamp(SystemClock().get_wall_time());
      while (const OrderedCommit* commit = follower_.find_next_commit(applied)) {
        encoded_entry_ = commit->sequence_number - 1;
        encoder_->encode_commit(*commit, follower_);
      }
      encoded_entry_ = follower_.get_position();
      if (SystemClock().get_monotonic_time() >= maintenance_time_ + maintenance_interval) {
        if (!answer_replies()) {
          return;
        }
        maintain_stream();
      }
      session_.channel.flush_output();
      if (follower_.get_position() >= applied) {
        progress_.has_caught_up = true;
        reset_fiber_run_time();
        sleep_for(is_idle ? idle_poll_interval : busy_poll_interval);
      }
    }
  }

 private:
  void send_data(Lsn lsn, std::string_view data) {
    message_.clear();
    append_fields(message_, 'w', lsn, lsn, send_time_);
    session_.channel.send_copy_data(message_.append(data));
    announced_entry_ = std::max(announced_entry_, get_last_entry(lsn));
  }

  // A client may stop reading until its own messages have been received.
  void handle_blocked_output() {
    read_replies();
    // Within a large commit, no request for a reply is sent, so a client that reads is alive.
    if (const std::uint64_t position = session_.channel.get_flushed_position();
        std::exchange(blocked_position_, position) != position) {
      reply_time_ = SystemClock().get_monotonic_time();
    }
    require_recent_reply();
  }

  void require_recent_reply() const {
    if (reply_timeout_ && SystemClock().get_monotonic_time() >= reply_time_ + *reply_timeout_) {
      throw_sql_error(SqlState::connection_failure,
                      "terminating the replication stream because the client has sent no status "
                      "within wal_sender_timeout={}ms",
                      reply_timeout_->count());
    }
  }

  // Call between commits. Returns false once the client has ended the stream.
  bool answer_replies() {
    read_replies();
    if (std::exchange(is_keepalive_requested_, false)) {
      send_keepalive(/*requests_reply=*/false);
    }
    return !has_client_ended_;
  }

  void read_replies() {
    while (!has_client_ended_ && session_.channel.has_copy_input()) {
      const std::optional<std::string_view> data = session_.channel.read_copy_data();
      if (!data) {
        has_client_ended_ = true;
        return;
      }
      constexpr std::size_t status_size = 34;
      if (data->starts_with('h')) {
        continue;
      }
      if (!data->starts_with('r') || data->size() < status_size) {
        throw SqlError(SqlState::protocol_violation, "invalid standby status message");
      }
      Decoder fields(data->substr(1));
      for (Lsn& lsn : progress_.reported_lsns) {
        lsn = read_field<Lsn>(fields);
      }
      progress_.reply_time = read_field<std::int64_t>(fields);
      const SequenceNumber flushed = get_last_entry(progress_.reported_lsns[1]);
      confirmed_entry_ = std::max(confirmed_entry_, std::min(flushed, encoded_entry_));
      reply_time_ = SystemClock().get_monotonic_time();
      is_keepalive_requested_ |= (*data)[status_size - 1] != 0;
      yield_if_time_slice_expired();
    }
  }

  void send_keepalive(bool requests_reply) {
    announced_entry_ = follower_.get_position();
    message_.clear();
    append_fields(message_, 'k', get_end_lsn(announced_entry_), send_time_,
                  static_cast<char>(requests_reply));
    session_.channel.send_copy_data(message_);
  }

  void maintain_stream() {
    maintenance_time_ = SystemClock().get_monotonic_time();
    // As in PostgreSQL, statement_timeout does not end the stream.
    session_.monitor.begin_work();
    session_.monitor.throw_if_interrupted();
    require_valid_stream();
    require_recent_reply();
    if (const bool is_due = maintenance_time_ >= request_time_ + reply_request_interval_;
        is_due || announced_entry_ < follower_.get_position()) {
      request_time_ = is_due ? maintenance_time_ : request_time_;
      send_keepalive(is_due);
    }
    progress_.sent_lsn = get_end_lsn(follower_.get_position());
    publish_progress(progress_);
    // The commit of a confirmation is an entry too, which must not cause the next one.
    if (!is_confirming_ &&
        confirmed_entry_ > slot_.get_slot().confirmed_entry + (has_own_entry_ ? 1 : 0)) {
      is_confirming_ = true;
      spawn_fiber(get_fiber_executor(*get_current_fiber()), [this] {
        commit_confirmation();
        is_confirming_ = false;
      });
    }
  }

  // Also throws if the node is not synced, so that the consumer moves to another one.
  void require_valid_stream() {
    Transaction transaction = manager_.begin();
    const absl::Cleanup detach = [this] { session_.environment.detach_transaction(); };
    session_.environment.attach_transaction(transaction);
    session_.feed->require_replication_role();
    session_.feed->require_valid_slot(slot_);
    encoder_->require_publications(session_.environment.get_catalog());
  }

  void publish_progress(const std::optional<ReplicationProgress>& progress) {
    SessionRecord& record = session_.monitor.get_record();
    const std::scoped_lock lock(record.mutex);
    record.replication = progress;
  }

  void commit_confirmation() noexcept {
    try {
      const SequenceNumber entry = confirmed_entry_;
      slot_.confirm_entry(entry);
      has_own_entry_ = manager_.get_applied_sequence_number() == entry + 1;
    } catch (const std::exception& error) {
      spdlog::debug("cannot advance a replication slot: slot_name={} error={:?}",
                    slot_.get_slot().name, std::string_view(error.what()));
    }
  }

  SessionState& session_;
  TransactionManager& manager_;
  AcquiredSlot& slot_;
  LogFollower follower_;
  std::unique_ptr<ChangeEncoder> encoder_;
  const std::optional<milliseconds> reply_timeout_ =
      find_reply_timeout(session_.environment.get_settings());
  const Duration reply_request_interval_ =
      reply_timeout_ ? std::min<Duration>(*reply_timeout_ / 2, max_reply_request_interval)
                     : max_reply_request_interval;
  ReplicationProgress progress_;
  std::string message_;
  std::int64_t send_time_ = 0;
  // The client knows that it has received the commits through this one.
  SequenceNumber announced_entry_;
  // No commit through this one has messages left to encode.
  SequenceNumber encoded_entry_ = follower_.get_position();
  SequenceNumber confirmed_entry_;
  // The flushed position at the last call of handle_blocked_output().
  std::uint64_t blocked_position_ = 0;
  bool has_client_ended_ = false;
  bool is_keepalive_requested_ = false;
  // A fiber runs commit_confirmation().
  bool is_confirming_ = false;
  // The entry after the slot's confirmed one is the commit of that confirmation.
  bool has_own_entry_ = false;
  MonotonicTime maintenance_time_;
  MonotonicTime reply_time_ = SystemClock().get_monotonic_time();
  MonotonicTime request_time_ = reply_time_;
};

}  // namespace

void send_changes(SessionState& session, AcquiredSlot& slot, Lsn start_lsn,
                  const OptionList& options) {
  session.feed->require_valid_slot(slot);
  // The grant of the slot's lock follows every entry that another node has sent.
  const SequenceNumber start = std::max(slot.get_slot().confirmed_entry, get_last_entry(start_lsn));
  if (start > session.environment.get_engine().transaction_manager.get_applied_sequence_number()) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "requested starting point {} is ahead of the cluster's position",
                    format_lsn(start_lsn));
  }
  try {
    ChangeSender(session, slot, start, options).run_stream();
  } catch (const MissingLogError& error) {
    slot.throw_missing_log(error.sequence_number);
  }
  session.channel.end_copy_out();
}

}  // namespace quorate::sql
