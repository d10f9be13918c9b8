#include "sql/executor/sorter.h"

#include <algorithm>
#include <cstring>

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "common/codec.h"
#include "sql/context/spill_file.h"
#include "sql/executor/plan_instance.h"
#include "sql/types/storage_encoding.h"

namespace quorate::sql {
namespace {

constexpr std::size_t run_read_size = std::size_t{32} << 10U;
constexpr std::size_t min_bounded_entry_count = 128;
constexpr std::size_t max_merged_run_count = 128;
constexpr std::size_t max_retained_byte_count = std::size_t{16} << 10U;
constexpr std::size_t record_header_size = 2 * sizeof(std::uint32_t);

std::uint64_t read_key_prefix(std::string_view key) {
  std::uint64_t prefix = 0;
  if (key.size() >= sizeof(prefix)) {
    std::memcpy(&prefix, key.data(), sizeof(prefix));
  } else {
    key.copy(reinterpret_cast<char*>(&prefix), key.size());
  }
  return __builtin_bswap64(prefix);
}

// Reads the records of one run: key size, row size, key, row.
class RunReader {
 public:
  RunReader(std::uint64_t begin, std::uint64_t end) : file_offset_(begin), file_end_(end) {}

  bool advance(SpillFile& file) {
    if (position_ == buffer_.size() && file_offset_ == file_end_) {
      return false;
    }
    Decoder header(take_bytes(file, record_header_size));
    const auto key_size = header.read_fixed<std::uint32_t>();
    const auto row_size = header.read_fixed<std::uint32_t>();
    const std::string_view record = take_bytes(file, std::size_t{key_size} + row_size);
    key = record.substr(0, key_size);
    row = record.substr(key_size);
    return true;
  }

  std::string_view key;
  std::string_view row;

 private:
  std::string_view take_bytes(SpillFile& file, std::size_t size) {
    if (buffer_.size() - position_ < size) {
      buffer_.erase(0, std::exchange(position_, 0));
      const std::size_t read_size =
          std::min(std::max(size, run_read_size), file_end_ - file_offset_);
      file.read(file_offset_, read_size, buffer_);
      file_offset_ += read_size;
    }
    position_ += size;
    return std::string_view(buffer_).substr(position_ - size, size);
  }

  std::uint64_t file_offset_;
  std::uint64_t file_end_;
  std::string buffer_;
  std::size_t position_ = 0;
};

}  // namespace

struct Sorter::Merger {
  explicit Merger(const StatementContext& context) : file(context) {}

  // A min-heap order; earlier runs win ties.
  static bool comes_later(const RunReader* left, const RunReader* right) {
    const int order = left->key.compare(right->key);
    return order != 0 ? order > 0 : left > right;
  }
  void advance_run(RunReader* run) {
    if (run->advance(file)) {
      heap.push_back(run);
      std::ranges::push_heap(heap, comes_later);
    }
  }
  // Null at the end.
  const RunReader* read_next_record() {
    if (current_run != nullptr) {
      advance_run(std::exchange(current_run, nullptr));
    }
    if (!heap.empty()) {
      std::ranges::pop_heap(heap, comes_later);
      current_run = heap.back();
      heap.pop_back();
    }
    return current_run;
  }
  void append_record(std::string_view key, std::string_view row) {
    std::string header;
    Encoder encoder(header);
    encoder.write_fixed(static_cast<std::uint32_t>(key.size()));
    encoder.write_fixed(static_cast<std::uint32_t>(row.size()));
    file.append(header);
    file.append(key);
    file.append(row);
  }

