#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "certification/write_set.h"
#include "transaction/workspace/command_trace.h"
#include "transaction/workspace/write_buffer.h"

namespace quorate {

// The reads that a transaction certifies, in bounded memory: past max_read_set_size, neighbouring
// reads are merged into ranges, which can add conflicts but never hides one.
class ReadSet {
 public:
  // Reads of keys in `writes` are dropped, because visit_reads() includes those keys.
  // `trace`, unless it is null, is told of every read.
  explicit ReadSet(const WriteBuffer& writes, CommandTrace* trace = nullptr,
                   CommandTrace::AccessKind access_kind = CommandTrace::AccessKind::certified_read)
      : writes_(writes), trace_(trace), access_kind_(access_kind) {}

  void add(const CertifiedRead& read);
  // The trace has seen these reads already.
  void add_all(const ReadSet& other);
  // Call when `key` has been written, which covers its reads. Cheap, and keeps
  // the checks of a bulk insert from filling the set.
  void drop_last_read(std::string_view key);
  // Has no effect on a read that has been merged into a range.
  void remove_key(std::string_view key);
  // Forgets the reads of rows, and their deadlines.
  void remove_rows();
  void clear();
  [[nodiscard]] ReadSetPosition mark_position() {
    last_read_offset_ = std::string::npos;
    return {generation_, static_cast<std::uint32_t>(reads_.size()), earliest_expiry_};
  }
  // Forgets the rows and schema objects that were first read after `position`, unless reads have
  // been merged or removed since.
  void discard_after(ReadSetPosition position);
  // Whether no read has been merged or removed since `position`.
  [[nodiscard]] bool is_position_valid(ReadSetPosition position) const {
    return position.generation == generation_;
  }
  // As discard_after(), for the deadlines of those rows.
  void discard_expiries_after(ReadSetPosition position) {
    earliest_expiry_ = is_position_valid(position) ? position.earliest_expiry : earliest_expiry_;
  }
  [[nodiscard]] bool is_empty() const { return reads_.empty(); }
  void add_expiries(const ReadSet& other) {
    add_expiry(other.earliest_expiry_);
    add_write_expiry(other.write_expiry_);
    has_undone_write_ |= other.has_undone_write_;
  }
  void clear_expiries() {
    earliest_expiry_ = write_expiry_ = no_expiry;
    has_undone_write_ = false;
  }
  void add_expiry(WallTime expiry) { earliest_expiry_ = std::min(earliest_expiry_, expiry); }
  // As add_expiry(), for the deadline of a row in the write buffer.
  void add_write_expiry(WallTime expiry) { write_expiry_ = std::min(write_expiry_, expiry); }
  [[nodiscard]] bool has_write_expiry() const { return write_expiry_ != no_expiry; }
  // Call when a written row is removed, discarded or rolled back. Its deadline then no longer
  // counts, and get_earliest_expiry() reads all the writes.
  void record_undone_write() { has_undone_write_ = has_write_expiry(); }
  // Makes get_earliest_expiry() cheap again. Precondition: the writes are final.
  void fix_write_expiry();
  [[nodiscard]] WallTime get_earliest_expiry() const {
    return std::min(earliest_expiry_, has_undone_write_ ? compute_write_expiry() : write_expiry_);
  }
  // Call with the commit of each stored row whose version a read depends on.
  void add_version(SequenceNumber version) { latest_version_ = std::max(latest_version_, version); }
  [[nodiscard]] SequenceNumber get_latest_version() const { return latest_version_; }
  // From now on, `copy` receives every read too.
  void set_copy(ReadSet& copy) { copy_ = &copy; }

  // Calls `visit` with each read that no key of the write buffer covers.
  void visit_recorded_reads(const auto& visit) const {
    for (Decoder decoder{std::string_view(reads_)}; !decoder.is_at_end();) {
      if (const CertifiedRead read = decode_read(decoder); !is_covered_by_write(read)) {
        visit(read);
      }
    }
  }
  // Whether one of those reads has a key of `keys`.
  [[nodiscard]] bool intersects(const KeyIntervalSet& keys) const {
    bool is_found = false;
    visit_recorded_reads([&](const CertifiedRead& read) { is_found |= keys.intersects(read); });
    return is_found;
  }
  // Calls `visit` with each read that no mutation covers.
  void visit_reads(const auto& visit) const {
    visit_recorded_reads(visit);
    for (auto reader = writes_.get_index().read_entries(); const auto entry = reader.read_next();) {
      if (entry->latest_write == nullptr) {
        visit(CertifiedRead{.key = entry->key});
      }
    }
  }
  void append_recorded_reads(std::string& read_set) const {
    visit_recorded_reads([&read_set](const CertifiedRead& read) { append_read(read_set, read); });
  }
  // Appends the reads that a CommandTrace leaves out.
  void append_untraced_reads(std::string& read_set) const;
  // The read-set part of a WriteSet.
  [[nodiscard]] std::string encode(SequenceNumber snapshot_sequence_number) const;

 private:
  // A rolled-back write is certified, but waits for no lock, so it does not cover a reference.
  [[nodiscard]] bool is_covered_by_write(const CertifiedRead& read) const {
    if (read.kind == ReadKind::existence) {
      return writes_.find(read.key, writes_.get_position()) != nullptr;
    }
    // Most reads are of the catalog. One that an undone write covers is then certified twice.
    return read.kind == ReadKind::key &&
           (writes_.has_catalog_writes() || !read.key.starts_with(catalog_key_prefix)) &&
           writes_.contains_key(read.key);
  }

  void remove_reads(absl::FunctionRef<bool(const CertifiedRead&)> is_removed);
  void invalidate_offsets();
  [[nodiscard]] WallTime compute_write_expiry() const;
  // The entry of recent_read_offsets_ for `key`.
  [[nodiscard]] std::uint32_t& locate_recent_read(std::string_view key);

  const WriteBuffer& writes_;
  CommandTrace* trace_;
  CommandTrace::AccessKind access_kind_;
  std::string reads_;
  // Changes whenever a read moves within reads_.
  std::uint32_t generation_ = 0;
  // The offset of the last read in reads_, or npos if it is not known.
  std::size_t last_read_offset_ = std::string::npos;
  // A Bloom filter of the keys that were added while reads_ was short.
  std::uint64_t key_filter_ = 0;
  // By a hash of the key: the offset in reads_ of a read, or zero. Empty while reads_ is short.
  std::vector<std::uint32_t> recent_read_offsets_;
  WallTime earliest_expiry_ = no_expiry;
  WallTime write_expiry_ = no_expiry;
  SequenceNumber latest_version_;
  bool has_undone_write_ = false;
  ReadSet* copy_ = nullptr;
};

// Keeps the reads of written keys too.
struct DetachedReadSet {
  WriteBuffer no_writes;
  ReadSet reads{no_writes};
};

}  // namespace quorate
