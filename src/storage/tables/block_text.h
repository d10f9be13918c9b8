#pragma once

// The text of a column block: the bytes of its values that are not numbers, row after row. It is
// stored in as few bits per byte as its alphabet needs, which lets a reader decode one row alone,
// or as a zstd frame where that is much smaller.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/codec.h"
#include "storage/tables/block_common.h"

namespace quorate::tables {

// Builds the texts of consecutive blocks, each of which is expected to resemble the previous one.
class TextBuilder {
 public:
  // Empties the text.
  void begin_text();
  // The bytes count only after commit_bytes(). Without that call, append_text() must follow.
  void propose_bytes(std::string_view bytes);
  void commit_bytes() { committed_ = {text_.size(), alphabet_.size()}; }

  [[nodiscard]] std::size_t get_size() const { return committed_.text_size; }
  // With the proposed bytes. It is an upper bound unless zstd is in use.
  [[nodiscard]] std::size_t estimate_encoded_size() const {
    return text_.empty() ? 1 : estimate_size({text_.size(), alphabet_.size()});
  }
  // `output` holds the rest of the block.
  void append_text(std::string& output);

 private:
  struct Sizes {
    std::size_t text_size = 0;
    std::size_t alphabet_size = 0;
  };

  [[nodiscard]] unsigned choose_bit_width(Sizes sizes) const;
  [[nodiscard]] std::size_t estimate_size(Sizes sizes) const;
  bool try_append_frame(std::string& output, std::size_t packed_size);

  std::string text_;
  // The distinct bytes in the order of their appearance, unless zstd is in use.
  std::string alphabet_;
  // Each byte's index in alphabet_, or 0xFF.
  std::array<std::uint8_t, 256> codes_{};
  Sizes committed_;
  // Of the previous block's frame to its text. Zero: it had no frame.
  double frame_ratio_ = 0;
  // The bits per byte that the last text with a known alphabet needed.
  unsigned last_bit_width_ = 8;
  CompressionBackoff backoff_;
};

// Throws DecodeError.
class TextReader {
 public:
  // Consumes a text of at most max_size bytes, after which the input must have 8 more readable
  // bytes.
  void open_text(Decoder& decoder, std::size_t max_size);
  [[nodiscard]] std::size_t get_size() const { return size_; }
  // May overwrite 8 bytes after the `size` bytes of `output`.
  // Precondition: offset + size <= get_size().
  void copy_bytes(std::size_t offset, std::size_t size, char* output);

 private:
  void decompress_frame();

  std::size_t size_ = 0;
  // Zero for a frame that has not been decompressed yet.
  unsigned bit_width_ = 8;
  std::string_view contents_;
  std::array<char, 128> alphabet_{};
  std::string decompressed_;
};

}  // namespace quorate::tables
