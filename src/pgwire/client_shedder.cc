#include "pgwire/client_shedder.h"

#include <algorithm>
#include <string>
#include <utility>

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <xxhash.h>

namespace quorate::pgwire {
namespace {

// For this long after a login on a peer, a client's sessions are closed at the node's full rate.
constexpr Duration peer_login_lifetime = std::chrono::seconds(2);
// Otherwise one is closed per interval, because a pool may not replace a session at once.
constexpr Duration trial_close_interval = std::chrono::seconds(1);
// The closes of this long, at the full rate, may be pending. If the refusals and the new logins are
// slower than the closes, the clients would otherwise run out of connections.
constexpr Duration max_pending_close_backlog = std::chrono::milliseconds(750);
// A client that returns has no other node, unless a peer has admitted it this recently.
constexpr Duration other_node_lifetime = std::chrono::seconds(5);
// A client need not replace its session.
constexpr Duration pending_close_lifetime = std::chrono::seconds(3);
// Unused tokens accumulate for this long.
constexpr Duration max_burst_duration = std::chrono::milliseconds(100);

}  // namespace

const std::string& get_loopback_name() {
  static const std::string name = [] {
    utsname system{};
    uname(&system);
    struct stat network{};
    stat("/proc/self/ns/net", &network);
    return fmt::format("{}/{}", system.nodename, network.st_ino);
  }();
  return name;
}

ClientKey make_client_key(std::string_view address, std::string_view user_name,
                          std::string_view database_name, std::string_view application_name) {
  const std::string_view program_name(
      application_name.begin(), std::ranges::find_if_not(application_name, absl::ascii_isalpha));
  const std::string text =
      fmt::format("{1}{0}{2}{0}{3}{0}{4}", '\0', address, user_name, database_name, program_name);
  return XXH3_64bits(text.data(), text.size());
}

bool ClientShedder::Client::is_moving(MonotonicTime current_time) const {
  return last_peer_login_time && current_time - *last_peer_login_time < peer_login_lifetime;
}

void ClientShedder::set_mode(SheddingMode mode, double sessions_per_second,
                             MonotonicTime current_time) {
  const std::lock_guard lock(mutex_);
  if (mode_.exchange(mode) != mode) {
    next_token_time_ = current_time;
  }
  token_interval_ = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(1 / std::max(sessions_per_second, 1.0)));
  if (mode == SheddingMode::off) {
    clients_.clear();
    pending_close_times_.clear();
  }
}

bool ClientShedder::has_too_many_pending_closes(MonotonicTime current_time) {
  while (!pending_close_times_.empty() &&
         current_time - pending_close_times_.front() >= pending_close_lifetime) {
    pending_close_times_.pop_front();
  }
  return std::ssize(pending_close_times_) * token_interval_ >= max_pending_close_backlog;
}

bool ClientShedder::take_token(MonotonicTime current_time) {
  if (current_time < next_token_time_) {
    return false;
  }
  next_token_time_ =
      std::max(next_token_time_, current_time - max_burst_duration) + token_interval_;
  return true;
}

ClientShedder::Client* ClientShedder::find_or_add_client(ClientKey key,
                                                         MonotonicTime current_time) {
  if (clients_.size() >= max_client_count && !clients_.contains(key)) {
    return nullptr;
  }
  Client& client = clients_[key];
  while (!client.refusal_times.empty() &&
         current_time - client.refusal_times.front() > refusal_lifetime) {
    client.refusal_times.pop_front();
  }
  return &client;
}

LoginVerdict ClientShedder::choose_verdict(ClientKey key, MonotonicTime current_time) {
  Client* client = mode_ == SheddingMode::off ? nullptr : find_or_add_client(key, current_time);
  if (client == nullptr || client->has_no_other_node) {
    return LoginVerdict::admit;
  }
  std::list<MonotonicTime>& refusal_times = client->refusal_times;
  if (!refusal_times.empty() && current_time - refusal_times.front() >= peer_login_timeout) {
    refusal_times.pop_front();
    if (client->last_peer_login_time &&
        current_time - *client->last_peer_login_time > other_node_lifetime) {
      client->last_peer_login_time.reset();
    }
    // Programs with and without a host list may share a key.
    client->has_no_other_node = !client->last_peer_login_time;
    return LoginVerdict::admit_exempt;
  }
  if (mode_ == SheddingMode::readmitting && take_token(current_time)) {
    return LoginVerdict::admit;
  }
  if (!refusal_times.empty() && !client->is_moving(current_time)) {
    return LoginVerdict::undecided;
  }
  if (refusal_times.size() < max_refusal_count_per_client) {
    refusal_times.push_back(current_time);
  }
  ++counts_.refused_login_count;
  return LoginVerdict::refuse;
}

LoginVerdict ClientShedder::decide_login(ClientKey key, MonotonicTime current_time) {
  const std::lock_guard lock(mutex_);
  const LoginVerdict verdict = choose_verdict(key, current_time);
  // A peer must not close more sessions because its clients end up on a node that is closing too.
  if (verdict == LoginVerdict::admit && !is_closing() &&
      unreported_logins_.size() < max_unreported_login_count) {
    unreported_logins_.push_back(key);
  }
  return verdict;
}

bool ClientShedder::claim_close(ClientKey key, MonotonicTime current_time) {
  const std::lock_guard lock(mutex_);
  Client* client = is_closing() ? find_or_add_client(key, current_time) : nullptr;
  if (client == nullptr || client->has_no_other_node) {
    return false;
  }
  const bool is_trial_due =
      (client->last_peer_login_time || client->refusal_times.empty()) &&
      (!client->last_close_time || current_time - *client->last_close_time >= trial_close_interval);
  if (!(is_trial_due || client->is_moving(current_time)) ||
      has_too_many_pending_closes(current_time) || !take_token(current_time)) {
    return false;
  }
  client->last_close_time = current_time;
  pending_close_times_.push_back(current_time);
  ++counts_.closed_session_count;
  return true;
}

std::vector<ClientKey> ClientShedder::take_logins() {
  const std::lock_guard lock(mutex_);
  return std::exchange(unreported_logins_, {});
}

void ClientShedder::record_peer_logins(std::span<const ClientKey> keys,
                                       MonotonicTime current_time) {
  const std::lock_guard lock(mutex_);
  for (const ClientKey key : keys) {
    if (const auto position = clients_.find(key); position != clients_.end()) {
      Client& client = position->second;
      client.last_peer_login_time = current_time;
      client.has_no_other_node = false;
      if (!pending_close_times_.empty()) {
        pending_close_times_.pop_front();
      }
      if (!client.refusal_times.empty()) {
        client.refusal_times.pop_front();
      }
    }
  }
}

std::uint32_t ClientShedder::take_active_session_count() {
  ++interval_;
  return active_session_count_.exchange(0);
}

SheddingCounts ClientShedder::get_counts() const {
  const std::lock_guard lock(mutex_);
  return counts_;
}

}  // namespace quorate::pgwire
