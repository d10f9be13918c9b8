#include "replication/ordering/replica_leases.h"

namespace quorate {

void ReplicaLeases::inherit_lease(BootId boot, const std::string& node_name,
                                  MonotonicTime current_time) {
  leases_.try_emplace(boot, Lease{.node_name = node_name, .renewal_time = current_time});
  ++version_;
}

void ReplicaLeases::renew_lease(BootId boot, const RegisteredReplica& replica, bool is_lagging,
                                MonotonicTime current_time) {
  Lease& lease = leases_[boot];
  if (lease.index != replica.index || lease.is_read_only != replica.is_read_only ||
      lease.is_lagging || is_lagging) {
    lease = {replica.descriptor.name, replica.index, replica.is_read_only, is_lagging};
    ++version_;
  }
  lease.renewal_time = current_time;
}

void ReplicaLeases::expire_leases(MonotonicTime current_time) {
  if (current_time >= next_expiry_time_) {
    next_expiry_time_ = current_time + membership_timeout / 10;
    version_ += std::erase_if(leases_, [&](const auto& entry) {
      return current_time - entry.second.renewal_time > membership_timeout;
    });
  }
}

ConnectedReplicas ReplicaLeases::list_connected_replicas() const {
  ConnectedReplicas connected;
  for (const auto& [boot, lease] : leases_) {
    if (lease.index != 0) {
      connected.indexes.push_back(lease.index);
    }
  }
  return connected;
}

}  // namespace quorate
