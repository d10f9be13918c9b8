// Decodes a peer's message and everything nested in it. Malformed input must raise DecodeError,
// and valid input must survive a round trip. Peers are authenticated and assumed to follow the
// protocol, so well-formed messages with false contents are out of scope.

#include "common/assert.h"
#include "common/codec.h"
#include "replication/batch_cache.h"
#include "replication/message_codec.h"
#include "replication/ordering/batch_replay.h"
#include "support/memory_storage.h"

namespace quorate {
namespace {

// The fuzzer cannot produce checksums, so the bytes are also tried as a batch's payload.
void decode_batches(const SharedBytes& bytes) {
  if (bytes.size() > Batch::header_size) {
    const std::string_view view = bytes.get_view();
    const Batch batch({.kind = view[13] == 1 ? BatchKind::view : BatchKind::data,
                       .epoch = Epoch{1},
                       .first_sequence_number = SequenceNumber{1},
                       .entry_count = std::max<std::uint8_t>(1, view[30])},
                      view.substr(Batch::header_size));
    MarkerHandler handle_marker;
    apply_batches({&batch, 1}, {}, BootId{1}, *make_memory_storage(), handle_marker).IgnoreError();
  }
  (void)parse_batches(bytes);
}

void certify_submissions(const SubmissionBatch& batch) {
  ConflictIndex index(SequenceNumber{}, std::size_t{1} << 16U);
  SequenceNumber sequence_number;
  for (const Submission& submission : batch.submissions) {
    const std::string_view mutations = submission.body.get_view();
    if (index.certify(submission.read_set.get_view(), mutations, {}).kind == VerdictKind::commit) {
      sequence_number = sequence_number + 1;
      index.record(mutations, sequence_number);
    }
  }
}

void decode_nested_contents(const PeerMessage& message) {
  if (const auto* group_message = std::get_if<GroupMessage>(&message)) {
    if (const auto* live_batch = std::get_if<LiveBatch>(group_message)) {
      decode_batches(live_batch->bytes);
    }
  } else if (const auto* fetch_reply = std::get_if<FetchReply>(&message)) {
    decode_batches(fetch_reply->batches);
  } else if (const auto* submissions = std::get_if<SubmissionBatch>(&message)) {
    certify_submissions(*submissions);
  } else if (const auto* reply = std::get_if<ManifestReply>(&message); reply && reply->manifest) {
    (void)decode_applied_view(reply->manifest->state);
  }
}

// Returns false if the message is rejected.
bool check_message(const SharedBytes& bytes) {
  try {
    const Envelope envelope = decode_message(bytes);
    const std::string canonical_bytes = encode(envelope);
    QUORATE_ASSERT(encode(decode<Envelope>(canonical_bytes)) == canonical_bytes,
                   "a message of {} bytes changes in a round trip", bytes.size());
    decode_nested_contents(envelope.message);
    return true;
  } catch (const DecodeError&) {
    return false;
  }
}

}  // namespace
}  // namespace quorate

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  quorate::check_message(quorate::SharedBytes(std::string(data, data + size)));
  return 0;
}
