#include "transaction/workspace/write_buffer.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <tuple>
#include <utility>

#include "runtime/fiber.h"
#include "transaction/errors.h"
#include "transaction/limits.h"
#include "transaction/workspace/log_record.h"
#include "transaction/workspace/segment_run.h"

namespace quorate {
namespace {

constexpr std::size_t map_node_size = 64;

std::size_t get_max_encoded_size(const Mutation& mutation) {
  constexpr std::size_t max_tag_and_lengths_size = 8;
  return max_tag_and_lengths_size + mutation.key.size() + mutation.value.size() +
         (mutation.expiry != no_expiry ? sizeof(WallTime) : 0);
}

bool is_indexed(const Mutation& mutation) {
  return mutation.kind == MutationKind::put || mutation.kind == MutationKind::remove;
}

void check_allocated_size(std::size_t size) {
  if (size > max_write_buffer_size) {
    throw TransactionLimitError(
        fmt::format("transaction's writes use more than the limit of {} MiB of memory",
                    max_write_buffer_size >> 20U));
  }
}

const BufferedWrite* find_version(const WriteIndexEntry& entry, WritePosition position) {
  const BufferedWrite* write = entry.latest_write;
  while (write != nullptr &&
         read_write_header(*entry.arena, write).position >= position.write_count) {
    write = write->previous_version;
  }
  return write;
}

// A put of a SegmentRun, as a write of its own.
BufferedWrite make_run_write(const WriteIndexEntry& entry) {
  return {.mutation = entry.get_mutation(), .position = entry.get_write().position};
}

class WriteIterator final : public RowIterator {
 public:
  WriteIterator(const WriteIndex& index, KeyRange range, ScanDirection direction,
                WritePosition position)
      : index_(index),
        begin_(range.begin),
        end_(range.end),
        direction_(direction),
        position_(position) {}

  const StoredRow* read_next() override {
    if (!reader_ || spill_count_ != index_.get_spill_count()) {
      position_reader();
    }
    while (const std::optional<WriteIndexEntry> entry = reader_->read_next()) {
      if (direction_ == ScanDirection::forward ? entry->key >= end_ : entry->key < begin_) {
        break;
      }
      if (const BufferedWrite* write = find_version(*entry, position_)) {
        const bool is_in_segment = write->run_size != 0;
        row_ = make_uncommitted_row(
            {is_in_segment ? entry->get_mutation() : read_write_mutation(*entry->arena, write)});
        // A cursor can hold the row for long, and a file's page may be read again meanwhile.
        if (is_in_segment || entry->arena->has_regions()) {
          row_.key = key_copy_.assign(row_.key);
          row_.value = value_copy_.assign(row_.value);
        }
        return &row_;
      }
    }
    return nullptr;
  }
  [[nodiscard]] absl::Status get_status() const override { return absl::OkStatus(); }

 private:
  // Continues after row_, if there is one.
  void position_reader() {
    if (!row_.key.empty() && direction_ == ScanDirection::forward) {
      begin_.assign(row_.key).push_back('\0');
    } else if (!row_.key.empty()) {
      end_ = row_.key;
    }
    reader_ = index_.read_entries(direction_ == ScanDirection::forward ? begin_ : end_, direction_);
    spill_count_ = index_.get_spill_count();
  }

