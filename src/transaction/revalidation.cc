#include "transaction/revalidation.h"

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "runtime/fiber.h"
#include "transaction/errors.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// The written keys of a large transaction are compared in groups, each with one scan if the rows
// between them are few. The keys of a bulk load then cost almost no read.
constexpr std::size_t key_group_size = 256;
constexpr std::size_t max_group_row_count = 4 * key_group_size;

// Returns the versions of the ascending `keys`, or nullopt if their range has too many rows.
std::optional<std::vector<RowVersion>> scan_versions(const Snapshot& snapshot,
                                                     std::span<const std::string_view> keys) {
  std::vector<RowVersion> versions(keys.size());
  const auto rows =
      snapshot.scan({keys.front(), std::string(keys.back()) + '\0'}, ScanDirection::forward);
  auto key = keys.begin();
  for (std::size_t row_count = 0; const StoredRow* row = read_next_row(*rows); ++row_count) {
    if (row_count == max_group_row_count) {
      return std::nullopt;
    }
    key = std::lower_bound(key, keys.end(), row->key);
    if (*key == row->key) {
      versions[key - keys.begin()] = row->version;
    }
  }
  return versions;
}

class Validator {
 public:
  Validator(const Snapshot& original, const Snapshot& later, SequenceNumber ignored_entry = {})
      : original_(original), later_(later), ignored_entry_(ignored_entry) {}

  void validate_read(const CertifiedRead& read) {
    ++compared_count_;
    yield_if_time_slice_expired();
    if (read.kind == ReadKind::range) {
      validate_range({read.key, read.range_end});
      return;
    }
    const RowVersion version = read_row(later_, read.key, nullptr);
    // A present row is unchanged if it is old enough, which saves the second read.
    const bool is_changed = version.is_present()
                                ? read.kind == ReadKind::key &&
                                      version.sequence_number != ignored_entry_ &&
                                      version.sequence_number > original_.get_sequence_number()
                                : read_row(original_, read.key, nullptr).is_present();
    if (is_changed) {
      throw_conflict(read.key, version);
    }
  }

  void validate_writes(const WriteBuffer& writes) {
    std::vector<std::string_view> keys;
    for (auto reader = writes.get_index().read_entries(); const auto entry = reader.read_next();) {
      keys.push_back(entry->key);
      if (keys.size() == key_group_size) {
        validate_key_group(keys);
        keys.clear();
      }
    }
    validate_keys(keys);
  }

  [[nodiscard]] std::uint64_t get_compared_count() const { return compared_count_; }

 private:
  [[noreturn]] void throw_conflict(std::string_view key, RowVersion later_version) const {
    throw ConflictError(std::string(key), later_version.sequence_number,
                        original_.get_sequence_number());
  }

  void validate_keys(std::span<const std::string_view> keys) {
    for (const std::string_view key : keys) {
      validate_read({.key = key});
    }
  }

  // The later snapshot comes first: a scan of the original also steps over the newer rows.
  void validate_key_group(std::span<const std::string_view> keys) {
    compared_count_ += keys.size();
    yield_fiber();
    const auto later_versions = scan_versions(later_, keys);
    if (!later_versions || later_versions != scan_versions(original_, keys)) {
      validate_keys(keys);
    }
  }

  void validate_range(KeyRange range) {
    const auto original_rows = original_.scan(range, ScanDirection::forward);
    const auto later_rows = later_.scan(range, ScanDirection::forward);
    for (;; ++compared_count_) {
      yield_if_time_slice_expired();
      const StoredRow* original_row = read_next_row(*original_rows);
      const StoredRow* later_row = read_next_row(*later_rows);
      if (original_row != nullptr && (later_row == nullptr || original_row->key < later_row->key)) {
        throw_conflict(original_row->key, {});
      }
      if (later_row == nullptr) {
        return;
      }
      if (original_row == nullptr || later_row->key != original_row->key ||
          later_row->version != original_row->version) {
        throw_conflict(later_row->key, later_row->version);
      }
    }
  }

  const Snapshot& original_;
  const Snapshot& later_;
  SequenceNumber ignored_entry_;
  std::uint64_t compared_count_ = 0;
};

}  // namespace

std::uint64_t revalidate(const ReadSet& reads, const WriteBuffer& writes, const Snapshot& original,
                         const Snapshot& later, SequenceNumber ignored_entry) {
  Validator validator(original, later, ignored_entry);
  reads.visit_recorded_reads([&](const CertifiedRead& read) { validator.validate_read(read); });
  validator.validate_writes(writes);
  return validator.get_compared_count();
}

void revalidate_reads(std::string_view reads, const Snapshot& original, const Snapshot& later) {
  Validator validator(original, later);
  for (Decoder decoder(reads); !decoder.is_at_end();) {
    validator.validate_read(decode_read(decoder));
  }
}

}  // namespace quorate
