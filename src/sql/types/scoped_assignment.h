#pragma once

#include <type_traits>
#include <utility>

namespace quorate::sql {

// Assigns a variable until the end of the enclosing block.
template <typename T>
class ScopedAssignment {
 public:
  ScopedAssignment(T& variable, std::type_identity_t<T> value)
      : variable_(variable), saved_value_(std::exchange(variable, std::move(value))) {}
  ScopedAssignment(const ScopedAssignment&) = delete;
  ScopedAssignment& operator=(const ScopedAssignment&) = delete;
  ~ScopedAssignment() { variable_ = std::move(saved_value_); }

 private:
  T& variable_;
  T saved_value_;
};

}  // namespace quorate::sql
