#include "sql/schema_change/sorted_step.h"

#include <algorithm>
#include <atomic>

#include "sql/schema_change/existing_rows.h"
#include "sql/table/table_parts.h"
#include "transaction/bulk_insert.h"
#include "transaction/workspace/write_memory.h"

namespace quorate::sql {
namespace {

constexpr std::size_t rows_per_size_check = 4096;
// A lane's unsorted and sorted puts, and what sorts them.
constexpr std::size_t workspace_per_segment_byte = 6;

}  // namespace

std::optional<std::size_t> try_sorted_step(StatementContext& context, const Relation& table,
                                           Oid pending_oid, KeyRange keys, std::size_t max_size,
                                           Progress& progress) {
  BulkInserter inserter(*context.transaction);
  WriteMemoryPool& pool = inserter.get_memory_pool();
  // A slow expression yields rarely, so half of the threads stay free for other work.
  const bool has_expressions =
      table.column_rewrite || std::ranges::any_of(table.indexes, &Index::has_expressions);
  const std::size_t max_thread_count = get_background_thread_count() / (has_expressions ? 2 : 1);
  const std::size_t min_segment_size = inserter.get_segment_size() / 2;
  const std::size_t lane_workspace_size = workspace_per_segment_byte * min_segment_size;
  std::size_t thread_count = 1;
  std::optional<OptionalWriteMemory> workspace(std::in_place);
  while (thread_count < max_thread_count &&
         workspace->try_reserve_workspace(pool, lanes_per_thread * lane_workspace_size)) {
    ++thread_count;
  }
  std::vector<RowSegment> segments;
  std::atomic<std::size_t> size = 0;
  const auto encode_part = [&](StatementContext& part_context,
                               const RangeSplitter::Part& part) -> PartCompletion {
    std::vector<RowSegment> part_segments;
    RowSegmentBuilder builder;
    for (std::optional<std::string> next_key = part.begin; next_key && size <= max_size;) {
      next_key = process_existing_rows(part_context, table, pending_oid,
                                       {.keys = KeyRange{*next_key, part.end},
                                        .is_online = true,
                                        .max_row_count = rows_per_size_check,
                                        .progress = &progress,
                                        .sorted_puts = &builder});
      if (builder.get_encoded_size() >= (next_key ? min_segment_size : 1)) {
        size += builder.get_encoded_size();
        part_segments.push_back(std::exchange(builder, {}).build_segment(pool));
      }
    }
    // An expression has stored the rules of a time zone.
    if (&part_context != &context && part_context.transaction->has_written_in({})) {
      throw WorkerRefusalError();
    }
    return [&segments, added = std::move(part_segments)] {
      segments.insert(segments.end(), added.begin(), added.end());
    };
  };
  process_table_parts(context, {make_part_source(make_range_splitter(context, keys)), thread_count},
                      encode_part);
  workspace.reset();
  if (size > max_size) {
    return size;
  }
  if (inserter.insert_rows(segments, {.check_interrupts = context.evaluation->check_interrupts})) {
    return std::nullopt;
  }
  context.transaction->certify_range(keys);
  return size;
}

}  // namespace quorate::sql
