#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "sql/context/statement_context.h"
#include "sql/types/value.h"

namespace quorate::sql {

class SpillFile;

// A growing sequence of values for sequential reading. All but its last chunk are in a temporary
// file. Not thread-safe.
class ValueLog {
 public:
  ValueLog();
  ~ValueLog();

  // Both throw SqlError if the file fails.
  void append_value(Value value, const StatementContext& context);
  // Precondition: index < get_size().
  [[nodiscard]] Value read_value(std::size_t index);

  [[nodiscard]] std::size_t get_size() const { return spilled_count_ + last_values_.size(); }

 private:
  struct Chunk {
    std::size_t first_index = 0;
    std::uint64_t file_offset = 0;
    std::size_t byte_count = 0;
  };

  void load_chunk(const Chunk& chunk);

  std::unique_ptr<SpillFile> file_;
  std::vector<Chunk> chunks_;
  std::size_t spilled_count_ = 0;
  std::size_t loaded_index_ = 0;
  std::vector<Value> loaded_values_;
  std::vector<Value> last_values_;
  std::size_t last_byte_count_ = 0;
};

}  // namespace quorate::sql
