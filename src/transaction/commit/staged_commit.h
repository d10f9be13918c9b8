#pragma once

#include <optional>
#include <string>

#include "certification/key_interval_set.h"
#include "storage/staged_mutations.h"
#include "transaction/limits.h"
#include "transaction/workspace/row_replacements.h"

namespace quorate {

struct StagingOptions {
  // Random.
  std::uint64_t stage_id = 0;
  // When the fragments expire. The commit is ordered before that, or not at all.
  WallTime expiry;
  // Any entry that the origin has applied. The sequencer rejects fragments that name an old one.
  SequenceNumber recent_sequence_number;
  StagedMutationsBuilder::Sizes sizes;
  // Other commits queue behind one write-set of fragments, which this limits to two blocks.
  std::size_t write_set_size = std::size_t{80} << 10U;
  std::size_t max_undecided_write_set_count = 64;
  // The limit on the ranges that cover the written keys.
  std::size_t cover_size = max_read_set_size / 2;

  // Of the keys of all fragments.
  [[nodiscard]] std::string get_fragment_prefix() const;
};

// Turns a transaction's writes into fragments (storage/staged_mutations.h), and into the write-set
// that names them. Reading the writes may block if they were spilled to files.
class StagedCommit {
 public:
  // `workspace` must not change while this exists, except by the rounds of record_round().
  StagedCommit(const Workspace& workspace, const StagingOptions& options);

  [[nodiscard]] const StagingOptions& get_options() const { return options_; }
  // Returns the mutations that store the next fragments, or nothing after the last.
  [[nodiscard]] std::string take_fragments();
  // `mutations` is a result of take_fragments() that has committed as `entry`.
  void record_fragment_entry(std::string_view mutations, SequenceNumber entry);
  // Returns a mutation that removes every fragment.
  [[nodiscard]] std::string encode_fragment_discard() const;

  // The following require that take_fragments() has returned nothing.

  // Call after each round of Workspace::replacements. The write-set then has its changes inline.
  void record_round();
  // Of those changes.
  [[nodiscard]] std::size_t get_inline_size() const {
    return inline_mutations_size_ + seen_record_size_ - staged_record_size_;
  }
  [[nodiscard]] std::size_t get_inline_log_record_count() const { return inline_record_count_; }
  // Makes take_fragments() return them instead.
  void stage_inline_changes();

  // The sequencer does not see the written keys, so the read-set covers them, by ranges if need be.
  // Throws TransactionLimitError.
  [[nodiscard]] WriteSet make_write_set(SequenceNumber valid_sequence_number) const;
  // The keys whose update makes the sequencer reject the write-set.
  [[nodiscard]] KeyIntervalSet get_certified_keys() const;
  // Throws TransactionLimitError unless a certified row expires before the fragments.
  void throw_if_fragments_expire_first() const;

 private:
  // Fills the open block with the next puts, as far as they belong to a bulk insert.
  void add_bulk_puts();
  [[nodiscard]] std::string take_log_record_fragment();
  // A discard_range if `key` has been withdrawn.
  [[nodiscard]] Mutation get_amendment(std::string_view key) const;
  [[nodiscard]] std::string_view get_inline_log_records() const;

  const Workspace& workspace_;
  StagingOptions options_;
  StagedMutationsBuilder builder_;
  KeyIntervalSet written_keys_;
  WriteIndex::Reader reader_;
  bool has_read_all_writes_ = false;
  WriteBuffer::LogRecordReader log_records_{workspace_.writes};
  // Encoded log records. Those before taken_record_size_ are in fragments.
  std::string record_buffer_;
  std::size_t taken_record_size_ = 0;
  // See StagedMutations.
  std::vector<SequenceNumber> log_record_entries_;
  std::uint32_t log_record_kinds_ = 0;
  // Whose latest mutation, or withdrawal, is in no fragment.
  RowReplacements::KeySet inline_keys_;
  // The rest of the run that take_fragments() is returning.
  RowReplacements::KeySet staged_keys_;
  std::size_t inline_mutations_size_ = 0;
  // The part of RowReplacements::log_records that has been staged, and the part that has been seen.
  std::size_t staged_record_size_ = 0;
  std::size_t seen_record_size_ = 0;
  std::size_t inline_record_count_ = 0;
};

}  // namespace quorate
