#include "transaction/write_buffer.h"

#include <algorithm>
#include <limits>

#include "runtime/fiber.h"
#include "transaction/limits.h"

namespace quorate {
namespace {

using Write = WriteBuffer::Write;

constexpr SequenceNumber uncommitted_version{std::numeric_limits<std::uint64_t>::max()};
constexpr std::size_t map_node_size = 64;

std::size_t get_max_encoded_size(const Mutation& mutation) {
  constexpr std::size_t max_tag_and_lengths_size = 8;
  return max_tag_and_lengths_size + mutation.key.size() + mutation.value.size() +
         (mutation.expiry != no_expiry ? sizeof(WallTime) : 0);
}

std::string_view copy_bytes(WriteArena& arena, std::string_view bytes) {
  if (bytes.empty()) {
    return {};
  }
  auto* copy = static_cast<char*>(arena.allocate(bytes.size(), 1));
  std::ranges::copy(bytes, copy);
  return {copy, bytes.size()};
}

const Write* find_version(const Write* write, WritePosition position) {
  while (write != nullptr && write->position >= position.write_count) {
    write = write->previous_version;
  }
  return write;
}

// Holds its bounds as keys of the map, because later writes may be inserted next to them.
class WriteIterator final : public RowIterator {
 public:
  using MapIterator = WriteBuffer::LatestWrites::const_iterator;

  // `first` and `last` are both inclusive, in scan order.
  WriteIterator(MapIterator first, MapIterator last, ScanDirection direction,
                WritePosition position)
      : current_(first), last_(last), direction_(direction), position_(position) {}

  const StoredRow* read_next() override {
    while (!is_exhausted_) {
      const Write* write = find_version(current_->second, position_);
      is_exhausted_ = current_ == last_;
      if (!is_exhausted_) {
        std::advance(current_, direction_ == ScanDirection::forward ? 1 : -1);
      }
      if (write != nullptr) {
        row_ = write->get_row();
        return &row_;
      }
    }
    return nullptr;
  }
  [[nodiscard]] absl::Status get_status() const override { return absl::OkStatus(); }

 private:
  MapIterator current_;
  MapIterator last_;
  ScanDirection direction_;
  WritePosition position_;
  bool is_exhausted_ = false;
  StoredRow row_;
};

}  // namespace

StoredRow WriteBuffer::Write::get_row() const {
  return {mutation.key, mutation.value,
          mutation.kind == MutationKind::put ? RowVersion{uncommitted_version, mutation.expiry}
                                             : RowVersion{}};
}

WriteBuffer::WriteBuffer()
    : latest_writes_(*new(key_arena_.allocate(sizeof(LatestWrites))) LatestWrites(&key_arena_)) {}

WriteBuffer::LatestWrites::iterator WriteBuffer::seek_key(std::string_view key) const {
  const bool is_unchanged =
      (last_position_ == latest_writes_.end() || !is_key_less(last_position_->first, key)) &&
      (last_position_ == latest_writes_.begin() ||
       is_key_less(std::prev(last_position_)->first, key));
  if (!is_unchanged) {
    last_position_ = latest_writes_.lower_bound(key);
  }
  return last_position_;
}

void WriteBuffer::count_write(const Write& write, int sign) {
  std::size_t growth = get_max_encoded_size(write.mutation);
  if (write.previous_version != nullptr) {
    growth -= get_max_encoded_size(write.previous_version->mutation);
  }
  encoded_size_ += sign * growth;
  catalog_write_count_ += write.mutation.key.starts_with(catalog_key_prefix) ? sign : 0;
  discard_count_ += write.mutation.kind == MutationKind::discard_range ? sign : 0;
}

void WriteBuffer::add(Mutation mutation, std::string_view increment) {
  if (!is_valid_key(mutation.key)) {
    throw TransactionLimitError(fmt::format("key size {} is outside the range of 1 to {} bytes",
                                            mutation.key.size(), max_key_size));
  }
  const std::size_t size = get_max_encoded_size(mutation);
  if (encoded_size_ + size > max_mutations_size) {
    throw TransactionLimitError(
        fmt::format("transaction writes more than the limit of {} MiB", max_mutations_size >> 20U));
  }
  if (allocated_size_ + size > max_write_buffer_size) {
    throw TransactionLimitError(
        fmt::format("transaction's writes use more than the limit of {} MiB of memory",
                    max_write_buffer_size >> 20U));
  }
  allocated_size_ += size + increment.size() + sizeof(Write) + map_node_size;

  mutation.key = copy_bytes(key_arena_, mutation.key);
  mutation.value = copy_bytes(value_arena_, mutation.value);
  auto* write = new (value_arena_.allocate(sizeof(Write), alignof(Write)))
      Write{.mutation = mutation,
            .increment = copy_bytes(value_arena_, increment),
            .position = next_position_++,
            .previous_write = last_write_};
  if (mutation.kind != MutationKind::discard_range) {
    auto latest = seek_key(mutation.key);
    const bool is_new_key = latest == latest_writes_.end() || latest->first != mutation.key;
    if (is_new_key) {
      latest = latest_writes_.emplace_hint(latest, mutation.key, nullptr);
    }
    write->previous_version = std::exchange(latest->second, write);
    if (increment.empty()) {
      std::erase(merged_keys_, mutation.key);
    } else if (is_new_key && merged_keys_.size() < max_merged_key_count) {
      merged_keys_.push_back(mutation.key);
    }
  }
  last_write_ = write;
  count_write(*write, 1);
}

void WriteBuffer::roll_back_to(WritePosition position) {
  for (; last_write_ != nullptr && last_write_->position >= position.write_count;
       last_write_ = last_write_->previous_write) {
    count_write(*last_write_, -1);
    if (last_write_->mutation.kind != MutationKind::discard_range) {
      latest_writes_[last_write_->mutation.key] = last_write_->previous_version;
    }
  }
}

const Write* WriteBuffer::find(std::string_view key, WritePosition position) const {
  const auto found = seek_key(key);
  return found == latest_writes_.end() || found->first != key
             ? nullptr
             : find_version(found->second, position);
}

std::unique_ptr<RowIterator> WriteBuffer::scan(KeyRange range, ScanDirection direction,
                                               WritePosition position) const {
  auto first = latest_writes_.lower_bound(range.begin);
  if (position.write_count == 0 || first == latest_writes_.end() || first->first >= range.end) {
    return nullptr;
  }
  auto last = std::prev(latest_writes_.lower_bound(range.end));
  if (direction == ScanDirection::reverse) {
    std::swap(first, last);
  }
  return std::make_unique<WriteIterator>(first, last, direction, position);
}

std::string WriteBuffer::encode_mutations() const {
  std::string mutations;
  mutations.reserve(encoded_size_);
  for (const auto& [key, write] : latest_writes_) {
    if (write != nullptr) {
      append_mutation(mutations, write->mutation);
    }
    yield_if_time_slice_expired();
  }
  visit_discards([&](const Mutation& discard) { append_mutation(mutations, discard); });
  return mutations;
}

}  // namespace quorate
