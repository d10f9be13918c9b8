#include "replication/transfer/donor.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/assert.h"

namespace quorate {
namespace {

// After last_sequence_number, the files may still hold entries whose truncation is pending.
absl::StatusOr<SharedBytes> read_log_range(const Log& log, SequenceNumber first_sequence_number,
                                           SequenceNumber last_sequence_number,
                                           std::size_t max_byte_count) {
  absl::StatusOr<SharedBytes> bytes = log.read(first_sequence_number, max_byte_count);
  return bytes.ok() ? truncate_batches(*bytes, last_sequence_number) : bytes;
}

// A joiner learns where its next range starts only from the notice of the previous one, so it gets
// one reply per round trip.
std::size_t choose_fetch_size(const ReplicaOptions& options, Duration round_trip_time) {
  // By default, this stays below max_compressed_message_size.
  const std::size_t max_size = options.transfer_chunk_size * 15 / 8;
  const double size =
      static_cast<double>(options.transfer_bytes_per_second) * to_seconds(round_trip_time);
  return std::clamp(static_cast<std::size_t>(size), options.transfer_chunk_size, max_size);
}

}  // namespace

bool Donor::is_verified_in(Epoch epoch) const {
  return parts_.group.is_verified() && parts_.group.get_promised_epoch() == epoch;
}

void Donor::send_batches(NodeId joiner, const FetchRequest& request, SharedBytes batches) {
  QUORATE_ASSERT(batches.empty() || is_verified_in(request.epoch),
                 "the log is donated from sequence_number={}, but is not verified in epoch={}",
                 request.first_sequence_number, request.epoch);
  if (!batches.empty()) {
    parts_.sender.send_message(joiner, FetchNotice{request, find_last_sequence_number(batches)});
  }
  const std::size_t size = batches.size();
  const bool should_compress = checkpoints_.should_compress_for(joiner);
  // A synced node's clients wait for the reply, and the stream has nothing that it could use first.
  bool is_urgent = parts_.group.get_peers().at(joiner).get_status().service.is_synced;
  if (const auto pin = pins_.find(joiner);
      pin != pins_.end() && !parts_.group.is_in_local_site(joiner)) {
    CatchUpPriority& priority = pin->second.priority;
    priority.record_reply(size, parts_.counters.appended_byte_count, parts_.thread.current_time);
    is_urgent |= priority.is_urgent();
  }
  parts_.budget.add_donation(joiner, [=, this, batches = std::move(batches)] {
    checkpoints_.send_reply(joiner, is_urgent ? Channel::stream : Channel::transfer,
                            should_compress, FetchReply{.request = request, .batches = batches},
                            size);
    return size;
  });
}

void Donor::handle_request(NodeId joiner, const BoundedFetchRequest& bounded_request) {
  const GroupMember& group = parts_.group;
  const FetchRequest& request = bounded_request.request;
  const SequenceNumber first_sequence_number = request.first_sequence_number;
  const SequenceNumber last_sequence_number =
      std::min(group.get_durable_sequence_number(), bounded_request.last_sequence_number);
  if (!is_verified_in(request.epoch) || first_sequence_number > last_sequence_number) {
    send_batches(joiner, request, {});
    return;
  }
  if (first_sequence_number <= group.get_log().get_base_position().sequence_number) {
    parts_.sender.send_message(joiner, FetchReply{.request = request, .is_refused = true});
    return;
  }
  Pin& pin = pins_[joiner];
  pin.fetches.push_back(std::make_shared<const FetchRequest>(request));
  if (pin.fetches.size() > max_outstanding_fetch_count) {
    pin.fetches.pop_front();
  }
  pin.last_request_time = parts_.thread.current_time;

  const Duration round_trip_time = parts_.group.get_peers().at(joiner).get_round_trip_time();
  const std::size_t max_byte_count =
      pin.fetch_size.record_fetch(choose_fetch_size(parts_.options, round_trip_time),
                                  round_trip_time, parts_.thread.current_time);
  std::string cached_bytes;
  for (const Batch& batch :
       parts_.cache.read(first_sequence_number, last_sequence_number, max_byte_count)) {
    cached_bytes += batch.get_bytes().get_view();
  }
  if (!cached_bytes.empty()) {
    send_batches(joiner, request, SharedBytes(std::move(cached_bytes)));
    return;
  }
  parts_.thread.run_async(
      parts_.background_executor,
      [=, &log = parts_.log, fetch = std::weak_ptr(pin.fetches.back())] {
        return fetch.expired() ? absl::CancelledError()
                               : read_log_range(log, first_sequence_number, last_sequence_number,
                                                max_byte_count);
      },
      [this, joiner, request](absl::StatusOr<SharedBytes> bytes) {
        if (absl::IsCancelled(bytes.status())) {
          return;
        }
        // A log stays verified until the next promise, so what was read in between is that epoch's.
        if (!is_verified_in(request.epoch) || absl::IsAborted(bytes.status())) {
          send_batches(joiner, request, {});
        } else if (bytes.ok()) {
          send_batches(joiner, request, *std::move(bytes));
        } else if (absl::IsDataLoss(bytes.status()) &&
                   request.first_sequence_number >
                       parts_.storage.get_applied_state().position.sequence_number) {
          // No snapshot can replace these entries, and as sequencer this node would wait for ever
          // for others to hold them. The next start repairs the log under a new incarnation.
          parts_.thread.stop_replica(bytes.status());
        } else {
          spdlog::warn("cannot donate the log: joiner={} error=\"{}\"",
                       parts_.group.get_node_name(joiner), bytes.status().ToString());
          parts_.sender.send_message(joiner, FetchReply{.request = request, .is_refused = true});
        }
      });
}

std::optional<SequenceNumber> Donor::update_pins() {
  std::erase_if(pins_, [&](const auto& entry) {
    return parts_.thread.current_time - entry.second.last_request_time > parts_.options.pin_timeout;
  });
  std::optional<SequenceNumber> pinned_sequence_number;
  for (auto& [joiner, pin] : pins_) {
    if (parts_.group.get_peers().at(joiner).get_status().service.is_synced) {
      pin.priority.finish_catch_up();
    }
    for (const auto& fetch : pin.fetches) {
      lower_pin(pinned_sequence_number, fetch->first_sequence_number);
    }
  }
  return pinned_sequence_number;
}

}  // namespace quorate
