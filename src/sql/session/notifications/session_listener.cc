#include "sql/session/notifications/session_listener.h"

#include "common/codec.h"
#include "runtime/fiber.h"

namespace quorate::sql {

SessionListener::~SessionListener() {
  register_channels({});
}

void SessionListener::add_command(bool is_listen, std::string_view channel) {
  if (commands_.size() >= max_channel_count) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "a transaction cannot have more than {} LISTEN and UNLISTEN commands",
                    max_channel_count);
  }
  commands_.emplace_back(is_listen, channel);
}

void SessionListener::prepare_commit() {
  if (commands_.empty()) {
    return;
  }
  std::set<std::string> channels = channels_;
  for (const auto& [is_listen, channel] : commands_) {
    if (is_listen) {
      channels.insert(channel);
    } else if (channel.empty()) {
      channels.clear();
    } else {
      channels.erase(channel);
    }
  }
  if (channels.size() > max_channel_count) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "a session cannot listen to more than {} channels", max_channel_count);
  }
  next_channels_ = channels;
  channels.insert(channels_.begin(), channels_.end());
  register_channels(channels);
}

void SessionListener::finish_transaction(bool is_committed) {
  commands_.clear();
  if (std::optional<std::set<std::string>> channels = std::exchange(next_channels_, std::nullopt)) {
    if (is_committed) {
      channels_ = *std::move(channels);
    }
    register_channels(channels_);
  }
}

void SessionListener::register_channels(const std::set<std::string>& channels) {
  for (const std::string& channel : channels) {
    if (!registered_channels_.contains(channel)) {
      hub_.add_listener(listener_, database_oid_, channel);
      registered_channels_.insert(channel);
    }
  }
  std::erase_if(registered_channels_, [&](const std::string& channel) {
    const bool is_removed = !channels.contains(channel);
    if (is_removed) {
      hub_.remove_listener(listener_, database_oid_, channel);
    }
    return is_removed;
  });
}

void SessionListener::send_notifications(ClientChannel& client) {
  if (!channels_.empty()) {
    hub_.read_applied_commits();
  }
  while (listener_.has_work) {
    if (const std::shared_ptr<const std::string> record = hub_.take_notification(listener_)) {
      const auto notification = decode<Notification>(*record);
      client.send_notification(notification.process_id, notification.channel, notification.payload);
      yield_if_time_slice_expired();
    }
  }
}

}  // namespace quorate::sql
