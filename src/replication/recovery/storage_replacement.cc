#include "replication/recovery/storage_replacement.h"

#include <algorithm>

#include "common/assert.h"

namespace quorate {

using enum StorageCondition;

StorageReplacement StorageReplacement::make_lost(SequenceNumber checkpoint_floor) {
  StorageReplacement replacement(/*is_damaged=*/false);
  replacement.condition_ = lost;
  replacement.checkpoint_floor_ = checkpoint_floor;
  return replacement;
}

StorageReplacement StorageReplacement::make_discarded(SequenceNumber checkpoint_floor) {
  StorageReplacement replacement = make_lost(checkpoint_floor);
  replacement.condition_ = discarded;
  return replacement;
}

void StorageReplacement::raise_checkpoint_floor(SequenceNumber checkpoint_floor) {
  QUORATE_ASSERT(condition_ == lost, "a storage with condition={} needs its log",
                 fmt::underlying(condition_));
  checkpoint_floor_ = std::max(checkpoint_floor_, checkpoint_floor);
}

void StorageReplacement::suspend_storage(SequenceNumber checkpoint_floor) {
  QUORATE_ASSERT(condition_ == damaged || condition_ == resumed,
                 "cannot suspend a storage with condition={}", fmt::underlying(condition_));
  condition_ = suspended;
  checkpoint_floor_ = checkpoint_floor;
}

void StorageReplacement::resume_storage() {
  QUORATE_ASSERT(condition_ == suspended || condition_ == discarded,
                 "cannot resume a storage with condition={}", fmt::underlying(condition_));
  condition_ = is_damaged() ? resumed : replaced;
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
  return condition_ == suspended || condition_ == lost || condition_ == discarded
             ? std::optional(checkpoint_floor_)
             : std::nullopt;
}

SequenceNumber StorageReplacement::get_superseded_sequence_number() const {
  return condition_ == lost ? checkpoint_floor_ : SequenceNumber{};
}

bool StorageReplacement::is_damaged() const {
  return condition_ == damaged || condition_ == suspended || condition_ == resumed;
}

bool StorageReplacement::is_in_progress() const {
  return condition_ != intact && condition_ != damaged;
}

}  // namespace quorate
