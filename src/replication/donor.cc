#include "replication/donor.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/assert.h"
#include "replication/message_codec.h"
#include "transport/compression.h"

namespace quorate {
namespace {

constexpr std::uint64_t max_chunk_size = std::uint64_t{64} << 20U;

absl::StatusOr<std::string> read_exact_chunk(const Checkpoint& checkpoint,
                                             const ChunkRequest& request) {
  const std::uint64_t total_size = checkpoint.get_manifest().get_total_size();
  if (request.size > std::min(max_chunk_size, total_size) ||
      request.offset > total_size - request.size) {
    return absl::OutOfRangeError(fmt::format("offset={} size={} exceed checkpoint size {}",
                                             request.offset, request.size, total_size));
  }
  std::string bytes;
  while (bytes.size() < request.size) {
    absl::StatusOr<std::string> part =
        checkpoint.read_chunk(request.offset + bytes.size(), request.size - bytes.size());
    if (!part.ok()) {
      return part.status();
    }
    bytes = bytes.empty() ? *std::move(part) : std::move(bytes) + *part;
  }
  return bytes;
}

// After last_sequence_number, the files may still hold entries whose truncation is pending.
absl::StatusOr<SharedBytes> read_log_range(const Log& log, SequenceNumber first_sequence_number,
                                           SequenceNumber last_sequence_number,
                                           std::size_t max_byte_count) {
  absl::StatusOr<SharedBytes> bytes = log.read(first_sequence_number, max_byte_count);
  return bytes.ok() ? truncate_batches(*bytes, last_sequence_number) : bytes;
}

bool is_in_local_site(const GroupMember& group, NodeId node) {
  const View& view = group.get_log().get_latest_view();
  const ViewNode* local_node = view.find_node(group.get_identity().node);
  const ViewNode* other_node = view.find_node(node);
  return local_node != nullptr && other_node != nullptr &&
         local_node->descriptor.site == other_node->descriptor.site;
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

// Precondition: `batches` is not empty.
SequenceNumber find_last_sequence_number(const SharedBytes& batches) {
  std::string_view remaining = batches.get_view();
  while (Batch::read_declared_size(remaining) < remaining.size()) {
    remaining.remove_prefix(Batch::read_declared_size(remaining));
  }
  return parse_batches(batches.share_subview(remaining)).at(0).get_last_position().sequence_number;
}

}  // namespace

bool Donor::is_verified_in(Epoch epoch) const {
  return parts_.group.is_verified() && parts_.group.get_promised_epoch() == epoch;
}

bool Donor::should_compress_for(NodeId joiner) const {
  return parts_.network.get_message_version(joiner) >= compressed_message_version &&
         !is_in_local_site(parts_.group, joiner);
}

void Donor::send_batches(NodeId joiner, const FetchRequest& request, SharedBytes batches) {
  QUORATE_ASSERT(batches.empty() || is_verified_in(request.epoch),
                 "the log is donated from sequence_number={}, but is not verified in epoch={}",
                 request.first_sequence_number, request.epoch);
  parts_.counters.donated_byte_count += batches.size();
  const std::uint32_t message_version = parts_.network.get_message_version(joiner);
  if (!batches.empty() && message_version >= fetch_notice_message_version) {
    parts_.sender.send_message(joiner, FetchNotice{request, find_last_sequence_number(batches)});
  }
  const auto pin = pins_.find(joiner);
  // The stream to a joiner has nothing that it could use before these batches.
  const Channel channel =
      pin != pins_.end() && pin->second.priority.is_urgent() ? Channel::stream : Channel::transfer;
  const auto send_reply = [this, joiner, channel](SharedBytes bytes) {
    parts_.network.send({&joiner, 1}, channel, std::move(bytes));
  };
  SharedBytes bytes = encode_message(parts_.group.get_identity().boot,
                                     FetchReply{.request = request, .batches = std::move(batches)});
  // Compressing a whole chunk on the network's thread would delay commits.
  // The background thread also works on the disk, and a donor with a stalled disk must still be
  // able to supply the entries that it has in memory.
  if (bytes.size() < min_compressed_message_size || !should_compress_for(joiner) ||
      parts_.group.is_disk_stalled()) {
    send_reply(std::move(bytes));
  } else {
    parts_.thread.run_async(
        parts_.background_executor, [bytes] { return compress_message(bytes); }, send_reply);
  }
}

void Donor::handle_request(NodeId joiner, const FetchRequest& request) {
  const GroupMember& group = parts_.group;
  const SequenceNumber first_sequence_number = request.first_sequence_number;
  const SequenceNumber last_sequence_number = group.get_durable_sequence_number();
  if (!is_verified_in(request.epoch) || first_sequence_number > last_sequence_number) {
    send_batches(joiner, request, {});
    return;
  }
  if (first_sequence_number <= group.get_log().get_base_position().sequence_number) {
    parts_.sender.send_message(joiner, FetchReply{.request = request, .is_refused = true});
    return;
  }
  Pin& pin = pins_[joiner];
  pin.fetch_sequence_numbers.push_back(first_sequence_number);
  if (pin.fetch_sequence_numbers.size() > max_outstanding_fetch_count) {
    pin.fetch_sequence_numbers.pop_front();
  }
  if (!pin.is_creating_checkpoint && parts_.thread.current_time >= pin.checkpoint_deadline) {
    pin.first_sequence_number = std::ranges::min(pin.fetch_sequence_numbers);
    release_checkpoint(pin);
  } else {
    pin.first_sequence_number = std::min(pin.first_sequence_number, first_sequence_number);
  }
  pin.priority.record_fetch(first_sequence_number, last_sequence_number,
                            parts_.thread.current_time);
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
      [=, &log = parts_.log] {
        return read_log_range(log, first_sequence_number, last_sequence_number, max_byte_count);
      },
      [this, joiner, request](absl::StatusOr<SharedBytes> bytes) {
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

void Donor::handle_request(NodeId joiner, const ManifestRequest& request,
                           SequenceNumber applied_sequence_number) {
  if (applied_sequence_number <= request.after_sequence_number) {
    parts_.sender.send_message(joiner, ManifestReply{});
    return;
  }
  Pin& pin = pins_[joiner];
  record_checkpoint_request(pin);
  if (pin.is_creating_checkpoint) {
    return;
  }
  if (pin.checkpoint) {
    // A restarted joiner resumes the checkpoint that it was receiving.
    const CheckpointManifest& manifest = pin.checkpoint->get_manifest();
    if (!pin.has_failed_read &&
        manifest.state.position.sequence_number > request.after_sequence_number &&
        parts_.group.get_log().contains(manifest.state.position)) {
      parts_.sender.send_message(joiner, ManifestReply{manifest});
      return;
    }
    release_checkpoint(pin);
  }
  pin.is_creating_checkpoint = true;
  pin.fetch_sequence_numbers.clear();
  pin.first_sequence_number = applied_sequence_number + 1;
  parts_.thread.run_async(
      parts_.background_executor,
      [&storage = parts_.storage] { return storage.create_checkpoint(); },
      [this, joiner](absl::StatusOr<std::shared_ptr<Checkpoint>> checkpoint) {
        Pin& pin = pins_.at(joiner);
        QUORATE_ASSERT(pin.is_creating_checkpoint && !pin.checkpoint,
                       "two checkpoints were created for joiner={}",
                       parts_.group.get_node_name(joiner));
        pin.is_creating_checkpoint = false;
        record_checkpoint_request(pin);
        if (!checkpoint.ok()) {
          spdlog::warn("cannot create a checkpoint: joiner={} error=\"{}\"",
                       parts_.group.get_node_name(joiner), checkpoint.status().ToString());
          parts_.sender.send_message(joiner, ManifestReply{});
          return;
        }
        pin.checkpoint = *std::move(checkpoint);
        pin.has_failed_read = false;
        parts_.sender.send_message(joiner, ManifestReply{pin.checkpoint->get_manifest()});
      });
}

Donor::Pin* Donor::find_pin(NodeId joiner, std::uint64_t checkpoint_id) {
  const auto pin = pins_.find(joiner);
  return pin != pins_.end() && pin->second.checkpoint &&
                 pin->second.checkpoint->get_manifest().checkpoint_id == checkpoint_id
             ? &pin->second
             : nullptr;
}

void Donor::handle_request(NodeId joiner, const ChunkRequest& request) {
  Pin* pin = find_pin(joiner, request.checkpoint_id);
  if (pin != nullptr) {
    record_checkpoint_request(*pin);
  }
  if (request.size == 0) {
    return;
  }
  if (pin == nullptr) {
    parts_.sender.send_message(joiner, ChunkReply{.request = request});
    return;
  }
  const std::uint64_t window_size =
      ChunkRequest::window_chunk_count *
      std::max<std::uint64_t>(request.size, parts_.options.transfer_chunk_size);
  parts_.thread.run_async(
      parts_.background_executor,
      [request, window_size, checkpoint = pin->checkpoint, boot = parts_.group.get_identity().boot,
       should_compress = should_compress_for(joiner)]() -> absl::StatusOr<SharedBytes> {
        absl::StatusOr<std::string> chunk = read_exact_chunk(*checkpoint, request);
        if (!chunk.ok()) {
          return chunk.status();
        }
        if (request.offset > window_size) {
          checkpoint->release_prefix(request.offset - window_size);
        }
        SharedBytes reply =
            encode_message(boot, ChunkReply{request, SharedBytes(*std::move(chunk))});
        return should_compress ? compress_message(std::move(reply)) : reply;
      },
      [this, joiner, request](absl::StatusOr<SharedBytes> bytes) {
        if (!bytes.ok()) {
          if (Pin* pin = find_pin(joiner, request.checkpoint_id);
              pin != nullptr && !std::exchange(pin->has_failed_read, true)) {
            spdlog::warn("cannot donate a checkpoint: joiner={} error=\"{}\"",
                         parts_.group.get_node_name(joiner), bytes.status().ToString());
          }
          parts_.sender.send_message(joiner, ChunkReply{.request = request});
          return;
        }
        parts_.counters.donated_byte_count += request.size;
        parts_.network.send({&joiner, 1}, Channel::transfer, *std::move(bytes));
      });
}

// A joiner repeats a request within transfer_timeout.
void Donor::record_checkpoint_request(Pin& pin) const {
  pin.last_request_time = parts_.thread.current_time;
  pin.checkpoint_deadline = pin.last_request_time + 2 * parts_.options.transfer_timeout;
}

void Donor::release_checkpoint(Pin& pin) {
  if (pin.checkpoint) {
    // Destroying a checkpoint deletes files.
    parts_.background_executor.post([checkpoint = std::move(pin.checkpoint)] {});
  }
}

std::optional<SequenceNumber> Donor::update_pins() {
  std::optional<SequenceNumber> pinned_sequence_number;
  for (auto entry = pins_.begin(); entry != pins_.end();) {
    Pin& pin = entry->second;
    // Only a nearly full disk evicts a pinned range, and the checkpoint is what fills it.
    const bool has_lost_range =
        pin.checkpoint && pin.checkpoint->get_manifest().state.position.sequence_number <
                              parts_.group.get_log().get_base_position().sequence_number;
    if (has_lost_range) {
      spdlog::warn("ending a snapshot transfer, because the log after it is evicted: joiner={}",
                   parts_.group.get_node_name(entry->first));
    }
    if (has_lost_range ||
        (!pin.is_creating_checkpoint &&
         parts_.thread.current_time - pin.last_request_time > parts_.options.pin_timeout)) {
      release_checkpoint(pin);
      entry = pins_.erase(entry);
    } else {
      pinned_sequence_number = std::min(pinned_sequence_number.value_or(pin.first_sequence_number),
                                        pin.first_sequence_number);
      ++entry;
    }
  }
  return pinned_sequence_number;
}

}  // namespace quorate
