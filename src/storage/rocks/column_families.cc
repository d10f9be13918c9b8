#include "storage/rocks/column_families.h"

#include <algorithm>
#include <utility>

namespace quorate {

ColumnFamilies::Table::Table(std::string table_prefix,
                             std::shared_ptr<rocksdb::ColumnFamilyHandle> family)
    : prefix(std::move(table_prefix)),
      end(prefix.substr(0, prefix.find_last_not_of('\xFF') + 1)),
      handle(std::move(family)) {
  ++end.back();
}

void ColumnFamilies::add_table(Table table) {
  tables.push_back(std::move(table));
  std::ranges::sort(tables, {}, &Table::prefix);
}

rocksdb::ColumnFamilyHandle* ColumnFamilies::find_handle(std::string_view key) const {
  const auto table = std::ranges::upper_bound(tables, key, is_key_less, &Table::end);
  return (table != tables.end() && key.starts_with(table->prefix) ? table->handle : shared).get();
}

absl::InlinedVector<ColumnFamilies::Segment, 1> ColumnFamilies::split_range(KeyRange range) const {
  absl::InlinedVector<Segment, 1> segments;
  for (auto table = std::ranges::upper_bound(tables, range.begin, is_key_less, &Table::end);
       table != tables.end() && table->prefix < range.end; ++table) {
    if (range.begin < table->prefix) {
      segments.push_back(
          {shared.get(), {std::exchange(range.begin, table->prefix), table->prefix}});
    }
    segments.push_back(
        {table->handle.get(), {range.begin, std::min<std::string_view>(range.end, table->end)}});
    range.begin = table->end;
  }
  if (segments.empty() || range.begin < range.end) {
    segments.push_back({shared.get(), range});
  }
  return segments;
}

std::vector<rocksdb::ColumnFamilyHandle*> ColumnFamilies::list_handles() const {
  std::vector handles = {shared.get()};
  for (const Table& table : tables) {
    handles.push_back(table.handle.get());
  }
  return handles;
}

}  // namespace quorate
