#include "group/quorum_wait.h"

#include <fmt/format.h>

namespace quorate {

std::string QuorumWait::format_message() const {
  return fmt::format(
      "the quorum waits for {}, which may hold the only copy of a commit if a restarted node has "
      "an old disk. Start the absent nodes; or, if no disk was restored, run `quorate node "
      "confirm` for {}",
      fmt::join(absent_node_names, ", "), fmt::join(unconfirmed_node_names, ", "));
}

}  // namespace quorate
