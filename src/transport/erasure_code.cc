#include "transport/erasure_code.h"

#include <array>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <isa-l/erasure_code.h>

#include "common/assert.h"

namespace quorate {
namespace {

// At 3,000 blocks per second and 30 ms per retransmission, a stream is stalled 0.1% of the time.
constexpr double target_block_loss_probability = 1.1e-5;
// ISA-L expands each coefficient into a multiplication table of at most this size.
constexpr std::size_t table_byte_count = 32;

using Bytes = std::vector<unsigned char>;
using ShardPointers = absl::InlinedVector<unsigned char*, max_data_shard_count>;

// A Cauchy matrix: every square submatrix is invertible.
unsigned char get_coefficient(std::size_t parity_index, std::size_t data_index) {
  return gf_inv(static_cast<unsigned char>((128 + parity_index) ^ data_index));
}

Bytes expand_coefficients(Bytes coefficients, std::size_t column_count) {
  Bytes tables(coefficients.size() * table_byte_count);
  ec_init_tables(static_cast<int>(column_count),
                 static_cast<int>(coefficients.size() / column_count), coefficients.data(),
                 tables.data());
  return tables;
}

const Bytes& get_encoding_tables(std::size_t data_shard_count) {
  static const auto tables_by_shard_count = [] {
    std::array<Bytes, max_data_shard_count + 1> tables;
    for (std::size_t column_count = 1; column_count < tables.size(); ++column_count) {
      Bytes coefficients(max_parity_shard_count * column_count);
      for (std::size_t index = 0; index < coefficients.size(); ++index) {
        coefficients[index] = get_coefficient(index / column_count, index % column_count);
      }
      tables[column_count] = expand_coefficients(std::move(coefficients), column_count);
    }
    return tables;
  }();
  return tables_by_shard_count[data_shard_count];
}

// ISA-L takes mutable pointers to its inputs too.
unsigned char* get_shard(std::string_view shards, std::size_t index, std::size_t shard_byte_count) {
  return reinterpret_cast<unsigned char*>(const_cast<char*>(&shards[index * shard_byte_count]));
}

ShardPointers split_shards(std::string_view shards, std::size_t shard_byte_count) {
  ShardPointers pointers(shards.size() / shard_byte_count);
  for (std::size_t index = 0; index < pointers.size(); ++index) {
    pointers[index] = get_shard(shards, index, shard_byte_count);
  }
  return pointers;
}

void multiply_shards(const Bytes& tables, ShardPointers inputs, ShardPointers outputs,
                     std::size_t shard_byte_count) {
  ec_encode_data(static_cast<int>(shard_byte_count), static_cast<int>(inputs.size()),
                 static_cast<int>(outputs.size()), const_cast<unsigned char*>(tables.data()),
                 inputs.data(), outputs.data());
}

}  // namespace

std::size_t choose_parity_shard_count(std::size_t data_shard_count, double loss_probability) {
  // With k data and m parity shards, a block is lost with probability <= C(k + m, m + 1) p^(m + 1).
  double bound = static_cast<double>(data_shard_count) * loss_probability;
  std::size_t parity_shard_count = 0;
  while (bound > target_block_loss_probability && parity_shard_count < max_parity_shard_count) {
    ++parity_shard_count;
    bound *= loss_probability * static_cast<double>(data_shard_count + parity_shard_count) /
             static_cast<double>(parity_shard_count + 1);
  }
  return parity_shard_count;
}

void compute_parity(std::string_view block, std::size_t data_shard_count,
                    std::size_t parity_shard_count, std::string& parity) {
  const std::size_t shard_byte_count = block.size() / data_shard_count;
  parity.resize(parity_shard_count * shard_byte_count);
  if (parity_shard_count > 0) {
    multiply_shards(get_encoding_tables(data_shard_count), split_shards(block, shard_byte_count),
                    split_shards(parity, shard_byte_count), shard_byte_count);
  }
}

void BlockAssembler::add_shard(const ShardHeader& header, std::string_view shard) {
  if (data_shard_count_ == 0) {
    data_shard_count_ = header.data_shard_count;
    shard_byte_count_ = shard.size();
    data_.resize(data_shard_count_ * shard_byte_count_);
  }
  if (header.data_shard_count != data_shard_count_ || shard.size() != shard_byte_count_) {
    throw DecodeError(fmt::format("block {} has {} shards of {} bytes, expected {} of {}",
                                  header.block_number, header.data_shard_count, shard.size(),
                                  data_shard_count_, shard_byte_count_));
  }
  if (is_complete() || is_present_[header.shard_index]) {
    return;
  }
  is_present_[header.shard_index] = true;
  ++shard_count_;
  if (header.shard_index < data_shard_count_) {
    shard.copy(&data_[header.shard_index * shard_byte_count_], shard_byte_count_);
  } else {
    parity_.resize(max_parity_shard_count * shard_byte_count_);
    shard.copy(&parity_[(header.shard_index - data_shard_count_) * shard_byte_count_],
               shard_byte_count_);
  }
}

SharedBytes BlockAssembler::take_block() {
  if (!parity_.empty()) {
    restore_missing_shards();
  }
  return SharedBytes(std::move(data_));
}

void BlockAssembler::restore_missing_shards() {
  std::vector<std::size_t> missing_indexes;
  std::vector<std::size_t> present_indexes;
  std::vector<std::size_t> parity_indexes;
  ShardPointers inputs;  // The present data shards, then the present parity shards.
  ShardPointers outputs;
  for (std::size_t index = 0; index < data_shard_count_; ++index) {
    (is_present_[index] ? present_indexes : missing_indexes).push_back(index);
    (is_present_[index] ? inputs : outputs).push_back(get_shard(data_, index, shard_byte_count_));
  }
  for (std::size_t index = 0; index < max_parity_shard_count; ++index) {
    if (is_present_[data_shard_count_ + index]) {
      parity_indexes.push_back(index);
      inputs.push_back(get_shard(parity_, index, shard_byte_count_));
    }
  }

  // parity = A * missing + B * present, so missing = (inverse(A) * B) * present + inverse(A) *
  // parity.
  const std::size_t missing_count = missing_indexes.size();
  Bytes matrix;
  for (const std::size_t parity_index : parity_indexes) {
    for (const std::size_t missing_index : missing_indexes) {
      matrix.push_back(get_coefficient(parity_index, missing_index));
    }
  }
  Bytes inverse(matrix.size());
  const int result =
      gf_invert_matrix(matrix.data(), inverse.data(), static_cast<int>(missing_count));
  QUORATE_ASSERT(result == 0, "singular Cauchy submatrix: missing_count={}", missing_count);
  Bytes coefficients;
  for (std::size_t row = 0; row < missing_count; ++row) {
    const unsigned char* inverse_row = &inverse[row * missing_count];
    for (const std::size_t present_index : present_indexes) {
      unsigned char sum = 0;
      for (std::size_t column = 0; column < missing_count; ++column) {
        sum ^= gf_mul(inverse_row[column], get_coefficient(parity_indexes[column], present_index));
      }
      coefficients.push_back(sum);
    }
    coefficients.insert(coefficients.end(), inverse_row, inverse_row + missing_count);
  }
  multiply_shards(expand_coefficients(std::move(coefficients), data_shard_count_),
                  std::move(inputs), std::move(outputs), shard_byte_count_);
}

}  // namespace quorate
