#include "locking/lock_messages.h"

#include <algorithm>

#include "common/codec.h"

namespace quorate {
namespace {

// Both differ from every format version with which a read-set starts.
constexpr char claim_tag = 'L';
constexpr char extended_claim_tag = 'M';
constexpr std::uint8_t stored_lock_format_version = 1;

void validate_request(const LockRequest& request) {
  if (request.kind > LockKind::shared_retry || request.mode > LockMode::access_exclusive) {
    throw DecodeError(fmt::format("lock request has kind={} and mode={}",
                                  static_cast<int>(request.kind), static_cast<int>(request.mode)));
  }
  if (request.lifetime < Duration::zero() || request.lifetime > std::chrono::hours(1)) {
    throw DecodeError(fmt::format("lock request has lifetime={} us", request.lifetime.count()));
  }
  const auto is_empty = [](const KeyInterval& interval) { return interval.begin >= interval.end; };
  if (request.intervals.empty() || std::ranges::any_of(request.intervals, is_empty)) {
    throw DecodeError("lock request has no interval, or an empty one");
  }
  if (const std::vector<LockMode>& modes = request.interval_modes;
      !modes.empty() &&
      (modes.size() != request.intervals.size() || std::ranges::max(modes) != request.mode)) {
    throw DecodeError(fmt::format("lock request has {} modes up to {} for {} intervals in mode={}",
                                  modes.size(), static_cast<int>(std::ranges::max(modes)),
                                  request.intervals.size(), static_cast<int>(request.mode)));
  }
}

}  // namespace

void attach_lock_claim(std::string& read_set, const LockClaim& claim) {
  const bool is_extended = claim.staged_keys || !claim.referenced_rows.empty();
  read_set.insert(
      0, is_extended ? extended_claim_tag + encode(claim, claim.staged_keys, claim.referenced_rows)
                     : claim_tag + encode(claim));
}

LockClaim detach_lock_claim(std::string_view& read_set) {
  LockClaim claim;
  if (read_set.starts_with(claim_tag) || read_set.starts_with(extended_claim_tag)) {
    Decoder decoder(read_set.substr(1));
    decoder(claim);
    if (read_set.starts_with(extended_claim_tag)) {
      decoder(claim.staged_keys, claim.referenced_rows);
    }
    read_set = decoder.get_remaining();
  }
  return claim;
}

LockCommand decode_lock_command(std::string_view payload) {
  auto command = decode<LockCommand>(payload.substr(lock_command_prefix.size()));
  if (const auto* acquisition = std::get_if<LockAcquisition>(&command)) {
    validate_request(acquisition->request);
    if (acquisition->policy == LockWaitPolicy::skip_locked &&
        !acquisition->request.interval_modes.empty()) {
      throw DecodeError("lock request with policy=skip_locked has interval_modes");
    }
    if (acquisition->group_size == 0 ||
        acquisition->request.intervals.size() % acquisition->group_size != 0) {
      throw DecodeError(fmt::format("lock request has group_size={} and {} intervals",
                                    acquisition->group_size,
                                    acquisition->request.intervals.size()));
    }
  }
  return command;
}

LockReport decode_lock_report(std::string_view payload) {
  auto report = decode<LockReport>(payload.substr(lock_report_prefix.size()));
  for (const LockEvent& event : report.events) {
    if (event.request) {
      validate_request(*event.request);
    }
  }
  return report;
}

std::string encode_stored_lock(const LockRequest& request) {
  return encode(stored_lock_format_version, request);
}

LockRequest decode_stored_lock(std::string_view value) {
  Decoder decoder(value);
  if (const std::uint64_t version = decoder.read_varint(); version != stored_lock_format_version) {
    throw DecodeError(fmt::format("stored lock has format version {}, expected {}", version,
                                  stored_lock_format_version));
  }
  auto request = decode<LockRequest>(decoder.get_remaining());
  validate_request(request);
  return request;
}

}  // namespace quorate
