#include "locking/lock_messages.h"

#include <algorithm>

#include "certification/write_set.h"
#include "common/codec.h"

namespace quorate {
namespace {

// These differ from every format version with which a read-set starts.
constexpr char claim_tag = 'L';
constexpr char extended_claim_tag = 'M';
constexpr char named_claim_tag = 'N';
constexpr std::uint8_t stored_lock_format_version = 1;

// Each tag adds fields to those of the previous one.
void transfer_claim(auto& archive, char tag, auto& claim) {
  archive(claim);
  if (tag >= extended_claim_tag) {
    archive(claim.staged_keys, claim.referenced_rows);
  }
  if (tag >= named_claim_tag) {
    archive(claim.required_epochs, claim.offered_transfers, claim.received_transfers,
            claim.unchanged_rows);
  }
}

void validate_request(const LockRequest& request) {
  if (request.kind > LockKind::cached || request.mode > LockMode::access_exclusive) {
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
  const bool has_names = !claim.required_epochs.empty() || !claim.offered_transfers.empty() ||
                         !claim.received_transfers.empty() || claim.unchanged_rows;
  const char tag = has_names                                             ? named_claim_tag
                   : claim.staged_keys || !claim.referenced_rows.empty() ? extended_claim_tag
                                                                         : claim_tag;
  std::string encoded(1, tag);
  Encoder encoder(encoded);
  transfer_claim(encoder, tag, claim);
  read_set.insert(0, encoded);
}

LockClaim detach_lock_claim(std::string_view& read_set) {
  LockClaim claim;
  if (!read_set.empty() && read_set.front() >= claim_tag && read_set.front() <= named_claim_tag) {
    Decoder decoder(read_set.substr(1));
    transfer_claim(decoder, read_set.front(), claim);
    read_set = decoder.get_remaining();
    if (claim.unchanged_rows) {
      validate_request(*claim.unchanged_rows);
    }
  }
  return claim;
}

std::optional<std::string_view> find_reference(
    const LockClaim& claim, std::string_view read_set,
    absl::FunctionRef<bool(std::string_view)> is_selected) {
  if (const auto key = std::ranges::find_if(claim.referenced_rows, is_selected);
      key != claim.referenced_rows.end()) {
    return *key;
  }
  Decoder reads(read_set);
  for (decode_read_set_header(reads); !reads.is_at_end();) {
    if (const CertifiedRead read = decode_read(reads);
        read.kind == ReadKind::existence && is_selected(read.key)) {
      return read.key;
    }
  }
  return std::nullopt;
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

bool accepts_early_grant(std::string_view payload) try {
  // Decoding a large request twice would delay the protocol thread.
  constexpr std::size_t max_payload_size = std::size_t{16} << 10U;
  if (!payload.starts_with(lock_command_prefix) || payload.size() > max_payload_size) {
    return false;
  }
  const LockCommand command = decode_lock_command(payload);
  const auto* acquisition = std::get_if<LockAcquisition>(&command);
  return acquisition != nullptr && !acquisition->read_set.empty();
} catch (const DecodeError&) {
  return false;
}

std::string encode_lock_report(const LockReport& report) {
  std::string payload(lock_report_prefix);
  Encoder encoder(payload);
  encoder(report);
  // A report without any epoch or front_ids has the format of cluster version 5.
  if (!report.front_ids.empty() || std::ranges::any_of(report.events, [](const LockEvent& event) {
        return event.request && event.request->epoch;
      })) {
    for (const LockEvent& event : report.events) {
      if (event.request) {
        encoder(event.request->epoch);
      }
    }
  }
  if (!report.front_ids.empty()) {
    encoder(report.front_ids);
  }
  return payload;
}

LockReport decode_lock_report(std::string_view payload) {
  Decoder decoder(payload.substr(lock_report_prefix.size()));
  LockReport report;
  decoder(report);
  const bool has_epochs = !decoder.is_at_end();
  for (LockEvent& event : report.events) {
    if (event.request) {
      validate_request(*event.request);
      if (has_epochs) {
        decoder(event.request->epoch);
      }
    }
  }
  if (!decoder.is_at_end()) {
    decoder(report.front_ids);
  }
  decoder.require_end();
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
