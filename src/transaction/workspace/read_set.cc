#include "transaction/workspace/read_set.h"

#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "storage/expiry_history.h"
#include "storage/key_hash.h"
#include "transaction/errors.h"
#include "transaction/limits.h"
#include "transaction/schema_keys.h"

namespace quorate {
namespace {

constexpr std::size_t initial_capacity = 256;
// Below this size, a duplicate is found by a linear search.
constexpr std::size_t linear_search_size = 512;
// Above it, only recent duplicates are, such as the probes of a join to a small table.
constexpr std::size_t recent_read_count = 4096;

// Returns equivalent or wider reads of at most half of max_read_set_size.
std::string compact_reads(std::string_view reads, const auto& is_redundant) {
  std::vector<KeyInterval> observed;
  std::vector<KeyInterval> referenced;
  for (Decoder decoder(reads); !decoder.is_at_end();) {
    if (const CertifiedRead read = decode_read(decoder); !is_redundant(read)) {
      (read.kind == ReadKind::existence ? referenced : observed)
          .push_back(KeyInterval::from_read(read));
    }
  }
  // A widened reference conflicts with updates too, so references may take most of the room.
  std::string compacted;
  KeyIntervalSet(std::move(referenced), 3 * max_read_set_size / 8)
      .append_reads(compacted, ReadKind::existence);
  KeyIntervalSet(std::move(observed), max_read_set_size / 2 - compacted.size())
      .append_reads(compacted, ReadKind::key);
  return compacted;
}

// The keys of one statement mostly differ in their size or last byte.
std::uint64_t get_filter_bit(std::string_view key) {
  const std::size_t last_byte = key.empty() ? 0 : static_cast<unsigned char>(key.back());
  return std::uint64_t{1} << ((11 * key.size() + last_byte) % 61);
}

// Each statement repeats its reads of the catalog, whose keys mostly differ in their last byte.
bool contains_read(std::string_view reads, const CertifiedRead& read) {
  for (Decoder decoder(reads); !decoder.is_at_end();) {
    if (const CertifiedRead other = decode_read(decoder);
        other.key.size() == read.key.size() &&
        (read.key.empty() || other.key.back() == read.key.back()) && other == read) {
      return true;
    }
  }
  return false;
}

// No stored key is longer than max_key_size, so longer bounds are shortened without narrowing.
CertifiedRead shorten_bounds(CertifiedRead read) {
  read.key = read.key.substr(0, max_key_size + 1);
  read.range_end = read.range_end.substr(0, max_key_size + 1);
  return read;
}

}  // namespace

std::uint32_t& ReadSet::locate_recent_read(std::string_view key) {
  recent_read_offsets_.resize(recent_read_count);
  return recent_read_offsets_[KeyHash(key).get_index(recent_read_count)];
}

void ReadSet::invalidate_offsets() {
  ++generation_;
  last_read_offset_ = std::string::npos;
  recent_read_offsets_.clear();
}

void ReadSet::add(const CertifiedRead& read) {
  if (read.kind == ReadKind::range && read.key >= read.range_end) {
    return;
  }
  if (trace_ != nullptr) {
    trace_->record_access(access_kind_, read);
  }
  if (copy_ != nullptr) [[unlikely]] {
    copy_->add(read);
  }
  if (reads_.empty()) {
    reads_.reserve(initial_capacity);
  }
  if (reads_.size() < linear_search_size) {
    const std::uint64_t bit = get_filter_bit(read.key);
    const bool may_be_recorded = (std::exchange(key_filter_, key_filter_ | bit) & bit) != 0;
    if (may_be_recorded && contains_read(reads_, read)) {
      return;
    }
  } else {
    std::uint32_t& offset = locate_recent_read(read.key);
    if (offset != 0) {
      Decoder decoder(std::string_view(reads_).substr(offset));
      if (decode_read(decoder) == read) {
        return;
      }
    }
    offset = static_cast<std::uint32_t>(reads_.size());
  }
  last_read_offset_ = reads_.size();
  append_read(reads_, shorten_bounds(read));
  if (reads_.size() > max_read_set_size) {
    invalidate_offsets();
    // The write that covers a reference now may still be rolled back.
    reads_ = compact_reads(reads_, [this](const CertifiedRead& earlier) {
      try {
        return earlier.kind != ReadKind::existence && is_covered_by_write(earlier);
      } catch (const StorageReadError&) {
        // A cursor's destructor adds reads. The commit reports the damage.
        return false;
      }
    });
  }
}

void ReadSet::add_all(const ReadSet& other) {
  const absl::Cleanup restore_trace = [this, trace = std::exchange(trace_, nullptr)] {
    trace_ = trace;
  };
  other.visit_recorded_reads([this](const CertifiedRead& read) { add(read); });
  add_expiry(other.get_earliest_expiry());
  add_version(other.latest_version_);
}

WallTime ReadSet::compute_write_expiry() const {
  std::vector<KeyInterval> discards;
  writes_.visit_discards([&discards](const Mutation& discard) {
    discards.push_back({std::string(discard.key), std::string(discard.value)});
  });
  const KeyIntervalSet discarded_keys(std::move(discards));
  WallTime earliest = no_expiry;
  for (auto reader = writes_.get_index().read_entries(); const auto entry = reader.read_next();) {
    if (entry->latest_write != nullptr && entry->get_mutation().kind == MutationKind::put &&
        !discarded_keys.contains(entry->key)) {
      earliest = std::min(earliest, entry->get_mutation().expiry);
    }
  }
  // An earlier deadline is that of a row which may expire before the commit.
  return std::max(earliest, write_expiry_);
}

void ReadSet::fix_write_expiry() {
  if (std::exchange(has_undone_write_, false)) {
    write_expiry_ = compute_write_expiry();
  }
}

void ReadSet::append_untraced_reads(std::string& read_set) const {
  for (Decoder decoder{std::string_view(reads_)}; !decoder.is_at_end();) {
    if (const CertifiedRead read = decode_read(decoder); !is_row_key(read.key)) {
      append_read(read_set, read);
    }
  }
}

void ReadSet::drop_last_read(std::string_view key) {
  if (last_read_offset_ == std::string::npos) {
    return;
  }
  Decoder decoder(std::string_view(reads_).substr(last_read_offset_));
  if (const CertifiedRead read = decode_read(decoder);
      read.kind != ReadKind::range && read.key == key) {
    if (!recent_read_offsets_.empty()) {
      locate_recent_read(key) = 0;
    }
    reads_.resize(std::exchange(last_read_offset_, std::string::npos));
  }
}

void ReadSet::remove_key(std::string_view key) {
  remove_reads(
      [key](const CertifiedRead& read) { return read.kind != ReadKind::range && read.key == key; });
}

// A merged range may reach from rows into the expiry history, which is their only successor.
void ReadSet::remove_rows() {
  remove_reads([](const CertifiedRead& read) {
    return is_row_key(read.key) && (read.kind != ReadKind::range ||
                                    read.range_end <= std::string_view(&expiry_history_prefix, 1));
  });
  earliest_expiry_ = no_expiry;
}

void ReadSet::remove_reads(absl::FunctionRef<bool(const CertifiedRead&)> is_removed) {
  std::string remaining_reads;
  for (Decoder decoder{std::string_view(reads_)}; !decoder.is_at_end();) {
    if (const CertifiedRead read = decode_read(decoder); !is_removed(read)) {
      append_read(remaining_reads, read);
    }
  }
  // Otherwise the positions stay valid, so a statement can still be discarded.
  if (remaining_reads.size() != reads_.size()) {
    invalidate_offsets();
    reads_ = std::move(remaining_reads);
  }
}

void ReadSet::clear() {
  reads_.clear();
  invalidate_offsets();
  clear_expiries();
  latest_version_ = {};
}

void ReadSet::discard_after(ReadSetPosition position) {
  if (!is_position_valid(position)) {
    return;
  }
  const std::string removed = reads_.substr(position.offset);
  reads_.resize(position.offset);
  last_read_offset_ = std::string::npos;
  recent_read_offsets_.clear();
  for (Decoder decoder{std::string_view(removed)}; !decoder.is_at_end();) {
    // A session remembers what it has read of a sequence, and does not read it again.
    if (const CertifiedRead read = decode_read(decoder);
        !is_row_key(read.key) && !is_schema_key(read.key)) {
      add(read);
    }
  }
}

std::string ReadSet::encode(SequenceNumber snapshot_sequence_number) const {
  std::string read_set = begin_read_set({snapshot_sequence_number, get_earliest_expiry()});
  const std::size_t header_size = read_set.size();
  read_set.reserve(header_size + reads_.size());
  visit_reads([&](const CertifiedRead& read) {
    append_read(read_set, read);
    if (read_set.size() > 2 * max_read_set_size) {
      read_set = read_set.substr(0, header_size) +
                 compact_reads(std::string_view(read_set).substr(header_size),
                               [](const CertifiedRead&) { return false; });
    }
  });
  return read_set;
}

}  // namespace quorate
