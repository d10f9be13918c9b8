#include "transaction/revalidation.h"

#include <optional>

#include "runtime/fiber.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// From this many written keys on, stepping through rows is cheaper than looking each key up.
constexpr std::size_t min_sequential_key_count = 1000;
constexpr int max_steps_per_seek = 16;

// Looks up ascending keys with one iterator. The keys of a bulk load cost no read at all.
class SequentialReader {
 public:
  explicit SequentialReader(const Snapshot& snapshot) : snapshot_(snapshot) {}

  RowVersion read_version(std::string_view key) {
    for (int step = 0; step < max_steps_per_seek && is_before(key); ++step) {
      row_ = read_next_row(*rows_);
    }
    if (rows_ == nullptr || is_before(key)) {
      rows_ = snapshot_.scan({.begin = key}, ScanDirection::forward);
      row_ = read_next_row(*rows_);
    }
    return row_ != nullptr && row_->key == key ? row_->version : RowVersion{};
  }

 private:
  [[nodiscard]] bool is_before(std::string_view key) const {
    return row_ != nullptr && row_->key < key;
  }

  const Snapshot& snapshot_;
  std::unique_ptr<RowIterator> rows_;
  const StoredRow* row_ = nullptr;
};

class Validator {
 public:
  Validator(const Snapshot& original, const Snapshot& later) : original_(original), later_(later) {}

  void validate_read(const CertifiedRead& read) const {
    yield_if_time_slice_expired();
    if (read.kind == ReadKind::range) {
      validate_range({read.key, read.range_end});
      return;
    }
    const RowVersion version = read_row(later_, read.key, nullptr);
    // A present row is unchanged if it is old enough, which saves the second read.
    const bool is_changed = version.is_present()
                                ? read.kind == ReadKind::key &&
                                      version.sequence_number > original_.get_sequence_number()
                                : read_row(original_, read.key, nullptr).is_present();
    if (is_changed) {
      throw_conflict(read.key, version);
    }
  }

  void validate_writes(const WriteBuffer& buffer) const {
    const WriteBuffer::LatestWrites& writes = buffer.get_latest_writes();
    SequentialReader original_reader(original_);
    SequentialReader later_reader(later_);
    for (const auto& [key, write] : writes) {
      if (buffer.is_merged(key)) {
        continue;
      }
      if (writes.size() < min_sequential_key_count) {
        validate_read({.key = key});
        continue;
      }
      yield_if_time_slice_expired();
      if (const RowVersion version = later_reader.read_version(key);
          version != original_reader.read_version(key)) {
        throw_conflict(key, version);
      }
    }
  }

  [[noreturn]] void throw_conflict(std::string_view key, RowVersion later_version) const {
    throw ConflictError(std::string(key), later_version.sequence_number,
                        original_.get_sequence_number());
  }

 private:
  void validate_range(KeyRange range) const {
    const auto original_rows = original_.scan(range, ScanDirection::forward);
    const auto later_rows = later_.scan(range, ScanDirection::forward);
    while (true) {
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
};

}  // namespace

void revalidate(const ReadSet& reads, const WriteBuffer& writes, const Snapshot& original,
                const Snapshot& later) {
  const Validator validator(original, later);
  if (later.get_timestamp() >= reads.get_earliest_expiry()) {
    validator.throw_conflict({}, {});
  }
  reads.visit_reads([&](const CertifiedRead& read) { validator.validate_read(read); });
  validator.validate_writes(writes);
}

}  // namespace quorate
