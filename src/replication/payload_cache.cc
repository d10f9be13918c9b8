#include "replication/payload_cache.h"

#include <algorithm>
#include <numeric>

#include "common/batch.h"
#include "replication/entry.h"
#include "replication/message_codec.h"

namespace quorate {
namespace {

// The payload of a rejected write-set stays for its next submission, which may never come.
constexpr Duration payload_lifetime = std::chrono::seconds(5);

// The views lie within the buffer that `message` was decoded from, in ascending order.
std::vector<std::string_view> list_mutations(const PeerMessage& message) {
  std::vector<std::string_view> mutations;
  if (const auto* batch = std::get_if<SubmissionBatch>(&message)) {
    for (const Submission& submission : batch->submissions) {
      mutations.push_back(submission.body.get_view());
    }
    return mutations;
  }
  const std::optional<Batch> batch =
      Batch::parse_prefix(std::get<LiveBatch>(std::get<GroupMessage>(message)).bytes);
  if (batch && batch->get_header().kind == BatchKind::data) {
    for (Decoder decoder(batch->get_payload()); !decoder.is_at_end();) {
      mutations.push_back(read_entry(decoder).mutations);
    }
  }
  return mutations;
}

}  // namespace

void PayloadCache::add_payload(PayloadId id, SharedBytes bytes, MonotonicTime current_time) {
  byte_count_ += bytes.size();
  payloads_.push_back({id, std::move(bytes), current_time});
  while (byte_count_ > options_.payload_cache_byte_count) {
    remove_oldest_payload();
  }
}

void PayloadCache::remove_oldest_payload() {
  byte_count_ -= payloads_.front().bytes.size();
  payloads_.pop_front();
}

void PayloadCache::set_holders(PayloadId id, std::vector<NodeId> holders) {
  if (const auto payload = std::ranges::find(payloads_, id, &Payload::id);
      payload != payloads_.end()) {
    payload->holders = std::move(holders);
  }
}

void PayloadCache::forget_holders() {
  for (Payload& payload : payloads_) {
    payload.holders.clear();
  }
}

void PayloadCache::remove_expired_payloads(MonotonicTime current_time) {
  while (!payloads_.empty() && current_time - payloads_.front().arrival_time > payload_lifetime) {
    remove_oldest_payload();
  }
}

const PayloadCache::Payload* PayloadCache::find_distributed_payload(std::string_view bytes) const {
  if (bytes.size() < options_.min_payload_size) {
    return nullptr;
  }
  const auto payload = std::ranges::find_if(payloads_, [&](const Payload& candidate) {
    return !candidate.holders.empty() && candidate.bytes.get_view() == bytes;
  });
  return payload == payloads_.end() ? nullptr : &*payload;
}

std::optional<PayloadCache::Deduplication> PayloadCache::deduplicate_message(
    const SharedBytes& message, std::span<const NodeId> destinations) {
  if (payloads_.empty() || message.size() < options_.min_payload_size) {
    return std::nullopt;
  }
  const PeerMessage content = decode_message(message).message;
  Deduplication result{{destinations.begin(), destinations.end()},
                       {.is_last_use = std::holds_alternative<GroupMessage>(content)}};
  std::string literal_bytes;
  const char* position = message.get_view().data();
  for (const std::string_view mutations : list_mutations(content)) {
    if (const Payload* payload = find_distributed_payload(mutations)) {
      literal_bytes.append(position, mutations.data());
      position = std::to_address(mutations.end());
      result.message.references.push_back({literal_bytes.size(), payload->id, payload->holders});
      std::erase_if(result.destinations,
                    [&](NodeId node) { return std::ranges::count(payload->holders, node) == 0; });
    }
  }
  if (result.message.references.empty()) {
    return std::nullopt;
  }
  literal_bytes.append(position, std::to_address(message.get_view().end()));
  result.message.literal_bytes = SharedBytes(std::move(literal_bytes));
  remove_payloads_after_last_use(result.message);
  return result;
}

std::optional<SharedBytes> PayloadCache::restore_message(const DeduplicatedMessage& message) {
  const std::string_view literal_bytes = message.literal_bytes.get_view();
  std::vector<std::string_view> parts;
  std::size_t offset = 0;
  for (const auto& [payload_offset, id, holders] : message.references) {
    if (payload_offset < offset || payload_offset > literal_bytes.size()) {
      throw DecodeError(fmt::format("a payload's offset={} is outside [{}, {}]", payload_offset,
                                    offset, literal_bytes.size()));
    }
    const auto payload = std::ranges::find(payloads_, id, &Payload::id);
    if (payload == payloads_.end()) {
      return std::nullopt;
    }
    payload->holders = holders;
    parts.push_back(literal_bytes.substr(offset, payload_offset - offset));
    parts.push_back(payload->bytes.get_view());
    offset = payload_offset;
  }
  parts.push_back(literal_bytes.substr(offset));
  std::string restored;
  restored.reserve(std::transform_reduce(parts.begin(), parts.end(), std::size_t{0}, std::plus(),
                                         std::ranges::size));
  for (const std::string_view part : parts) {
    restored += part;
  }
  remove_payloads_after_last_use(message);
  return SharedBytes(std::move(restored));
}

void PayloadCache::remove_payloads_after_last_use(const DeduplicatedMessage& message) {
  if (!message.is_last_use) {
    return;
  }
  for (const DeduplicatedMessage::Reference& reference : message.references) {
    if (const auto payload = std::ranges::find(payloads_, reference.id, &Payload::id);
        payload != payloads_.end()) {
      byte_count_ -= payload->bytes.size();
      payloads_.erase(payload);
    }
  }
}

}  // namespace quorate
