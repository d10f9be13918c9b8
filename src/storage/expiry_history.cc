#include "storage/expiry_history.h"

#include "common/assert.h"

namespace quorate {
namespace {

constexpr std::string_view change_key_prefix = "\xFDt";
// The snapshot and the index, in hexadecimal.
constexpr std::size_t change_key_suffix_size = 24;
// A deadline exceeds a multiple of the granularity by this fraction of what rounding has added.
// That keeps the group together, and the start time known to a millisecond.
constexpr std::int64_t rounding_divisor = 1000;
constexpr Duration max_rounding = std::chrono::seconds(10);
// Rounding leaves this much of max_rounding for the error of recover_start_time().
constexpr Duration start_time_tolerance = std::chrono::milliseconds(50);
// Follows an encoded TtlChange that has limits_rounding. No expiry time has this value.
constexpr WallTime limited_rounding_marker = WallTime::max();

std::int64_t get_granularity(Duration ttl) {
  return std::clamp<Duration>(ttl / 50, Duration(1), max_rounding).count();
}

// Never earlier than the start time that compute_deadline() was given.
WallTime recover_start_time(WallTime deadline, Duration ttl) {
  const std::int64_t granularity = get_granularity(ttl);
  const std::int64_t excess = deadline.time_since_epoch().count() % granularity;
  const std::int64_t rounding = excess * rounding_divisor;
  return deadline - ttl - Duration(rounding < granularity ? rounding + excess : 0);
}

}  // namespace

WallTime compute_deadline(WallTime start_time, Duration ttl) {
  const std::int64_t granularity = get_granularity(ttl);
  if (start_time > no_expiry - ttl - Duration(2 * granularity)) {
    return no_expiry;
  }
  const WallTime exact = std::max(start_time + ttl, WallTime{});
  const std::int64_t remainder = exact.time_since_epoch().count() % granularity;
  const std::int64_t rounding = remainder == 0 ? 0 : granularity - remainder;
  return exact + Duration(rounding + rounding / rounding_divisor);
}

WallTime compute_stored_deadline(WallTime start_time, Duration ttl) {
  const WallTime deadline = compute_deadline(start_time, ttl);
  if (deadline == no_expiry) {
    return no_expiry;
  }
  const WallTime exact = std::max(start_time + ttl, WallTime{});
  if (deadline - exact <= max_rounding - start_time_tolerance) {
    return deadline;
  }
  // Such a row follows the previous group, too late for recover_start_time() to subtract anything.
  const WallTime group_start = exact - exact.time_since_epoch() % Duration(get_granularity(ttl));
  return std::max(exact, group_start + max_rounding / rounding_divisor);
}

WallTime TtlChange::convert_deadline(WallTime deadline) const {
  if (common_deadline || deadline == no_expiry) {
    return common_deadline.value_or(no_expiry);
  }
  const WallTime start_time = recover_start_time(deadline, old_ttl);
  return limits_rounding ? compute_stored_deadline(start_time, new_ttl)
                         : compute_deadline(start_time, new_ttl);
}

std::string make_ttl_change_prefix(std::string_view row_prefix) {
  QUORATE_ASSERT(!row_prefix.empty() && row_prefix.size() <= max_ttl_prefix_size,
                 "row_prefix has {} bytes", row_prefix.size());
  return std::string(change_key_prefix).append(row_prefix);
}

std::string make_ttl_change_key(std::string_view row_prefix, SequenceNumber snapshot,
                                std::uint32_t index) {
  return fmt::format("{}{:016x}{:08x}", make_ttl_change_prefix(row_prefix), snapshot.value, index);
}

std::string encode_ttl_change(const TtlChange& change, bool is_continuation) {
  const std::string value =
      change.limits_rounding ? encode(change, limited_rounding_marker) : encode(change);
  // ExpiryHistory::load() takes the first time after that, and ignores the appended one.
  return is_continuation ? value + encode(WallTime::min()) : value;
}

void ExpiryTimeRecorder::append_expiry_time(Mutation& mutation, WallTime expiry_clock) {
  const WallTime expiry_time = std::min(expiry_clock, pause_time_);
  if (mutation.key == expiry_pause_key) {
    pause_time_ = mutation.kind == MutationKind::put ? expiry_time : no_expiry;
  }
  if (mutation.kind == MutationKind::put) {
    mutation.value = value_.assign(mutation.value).append(encode(expiry_time));
  }
}

absl::StatusOr<std::shared_ptr<const ExpiryHistory>> ExpiryHistory::load(const Snapshot& snapshot) {
  auto history = std::make_shared<ExpiryHistory>();
  const auto rows = snapshot.scan({"\xFD", "\xFE"}, ScanDirection::forward);
  while (const StoredRow* row = rows->read_next()) {
    if (!row->version.is_present()) {
      continue;
    }
    try {
      if (row->key == expiry_pause_key) {
        history->pause_time_ = decode<WallTime>(row->value);
        continue;
      }
      if (row->key.size() < change_key_prefix.size() + change_key_suffix_size) {
        throw DecodeError(fmt::format("a key has only {} bytes", row->key.size()));
      }
      CommittedChange committed{.sequence_number = row->version.sequence_number};
      Decoder decoder(row->value);
      decoder(committed.change, committed.expiry_time);
      if (committed.expiry_time == limited_rounding_marker) {
        committed.change.limits_rounding = true;
        decoder(committed.expiry_time);
      }
      std::string_view row_prefix = row->key.substr(change_key_prefix.size());
      row_prefix = row_prefix.substr(0, row_prefix.size() - change_key_suffix_size);
      history->changes_[std::string(row_prefix)].push_back(committed);
      history->last_change_ = std::max(history->last_change_, committed.sequence_number);
    } catch (const DecodeError& error) {
      return absl::DataLossError(fmt::format("the expiry history is malformed: {}", error.what()));
    }
  }
  if (absl::Status status = rows->get_status(); !status.ok()) {
    return status;
  }
  return history;
}

RowVersion ExpiryHistory::apply_changes(std::string_view key, RowVersion version) const {
  const auto next = changes_.upper_bound(key);
  if (next == changes_.begin() || !key.starts_with(std::prev(next)->first)) {
    return version;
  }
  const std::vector<CommittedChange>& changes = std::prev(next)->second;
  for (auto committed = std::ranges::upper_bound(changes, version.sequence_number, {},
                                                 &CommittedChange::sequence_number);
       committed != changes.end() && version.is_live_at(committed->expiry_time); ++committed) {
    version.expiry = committed->change.convert_deadline(version.expiry);
  }
  return version;
}

}  // namespace quorate
