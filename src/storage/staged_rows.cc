#include "storage/staged_rows.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

#include "storage/key_hash.h"
#include "storage/overlay_iterator.h"

namespace quorate {
namespace {

// Lets about one absent key in 200 pass.
constexpr std::size_t keys_per_filter_word = 4;
// 8 MiB for one commit. Further blocks have no filter.
constexpr std::size_t max_filter_word_count = std::size_t{1} << 20U;
// The version of a withdrawal. No commit has this sequence number.
constexpr RowVersion withdrawn_version{SequenceNumber{UINT64_MAX}};

}  // namespace

class StagedRows::Iterator final : public RowIterator {
 public:
  Iterator(const StagedRows& source, BlockSpan run, KeyRange range, ScanDirection direction)
      : source_(source),
        begin_(range.begin),
        end_(range.end),
        is_forward_(direction == ScanDirection::forward),
        unread_blocks_(source.find_blocks(run, range)) {}

  const StoredRow* read_next() override {
    while (next_row_index_ == rows_.size()) {
      if (unread_blocks_.begin == unread_blocks_.end || !load_next_block()) {
        return nullptr;
      }
    }
    return &rows_[next_row_index_++];
  }
  [[nodiscard]] absl::Status get_status() const override { return status_; }

 private:
  // Can be repeated after a failure.
  bool load_next_block() {
    status_ =
        source_.read_block(is_forward_ ? unread_blocks_.begin : unread_blocks_.end - 1, block_);
    if (!status_.ok()) {
      return false;
    }
    rows_.clear();
    next_row_index_ = 0;
    for (const Mutation& mutation : MutationReader(block_)) {
      if (KeyRange{begin_, end_}.contains(mutation.key)) {
        rows_.push_back(source_.make_row(mutation));
      }
    }
    if (is_forward_) {
      ++unread_blocks_.begin;
    } else {
      --unread_blocks_.end;
      std::ranges::reverse(rows_);
    }
    return true;
  }

  const StagedRows& source_;
  std::string begin_;
  std::string end_;
  bool is_forward_;
  BlockSpan unread_blocks_;
  std::string block_;
  std::vector<StoredRow> rows_;
  std::size_t next_row_index_ = 0;
  absl::Status status_;
};

class StagedRows::WithdrawalFilter final : public RowIterator {
 public:
  explicit WithdrawalFilter(std::unique_ptr<RowIterator> rows) : rows_(std::move(rows)) {}

  const StoredRow* read_next() override {
    const StoredRow* row = rows_->read_next();
    while (row != nullptr && row->version == withdrawn_version) {
      row = rows_->read_next();
    }
    return row;
  }
  [[nodiscard]] absl::Status get_status() const override { return rows_->get_status(); }

