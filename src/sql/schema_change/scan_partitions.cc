#include "sql/schema_change/scan_partitions.h"

#include <algorithm>

#include "common/codec.h"
#include "sql/catalog/catalog_store.h"
#include "sql/table/table_parts.h"

namespace quorate::sql {
namespace {

constexpr std::uint64_t min_partition_size = std::uint64_t{512} << 10U;
// Fewer stored ones mean that the change has not been divided yet.
constexpr std::size_t min_partition_count = 4;
constexpr std::size_t max_partition_count = 16;

std::string make_partition_key(Oid pending_oid, std::size_t index) {
  return make_progress_key(pending_oid) + static_cast<char>(index);
}

std::vector<ScanPartition> read_scan_partitions(Transaction& transaction, const Relation& table,
                                                Oid pending_oid) {
  std::vector<ScanPartition> partitions;
  while (auto partition = read_scan_partition(transaction, table, pending_oid, partitions.size())) {
    partitions.push_back(std::move(*partition));
  }
  return partitions;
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

bool is_scan_finished(Transaction& transaction, const Relation& table, Oid pending_oid) {
  const std::vector<ScanPartition> partitions =
      read_scan_partitions(transaction, table, pending_oid);
  return partitions.size() >= min_partition_count &&
         std::ranges::all_of(partitions, &ScanPartition::is_finished);
}

std::vector<ScanPartition> load_scan_partitions(StatementContext& context, const Relation& table,
                                                Oid pending_oid, bool is_divisible) {
  Transaction& transaction = *context.transaction;
  std::vector<ScanPartition> partitions = read_scan_partitions(transaction, table, pending_oid);
  if (partitions.size() >= min_partition_count) {
    return partitions;
  }
  const Index& clustered_index = table.get_clustered_index();
  const KeyInterval keys = get_index_keys(clustered_index);
  RangeSplitter splitter = make_range_splitter(context, keys.get_range());
  const std::size_t count_limit = is_divisible ? max_partition_count : 1;
  std::vector<RangeSplitter::Part> parts = splitter.take_parts(
      std::clamp<std::size_t>(splitter.get_remaining_size() / min_partition_size, 1, count_limit));
  parts.resize(std::max(parts.size(), min_partition_count), {keys.end, keys.end});
  partitions.clear();
  for (std::size_t index = 0; index < parts.size(); ++index) {
    partitions.push_back({clustered_index.storage_id, clustered_index.next_storage_id,
                          parts[index].begin, parts[index].end});
    write_scan_partition(transaction, pending_oid, index, partitions.back());
  }
  return partitions;
}

}  // namespace quorate::sql
