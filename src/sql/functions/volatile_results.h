#pragma once

#include <cstddef>
#include <functional>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "sql/functions/function.h"

namespace quorate::sql {

// Returns the owner that has replaced the statement's role, or zero. A recorded result answers only
// a call by the same role, because the replay tests no privilege.
using ReplacingRoleReader = absl::FunctionRef<Oid()>;

// Calls volatile functions, and appends each call and its result to a string.
class VolatileCallRecorder final : public VolatileCallHandler {
 public:
  // Stops recording once `calls` exceeds `max_size`.
  VolatileCallRecorder(std::string& calls, std::size_t max_size, ReplacingRoleReader get_role)
      : calls_(calls), max_size_(max_size), get_role_(get_role) {}

  Value call_function(const FunctionCall& call) override;

  // Optional. Receives what is appended for each call.
  std::function<void(std::string_view)> observe_call;

 private:
  std::string& calls_;
  std::size_t max_size_;
  ReplacingRoleReader get_role_;
};

// Answers calls from such a record, so that they have no second effect.
class VolatileCallPlayer final : public VolatileCallHandler {
 public:
  VolatileCallPlayer(std::string_view calls, ReplacingRoleReader get_role)
      : remaining_calls_(calls), get_role_(get_role) {}

  // Throws 40001 unless the next recorded call has the same function, arguments and role.
  Value call_function(const FunctionCall& call) override;
  [[nodiscard]] bool has_remaining_calls() const { return !remaining_calls_.empty(); }

  // Optional. Precedes each answer, and may throw.
  std::function<void()> check_call;

 private:
  std::string_view remaining_calls_;
  ReplacingRoleReader get_role_;
};

// Continues `digest` with `values`. The same on every node.
[[nodiscard]] std::uint64_t extend_digest(std::uint64_t digest, std::span<const Value> values);

}  // namespace quorate::sql
