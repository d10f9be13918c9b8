#include "sql/session/notifications/notification_hub.h"

#include <algorithm>

#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include "runtime/offload.h"
#include "sql/types/sql_error.h"
#include "transaction/log_follower.h"

namespace quorate::sql {
namespace {

// Polling keeps the applier's path unchanged, and reads several batches at a time.
constexpr Duration poll_interval = std::chrono::milliseconds(2);
constexpr std::size_t queue_element_size = sizeof(std::shared_ptr<const std::string>);
constexpr std::size_t allocation_overhead = 96;

void wake_listener(NotificationHub::Listener& listener) {
  if (!listener.has_work.exchange(true) && listener.wake_session) {
    listener.wake_session();
  }
}

}  // namespace

void NotificationHub::add_listener(Listener& listener, Oid database_oid,
                                   const std::string& channel) {
  const std::scoped_lock lock(mutex_);
  const SequenceNumber applied = manager_.get_applied_sequence_number();
  if (channels_.empty()) {
    position_ = applied;
  }
  channels_[{database_oid, channel}].emplace(&listener, applied);
  if (!thread_) {
    thread_.emplace("notifications");
  }
  if (!std::exchange(is_polling_, true)) {
    schedule_poll();
  }
}

void NotificationHub::remove_listener(Listener& listener, Oid database_oid,
                                      const std::string& channel) {
  const std::scoped_lock lock(mutex_);
  const auto entry = channels_.find({database_oid, channel});
  entry->second.erase(&listener);
  if (entry->second.empty()) {
    channels_.erase(entry);
  }
  queued_size_ -= queue_element_size * std::erase_if(listener.queue, [&](const auto& record) {
                    return decode<Notification>(*record).channel == channel;
                  });
}

void NotificationHub::schedule_poll() {
  thread_.value().post_after(poll_interval, [this] {
    follow_log();
    const std::scoped_lock lock(mutex_);
    is_polling_ = !channels_.empty();
    if (is_polling_) {
      schedule_poll();
    }
  });
}

void NotificationHub::read_applied_commits() {
  if (position_.load() < manager_.get_applied_sequence_number()) {
    run_offloaded([this](Task task) { thread_.value().post(std::move(task)); },
                  [this] { follow_log(); });
  }
}

void NotificationHub::follow_log() {
  const SequenceNumber applied = manager_.get_applied_sequence_number();
  bool is_complete = true;
  try {
    for (LogFollower follower(manager_, LogRecordKind::notification, position_);
         follower.get_position() < applied;) {
      if (follower.find_next_commit(applied) == nullptr) {
        continue;
      }
      // As in PostgreSQL, a transaction delivers equal notifications once.
      absl::flat_hash_set<std::pair<std::uint64_t, std::uint64_t>> digests;
      follower.visit_records([&](std::string_view record, SequenceNumber /*entry*/) {
        if (const XXH128_hash_t digest = XXH3_128bits(record.data(), record.size());
            digests.emplace(digest.low64, digest.high64).second) {
          queue_notification(record, follower.get_position());
        }
      });
    }
  } catch (const MissingLogError&) {
    is_complete = false;
  }
  const std::scoped_lock lock(mutex_);
  position_ = std::max(position_.load(), applied);
  if (!is_complete) {
    for (Listener* listener : list_listeners()) {
      fail_listener(*listener, "The log of this node lacks commits that its data includes.");
    }
  }
}

void NotificationHub::queue_notification(std::string_view record, SequenceNumber entry) {
  const auto notification = decode<Notification>(record);
  const std::scoped_lock lock(mutex_);
  const auto channel =
      channels_.find({notification.database_oid, std::string(notification.channel)});
  if (channel == channels_.end()) {
    return;
  }
  queued_size_ += record.size() + allocation_overhead;
  const std::shared_ptr<const std::string> shared(
      new std::string(record), [this](const std::string* bytes) {
        queued_size_ -= bytes->size() + allocation_overhead;
        delete bytes;
      });
  for (const auto& [listener, start] : channel->second) {
    if (entry > start && listener->failure.empty()) {
      listener->queue.push_back(shared);
      queued_size_ += queue_element_size;
      wake_listener(*listener);
    }
  }
  while (queued_size_ > max_queued_size) {
    Listener* slowest = std::ranges::max(
        list_listeners(), {}, [](const Listener* listener) { return listener->queue.size(); });
    if (slowest->queue.empty()) {
      break;
    }
    fail_listener(
        *slowest,
        "The notifications that the sessions of this node have not received exceed 64 MiB.");
  }
}

std::set<NotificationHub::Listener*> NotificationHub::list_listeners() const {
  std::set<Listener*> listeners;
  for (const auto& channel : channels_) {
    for (const auto& entry : channel.second) {
      listeners.insert(entry.first);
    }
  }
  return listeners;
}

void NotificationHub::fail_listener(Listener& listener, std::string_view failure) {
  queued_size_ -= queue_element_size * listener.queue.size();
  listener.queue = {};
  listener.failure = failure;
  wake_listener(listener);
}

std::shared_ptr<const std::string> NotificationHub::take_notification(Listener& listener) {
  const std::scoped_lock lock(mutex_);
  if (!listener.failure.empty()) {
    throw SqlError(SqlState::admin_shutdown,
                   "terminating connection because it would miss notifications")
        .with_detail(std::string(listener.failure));
  }
  if (listener.queue.empty()) {
    listener.has_work = false;
    return nullptr;
  }
  std::shared_ptr<const std::string> record = std::move(listener.queue.front());
  listener.queue.pop_front();
  queued_size_ -= queue_element_size;
  return record;
}

}  // namespace quorate::sql
