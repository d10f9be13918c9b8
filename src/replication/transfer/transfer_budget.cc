#include "replication/transfer/transfer_budget.h"

namespace quorate {
namespace {

// Twice the requests that a recipient may have outstanding.
constexpr std::size_t max_queue_length = 200;

std::size_t run_first_donation(std::deque<TransferBudget::Donation>& donations) {
  TransferBudget::Donation donation = std::move(donations.front());
  donations.pop_front();
  return donation();
}

}  // namespace

bool is_needed_for_quorum(const GroupMember& group, NodeId node) {
  const View& view = group.get_log().get_latest_view();
  const auto is_other_synced_node = [&](const ViewNode& other) {
    if (other.id == group.get_identity().node) {
      return other.id != node && group.get_service_status().is_synced && !group.is_disk_stalled();
    }
    const auto peer = group.get_peers().find(other.id);
    return other.id != node && peer != group.get_peers().end() && peer->second.is_reachable() &&
           peer->second.get_status().service.is_synced &&
           !peer->second.get_status().is_disk_stalled;
  };
  return view.nodes.empty() ? !group.has_quorum()
                            : !Quorum::from_selection(view, is_other_synced_node).is_complete();
}

void TransferBudget::add_donation(NodeId recipient, Donation donation) {
  Queue& queue = queues_[recipient];
  if (const BootId boot = find_boot(recipient); boot != queue.boot) {
    queue = {.boot = boot};
  }
  if (queue.donations.size() < max_queue_length) {
    queue.donations.push_back(std::move(donation));
  }
  run_due_donations();
}

void TransferBudget::run_due_donations() {
  const MonotonicTime current_time = parts_.thread.current_time;
  rate_.update_rate({charged_byte_count_, parts_.counters.appended_byte_count}, current_time);
  parts_.counters.donation_bytes_per_second =
      static_cast<std::uint64_t>(rate_.get_bytes_per_second());
  for (auto& [recipient, queue] : queues_) {
    if (queue.boot != find_boot(recipient)) {
      queue.donations.clear();
    }
    while (!queue.donations.empty() && is_exempt(recipient)) {
      run_first_donation(queue.donations);
    }
  }
  const auto is_empty = [](const auto& entry) { return entry.second.donations.empty(); };
  std::erase_if(queues_, is_empty);
  while (!queues_.empty() && !limiter_.is_exhausted(current_time)) {
    const auto next = queues_.upper_bound(last_recipient_);
    auto& [recipient, queue] = next == queues_.end() ? *queues_.begin() : *next;
    last_recipient_ = recipient;
    const std::size_t byte_count = run_first_donation(queue.donations);
    limiter_.charge_bytes(byte_count, rate_.get_bytes_per_second(), current_time);
    charged_byte_count_ += byte_count;
    std::erase_if(queues_, is_empty);
  }
}

void TransferBudget::record_commit_latency(Duration latency) {
  if (parts_.group.get_service_status().is_synced) {
    rate_.record_commit_latency(latency);
  }
}

bool TransferBudget::is_exempt(NodeId recipient) const {
  const auto peer = parts_.group.get_peers().find(recipient);
  return peer != parts_.group.get_peers().end() && (peer->second.get_status().service.is_synced ||
                                                    is_needed_for_quorum(parts_.group, recipient));
}

BootId TransferBudget::find_boot(NodeId recipient) const {
  const auto peer = parts_.group.get_peers().find(recipient);
  return peer == parts_.group.get_peers().end() ? BootId{} : peer->second.get_boot();
}

}  // namespace quorate
