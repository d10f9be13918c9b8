#include "sql/table/event_queue.h"

#include <algorithm>

#include "common/codec.h"
#include "sql/types/storage_encoding.h"
#include "transaction/transaction.h"
#include "transaction/workspace/command_trace.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_chunk_size = std::size_t{256} << 10U;

}  // namespace

void EventQueue::push_event(const ForeignKeyEvent& event, const StatementContext& context) {
  const auto foreign_key_index = static_cast<std::size_t>(
      std::ranges::find(foreign_keys_, event.foreign_key) - foreign_keys_.begin());
  if (foreign_key_index == foreign_keys_.size()) {
    foreign_keys_.push_back(event.foreign_key);
  }
  Encoder{last_chunk_}(event.kind, context.transaction->get_trace().get_batch_row(),
                       foreign_key_index, event.child_row_key, event.key.size(),
                       event.new_key.size());
  for (const Row* key : {&event.key, &event.new_key}) {
    for (const Value& value : *key) {
      append_stored_value(last_chunk_, value);
    }
  }
  if (last_chunk_.size() >= max_chunk_size && !context.temporary_directory.empty()) {
    if (!file_) {
      file_ = std::make_unique<SpillFile>(context);
    }
    std::string size;
    Encoder(size).write_fixed<std::uint64_t>(last_chunk_.size());
    file_->append(size);
    file_->append(last_chunk_);
    last_chunk_.clear();
  }
}

bool EventQueue::empty() const {
  return read_offset_ == first_chunk_.size() && last_chunk_.empty() &&
         (!file_ || file_offset_ == file_->get_size());
}

std::optional<ForeignKeyEvent> EventQueue::pop_event() {
  if (read_offset_ == first_chunk_.size()) {
    first_chunk_.clear();
    read_offset_ = 0;
    if (file_ && file_offset_ < file_->get_size()) {
      std::string size;
      file_->read(file_offset_, sizeof(std::uint64_t), size);
      file_->read(file_offset_ + size.size(),
                  Decoder{std::string_view(size)}.read_fixed<std::uint64_t>(), first_chunk_);
      file_offset_ += size.size() + first_chunk_.size();
    } else if (last_chunk_.empty()) {
      return std::nullopt;
    } else {
      first_chunk_.swap(last_chunk_);
    }
  }
  ForeignKeyEvent event{};
  Decoder decoder(std::string_view(first_chunk_).substr(read_offset_));
  decoder(event.kind, event.batch_row);
  event.foreign_key = foreign_keys_.at(decoder.read_varint());
  decoder(event.child_row_key);
  event.key.resize(decoder.read_varint());
  event.new_key.resize(decoder.read_varint());
  std::string_view remaining = decoder.get_remaining();
  for (Row* key : {&event.key, &event.new_key}) {
    for (Value& value : *key) {
      value = read_stored_value(remaining);
    }
  }
  read_offset_ = first_chunk_.size() - remaining.size();
  return event;
}

}  // namespace quorate::sql
