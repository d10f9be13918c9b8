#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>

#include "runtime/background_tasks.h"
#include "runtime/progress.h"
#include "sql/copy/copy_chunk.h"
#include "sql/copy/load_storage.h"

namespace quorate::sql {

// The rest of a large COPY FROM. Background threads encode its records by the chunk, and the rows
// join the transaction at the end, all at once. If they are too many for that, they go to a
// LoadStorage by the batch. Every error is that of the first record that fails, and has its
// context. See journal/loading.md.
class BulkLoader {
 public:
  // Call it before the statement's first write. False if a row's insertion may depend on the rows
  // before it, other than through unique keys.
  [[nodiscard]] static bool can_load_table(const WritePlan& plan, const CopyRowParser& parser,
                                           StatementContext& context);

  // Whether `error` is that of a record, so that the duplicate key of an earlier one precedes it.
  [[nodiscard]] static bool is_record_error(const SqlError& error);

  // The arguments must outlive the loader.
  BulkLoader(const WritePlan& plan, const CopyRowParser& parser, StatementContext& context,
             Progress& progress);
  ~BulkLoader();
  BulkLoader(const BulkLoader&) = delete;
  BulkLoader& operator=(const BulkLoader&) = delete;

  void add_record(CopyRecord record);
  // For an error that follows the records so far. Throws theirs, if they have one.
  void check_records();
  // Returns the number of rows. Checks the foreign keys of all the statement's rows. It may change
  // context.catalog.
  [[nodiscard]] std::uint64_t finish_load();

 private:
  using ChunkList = std::deque<std::unique_ptr<CopyChunk>>;

  void submit_chunk();
  void collect_oldest_chunk();
  // Returns its remainder, or null.
  [[nodiscard]] std::unique_ptr<CopyChunk> collect_chunk(std::unique_ptr<CopyChunk> submitted);
  void collect_all_chunks();
  // Throws if a key of the collected chunks is a duplicate.
  void insert_collected_rows();
  void store_batches(std::size_t min_size);
  void wait_for_batch();
  void check_foreign_keys() const;
  [[noreturn]] void throw_duplicate(const ChunkList& chunks, const DuplicateKey& duplicate) const;

  const WritePlan& plan_;
  const CopyRowParser& parser_;
  StatementContext& context_;
  Progress& progress_;
  BulkInserter inserter_;
  const std::size_t chunk_input_size_ = inserter_.get_segment_size();
  const ChunkEncoder encoder_;
  // Volatile expressions, routines and domains run on the session, in the order of the input.
  bool uses_workers_ = true;
  std::unique_ptr<CopyChunk> open_chunk_;
  ChunkList submitted_chunks_;
  ChunkList collected_chunks_;
  std::size_t collected_size_ = 0;
  // The sum of CopyChunk::expired_size.
  std::size_t expired_size_ = 0;
  // Those that storage_ is committing.
  ChunkList batch_chunks_;
  std::uint64_t record_count_ = 0;
  std::uint64_t row_count_ = 0;
  std::optional<LoadStorage> storage_;
  // Last, because the tasks use the members above.
  BackgroundTasks tasks_;
};

}  // namespace quorate::sql
