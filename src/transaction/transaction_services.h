#pragma once

#include <memory>

#include "common/random.h"
#include "replication/lock_wiring.h"
#include "storage/storage.h"
#include "transaction/admission/admission_queue.h"
#include "transaction/commit_channel.h"
#include "transaction/conflict_history.h"
#include "transaction/hot_key_table.h"
#include "transaction/move_free_interval.h"
#include "transaction/statistics.h"
#include "transaction/workspace/write_memory.h"

namespace quorate {

// What the transactions of one node share. Every member is thread-safe.
struct TransactionServices {
  std::unique_ptr<CommitChannel> channel;
  Storage& storage;
  HotKeyTable hot_keys;
  LockClient lock_client{generate_random_id(), make_lock_submit_function(*channel)};
  SharedConflictHistories conflict_histories;
  WriteMemoryPool write_memory;
  std::shared_ptr<AdmissionQueue> admission = std::make_shared<AdmissionQueue>();
  // See TransactionManager::record_catalog_without_expiry(). No catalog has the initial value.
  std::atomic<SequenceNumber> catalog_version_without_expiry{SequenceNumber{~std::uint64_t{0}}};
  TransactionCounters counters;
  MoveFreeInterval move_free_interval;
};

}  // namespace quorate
