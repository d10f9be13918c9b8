#include "transaction/commit/staged_commit.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "common/assert.h"
#include "transaction/commit/staged_change_keys.h"
#include "transaction/errors.h"
#include "transaction/workspace/log_record.h"

namespace quorate {
namespace {

// No cover lists this many keys exactly. All commits wait while the sequencer receives and
// certifies its ranges, so it keeps only the largest gaps.
constexpr std::size_t min_coarsely_covered_key_count = 65'536;
constexpr std::size_t coarse_cover_size = std::size_t{16} << 10U;

}  // namespace

std::string StagingOptions::get_fragment_prefix() const {
  const StagedMutations staged{.stage_id = stage_id};
  const std::string first_key = staged.make_fragment_key(0);
  const std::string last_key = staged.make_fragment_key(std::numeric_limits<std::uint64_t>::max());
  return {first_key.begin(), std::ranges::mismatch(first_key, last_key).in1};
}

StagedCommit::StagedCommit(const Workspace& workspace, const StagingOptions& options)
    : workspace_(workspace),
      options_(options),
      builder_(options.stage_id, options.expiry, options.sizes),
      reader_(workspace.writes.get_index().read_entries()) {
  if (workspace.writes.get_index().estimate_key_count() >= min_coarsely_covered_key_count) {
    options_.cover_size = std::min(options_.cover_size, coarse_cover_size);
  }
  workspace.writes.visit_discards([&](const Mutation& discard) { builder_.add_mutation(discard); });
}

std::string StagedCommit::take_fragments() {
  while (!has_read_all_writes_ && builder_.get_pending_size() < options_.write_set_size) {
    if (const std::optional<WriteIndexEntry> entry = reader_.read_next()) {
      written_keys_.append_key(entry->key, options_.cover_size);
      if (entry->latest_write != nullptr) {
        builder_.add_mutation(entry->get_mutation());
        if (entry->get_write().run_size != 0) {
          add_bulk_puts();
        }
      }
    } else {
      builder_.finish_block();
      has_read_all_writes_ = true;
      // Later reads of the writes verify what they return.
      workspace_.writes.verify_files();
    }
  }
  while (!staged_keys_.empty() && builder_.get_pending_size() < options_.write_set_size) {
    builder_.add_amendment(get_amendment(*staged_keys_.begin()));
    staged_keys_.erase(staged_keys_.begin());
    if (staged_keys_.empty()) {
      builder_.finish_block();
    }
  }
  return builder_.get_pending_size() > 0 ? builder_.take_fragments(options_.write_set_size)
                                         : take_log_record_fragment();
}

void StagedCommit::add_bulk_puts() {
  const std::optional<RowSegment> puts = reader_.read_slice(builder_.get_free_block_size());
  if (!puts) {
    return;
  }
  builder_.extend_block(puts->get_encoded_puts(), puts->get_last_key());
  // A key that joins the last interval covers the keys before it, so most need not be read.
  for (std::size_t covered_count = 0, step = 1; covered_count < puts->get_count();) {
    step = std::min(step, puts->get_count() - covered_count);
    const std::string_view key = puts->get_key(covered_count + step - 1);
    const bool is_merged = written_keys_.should_merge(key);
    if (is_merged || step == 1) {
      written_keys_.append_key(key, options_.cover_size);
      covered_count += step;
    }
    step = is_merged ? 2 * step : std::max<std::size_t>(step / 4, 1);
  }
}

std::string StagedCommit::take_log_record_fragment() {
  while (record_buffer_.size() - taken_record_size_ < options_.write_set_size) {
    const BufferedWrite* write = log_records_.read_next();
    if (write == nullptr) {
      break;
    }
    record_buffer_.erase(0, std::exchange(taken_record_size_, 0));
    append_mutation(record_buffer_, write->mutation);
    log_record_kinds_ |= get_kind_bit(decode<LogRecordKey>(write->mutation.key).kind);
  }
  const std::string_view fragment =
      std::string_view(record_buffer_).substr(taken_record_size_, options_.write_set_size);
  std::string mutations;
  if (!fragment.empty()) {
    const LogRecordKey key{LogRecordKind::fragment,
                           static_cast<std::uint32_t>(log_record_entries_.size())};
    append_mutation(mutations, {MutationKind::log_record, encode(key), fragment});
    log_record_entries_.emplace_back();
    taken_record_size_ += fragment.size();
  }
  return mutations;
}

Mutation StagedCommit::get_amendment(std::string_view key) const {
  if (workspace_.replacements->withdrawn_keys.contains(key)) {
    return {MutationKind::discard_range, key};
  }
  const WriteBuffer& writes = workspace_.writes;
  const BufferedWrite* write = writes.find(key, writes.get_position());
  QUORATE_ASSERT(write != nullptr, "an amended key is neither written nor withdrawn");
  return {write->mutation.kind, key, writes.read_value(*write), write->mutation.expiry};
}

std::string_view StagedCommit::get_inline_log_records() const {
  return std::string_view(workspace_.replacements->log_records).substr(staged_record_size_);
}

void StagedCommit::record_round() {
  const RowReplacements& replacements = *workspace_.replacements;
  KeyIntervalSet new_keys;
  for (const std::string& key : replacements.changed_keys) {
    if (inline_keys_.insert(key).second) {
      inline_mutations_size_ += key.size() + get_amendment(key).value.size();
    }
    if (!written_keys_.contains(key)) {
      new_keys.append_key(key, options_.cover_size);
    }
  }
  if (!new_keys.is_empty()) {
    written_keys_ = written_keys_.get_union(new_keys, options_.cover_size);
  }
  const std::string_view records = replacements.log_records;
  visit_log_records(records.substr(std::exchange(seen_record_size_, records.size())),
                    [this](const Mutation& record) {
                      log_record_kinds_ |= get_kind_bit(decode<LogRecordKey>(record.key).kind);
                      ++inline_record_count_;
                    });
}

void StagedCommit::stage_inline_changes() {
  if (!inline_keys_.empty()) {
    staged_keys_ = std::exchange(inline_keys_, {});
    builder_.begin_run();
  }
  record_buffer_ += get_inline_log_records();
  staged_record_size_ = seen_record_size_;
  inline_mutations_size_ = inline_record_count_ = 0;
}

void StagedCommit::record_fragment_entry(std::string_view mutations, SequenceNumber entry) {
  visit_log_records(mutations, [&](const Mutation& fragment) {
    log_record_entries_.at(decode<LogRecordKey>(fragment.key).order) = entry;
  });
}

std::string StagedCommit::encode_fragment_discard() const {
  const StagedMutations& staged = builder_.get_staged_mutations();
  std::string mutations;
  append_mutation(mutations, {MutationKind::discard_range, staged.make_fragment_key(0),
                              staged.make_fragment_key(std::numeric_limits<std::uint64_t>::max())});
  return mutations;
}

WriteSet StagedCommit::make_write_set(SequenceNumber valid_sequence_number) const {
  const WallTime earliest_expiry =
      std::min(options_.expiry, workspace_.reads.get_earliest_expiry());
  StagedMutations staged = builder_.get_staged_mutations();
  if (!inline_keys_.empty()) {
    StagedMutationsBuilder builder = builder_;
    builder.begin_run();
    for (const std::string& key : inline_keys_) {
      builder.add_amendment(get_amendment(key));
    }
    builder.finish_block();
    builder.inline_pending_blocks();
    staged = builder.get_staged_mutations();
  }
  if (workspace_.replacements != nullptr) {
    staged.amendments.inline_log_records = get_inline_log_records();
    staged.amendments.withdrawn_log_records = workspace_.replacements->withdrawn_log_records;
  }
  staged.log_record_entries = log_record_entries_;
  staged.log_record_kinds = log_record_kinds_;
  if ((log_record_kinds_ & get_kind_bit(LogRecordKind::change)) != 0 &&
      !log_record_entries_.empty()) {
    append_mutation(staged.discards, {MutationKind::put,
                                      make_staged_change_key(std::ranges::min(log_record_entries_)),
                                      {},
                                      options_.expiry + staged_change_row_lifetime});
  }
  WriteSet write_set{begin_read_set({valid_sequence_number, earliest_expiry}), encode(staged),
                     /*is_staged=*/true};
  if (write_set.mutations.size() > max_direct_mutations_size) {
    throw TransactionLimitError(fmt::format("transaction's dropped key ranges exceed {} MiB",
                                            max_direct_mutations_size >> 20U));
  }
  workspace_.reads.visit_recorded_reads(
      [&](const CertifiedRead& read) { append_read(write_set.read_set, read); });
  written_keys_.append_reads(write_set.read_set, ReadKind::key);
  return write_set;
}

KeyIntervalSet StagedCommit::get_certified_keys() const {
  std::vector<KeyInterval> intervals = written_keys_.get_intervals();
  workspace_.reads.visit_recorded_reads([&](const CertifiedRead& read) {
    if (read.kind != ReadKind::existence) {
      intervals.push_back(KeyInterval::from_read(read));
    }
  });
  return KeyIntervalSet(std::move(intervals));
}

void StagedCommit::throw_if_fragments_expire_first() const {
  if (options_.expiry <= workspace_.reads.get_earliest_expiry()) {
    throw TransactionLimitError(
        fmt::format("transaction's commit took more than {} hour", fragment_lifetime.count()));
  }
}

}  // namespace quorate