  const WriteIndex& index_;
  std::string begin_;
  std::string end_;
  ScanDirection direction_;
  WritePosition position_;
  std::optional<WriteIndex::Reader> reader_;
  std::uint64_t spill_count_ = 0;
  StoredRow row_;
  std::string key_copy_;
  std::string value_copy_;
};

}  // namespace

StoredRow make_uncommitted_row(const BufferedWrite& write) {
  const Mutation& mutation = write.mutation;
  return {mutation.key, mutation.value,
          mutation.kind == MutationKind::put ? RowVersion{uncommitted_version, mutation.expiry}
                                             : RowVersion{}};
}

void WriteBuffer::count_write(const BufferedWrite& write, int sign) {
  std::size_t growth = write.run_size != 0 ? write.run_size : get_max_encoded_size(write.mutation);
  if (write.previous_version != nullptr) {
    growth -= get_max_encoded_size(read_write_header(arena_, write.previous_version).mutation);
  }
  encoded_size_ += sign * growth;
  catalog_write_count_ += write.mutation.key.starts_with(catalog_key_prefix) ? sign : 0;
  discard_count_ += write.mutation.kind == MutationKind::discard_range ? sign : 0;
  log_record_count_ += write.mutation.kind == MutationKind::log_record ? sign : 0;
}

void throw_write_limit_error(std::string_view key) {
  if (!is_valid_key(key)) {
    throw TransactionLimitError(
        fmt::format("key size {} is outside the range of 1 to {} bytes", key.size(), max_key_size));
  }
  throw TransactionLimitError(
      fmt::format("transaction writes more than the limit of {} MiB", max_mutations_size >> 20U));
}

void WriteBuffer::add(Mutation mutation) {
  const std::size_t size = get_max_encoded_size(mutation);
  check_write_limits(mutation.key, encoded_size_ + size);
  check_allocated_size(allocated_size_ + size);
  allocated_size_ += size + sizeof(BufferedWrite) + map_node_size;

  mutation.key = arena_.copy_bytes(mutation.key);
  mutation.value = arena_.copy_bytes(mutation.value);
  auto* write = new (arena_.allocate(sizeof(BufferedWrite), alignof(BufferedWrite))) BufferedWrite{
      .mutation = mutation, .position = next_position_++, .previous_write = last_write_};
  if (is_indexed(mutation)) {
    index_.insert_write(mutation.key, [&](const std::optional<WriteIndexEntry>& previous) {
      write->is_first_of_key = previous ? 0 : 1;
      write->previous_version = previous ? previous->latest_write : nullptr;
      if (write->previous_version != nullptr && previous->get_write().run_size != 0) [[unlikely]] {
        // The arena verifies only its own bytes.
        BufferedWrite run_write = make_run_write(*previous);
        run_write.mutation.key = mutation.key;
        run_write.mutation.value = arena_.copy_bytes(run_write.mutation.value);
        write->previous_version =
            new (arena_.allocate(sizeof(BufferedWrite), alignof(BufferedWrite)))
                BufferedWrite(run_write);
      }
      return write;
    });
  }
  last_write_ = write;
  count_write(*write, 1);
}

void WriteBuffer::add_segments(std::vector<RowSegment> segments,
                               const std::filesystem::path& directory) {
  std::size_t size = 0;
  for (const RowSegment& segment : segments) {
    size += segment.get_encoded_size();
  }
  check_write_limits(segments.front().get_key(0), encoded_size_ + size);
  check_allocated_size(allocated_size_ + size);
  index_.spill_tree(directory, next_position_);
  allocated_size_ += size;
  found_run_write_ = std::make_unique<BufferedWrite>();
  last_write_ = new (arena_.allocate(sizeof(BufferedWrite), alignof(BufferedWrite)))
      BufferedWrite{.position = next_position_++,
                    .run_size = static_cast<std::uint32_t>(size),
                    .previous_write = last_write_};
  index_.add_run(std::make_unique<SegmentRun>(std::move(segments), *last_write_), next_position_);
  count_write(*last_write_, 1);
}

bool WriteBuffer::has_room_for(std::size_t encoded_size, std::size_t add_count) const {
  const std::size_t size = encoded_size + add_count * get_max_encoded_size({});
  return encoded_size_ + size <= max_mutations_size &&
         allocated_size_ + size + add_count * (sizeof(BufferedWrite) + map_node_size) <=
             max_write_buffer_size;
}

void WriteBuffer::roll_back_to(WritePosition position, bool forgets_keys) try {
  for (; get_last_write() != nullptr && last_write_->position >= position.write_count;
       last_write_ = last_write_->previous_write) {
    count_write(*last_write_, -1);
    if (is_indexed(last_write_->mutation)) {
      index_.undo_write(*last_write_, forgets_keys && last_write_->is_first_of_key != 0);
    }
  }
} catch (const StorageReadError&) {
  has_failed_rollback_ = true;
}

void WriteBuffer::omit_keys(KeyIntervalSet keys) {
  index_.omit_keys(std::move(keys));
  // catalog_write_count_ stays, so the commit certifies all the reads that a schema change does.
  encoded_size_ = 0;
  const auto count_mutation = [this](const Mutation& mutation) {
    encoded_size_ += get_max_encoded_size(mutation);
  };
  for (WriteIndex::Reader reader = index_.read_entries(); const auto entry = reader.read_next();) {
    if (entry->latest_write != nullptr) {
      count_mutation(entry->get_mutation());
    }
    yield_if_time_slice_expired();
  }
  visit_discards(count_mutation);
  for (LogRecordReader records(*this); const BufferedWrite* write = records.read_next();) {
    count_mutation(write->mutation);
  }
}

const BufferedWrite* WriteBuffer::find(std::string_view key, WritePosition position) const {
  // A transaction's first statement reads none of its writes.
  if (position.write_count == 0) {
    return nullptr;
  }
  require_complete_rollbacks();
  const std::optional<WriteIndexEntry> entry = index_.find_entry(key);
  const BufferedWrite* write = entry ? load_write(find_version(*entry, position)) : nullptr;
  if (write != nullptr && write->run_size != 0) [[unlikely]] {
    return &(*found_run_write_ = make_run_write(*entry));
  }
  return write;
}

std::unique_ptr<RowIterator> WriteBuffer::scan(KeyRange range, ScanDirection direction,
                                               WritePosition position) const {
  require_complete_rollbacks();
  return position.write_count > 0 && index_.contains_key_in(range)
             ? std::make_unique<WriteIterator>(index_, range, direction, position)
             : nullptr;
}

bool WriteBuffer::intersects(const KeyIntervalSet& keys) const {
  if (index_.estimate_key_count() > keys.get_intervals().size()) {
    return std::ranges::any_of(keys.get_intervals(), [&](const KeyInterval& interval) {
      return index_.contains_key_in({interval.begin, interval.end});
    });
  }
  for (WriteIndex::Reader reader = index_.read_entries(); const auto entry = reader.read_next();) {
    if (keys.contains(entry->key)) {
      return true;
    }
  }
  return false;
}

void WriteBuffer::spill_to_files(const std::filesystem::path& directory,
                                 std::size_t max_tree_size) {
  arena_.spill_full_regions(directory);
  if (index_.get_tree_memory_size() > max_tree_size) {
    index_.spill_tree(directory, next_position_);
  }
}

WriteBuffer::LogRecordReader::LogRecordReader(const WriteBuffer& writes) : writes_(writes) {
  writes.require_complete_rollbacks();
  const BufferedWrite* write = writes.last_write_;
  for (std::size_t count = 0; std::cmp_less(count, writes.log_record_count_);
       write = write->previous_write) {
    if (writes.load_write(write)->mutation.kind == MutationKind::log_record &&
        count++ % group_size == 0) {
      group_ends_.push_back(write);
    }
  }
}

const BufferedWrite* WriteBuffer::LogRecordReader::read_next() {
  if (group_.empty()) {
    if (group_ends_.empty()) {
      return nullptr;
    }
    for (const BufferedWrite* write = group_ends_.back();
         write != nullptr && group_.size() < group_size; write = write->previous_write) {
      if (writes_.load_write(write)->mutation.kind == MutationKind::log_record) {
        group_.push_back(write);
      }
    }
    group_ends_.pop_back();
  }
  const BufferedWrite* record = group_.back();
  group_.pop_back();
  std::ignore = read_write_mutation(writes_.arena_, record);
  return record;
}

bool WriteBuffer::replace_values(const WriteBuffer& source, const CommandList& commands) {
  // Spilled writes are read-only, and the index has copies of them.
  constexpr std::size_t max_memory_size = std::size_t{1} << 20U;
  if (get_memory_size() + source.get_memory_size() > max_memory_size ||
      index_.get_spill_count() + source.index_.get_spill_count() > 0) {
    return false;
  }
  std::vector<std::pair<BufferedWrite*, std::string_view>> replacements;
  for (auto reader = source.index_.read_entries(); const auto entry = reader.read_next();) {
    const BufferedWrite* write = find(entry->key, get_position());
    for (const BufferedWrite* other = entry->latest_write; write != nullptr || other != nullptr;
         write = write->previous_version, other = other->previous_version) {
      if (write == nullptr || other == nullptr || write->mutation.kind != other->mutation.kind ||
          write->mutation.expiry != other->mutation.expiry) {
        return false;
      }
      replacements.emplace_back(const_cast<BufferedWrite*>(write), other->mutation.value);
    }
  }
  LogRecordReader source_records(source);
  for (LogRecordReader records(*this); const BufferedWrite* write = records.read_next();) {
    if (std::ranges::binary_search(commands,
                                   decode<LogRecordKey>(write->mutation.key).get_command())) {
      const BufferedWrite* other = source_records.read_next();
      if (other == nullptr) {
        return false;
      }
      replacements.emplace_back(const_cast<BufferedWrite*>(write), other->mutation.value);
    }
  }
  if (source_records.read_next() != nullptr) {
    return false;
  }
  for (const auto& [write, value] : replacements) {
    count_write(*write, -1);
  }
  for (const auto& [write, value] : replacements) {
    write->mutation.value = arena_.copy_bytes(value);
    allocated_size_ += value.size();
  }
  for (const auto& [write, value] : replacements) {
    count_write(*write, 1);
  }
  return true;
}

std::string WriteBuffer::encode_mutations() const {
  std::string mutations;
  mutations.reserve(encoded_size_);
  for (WriteIndex::Reader reader = index_.read_entries(); const auto entry = reader.read_next();) {
    if (entry->latest_write != nullptr) {
      append_mutation(mutations, entry->get_mutation());
    }
    yield_if_time_slice_expired();
  }
  visit_discards([&](const Mutation& discard) { append_mutation(mutations, discard); });
  if (has_log_records()) {
    for (LogRecordReader records(*this); const BufferedWrite* write = records.read_next();) {
      append_mutation(mutations, write->mutation);
    }
  }
  verify_files();
  return mutations;
}

}  // namespace quorate
