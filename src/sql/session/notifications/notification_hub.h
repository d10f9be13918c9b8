#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "common/identifiers.h"
#include "runtime/worker_thread.h"
#include "sql/types/type.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {

// The payload of a LogRecordKind::notification.
struct Notification {
  Oid database_oid = 0;
  std::int32_t process_id = 0;
  std::string_view channel;
  std::string_view payload;

  void serialize(auto& archive) { archive(database_oid, process_id, channel, payload); }
};

// Follows the log while any session of this node listens, and queues each notification for the
// listeners of its channel. Thread-safe.
class NotificationHub {
 public:
  // The hub's mutex guards the fields that are not atomic.
  struct Listener {
    // Called from any thread when has_work becomes true.
    std::function<void()> wake_session;
    std::atomic<bool> has_work = false;
    // Encoded notifications.
    std::deque<std::shared_ptr<const std::string>> queue;
    // Why the listener has missed a notification, or empty.
    std::string_view failure;
  };

  // The queues of a node hold at most this many bytes. Then the longest one fails.
  static constexpr std::size_t max_queued_size = std::size_t{64} << 20U;

  explicit NotificationHub(const TransactionManager& manager) : manager_(manager) {}

  // `listener` receives the commits after this node's latest snapshot.
  void add_listener(Listener& listener, Oid database_oid, const std::string& channel);
  void remove_listener(Listener& listener, Oid database_oid, const std::string& channel);
  // Waits until the notifications of every applied commit are queued.
  void read_applied_commits();
  // Null if the queue is empty. Throws SqlError if the listener has missed a notification.
  [[nodiscard]] std::shared_ptr<const std::string> take_notification(Listener& listener);
  [[nodiscard]] double get_queue_usage() const {
    return static_cast<double>(queued_size_) / max_queued_size;
  }

 private:
  using Channel = std::pair<Oid, std::string>;

  void schedule_poll();
  // Runs on thread_.
  void follow_log();
  void queue_notification(std::string_view record, SequenceNumber entry);
  // These require mutex_.
  [[nodiscard]] std::set<Listener*> list_listeners() const;
  void fail_listener(Listener& listener, std::string_view failure);

  const TransactionManager& manager_;
  std::atomic<std::size_t> queued_size_ = 0;

  std::mutex mutex_;
  // The commits through this one need not be read. Written with mutex_.
  std::atomic<SequenceNumber> position_{};
  // For each listener, the last entry that it does not receive.
  std::map<Channel, std::map<Listener*, SequenceNumber>> channels_;
  bool is_polling_ = false;
  std::optional<WorkerThread> thread_;
};

}  // namespace quorate::sql
