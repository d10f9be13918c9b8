#pragma once

#include <optional>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "transaction/transaction.h"

namespace quorate {

// The sequencer's counterpart of CommandEncoder.
class ReplayExecutor {
 public:
  virtual ~ReplayExecutor() = default;

  // Runs `commands` in the serializable `transaction`, which the caller commits, and returns the
  // bytes for the origin. Nullopt or an exception declines the replay. Long work must call
  // `check_budget`, which yields or throws. Fibers of one thread call this concurrently, possibly
  // several times for one request. It must not wait for another commit. `version` is
  // ReplayRequest::format_version.
  virtual std::optional<std::string> execute_commands(Transaction& transaction,
                                                      std::string_view commands,
                                                      ClusterVersion version,
                                                      absl::FunctionRef<void()> check_budget) = 0;
};

}  // namespace quorate
