#include "replication/transfer/checkpoint_donor.h"

#include <algorithm>

#include "replication/message_codec.h"
#include "transport/compression.h"

namespace quorate {

SequenceNumber find_last_sequence_number(const SharedBytes& batches) {
  std::string_view remaining = batches.get_view();
  while (Batch::read_declared_size(remaining) < remaining.size()) {
    remaining.remove_prefix(Batch::read_declared_size(remaining));
  }
  return parse_batches(batches.share_subview(remaining)).at(0).get_last_position().sequence_number;
}

// Encoding and compressing a large reply on the protocol thread would delay commits.
void CheckpointDonor::send_reply(NodeId joiner, Channel channel, bool should_compress,
                                 PeerMessage reply, std::size_t donated_size) {
  parts_.thread.run_async(
      parts_.compression_executor,
      [should_compress, boot = parts_.group.get_identity().boot,
       reply = std::move(reply)]() mutable {
        SharedBytes bytes = encode_message(boot, std::move(reply));
        return should_compress ? compress_message(std::move(bytes)) : bytes;
      },
      [=, this](SharedBytes bytes) {
        parts_.counters.donated_byte_count += donated_size;
        parts_.network.send({&joiner, 1}, channel, std::move(bytes));
      });
}

void CheckpointDonor::handle_request(NodeId joiner, const ManifestRequest& request,
                                     SequenceNumber applied_sequence_number) {
  if (applied_sequence_number <= request.after_sequence_number) {
    parts_.sender.send_message(joiner, ManifestReply{});
    return;
  }
  const SnapshotBase& base = request.base;
  const bool has_base = base.sequence_number <= applied_sequence_number &&
                        find_epoch_opening(parts_.group.get_log().get_stable_view().epoch_history,
                                           base.sequence_number) == base.epoch_opening;
  parts_.leases.open_lease(
      {joiner}, {request.after_sequence_number, has_base ? base.sequence_number : SequenceNumber{}},
      [this, joiner](const absl::StatusOr<const CheckpointManifest*>& manifest) {
        parts_.sender.send_message(joiner,
                                   manifest.ok() ? ManifestReply{**manifest} : ManifestReply{});
      });
}

void CheckpointDonor::handle_request(NodeId joiner, const ChunkRequest& request) {
  if (request.size == 0 && request.offset == ChunkRequest::release_offset) {
    parts_.leases.cancel_lease(joiner, request.checkpoint_id);
    return;
  }
  const std::uint64_t window_size =
      ChunkRequest::window_chunk_count *
      std::max<std::uint64_t>(request.size, parts_.options.transfer_chunk_size);
  const std::uint64_t stored_size = request.offset - std::min(request.offset, window_size);
  parts_.leases.read_chunk(
      {joiner}, {request.checkpoint_id, request.offset, request.size, stored_size},
      [=, this, should_compress = should_compress_for(joiner)](absl::StatusOr<std::string> chunk) {
        const SharedBytes bytes = chunk.ok() ? SharedBytes(*std::move(chunk)) : SharedBytes();
        send_reply(joiner, Channel::transfer, should_compress, ChunkReply{request, bytes},
                   bytes.size());
      });
}

void CheckpointDonor::handle_request(NodeId joiner, const CheckpointChecksumRequest& request) {
  const auto checksum = parts_.leases.read_checksum(joiner, request.checkpoint_id);
  parts_.sender.send_message(joiner, CheckpointChecksumReply{request.checkpoint_id, !checksum.ok(),
                                                             checksum.value_or(std::nullopt)});
}

}  // namespace quorate
