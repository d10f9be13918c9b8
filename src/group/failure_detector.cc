#include "group/failure_detector.h"

namespace quorate {

void FailureDetector::detect_own_pause() {
  const MonotonicTime current_time = context_.current_time;
  const Duration timeout = context_.options.suspicion_timeout;
  if (current_time - last_tick_time_ > timeout / 2) {
    last_tick_time_ = current_time;
    // Not extended by a second pause, so that a process that always stalls still suspects.
    if (current_time > suspicion_start_time_ + timeout) {
      suspicion_start_time_ = current_time + timeout / 2;
    }
  }
}

void FailureDetector::update_reachability() {
  const MonotonicTime current_time = context_.current_time;
  for (auto& [node, peer] : context_.nodes.get_peers()) {
    if (peer.is_reachable() && is_outdated()) {
      continue;
    }
    if (peer.update_reachability(current_time - context_.options.suspicion_timeout, current_time)) {
      context_.add_notice("node {} is {}", context_.nodes.get_node_name(node),
                          peer.is_reachable() ? "reachable" : "unreachable");
    }
  }
}

}  // namespace quorate
