#include "replication/storage_replacement.h"

#include "common/assert.h"

namespace quorate {

using enum StorageCondition;

StorageReplacement StorageReplacement::make_lost(SequenceNumber checkpoint_floor) {
  StorageReplacement replacement(/*is_damaged=*/false);
  replacement.condition_ = lost;
  replacement.checkpoint_floor_ = checkpoint_floor;
  return replacement;
}

void StorageReplacement::suspend_storage(SequenceNumber checkpoint_floor) {
  QUORATE_ASSERT(condition_ == damaged || condition_ == resumed,
                 "cannot suspend a storage with condition={}", fmt::underlying(condition_));
  condition_ = suspended;
  checkpoint_floor_ = checkpoint_floor;
}

void StorageReplacement::resume_storage() {
  QUORATE_ASSERT(condition_ == suspended, "cannot resume a storage with condition={}",
                 fmt::underlying(condition_));
  condition_ = resumed;
}

void StorageReplacement::record_installation() {
  condition_ = is_in_progress() ? replaced : intact;
}

void StorageReplacement::record_catch_up() {
  QUORATE_ASSERT(!get_checkpoint_floor(), "a storage with condition={} applies no entries",
                 fmt::underlying(condition_));
  condition_ = is_damaged() ? damaged : intact;
}

std::optional<SequenceNumber> StorageReplacement::get_checkpoint_floor() const {
  return condition_ == suspended || condition_ == lost ? std::optional(checkpoint_floor_)
                                                       : std::nullopt;
}

bool StorageReplacement::is_damaged() const {
  return condition_ == damaged || condition_ == suspended || condition_ == resumed;
}

bool StorageReplacement::is_in_progress() const {
  return condition_ != intact && condition_ != damaged;
}

}  // namespace quorate
