#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "sql/functions/function.h"

namespace quorate::sql {

// Calls volatile functions, and appends each call and its result to a string.
class VolatileCallRecorder final : public VolatileCallHandler {
 public:
  // Stops recording once `calls` exceeds `max_size`.
  VolatileCallRecorder(std::string& calls, std::size_t max_size)
      : calls_(calls), max_size_(max_size) {}

  Value call_function(const FunctionCall& call) override;

 private:
  std::string& calls_;
  std::size_t max_size_;
};

// Answers calls from such a record, so that they have no second effect.
class VolatileCallPlayer final : public VolatileCallHandler {
 public:
  explicit VolatileCallPlayer(std::string_view calls) : remaining_calls_(calls) {}

  // Throws 40001 unless the next recorded call has the same function and arguments.
  Value call_function(const FunctionCall& call) override;
  [[nodiscard]] bool has_remaining_calls() const { return !remaining_calls_.empty(); }

 private:
  std::string_view remaining_calls_;
};

// Continues `digest` with `values`. The same on every node.
[[nodiscard]] std::uint64_t extend_digest(std::uint64_t digest, std::span<const Value> values);

}  // namespace quorate::sql
