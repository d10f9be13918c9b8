#pragma once

#include <cstdint>
#include <optional>

#include "common/identifiers.h"

namespace quorate {

enum class StorageCondition : std::uint8_t {
  intact,
  // A block is unreadable. Entries are applied, and most reads work.
  damaged,
  // Damaged, and nothing is applied, so that a checkpoint can overtake the storage.
  suspended,
  // Damaged, and applying the entries that were logged during a failed attempt.
  resumed,
  // The storage ends before the log's base, so nothing can be applied.
  lost,
  // Emptied to make room for a staged checkpoint. Nothing is applied, although the log is complete.
  discarded,
  // Applying the entries that were logged while the checkpoint was on its way.
  replaced,
};

// The state machine of a lost or damaged storage's replacement, during which the node goes on
// logging and voting.
//
//   condition            suspend     resume    install    catch_up
//   intact               -           -         intact     intact
//   damaged              suspended   -         intact     damaged
//   suspended            -           resumed   replaced   -
//   resumed              suspended   -         replaced   damaged
//   lost                 -           -         replaced   -
//   discarded            -           replaced  replaced   -
//   replaced             -           -         replaced   intact
//
// An event with a dash fails an assertion.
class StorageReplacement {
 public:
  explicit StorageReplacement(bool is_damaged)
      : condition_(is_damaged ? StorageCondition::damaged : StorageCondition::intact) {}
  [[nodiscard]] static StorageReplacement make_lost(SequenceNumber checkpoint_floor);
  [[nodiscard]] static StorageReplacement make_discarded(SequenceNumber checkpoint_floor);

  // Gives up the log through that entry. Precondition: the condition is `lost`.
  void raise_checkpoint_floor(SequenceNumber checkpoint_floor);
  void suspend_storage(SequenceNumber checkpoint_floor);
  void resume_storage();
  void record_installation();
  void record_catch_up();

  [[nodiscard]] StorageCondition get_condition() const { return condition_; }
  // Set while nothing is applied. Only a checkpoint after this entry replaces the storage.
  [[nodiscard]] std::optional<SequenceNumber> get_checkpoint_floor() const;
  // The log through this entry is of no use to a lost storage. Zero in other conditions.
  [[nodiscard]] SequenceNumber get_superseded_sequence_number() const;
  // For both, see ServiceStatus.
  [[nodiscard]] bool is_damaged() const;
  [[nodiscard]] bool is_in_progress() const;

 private:
  StorageCondition condition_;
  SequenceNumber checkpoint_floor_;
};

}  // namespace quorate
