#include "sql/ddl/scan_partitions.h"

#include <algorithm>

#include "common/codec.h"
#include "sql/catalog/catalog_store.h"
#include "sql/table/row_codec.h"

namespace quorate::sql {
namespace {

constexpr std::uint64_t min_divided_table_size = std::uint64_t{1} << 20U;

std::string make_partition_key(Oid pending_oid, std::size_t index) {
  return make_progress_key(pending_oid) + static_cast<char>(index);
}

// Empty if the range has no row.
std::string find_edge_key(Transaction& transaction, KeyRange range, ScanDirection direction) {
  Cursor cursor = transaction.scan(range, direction, {ReadIntent::uncertified});
  return cursor.next() ? std::string(cursor.get_key()) : std::string();
}

// Bisects the eight bytes after the rows' common prefix for the key at which `size` bytes end.
std::string find_split_key(const Transaction& transaction, std::string_view first_key,
                           std::string_view last_key, std::uint64_t size) {
  const std::string_view prefix =
      first_key.substr(0, std::ranges::mismatch(first_key, last_key).in1 - first_key.begin());
  const auto make_key = [&](std::uint64_t number) {
    std::string key(prefix);
    for (int shift = 56; shift >= 0; shift -= 8) {
      key.push_back(static_cast<char>(number >> shift));
    }
    return key;
  };
  std::uint64_t number = 0;
  for (std::uint64_t bit = std::uint64_t{1} << 63U; bit != 0; bit >>= 1U) {
    const std::string key = make_key(number | bit);
    if (key <= first_key || transaction.estimate_range_size({first_key, key}) < size) {
      number |= bit;
    }
  }
  return make_key(number);
}

}  // namespace

std::optional<ScanPartition> read_scan_partition(Transaction& transaction, const Relation& table,
                                                 Oid pending_oid, std::size_t index) {
  std::string value;
  if (!transaction.get(make_partition_key(pending_oid, index), value,
                       {ReadIntent::certified, Visibility::latest})) {
    return std::nullopt;
  }
  auto partition = decode<ScanPartition>(value);
  const Index& clustered_index = table.get_clustered_index();
  return partition.storage_id == clustered_index.storage_id &&
                 partition.next_storage_id == clustered_index.next_storage_id
             ? std::optional(std::move(partition))
             : std::nullopt;
}

void write_scan_partition(Transaction& transaction, Oid pending_oid, std::size_t index,
                          const ScanPartition& partition) {
  transaction.put(make_partition_key(pending_oid, index), encode(partition));
}

std::vector<ScanPartition> load_scan_partitions(Transaction& transaction, const Relation& table,
                                                Oid pending_oid, bool is_divisible) {
  std::vector<ScanPartition> partitions;
  for (std::size_t index = 0; index < max_scan_partition_count; ++index) {
    if (auto partition = read_scan_partition(transaction, table, pending_oid, index)) {
      partitions.push_back(std::move(*partition));
    }
  }
  if (partitions.size() == max_scan_partition_count) {
    return partitions;
  }
  const Index& clustered_index = table.get_clustered_index();
  const std::string prefix = make_storage_prefix(clustered_index.storage_id);
  const std::string prefix_end = get_prefix_end(prefix);
  const KeyRange range{prefix, prefix_end};
  const std::uint64_t table_size = is_divisible ? transaction.estimate_range_size(range) : 0;
  std::vector<std::string> bounds(max_scan_partition_count + 1, prefix_end);
  bounds[0] = prefix;
  if (table_size >= min_divided_table_size) {
    const std::string first_key = find_edge_key(transaction, range, ScanDirection::forward);
    const std::string last_key = find_edge_key(transaction, range, ScanDirection::reverse);
    for (std::size_t index = 1; index < max_scan_partition_count; ++index) {
      bounds[index] = std::clamp(find_split_key(transaction, first_key, last_key,
                                                table_size / max_scan_partition_count * index),
                                 bounds[index - 1], prefix_end);
    }
  }
  partitions.clear();
  for (std::size_t index = 0; index < max_scan_partition_count; ++index) {
    partitions.push_back({clustered_index.storage_id, clustered_index.next_storage_id,
                          bounds[index], bounds[index + 1]});
    write_scan_partition(transaction, pending_oid, index, partitions.back());
  }
  return partitions;
}

}  // namespace quorate::sql
