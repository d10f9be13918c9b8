#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sql/session/client_channel.h"
#include "sql/session/notifications/notification_hub.h"

namespace quorate::sql {

// The channels of one session. LISTEN and UNLISTEN take effect at the commit. Not thread-safe.
class SessionListener {
 public:
  // Also limits the LISTEN and UNLISTEN commands of one transaction.
  static constexpr std::size_t max_channel_count = 10'000;

  SessionListener(NotificationHub& hub, Oid database_oid, std::function<void()> wake_session)
      : hub_(hub), database_oid_(database_oid), listener_{std::move(wake_session)} {}
  SessionListener(const SessionListener&) = delete;
  SessionListener& operator=(const SessionListener&) = delete;
  ~SessionListener();

  // An empty `channel` stands for all.
  void add_command(bool is_listen, std::string_view channel);
  [[nodiscard]] std::uint32_t get_command_count() const {
    return static_cast<std::uint32_t>(commands_.size());
  }
  void roll_back_to(std::uint32_t command_count) {
    commands_.resize(std::min(command_count, get_command_count()));
  }
  // Starts listening early, so that the session receives the commit's own notifications.
  void prepare_commit();
  void finish_transaction(bool is_committed);

  [[nodiscard]] const std::set<std::string>& get_channels() const { return channels_; }
  [[nodiscard]] bool has_notifications() const { return listener_.has_work; }
  // Sends those of every commit that this node has applied. Throws as take_notification() does.
  void send_notifications(ClientChannel& client);

 private:
  void register_channels(const std::set<std::string>& channels);

  NotificationHub& hub_;
  Oid database_oid_;
  NotificationHub::Listener listener_;
  std::vector<std::pair<bool, std::string>> commands_;
  std::set<std::string> channels_;
  // Set by prepare_commit().
  std::optional<std::set<std::string>> next_channels_;
  // Those that the hub knows.
  std::set<std::string> registered_channels_;
};

}  // namespace quorate::sql
