#pragma once

#include <string>
#include <vector>

namespace quorate {

// The reachable voters are a majority, but the restart rule keeps them from being a quorum.
struct QuorumWait {
  std::vector<std::string> absent_node_names;
  // Confirming all of these also ends the wait.
  std::vector<std::string> unconfirmed_node_names;

  bool operator==(const QuorumWait&) const = default;
  // The cause and the remedies, for operators.
  [[nodiscard]] std::string format_message() const;
};

}  // namespace quorate
