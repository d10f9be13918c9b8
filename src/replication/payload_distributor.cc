#include "replication/payload_distributor.h"

#include <algorithm>
#include <utility>

#include <spdlog/spdlog.h>

#include "replication/message_codec.h"
#include "transport/compression.h"

namespace quorate {
namespace {

absl::StatusOr<SharedBytes> decompress_payload(const PayloadTransfer& transfer) {
  try {
    return transfer.is_compressed ? decompress_message(transfer.bytes) : transfer.bytes;
  } catch (const DecodeError& error) {
    return absl::DataLossError(error.what());
  }
}

}  // namespace

bool PayloadDistributor::can_hold_payloads(NodeId node) const {
  const auto peer = parts_.group.get_peers().find(node);
  return peer != parts_.group.get_peers().end() && peer->second.is_reachable() &&
         peer->second.get_status().service.is_synced &&
         parts_.network.get_message_version(node) >= payload_message_version;
}

// The sequencer has the most traffic of its own, and comes last. The other nodes of a site take
// turns, so that no single path carries all of an origin's payloads.
std::vector<std::vector<NodeId>> PayloadDistributor::choose_chains() const {
  const GroupMember& group = parts_.group;
  const NodeId origin = group.get_identity().node;
  const NodeId sequencer = group.get_sequencer();
  if (sequencer != origin && !can_hold_payloads(sequencer)) {
    return {};
  }
  std::map<std::string_view, std::vector<NodeId>> receivers_by_site;
  for (const ViewNode& node : group.get_log().get_latest_view().nodes) {
    if (can_hold_payloads(node.id)) {
      receivers_by_site[node.descriptor.site].push_back(node.id);
    }
  }
  std::vector<std::vector<NodeId>> chains;
  for (auto& [site, chain] : receivers_by_site) {
    std::ranges::rotate(chain,
                        chain.begin() + static_cast<std::ptrdiff_t>(next_counter_ % chain.size()));
    std::ranges::partition(chain, [&](NodeId node) { return node != sequencer; });
    chain.insert(chain.begin(), origin);
    chains.push_back(std::move(chain));
  }
  return chains;
}

void PayloadDistributor::distribute_payload(const SharedBytes& payload, Task callback) {
  const GroupMember& group = parts_.group;
  const std::vector<std::vector<NodeId>> chains = choose_chains();
  if (chains.empty() || payload.size() < parts_.options.min_payload_size ||
      payload.size() > max_compressed_message_size ||
      parts_.cache.is_distributed(payload.get_view())) {
    callback();
    return;
  }
  const PayloadId id{group.get_identity().boot, next_counter_++};
  parts_.cache.add_payload(id, payload, parts_.thread.current_time);
  Distribution& distribution = distributions_[id.counter] = {
      .deadline = parts_.thread.current_time + parts_.options.transfer_timeout,
      .callback = std::move(callback)};
  // Within a site, bandwidth costs less than the processor time to save it.
  bool should_compress = false;
  for (const std::vector<NodeId>& chain : chains) {
    distribution.receivers.insert(distribution.receivers.end(), chain.begin() + 1, chain.end());
    distribution.awaited_nodes.push_back(chain.back());
    should_compress |= !group.is_in_local_site(chain.back());
  }
  parts_.thread.run_async(
      parts_.compression_executor,
      [=] { return should_compress ? compress_message(payload) : payload; },
      [this, id, chains, size = payload.size()](const SharedBytes& bytes) {
        for (const std::vector<NodeId>& chain : chains) {
          parts_.sender.send_message(chain[1],
                                     PayloadTransfer{id, chain, bytes.size() < size, bytes});
        }
      });
}

// The payload is stored before it is passed on, so the last node knows that its whole chain has it.
void PayloadDistributor::handle_transfer(const PayloadTransfer& transfer) {
  parts_.thread.run_async(
      parts_.compression_executor, [transfer] { return decompress_payload(transfer); },
      [this, transfer](absl::StatusOr<SharedBytes> payload) {
        const std::vector<NodeId>& chain = transfer.chain;
        const auto position = std::ranges::find(chain, parts_.group.get_identity().node);
        if (!payload.ok() || position == chain.end()) {
          spdlog::error("dropping a malformed payload: boot={} status=\"{}\"", transfer.id.boot,
                        payload.status().ToString());
          return;
        }
        parts_.cache.add_payload(transfer.id, *std::move(payload), parts_.thread.current_time);
        if (position + 1 != chain.end()) {
          parts_.sender.send_message(position[1], transfer);
        } else {
          parts_.sender.send_message(chain.front(), PayloadReceipt{transfer.id});
        }
      });
}

void PayloadDistributor::handle_receipt(NodeId sender, const PayloadReceipt& receipt) {
  const auto entry = distributions_.find(receipt.id.counter);
  if (entry == distributions_.end() || receipt.id.boot != parts_.group.get_identity().boot) {
    return;
  }
  Distribution& distribution = entry->second;
  std::erase(distribution.awaited_nodes, sender);
  if (!distribution.awaited_nodes.empty()) {
    return;
  }
  distribution.receivers.push_back(parts_.group.get_identity().node);
  parts_.cache.set_holders(receipt.id, std::move(distribution.receivers));
  // The later payloads were queued behind this one, however slow the links are.
  for (auto later = std::next(entry); later != distributions_.end(); ++later) {
    later->second.deadline = parts_.thread.current_time + parts_.options.transfer_timeout;
  }
  distributions_.extract(entry).mapped().callback();
}

void PayloadDistributor::handle_tick() {
  parts_.cache.remove_expired_payloads(parts_.thread.current_time);
  const auto has_failed = [this](const Distribution& distribution) {
    return parts_.thread.current_time > distribution.deadline ||
           !std::ranges::all_of(distribution.receivers,
                                [this](NodeId node) { return can_hold_payloads(node); });
  };
  while (!distributions_.empty() && has_failed(distributions_.begin()->second)) {
    distributions_.extract(distributions_.begin()).mapped().callback();
  }
}

void PayloadDistributor::abandon_distributions() {
  for (auto& [counter, distribution] : std::exchange(distributions_, {})) {
    distribution.callback();
  }
}

}  // namespace quorate