  SpillFile file;
  std::vector<RunReader> runs;
  std::vector<RunReader*> heap;
  RunReader* current_run = nullptr;
};

Sorter::Sorter(PlanInstance& instance) : instance_(instance), charge_(instance.memory) {}

Sorter::~Sorter() = default;

void Sorter::add_row(std::string_view key, std::span<const Value> row) {
  const std::size_t offset = bytes_.size();
  bytes_.append(key);
  for (const Value& value : row) {
    append_stored_value(bytes_, value);
  }
  const std::size_t size = bytes_.size() - offset;
  if (size > UINT32_MAX) {
    throw_sql_error(SqlState::program_limit_exceeded, "cannot sort a row of {} bytes", size);
  }
  entries_.push_back({0, offset, static_cast<std::uint32_t>(key.size()),
                      static_cast<std::uint32_t>(size - key.size())});
  charge_.add_bytes(size + sizeof(Entry));
  if (entries_.size() / 2 >= retained_count_ && entries_.size() >= min_bounded_entry_count) {
    drop_rows_past_bound();
  } else if (charge_.should_spill()) {
    write_run();
  }
}

// Sorting eight bytes at a time reads each key once per level, not once per comparison.
void Sorter::sort_by_key_suffix(std::span<Entry> entries, std::size_t key_offset) {
  constexpr std::size_t min_refined_entry_count = 8;
  constexpr std::size_t max_key_offset = 256;
  StatementContext& context = instance_.get_context();
  std::uint32_t comparison_count = 0;
  const auto sort_with_interrupts = [&](std::span<Entry> range, const auto& is_less) {
    const auto counting_is_less = [&](const Entry& left, const Entry& right) {
      if (++comparison_count % 64 == 0) [[unlikely]] {
        context.check_interrupts();
      }
      return is_less(left, right);
    };
    boost::sort::pdqsort_branchless(range.begin(), range.end(), counting_is_less);
  };
  for (Entry& entry : entries) {
    context.check_interrupts();
    const std::string_view key = get_entry_key(entry);
    entry.key_prefix = read_key_prefix(key.substr(std::min(key_offset, key.size())));
  }
  sort_with_interrupts(entries, [](const Entry& left, const Entry& right) {
    return left.key_prefix < right.key_prefix;
  });
  key_offset += sizeof(Entry::key_prefix);
  while (!entries.empty()) {
    std::size_t count = 0;
    bool are_keys_equal = entries[0].key_size <= key_offset;
    for (; count < entries.size() && entries[count].key_prefix == entries[0].key_prefix; ++count) {
      are_keys_equal &= entries[count].key_size == entries[0].key_size;
    }
    context.check_interrupts();
    const std::span<Entry> tied = entries.first(count);
    entries = entries.subspan(count);
    if (count == 1) {
      continue;
    }
    if (are_keys_equal) {
      sort_with_interrupts(
          tied, [](const Entry& left, const Entry& right) { return left.offset < right.offset; });
    } else if (count >= min_refined_entry_count && key_offset < max_key_offset) {
      sort_by_key_suffix(tied, key_offset);
    } else {
      sort_with_interrupts(tied, [this](const Entry& left, const Entry& right) {
        const int order = get_entry_key(left).compare(get_entry_key(right));
        return order != 0 ? order < 0 : left.offset < right.offset;
      });
    }
  }
}

void Sorter::drop_rows_past_bound() {
  sort_entries();
  cutoff_key_ = get_entry_key(entries_[std::max<std::uint64_t>(bound_, 1) - 1]);
  has_cutoff_ = true;
  retained_count_ = bound_;
  while (includes_ties_ && retained_count_ < entries_.size() &&
         get_entry_key(entries_[retained_count_]) == cutoff_key_) {
    ++retained_count_;
  }
  entries_.resize(retained_count_);
  std::string kept_bytes;
  for (Entry& entry : entries_) {
    kept_bytes.append(bytes_, std::exchange(entry.offset, kept_bytes.size()),
                      std::size_t{entry.key_size} + entry.row_size);
  }
  bytes_ = std::move(kept_bytes);
  charge_.clear();
  charge_.add_bytes(bytes_.size() + entries_.size() * sizeof(Entry));
}

void Sorter::write_run() {
  sort_entries();
  if (merger_ == nullptr) {
    merger_ = std::make_unique<Merger>(instance_.get_context());
  }
  SpillFile& file = merger_->file;
  const std::uint64_t begin = file.get_size();
  for (const Entry& entry : entries_) {
    instance_.get_context().check_interrupts();
    merger_->append_record(get_entry_key(entry),
                           {bytes_.data() + entry.offset + entry.key_size, entry.row_size});
  }
  merger_->runs.emplace_back(begin, file.get_size());
  bytes_.clear();
  entries_.clear();
  charge_.clear();
}

void Sorter::merge_runs(std::size_t fan_in) {
  auto output = std::make_unique<Merger>(instance_.get_context());
  for (std::size_t first = 0; first < merger_->runs.size(); first += fan_in) {
    const std::span<const RunReader> remaining = std::span(merger_->runs).subspan(first);
    // Copies, so that their buffers are released after this step.
    std::vector<RunReader> inputs(remaining.begin(),
                                  remaining.first(std::min(fan_in, remaining.size())).end());
    for (RunReader& run : inputs) {
      merger_->advance_run(&run);
    }
    const std::uint64_t begin = output->file.get_size();
    while (const RunReader* run = merger_->read_next_record()) {
      instance_.get_context().check_interrupts();
      output->append_record(run->key, run->row);
    }
    output->runs.emplace_back(begin, output->file.get_size());
  }
  merger_ = std::move(output);
}

void Sorter::sort() {
  if (merger_ == nullptr) {
    sort_entries();
    return;
  }
  write_run();
  std::string().swap(bytes_);
  entries_ = decltype(entries_)();
  const std::size_t fan_in = std::clamp(instance_.get_context().memory_limit / 8 / run_read_size,
                                        std::size_t{2}, max_merged_run_count);
  charge_.add_bytes(std::min(merger_->runs.size(), fan_in) * run_read_size);
  while (merger_->runs.size() > fan_in) {
    merge_runs(fan_in);
  }
  for (RunReader& run : merger_->runs) {
    merger_->advance_run(&run);
  }
}

bool Sorter::next() {
  instance_.get_context().check_interrupts();
  if (merger_ == nullptr) {
    if (next_entry_index_ == entries_.size()) {
      return false;
    }
    constexpr std::size_t prefetch_distance = 8;
    if (next_entry_index_ + prefetch_distance < entries_.size()) {
      __builtin_prefetch(bytes_.data() + entries_[next_entry_index_ + prefetch_distance].offset);
    }
    const Entry& entry = entries_[next_entry_index_++];
    key_ = get_entry_key(entry);
    row_ = {key_.data() + key_.size(), entry.row_size};
    return true;
  }
  const RunReader* run = merger_->read_next_record();
  if (run == nullptr) {
    return false;
  }
  key_ = run->key;
  row_ = run->row;
  return true;
}

void Sorter::read_row(std::span<Value> row) const {
  std::string_view input = row_;
  for (Value& value : row) {
    value = read_stored_value(input);
  }
}

void Sorter::clear() {
  if (bytes_.capacity() + entries_.capacity() * sizeof(Entry) > max_retained_byte_count) {
    std::string().swap(bytes_);
    entries_ = decltype(entries_)();
  }
  bytes_.clear();
  entries_.clear();
  charge_.clear();
  bound_ = retained_count_ = UINT64_MAX;
  has_cutoff_ = false;
  merger_.reset();
  next_entry_index_ = 0;
}

}  // namespace quorate::sql
