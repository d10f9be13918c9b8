#include "sql/context/value_log.h"

#include <algorithm>

#include "sql/context/spill_file.h"
#include "sql/types/storage_encoding.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_chunk_size = std::size_t{1} << 20U;

}  // namespace

ValueLog::ValueLog() = default;
ValueLog::~ValueLog() = default;

void ValueLog::append_value(Value value, const StatementContext& context) {
  if (last_byte_count_ >= max_chunk_size && !context.temporary_directory.empty()) {
    if (!file_) {
      file_ = std::make_unique<SpillFile>(context);
    }
    std::string bytes;
    for (const Value& spilled : last_values_) {
      append_stored_value(bytes, spilled);
    }
    const Chunk chunk{spilled_count_, file_->get_size(), bytes.size()};
    file_->append(bytes);
    chunks_.push_back(chunk);
    spilled_count_ += last_values_.size();
    last_values_.clear();
    last_byte_count_ = 0;
  }
  last_byte_count_ += sizeof(Value) + value.get_heap_size();
  last_values_.push_back(std::move(value));
}

Value ValueLog::read_value(std::size_t index) {
  if (index >= spilled_count_) {
    return last_values_[index - spilled_count_];
  }
  if (index < loaded_index_ || index >= loaded_index_ + loaded_values_.size()) {
    load_chunk(*(std::ranges::upper_bound(chunks_, index, {}, &Chunk::first_index) - 1));
  }
  return loaded_values_[index - loaded_index_];
}

void ValueLog::load_chunk(const Chunk& chunk) {
  std::string bytes;
  file_->read(chunk.file_offset, chunk.byte_count, bytes);
  loaded_values_.clear();
  loaded_index_ = chunk.first_index;
  for (std::string_view remaining = bytes; !remaining.empty();) {
    loaded_values_.push_back(read_stored_value(remaining));
  }
}

}  // namespace quorate::sql
