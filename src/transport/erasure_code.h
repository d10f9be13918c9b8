#pragma once

// A systematic Reed-Solomon code over one block: any data_shard_count of its shards restore it.

#include <bitset>
#include <cstddef>
#include <string>
#include <string_view>

#include "transport/packet.h"

namespace quorate {

// The fewest parity shards with which a block rarely needs retransmission, if each shard is lost
// independently with `loss_probability`.
std::size_t choose_parity_shard_count(std::size_t data_shard_count, double loss_probability);

// Replaces `parity` with parity_shard_count consecutive shards. A parity shard depends on its index
// only, not on how many there are. Precondition: data_shard_count divides block.size().
void compute_parity(std::string_view block, std::size_t data_shard_count,
                    std::size_t parity_shard_count, std::string& parity);

// Collects the shards of one block.
class BlockAssembler {
 public:
  // Ignores duplicates, and shards that arrive after completion. Throws DecodeError if the shard's
  // size or data_shard_count differs from the first one's.
  void add_shard(const ShardHeader& header, std::string_view shard);
  // Stays true after take_block().
  [[nodiscard]] bool is_complete() const {
    return data_shard_count_ != 0 && shard_count_ == data_shard_count_;
  }
  // Precondition: is_complete().
  SharedBytes take_block();

 private:
  void restore_missing_shards();

  std::size_t data_shard_count_ = 0;
  std::size_t shard_byte_count_ = 0;
  std::size_t shard_count_ = 0;
  std::bitset<max_data_shard_count + max_parity_shard_count> is_present_;
  std::string data_;
  std::string parity_;  // Allocated by the first parity shard that is needed.
};

}  // namespace quorate
