#include "sql/table/index_entry_search.h"

#include "sql/table/index_entry.h"
#include "sql/table/row_codec.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_loaded_byte_count = std::size_t{4} << 20U;
constexpr std::size_t map_node_size = 96;
constexpr ReadMode search_mode{ReadIntent::uncertified, Visibility::latest};

}  // namespace

std::vector<std::string> IndexEntrySearch::find_entry_keys(std::string_view clustered_key,
                                                           StatementContext& context) {
  // A small index is read only once, in whatever order its rows are changed.
  if (!first_key_) {
    load_entries({}, context);
  }
  if (!is_loaded(clustered_key)) {
    load_entries(clustered_key, context);
  }
  std::vector<std::string> keys;
  for (auto [entry, end] = entry_keys_.equal_range(clustered_key); entry != end; ++entry) {
    // The statement may have given a unique key to another row since the scan.
    if (std::string value; context.transaction->get(entry->second, value, search_mode) &&
                           get_clustered_key(*index_, entry->second, value) == clustered_key) {
      keys.push_back(entry->second);
    }
  }
  return keys;
}

bool IndexEntrySearch::is_loaded(std::string_view clustered_key) const {
  return first_key_ && clustered_key >= *first_key_ && (!end_key_ || clustered_key < *end_key_);
}

void IndexEntrySearch::load_entries(std::string_view first_clustered_key,
                                    StatementContext& context) {
  entry_keys_.clear();
  first_key_ = first_clustered_key;
  end_key_.reset();
  const auto get_size = [](const auto& entry) {
    return map_node_size + entry.first.size() + entry.second.size();
  };
  std::size_t byte_count = 0;
  for (Cursor entries = context.transaction->scan_prefix(make_storage_prefix(index_->storage_id),
                                                         ScanDirection::forward, search_mode);
       entries.next(); context.check_interrupts()) {
    const std::string_view key = get_clustered_key(*index_, entries.get_key(), entries.get_value());
    if (is_loaded(key)) {
      byte_count += get_size(*entry_keys_.emplace(key, entries.get_key()));
    }
    while (byte_count > max_loaded_byte_count &&
           entry_keys_.rbegin()->first != first_clustered_key) {
      const auto last = std::prev(entry_keys_.end());
      byte_count -= get_size(*last);
      end_key_ = last->first;
      entry_keys_.erase(last);
    }
  }
}

}  // namespace quorate::sql
