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
//   replaced             -           -         replaced   intact
//
// An event with a dash fails an assertion.
class StorageReplacement {
 public:
  explicit StorageReplacement(bool is_damaged)
      : condition_(is_damaged ? StorageCondition::damaged : StorageCondition::intact) {}
  [[nodiscard]] static StorageReplacement make_lost(SequenceNumber checkpoint_floor);

  void suspend_storage(SequenceNumber checkpoint_floor);
  void resume_storage();
  void record_installation();
  void record_catch_up();

  [[nodiscard]] StorageCondition get_condition() const { return condition_; }
  // Set while nothing is applied. Only a checkpoint after this entry replaces the storage.
  [[nodiscard]] std::optional<SequenceNumber> get_checkpoint_floor() const;
  // For both, see ServiceStatus.
  [[nodiscard]] bool is_damaged() const;
  [[nodiscard]] bool is_in_progress() const;

 private:
  StorageCondition condition_;
  SequenceNumber checkpoint_floor_;
};

}  // namespace quorate