 private:
  std::unique_ptr<RowIterator> rows_;
};

StagedRows::StagedRows(StagedMutations staged, std::shared_ptr<const Snapshot> fragments,
                       SequenceNumber sequence_number)
    : staged_(std::move(staged)),
      fragments_(std::move(fragments)),
      sequence_number_(sequence_number),
      runs_{{0, staged_.blocks.size()}} {
  for (const std::size_t start : staged_.amendments.run_starts) {
    runs_.back().end = std::clamp(start, runs_.back().begin, runs_.back().end);
    runs_.push_back({runs_.back().end, staged_.blocks.size()});
  }
}

StagedRows::BlockSpan StagedRows::find_blocks(BlockSpan run, KeyRange range) const {
  const auto blocks = std::span(staged_.blocks).first(run.end).subspan(run.begin);
  const auto begin =
      std::ranges::lower_bound(blocks, range.begin, is_key_less, &StagedMutations::Block::last_key);
  const auto end = std::ranges::lower_bound(begin, blocks.end(), range.end, is_key_less,
                                            &StagedMutations::Block::first_key);
  return {run.begin + static_cast<std::size_t>(begin - blocks.begin()),
          run.begin + static_cast<std::size_t>(end - blocks.begin())};
}

absl::Status StagedRows::read_block(std::size_t index, std::string& bytes) const {
  if (const auto& replacement = staged_.blocks[index].replacement) {
    bytes = *replacement;
    return absl::OkStatus();
  }
  if (const std::optional<std::string_view> block = staged_.find_inline_block(index)) {
    bytes = *block;
    return absl::OkStatus();
  }
  bytes.clear();
  std::string later_fragment;
  for (const std::uint64_t offset = staged_.get_block_offset(index);
       offset + bytes.size() < staged_.blocks[index].end_offset; bytes += later_fragment) {
    const std::uint64_t fragment_offset = offset + bytes.size();
    const absl::StatusOr<RowVersion> version = fragments_->get(
        staged_.make_fragment_key(fragment_offset), bytes.empty() ? &bytes : &later_fragment);
    if (!version.ok()) {
      return version.status();
    }
    if (!version->is_present()) {
      return absl::DataLossError(fmt::format("stage_id={:016x} lacks the fragment at offset={}",
                                             staged_.stage_id, fragment_offset));
    }
    bytes.reserve(staged_.blocks[index].end_offset - offset);
  }
  return absl::OkStatus();
}

StoredRow StagedRows::make_row(const Mutation& mutation) const {
  if (mutation.kind == MutationKind::discard_range) {
    return {mutation.key, {}, withdrawn_version};
  }
  return {mutation.key, mutation.value,
          mutation.kind == MutationKind::put ? RowVersion{sequence_number_, mutation.expiry}
                                             : RowVersion{}};
}

// The next batch of a load checks the uniqueness of each of its keys against this commit.
void StagedRows::build_filter(std::string_view block, BlockFilter& filter) const {
  const std::unique_lock lock(filter_mutex_, std::try_to_lock);
  if (!lock.owns_lock() || filter.is_built || filter_word_count_ >= max_filter_word_count) {
    return;
  }
  std::vector<KeyHash> hashes;
  for (const Mutation& mutation : MutationReader(block)) {
    hashes.emplace_back(mutation.key);
  }
  filter.words.resize(hashes.size() / keys_per_filter_word + 1);
  for (const KeyHash hash : hashes) {
    filter.words[hash.get_index(filter.words.size())] |= hash.get_filter_mask();
  }
  filter_word_count_ += filter.words.size();
  filter.is_built = true;
}

absl::StatusOr<std::optional<RowVersion>> StagedRows::find(std::string_view key,
                                                           std::string* value) const {
  for (const BlockSpan run : std::views::reverse(runs_)) {
    absl::StatusOr<std::optional<RowVersion>> version = find_in_run(run, key, value);
    if (version.ok() && *version == withdrawn_version) {
      break;
    }
    if (!version.ok() || version->has_value()) {
      return version;
    }
  }
  return std::nullopt;
}

absl::StatusOr<std::optional<RowVersion>> StagedRows::find_in_run(BlockSpan run,
                                                                  std::string_view key,
                                                                  std::string* value) const {
  const auto blocks = std::span(staged_.blocks).first(run.end).subspan(run.begin);
  const auto found =
      std::ranges::lower_bound(blocks, key, is_key_less, &StagedMutations::Block::last_key);
  if (found == blocks.end() || is_key_less(key, found->first_key)) {
    return std::nullopt;
  }
  const std::size_t index = run.begin + static_cast<std::size_t>(found - blocks.begin());
  BlockFilter& filter = filters_[index];
  if (const KeyHash hash(key);
      filter.is_built && !hash.passes_filter(filter.words[hash.get_index(filter.words.size())])) {
    return std::nullopt;
  }
  std::string block;
  if (absl::Status status = read_block(index, block); !status.ok()) {
    return status;
  }
  if (!filter.is_built) {
    build_filter(block, filter);
  }
  for (const Mutation& mutation : MutationReader(block)) {
    if (is_key_less(mutation.key, key)) {
      continue;
    }
    if (mutation.key != key) {
      break;
    }
    if (value != nullptr) {
      value->assign(mutation.value);
    }
    return make_row(mutation).version;
  }
  return std::nullopt;
}

std::unique_ptr<RowIterator> StagedRows::scan(KeyRange range, ScanDirection direction) const {
  std::unique_ptr<RowIterator> rows =
      std::make_unique<Iterator>(*this, runs_.back(), range, direction);
  // The later runs are smaller, so most rows pass one merge.
  for (const BlockSpan run : std::views::reverse(runs_) | std::views::drop(1)) {
    rows = make_overlay_iterator(std::move(rows),
                                 std::make_unique<Iterator>(*this, run, range, direction),
                                 direction, std::nullopt);
  }
  return runs_.size() > 1 ? std::make_unique<WithdrawalFilter>(std::move(rows)) : std::move(rows);
}

std::uint64_t StagedRows::estimate_size(KeyRange range) const {
  std::uint64_t size = 0;
  for (const BlockSpan run : runs_) {
    const BlockSpan blocks = find_blocks(run, range);
    size += staged_.get_block_offset(blocks.end) - staged_.get_block_offset(blocks.begin);
  }
  return size;
}

std::vector<std::string_view> StagedRows::list_split_keys(std::size_t part_count) const {
  constexpr std::uint64_t max_block_size = std::uint64_t{1} << 20U;
  const std::uint64_t total_size = staged_.get_block_offset(runs_.front().end);
  std::vector<std::string_view> keys;
  for (std::size_t index = 0; index < staged_.blocks.size(); ++index) {
    const std::uint64_t offset = staged_.get_block_offset(index);
    if (staged_.blocks[index].end_offset - offset > max_block_size) {
      return {};
    }
    if (index < runs_.front().end && offset * part_count >= (keys.size() + 1) * total_size) {
      keys.emplace_back(staged_.blocks[index].first_key);
    }
  }
  return keys;
}

bool StagedRows::has_more_rows_than(std::size_t row_count) const {
  const std::unique_ptr<RowIterator> rows = scan({}, ScanDirection::forward);
  for (std::size_t index = 0; index <= row_count; ++index) {
    if (rows->read_next() == nullptr) {
      return false;
    }
  }
  return true;
}

absl::StatusOr<std::string> StagedRows::read_all_mutations() const {
  std::string mutations;
  const std::unique_ptr<RowIterator> rows = scan({}, ScanDirection::forward);
  while (const StoredRow* row = rows->read_next()) {
    append_mutation(mutations,
                    row->version.is_present()
                        ? Mutation{MutationKind::put, row->key, row->value, row->version.expiry}
                        : Mutation{MutationKind::remove, row->key});
  }
  if (absl::Status status = rows->get_status(); !status.ok()) {
    return status;
  }
  return mutations += staged_.encode_all_discards();
}

}  // namespace quorate
