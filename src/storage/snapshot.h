#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "common/identifiers.h"
#include "common/mutation.h"
#include "common/time.h"

namespace quorate {

enum class ScanDirection : std::uint8_t { forward, reverse };

struct RowVersion {
  // The commit that last wrote the row. Zero: the row is absent.
  SequenceNumber sequence_number;
  WallTime expiry = no_expiry;

  [[nodiscard]] bool is_present() const { return static_cast<bool>(sequence_number); }
  [[nodiscard]] bool is_live_at(WallTime timestamp) const {
    return is_present() && timestamp < expiry;
  }
  friend bool operator==(const RowVersion&, const RowVersion&) = default;
};

struct StoredRow {
  std::string_view key;
  std::string_view value;
  RowVersion version;
};

// Positions among the encoded SQL values that make up a row's value.
struct FieldSet {
  static constexpr std::size_t last_bit = 63;

  void add_field(std::size_t position) { bits |= std::uint64_t{1} << std::min(position, last_bit); }
  [[nodiscard]] bool contains(std::size_t position) const {
    return (bits >> std::min(position, last_bit) & 1U) != 0;
  }

  // The last bit stands for all later positions too.
  std::uint64_t bits = 0;
};
inline constexpr FieldSet all_fields{UINT64_MAX};

// Not thread-safe. Must not outlive its snapshot.
class RowIterator {
 public:
  virtual ~RowIterator() = default;
  // Returns the next row, valid until the next call, or null at the end and after an error.
  virtual const StoredRow* read_next() = 0;
  // Returns 1 to max_row_count of the next rows, valid until the next call of either method, or
  // none at the end and after an error. A batch may end anywhere, such as with its block.
  virtual std::span<const StoredRow> read_batch([[maybe_unused]] std::size_t max_row_count) {
    const StoredRow* row = read_next();
    return {row, row != nullptr ? 1U : 0U};
  }
  // A hint, before the first read, that the whole range will be read, as part of a long scan.
  // Values may then have NULL in place of the fields outside `fields`, and end after the last.
  virtual void expect_bulk_read([[maybe_unused]] FieldSet fields) {}
  // Check after a read returns no row. See also NonblockingScope.
  [[nodiscard]] virtual absl::Status get_status() const = 0;
};

// Null if there is none.
inline const StoredRow* get_first_row(std::span<const StoredRow> rows) {
  return rows.empty() ? nullptr : rows.data();
}

// Removes and returns the first rows of `rows`, but at most max_row_count.
inline std::span<const StoredRow> take_rows(std::span<const StoredRow>& rows,
                                            std::size_t max_row_count) {
  const std::span<const StoredRow> taken = rows.first(std::min(rows.size(), max_row_count));
  rows = rows.subspan(taken.size());
  return taken;
}

// The number of rows that a scan in `direction` passes before `key`. `rows` are in that order.
[[nodiscard]] std::size_t count_rows_before(std::span<const StoredRow> rows, std::string_view key,
                                            ScanDirection direction);

// The state after one log position, without the rows that have expired at its expiry time.
// Immutable and thread-safe. Must not outlive its storage.
class Snapshot {
 public:
  virtual ~Snapshot() = default;

  [[nodiscard]] virtual SequenceNumber get_sequence_number() const = 0;
  // See StorageState. It advances during a pause too.
  [[nodiscard]] virtual WallTime get_expiry_clock() const = 0;
  // Where the expiry time is paused, or no_expiry.
  [[nodiscard]] virtual WallTime get_expiry_pause_time() const { return no_expiry; }
  [[nodiscard]] WallTime get_expiry_time() const {
    return std::min(get_expiry_clock(), get_expiry_pause_time());
  }
  // Snapshots with equal catalog versions hold equal rows under catalog_key_prefix.
  // Nullopt: those rows include changes that may yet be lost, and must not be cached.
  [[nodiscard]] virtual std::optional<SequenceNumber> get_catalog_version() const = 0;

  // Assigns to `*value` unless it is null. For an absent row, its contents are unspecified.
  [[nodiscard]] virtual absl::StatusOr<RowVersion> get(std::string_view key,
                                                       std::string* value) const = 0;
  // Copies the bounds of `range`.
  [[nodiscard]] virtual std::unique_ptr<RowIterator> scan(KeyRange range,
                                                          ScanDirection direction) const = 0;
  // The bytes of the rows in `range`, for query planning. It may count old versions and overhead.
  [[nodiscard]] virtual std::uint64_t estimate_size(KeyRange range) const = 0;
};

struct DataChecksum {
  std::uint64_t hash = 0;
  std::uint64_t row_count = 0;

  void add_row(const StoredRow& row);
  DataChecksum& operator+=(const DataChecksum& other) {
    hash += other.hash;
    row_count += other.row_count;
    return *this;
  }
  friend bool operator==(const DataChecksum&, const DataChecksum&) = default;
  void serialize(auto& archive) { archive(hash, row_count); }
};

// Reads every row. Covers keys, values, versions and deadlines, and is equal for all storage
// implementations at one log position. The checksums of disjoint ranges add up, field by field.
absl::StatusOr<DataChecksum> compute_checksum(const Snapshot& snapshot, KeyRange range = {});

}  // namespace quorate
