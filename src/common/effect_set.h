#pragma once

#include <cstdint>
#include <initializer_list>

namespace quorate {

// What a statement has done, as far as that decides whether it may run again. The retry policy
// lists the effects that each kind of repetition permits, so a new effect forbids all of them.
enum class Effect : std::uint8_t {
  // It writes or locks, so its reads are certified.
  write,
  // An explicit lock was granted.
  lock_grant,
  // It has returned rows as locked.
  row_lock,
  setting_change,
  // It has sent a notification, or changed the channels that its session listens to.
  notification,
  schema_change,
  // It has run a user's function, procedure or trigger.
  routine_call,
  // Its routines have done more than read and write rows, or its session has temporary objects.
  origin_dependency,
  // It has committed work in another transaction, which only the end of its own one removes.
  separate_commit,
  // It has read a view that lacks earlier statements' writes or snapshots.
  outdated_view,
  // It has created, closed or moved a cursor, or changed the prepared statements.
  session_object,
  // Its portal has a position or view that an earlier command has fixed.
  portal_resumption,
  // It has consumed input that the client does not send again.
  copy_input,
  // It has stored a value that may derive from its reads, and that no rollback undoes.
  sequence_assignment,
  // It has taken an advisory lock for its session, which only its own retry undoes.
  session_lock,
  // A signal, or the release of such a lock.
  external,
  // It has called a volatile function that does not declare its effects.
  undeclared,
};

class EffectSet {
 public:
  constexpr EffectSet() = default;
  constexpr EffectSet(std::initializer_list<Effect> effects) {
    for (const Effect effect : effects) {
      bits_ |= 1U << static_cast<unsigned>(effect);
    }
  }

  [[nodiscard]] static constexpr EffectSet make_full() {
    EffectSet effects;
    effects.bits_ = UINT32_MAX;
    return effects;
  }

  [[nodiscard]] constexpr bool contains(Effect effect) const {
    return EffectSet{effect}.is_subset_of(*this);
  }
  [[nodiscard]] constexpr bool is_subset_of(EffectSet other) const {
    return (bits_ & ~other.bits_) == 0;
  }
  constexpr EffectSet& operator|=(EffectSet other) {
    bits_ |= other.bits_;
    return *this;
  }
  constexpr EffectSet& operator&=(EffectSet other) {
    bits_ &= other.bits_;
    return *this;
  }
  friend constexpr EffectSet operator|(EffectSet left, EffectSet right) { return left |= right; }
  friend constexpr bool operator==(EffectSet, EffectSet) = default;

 private:
  std::uint32_t bits_ = 0;
};

}  // namespace quorate
