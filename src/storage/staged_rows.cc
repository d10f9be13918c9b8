#include "storage/staged_rows.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace quorate {

class StagedRows::Iterator final : public RowIterator {
 public:
  Iterator(const StagedRows& source, KeyRange range, ScanDirection direction)
      : source_(source),
        begin_(range.begin),
        end_(range.end),
        is_forward_(direction == ScanDirection::forward),
        unread_blocks_(source.find_blocks(range)) {}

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

StagedRows::StagedRows(StagedMutations staged, std::shared_ptr<const Snapshot> fragments,
                       SequenceNumber sequence_number)
    : staged_(std::move(staged)),
      fragments_(std::move(fragments)),
      sequence_number_(sequence_number) {}

StagedRows::BlockSpan StagedRows::find_blocks(KeyRange range) const {
  const std::vector<StagedMutations::Block>& blocks = staged_.blocks;
  const auto begin =
      std::ranges::lower_bound(blocks, range.begin, is_key_less, &StagedMutations::Block::last_key);
  const auto end = std::ranges::lower_bound(begin, blocks.end(), range.end, is_key_less,
                                            &StagedMutations::Block::first_key);
  return {static_cast<std::size_t>(begin - blocks.begin()),
          static_cast<std::size_t>(end - blocks.begin())};
}

std::uint64_t StagedRows::get_block_offset(std::size_t index) const {
  return index == 0 ? 0 : staged_.blocks[index - 1].end_offset;
}

absl::Status StagedRows::read_block(std::size_t index, std::string& bytes) const {
  bytes.clear();
  std::string later_fragment;
  for (const std::uint64_t offset = get_block_offset(index);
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
  }
  return absl::OkStatus();
}

StoredRow StagedRows::make_row(const Mutation& mutation) const {
  return {mutation.key, mutation.value,
          mutation.kind == MutationKind::put ? RowVersion{sequence_number_, mutation.expiry}
                                             : RowVersion{}};
}

absl::StatusOr<std::optional<RowVersion>> StagedRows::find(std::string_view key,
                                                           std::string* value) const {
  const BlockSpan blocks = find_blocks({key, std::string(key) + '\0'});
  if (blocks.begin == blocks.end) {
    return std::nullopt;
  }
  std::string block;
  if (absl::Status status = read_block(blocks.begin, block); !status.ok()) {
    return status;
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
  return std::make_unique<Iterator>(*this, range, direction);
}

std::uint64_t StagedRows::estimate_size(KeyRange range) const {
  const BlockSpan blocks = find_blocks(range);
  return get_block_offset(blocks.end) - get_block_offset(blocks.begin);
}

absl::StatusOr<std::string> StagedRows::read_all_mutations() const {
  std::string mutations;
  std::string block;
  for (std::size_t index = 0; index < staged_.blocks.size(); ++index) {
    if (absl::Status status = read_block(index, block); !status.ok()) {
      return status;
    }
    mutations += block;
  }
  return mutations += staged_.encode_all_discards();
}

}  // namespace quorate
