#include "storage/tables/block_text.h"

#include <algorithm>
#include <bit>
#include <memory>

#include <zstd.h>

#include "storage/tables/bit_packing.h"

namespace quorate::tables {
namespace {

constexpr std::uint8_t no_code = 0xFF;
constexpr std::size_t max_alphabet_size = 128;
// The text's size, the bit width, and the size of the alphabet or the frame.
constexpr std::size_t max_header_size = 7;
// A point read decompresses the whole frame, which must therefore save a quarter of the block.
constexpr double max_framed_share = 0.75;
constexpr std::size_t min_framed_size = 512;
constexpr std::size_t blocks_per_failed_frame = 64;
constexpr int compression_level = 1;

// Eight bytes of text are bit_width packed bytes. Both functions process a multiple of eight.
template <unsigned bit_width>
void pack_bytes(const char* input, std::size_t size, const std::uint8_t* codes, char* output) {
  for (const char* end = input + size; input < end; input += 8, output += bit_width) {
    std::uint64_t word = 0;
#pragma GCC unroll 8
    for (unsigned index = 0; index < 8; ++index) {
      word |= std::uint64_t{codes[static_cast<std::uint8_t>(input[index])]} << index * bit_width;
    }
    store_word(output, word);
  }
}

template <unsigned bit_width>
void unpack_bytes(const char* input, std::size_t offset, std::size_t size, const char* alphabet,
                  char* output) {
  const std::size_t shift = offset * bit_width % 8;
  input += offset * bit_width / 8;
  for (const char* end = output + size; output < end; input += bit_width, output += 8) {
    const std::uint64_t word = load_word(input) >> shift;
#pragma GCC unroll 8
    for (unsigned index = 0; index < 8; ++index) {
      output[index] = alphabet[(word >> index * bit_width) % (1U << bit_width)];
    }
  }
}

// By bit width, from 1.
constexpr std::array packers{pack_bytes<1>, pack_bytes<2>, pack_bytes<3>, pack_bytes<4>,
                             pack_bytes<5>, pack_bytes<6>, pack_bytes<7>};
constexpr std::array unpackers{unpack_bytes<1>, unpack_bytes<2>, unpack_bytes<3>, unpack_bytes<4>,
                               unpack_bytes<5>, unpack_bytes<6>, unpack_bytes<7>};

}  // namespace

void TextBuilder::begin_text() {
  text_.clear();
  alphabet_.clear();
  codes_.fill(no_code);
  committed_ = {};
}

void TextBuilder::propose_bytes(std::string_view bytes) {
  text_ += bytes;
  if (frame_ratio_ > 0 || alphabet_.size() > max_alphabet_size) {
    return;
  }
  unsigned combined_codes = 0;
#pragma GCC unroll 8
  for (const char byte : bytes) {
    combined_codes |= codes_[static_cast<std::uint8_t>(byte)];
  }
  if (combined_codes != no_code) {
    return;
  }
  for (const char byte : bytes) {
    if (std::uint8_t& code = codes_[static_cast<std::uint8_t>(byte)];
        code == no_code && alphabet_.size() <= max_alphabet_size) {
      code = static_cast<std::uint8_t>(alphabet_.size());
      alphabet_ += byte;
    }
  }
}

unsigned TextBuilder::choose_bit_width(Sizes sizes) const {
  const auto bit_width = static_cast<unsigned>(std::bit_width((sizes.alphabet_size - 1) | 1U));
  return bit_width < 8 && sizes.alphabet_size + compute_packed_size(sizes.text_size, bit_width) <
                              sizes.text_size
             ? bit_width
             : 8;
}

std::size_t TextBuilder::estimate_size(Sizes sizes) const {
  if (frame_ratio_ > 0) {
    // The margin lets most blocks end just before a page boundary.
    return max_header_size +
           static_cast<std::size_t>(static_cast<double>(sizes.text_size) * frame_ratio_ * 1.02);
  }
  const unsigned bit_width = choose_bit_width(sizes);
  return max_header_size + (bit_width < 8 ? sizes.alphabet_size : 0) +
         compute_packed_size(sizes.text_size, bit_width);
}

bool TextBuilder::try_append_frame(std::string& output, std::size_t packed_size) {
  frame_ratio_ = 0;
  if (text_.size() < min_framed_size || backoff_.should_skip_block()) {
    return false;
  }
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const std::size_t capacity = ZSTD_compressBound(text_.size());
  const auto frame = std::make_unique_for_overwrite<char[]>(capacity);
  const std::size_t size = ZSTD_compressCCtx(context.get(), frame.get(), capacity, text_.data(),
                                             text_.size(), compression_level);
  if (ZSTD_isError(size) ||
      static_cast<double>(output.size() + size) >
          max_framed_share * static_cast<double>(output.size() + packed_size)) {
    backoff_.skip_blocks(blocks_per_failed_frame);
    return false;
  }
  frame_ratio_ = static_cast<double>(size) / static_cast<double>(text_.size());
  Encoder{output}(0U, std::string_view(frame.get(), size));
  return true;
}

void TextBuilder::append_text(std::string& output) {
  const std::size_t size = committed_.text_size;
  text_.resize(size);
  alphabet_.resize(committed_.alphabet_size);
  Encoder encoder(output);
  encoder(size);
  if (size == 0) {
    return;
  }
  const unsigned bit_width = choose_bit_width(committed_);
  last_bit_width_ = alphabet_.empty() ? last_bit_width_ : bit_width;
  if (try_append_frame(output, compute_packed_size(size, last_bit_width_))) {
    return;
  }
  encoder(bit_width);
  if (bit_width == 8) {
    output += text_;
    return;
  }
  encoder(alphabet_);
  const std::size_t offset = output.size();
  const std::size_t packed_size = compute_packed_size(size, bit_width);
  output.resize(offset + packed_size + sizeof(std::uint64_t));
  text_.append(7, alphabet_.front());
  packers[bit_width - 1](text_.data(), size, codes_.data(), &output[offset]);
  output.resize(offset + packed_size);
}

void TextReader::open_text(Decoder& decoder, std::size_t max_size) {
  decoder(size_);
  bit_width_ = 8;
  if (size_ > 0) {
    decoder(bit_width_);
  }
  if (size_ > max_size || bit_width_ > 8) {
    throw DecodeError(fmt::format("a block's text has size={} bit_width={}", size_, bit_width_));
  }
  if (bit_width_ == 0) {
    decoder(contents_);
    return;
  }
  if (bit_width_ < 8) {
    decoder.read_raw(decoder.read_varint()).copy(alphabet_.data(), alphabet_.size());
  }
  contents_ = decoder.read_raw(compute_packed_size(size_, bit_width_));
}

void TextReader::decompress_frame() {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  decompressed_.resize(size_);
  if (ZSTD_decompressDCtx(context.get(), decompressed_.data(), size_, contents_.data(),
                          contents_.size()) != size_) {
    throw DecodeError(fmt::format("a block's zstd frame does not hold size={} bytes", size_));
  }
  contents_ = decompressed_;
  bit_width_ = 8;
}

void TextReader::copy_bytes(std::size_t offset, std::size_t size, char* output) {
  if (bit_width_ == 0) {
    decompress_frame();
  }
  if (bit_width_ == 8) {
    std::memcpy(output, contents_.data() + offset, size);
  } else {
    unpackers[bit_width_ - 1](contents_.data(), offset, size, alphabet_.data(), output);
  }
}

}  // namespace quorate::tables
