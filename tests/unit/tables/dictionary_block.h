#pragma once

// The alternative to column blocks: row blocks, each compressed by zstd with a dictionary that is
// trained on the first blocks of a file. See journal/compression.md.

#include <memory>
#include <string>
#include <vector>

#include <zdict.h>
#include <zstd.h>

#include "block_list.h"
#include "common/assert.h"

namespace quorate::tables {

struct Dictionary {
  Dictionary(std::span<const std::string> blocks, int level) {
    std::string samples;
    std::vector<std::size_t> sizes;
    for (const std::string& block : blocks.first(std::min<std::size_t>(blocks.size(), 256))) {
      samples += block;
      sizes.push_back(block.size());
    }
    bytes.resize(16 << 10U);
    const std::size_t size = ZDICT_trainFromBuffer(bytes.data(), bytes.size(), samples.data(),
                                                   sizes.data(), sizes.size());
    bytes.resize(ZDICT_isError(size) ? 0 : size);
    compression.reset(ZSTD_createCDict(bytes.data(), bytes.size(), level), ZSTD_freeCDict);
    decompression.reset(ZSTD_createDDict(bytes.data(), bytes.size()), ZSTD_freeDDict);
  }

  std::string bytes;
  std::shared_ptr<ZSTD_CDict> compression;
  std::shared_ptr<ZSTD_DDict> decompression;
};

class DictionaryBlockBuilder {
 public:
  explicit DictionaryBlockBuilder(const Dictionary& dictionary) : dictionary_(dictionary) {}

  // Every block has one page of rows.
  void begin_block(std::uint64_t /*file_offset*/, const StoredRow& row, std::size_t shared_size) {
    rows_.begin_block(0, row, shared_size);
  }
  bool try_add_row(const StoredRow& row, std::size_t shared_size) {
    return rows_.try_add_row(row, shared_size);
  }
  std::string_view finish_block() {
    const std::string_view contents = rows_.finish_block();
    frame_.resize(std::max(frame_.size(), ZSTD_compressBound(contents.size())));
    const std::size_t size =
        ZSTD_compress_usingCDict(context_.get(), frame_.data(), frame_.size(), contents.data(),
                                 contents.size(), dictionary_.compression.get());
    QUORATE_ASSERT(!ZSTD_isError(size), "zstd failed: {}", ZSTD_getErrorName(size));
    return {frame_.data(), size};
  }

 private:
  const Dictionary& dictionary_;
  BlockBuilder rows_{sample_prefix_rule, /*allows_compression=*/false};
  std::shared_ptr<ZSTD_CCtx> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::string frame_;
};

class DictionaryBlockReader : public BlockReader {
 public:
  explicit DictionaryBlockReader(const Dictionary& dictionary) : dictionary_(dictionary) {}

  void open_block(std::string_view frame) {
    thread_local const std::shared_ptr<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
    const std::size_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
    contents_ = std::make_unique_for_overwrite<char[]>(size);
    const std::size_t result =
        ZSTD_decompress_usingDDict(context.get(), contents_.get(), size, frame.data(), frame.size(),
                                   dictionary_.decompression.get());
    QUORATE_ASSERT(result == size, "zstd failed: {}", ZSTD_getErrorName(result));
    BlockReader::open_block({contents_.get(), size});
  }

 private:
  const Dictionary& dictionary_;
  std::unique_ptr<char[]> contents_;
};

}  // namespace quorate::tables
