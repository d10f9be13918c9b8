#pragma once

#include <string>
#include <vector>

#include "sample_tables.h"
#include "storage/tables/block.h"
#include "storage/tables/table_format.h"

namespace quorate::tables {

// The blocks that a file would have for some rows.
struct BlockList {
  BlockList(std::span<const OwnedRow> rows, bool allows_compression) {
    BlockBuilder builder(sample_prefix_rule, allows_compression);
    const auto finish_block = [&] {
      file_size += blocks.emplace_back(builder.finish_block()).size() + checksum_size;
    };
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const StoredRow row = rows[index].get_view();
      const std::size_t shared_size =
          index > 0 ? count_shared_bytes(rows[index - 1].key, row.key) : 0;
      if (index > 0 && builder.try_add_row(row, shared_size)) {
        continue;
      }
      if (index > 0) {
        finish_block();
      }
      builder.begin_block(file_size, row, shared_size);
      first_row_indexes.push_back(index);
    }
    finish_block();
    first_row_indexes.push_back(rows.size());
  }

  // Per block, on average.
  [[nodiscard]] double count_touched_pages() const {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    for (const std::string& block : blocks) {
      size -= round_down_to_page(offset);
      offset += block.size() + checksum_size;
      size += round_up_to_page(offset);
    }
    return static_cast<double>(size) / static_cast<double>(page_size * blocks.size());
  }

  std::vector<std::string> blocks;
  // Followed by the row count.
  std::vector<std::size_t> first_row_indexes;
  std::uint64_t file_size = 0;
};

}  // namespace quorate::tables
