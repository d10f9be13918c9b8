#pragma once

#include <map>
#include <string>

#include "common/identifiers.h"
#include "common/time.h"
#include "replication/messages.h"
#include "replication/status.h"

namespace quorate {

// The replicas that one epoch's sequencer hears from. The process of a writable one holds locks
// like a member of the view, until membership_timeout after its last message. A new sequencer
// starts that time again for each replica that holds a lock.
//
// A replica gives up its locks lease_duration after LeaseReply::quorum_time. So no sequencer ends
// an advisory lock, which outlasts the membership by 5 s, while its session still relies on it.
class ReplicaLeases {
 public:
  static constexpr Duration membership_timeout = std::chrono::seconds(1);
  static constexpr Duration lease_duration = std::chrono::seconds(3);

  struct Lease {
    std::string node_name;
    // Zero until the process has sent a message in this epoch.
    std::uint8_t index = 0;
    bool is_read_only = false;
    bool is_lagging = false;
    MonotonicTime renewal_time;
  };

  void inherit_lease(BootId boot, const std::string& node_name, MonotonicTime current_time);
  void renew_lease(BootId boot, const RegisteredReplica& replica, bool is_lagging,
                   MonotonicTime current_time);
  void expire_leases(MonotonicTime current_time);

  [[nodiscard]] const std::map<BootId, Lease>& get_leases() const { return leases_; }
  // Changes whenever the lock service must see the leases again.
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] ConnectedReplicas list_connected_replicas() const;

 private:
  std::map<BootId, Lease> leases_;
  std::uint64_t version_ = 0;
  MonotonicTime next_expiry_time_;
};

}  // namespace quorate
