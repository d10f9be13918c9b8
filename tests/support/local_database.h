#pragma once

#include <cstddef>
#include <memory>

#include "common/time.h"
#include "transaction/transaction_manager.h"

namespace quorate {

// A single node in memory, without log, network or files, for unit tests and fuzzers. It certifies
// and forwards like a cluster. Usable from plain threads and from fibers.
class LocalDatabase {
 public:
  explicit LocalDatabase(std::size_t conflict_index_size = std::size_t{4} << 20U);
  ~LocalDatabase();

  [[nodiscard]] TransactionManager& get_transaction_manager();
  [[nodiscard]] const Storage& get_storage() const;
  // Moves the log's clock, which otherwise follows the system clock, ahead by `duration`.
  void advance_clock(Duration duration);
  void set_cluster_version(ClusterVersion version);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace quorate
