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
  const std::optional<TransferPeer> peer = parts_.group.find_transfer_peer(recipient);
  return peer && (peer->is_synced || parts_.group.is_needed_for_quorum(recipient));
}

BootId TransferBudget::find_boot(NodeId recipient) const {
  return parts_.group.find_transfer_peer(recipient).value_or(TransferPeer{}).boot;
}

}  // namespace quorate
