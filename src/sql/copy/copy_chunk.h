#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/copy/copy_row_parser.h"
#include "transaction/workspace/row_segment.h"
#include "transaction/workspace/write_memory.h"

namespace quorate {
class BackgroundTasks;
}

namespace quorate::sql {

// Consecutive records of a COPY FROM, and their encoded rows.
struct CopyChunk {
  // Record `index` and those after it have consecutive numbers.
  struct NumberRun {
    std::size_t index = 0;
    std::uint64_t number = 0;
  };

  void add_record(CopyRecord record);
  [[nodiscard]] CopyRecord get_record(std::size_t index) const;
  // Moves the records from `first_index` on to `remainder`.
  void split_at(std::size_t first_index);
  [[nodiscard]] std::uint64_t get_record_number(std::size_t index) const;
  [[nodiscard]] std::size_t get_encoded_size() const;

  // Cleared once the rows are encoded.
  std::string input;
  std::vector<std::uint32_t> record_ends;
  std::optional<OptionalWriteMemory> workspace;

  std::vector<NumberRun> number_runs;
  std::size_t record_count = 0;
  // Of the first record, in `segments`.
  std::uint32_t first_row_number = 0;
  std::int64_t first_row_id = 0;

  std::vector<RowSegment> segments;
  std::uint64_t row_count = 0;
  // The part of get_encoded_size() for rows that have already expired.
  std::size_t expired_size = 0;
  // The records that are not encoded yet, because `segments` reached their size limit.
  std::unique_ptr<CopyChunk> remainder;
};

// Immutable and thread-safe.
class ChunkEncoder {
 public:
  // All three must outlive the encoder.
  ChunkEncoder(const WritePlan& plan, const CopyRowParser& parser, StatementContext& context);

  // On a background thread, which cannot call the session's functions. After an SqlError, the chunk
  // keeps its input.
  void try_encode_chunk(CopyChunk& chunk, const BackgroundTasks& tasks) const;
  // Returns the error of the first record that fails. The chunk then has the rows before it.
  [[nodiscard]] std::optional<SqlError> encode_chunk(CopyChunk& chunk,
                                                     StatementContext& context) const;

 private:
  using Builders = std::vector<RowSegmentBuilder>;

  [[nodiscard]] std::optional<SqlError> encode_records(CopyChunk& chunk, Builders& builders,
                                                       StatementContext& context) const;
  void build_segments(CopyChunk& chunk, Builders& builders) const;

  const WritePlan& plan_;
  const CopyRowParser& parser_;
  WriteMemoryPool& memory_pool_;
  std::shared_ptr<const Catalog> catalog_;
  Transaction reader_;
  // Without anything of the session.
  EvaluationContext evaluation_;
};

}  // namespace quorate::sql
