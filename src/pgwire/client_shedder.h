#pragma once

#include <atomic>
#include <cstdint>
#include <list>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "common/time.h"

namespace quorate::pgwire {

// Equal on all nodes for the connections of one program.
using ClientKey = std::uint64_t;

// Stands for the address of a loopback client, which every host and network namespace has.
[[nodiscard]] const std::string& get_loopback_name();

// Only the leading letters of
// `application_name` count, because the rest may differ for each connection.
[[nodiscard]] ClientKey make_client_key(std::string_view address, std::string_view user_name,
                                        std::string_view database_name,
                                        std::string_view application_name);

enum class SheddingMode : std::uint8_t {
  off,
  // Refuses logins, and closes sessions at a limited rate.
  closing,
  // Admits logins at a limited rate.
  readmitting,
};

enum class LoginVerdict : std::uint8_t {
  admit,
  // The client has no other node, so its session must not be closed.
  admit_exempt,
  refuse,
  // Ask again: a peer may yet report that the client's last refusal led to a login there.
  undecided,
};

struct SheddingCounts {
  std::uint64_t closed_session_count = 0;
  std::uint64_t refused_login_count = 0;
};

// Decides which logins a degraded node refuses, and which sessions it closes. Peers report their
// logins, which tells the clients that use other nodes from those that cannot. Thread-safe; reads
// no clock. See journal/slow-nodes.md.
class ClientShedder {
 public:
  // A refusal without a login on a peer within this time shows that the client has no other node.
  static constexpr Duration peer_login_timeout = std::chrono::seconds(1);
  // Above PgBouncer's default server_login_retry of 15 s.
  static constexpr Duration refusal_lifetime = std::chrono::seconds(30);
  // Further clients are admitted, and their sessions are not closed.
  static constexpr std::size_t max_client_count = 100'000;
  static constexpr std::size_t max_refusal_count_per_client = 4096;
  static constexpr std::size_t max_unreported_login_count = 4096;

  // The rate is that of the closed or readmitted sessions.
  void set_mode(SheddingMode mode, double sessions_per_second, MonotonicTime current_time);
  [[nodiscard]] bool is_closing() const {
    return mode_.load(std::memory_order_relaxed) == SheddingMode::closing;
  }

  [[nodiscard]] LoginVerdict decide_login(ClientKey key, MonotonicTime current_time);
  // If it returns true, the caller must close one session of that client.
  [[nodiscard]] bool claim_close(ClientKey key, MonotonicTime current_time);

  // Returns the logins that this node has admitted since the last call, except while closing.
  [[nodiscard]] std::vector<ClientKey> take_logins();
  void record_peer_logins(std::span<const ClientKey> keys, MonotonicTime current_time);

  // `session_interval` belongs to the session that has sent the request, and starts at zero.
  void record_request(std::uint32_t& session_interval) {
    if (const std::uint32_t interval = interval_.load(std::memory_order_relaxed);
        session_interval != interval) [[unlikely]] {
      session_interval = interval;
      ++active_session_count_;
    }
  }
  // Returns the number of sessions that have sent a request since the last call.
  [[nodiscard]] std::uint32_t take_active_session_count();
  [[nodiscard]] SheddingCounts get_counts() const;

 private:
  struct Client {
    [[nodiscard]] bool is_moving(MonotonicTime current_time) const;

    // Those that no login has followed yet, oldest first.
    std::list<MonotonicTime> refusal_times;
    std::optional<MonotonicTime> last_peer_login_time;
    std::optional<MonotonicTime> last_close_time;
    // It has returned after a refusal, and no peer has reported a login.
    bool has_no_other_node = false;
  };

  // Null at max_client_count.
  Client* find_or_add_client(ClientKey key, MonotonicTime current_time);
  LoginVerdict choose_verdict(ClientKey key, MonotonicTime current_time);
  [[nodiscard]] bool has_too_many_pending_closes(MonotonicTime current_time);
  bool take_token(MonotonicTime current_time);

  // Every request reads these two.
  alignas(64) std::atomic<SheddingMode> mode_ = SheddingMode::off;
  std::atomic<std::uint32_t> interval_ = 1;
  alignas(64) std::atomic<std::uint32_t> active_session_count_ = 0;
  mutable std::mutex mutex_;
  Duration token_interval_{};
  MonotonicTime next_token_time_;
  // The closes that no login on a peer has followed yet, oldest first.
  std::list<MonotonicTime> pending_close_times_;
  absl::flat_hash_map<ClientKey, Client> clients_;
  std::vector<ClientKey> unreported_logins_;
  SheddingCounts counts_;
};

}  // namespace quorate::pgwire
