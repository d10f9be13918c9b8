#include "transport/path_mtu.h"

#include <algorithm>

namespace quorate {
namespace {

// MAX_PROBES of RFC 8899.
constexpr int max_lost_probe_count = 3;

std::size_t count_candidates_within(std::size_t byte_count) {
  const auto& candidates = PathMtu::candidate_byte_counts;
  return std::ranges::upper_bound(candidates, byte_count) - candidates.begin();
}

}  // namespace

void PathMtu::record_announcement() {
  for (int& count : remaining_announcement_counts_) {
    count = std::max(count - 1, 0);
  }
}

void PathMtu::record_probe(std::size_t byte_count) {
  std::fill_n(remaining_announcement_counts_.begin(), count_candidates_within(byte_count),
              max_lost_probe_count + 1);
}

std::size_t PathMtu::get_received_byte_count() const {
  const auto received_count =
      std::ranges::count_if(remaining_announcement_counts_, [](int count) { return count > 0; });
  return received_count == 0 ? 0 : candidate_byte_counts[received_count - 1];
}

void PathMtu::record_confirmation(std::size_t byte_count) {
  confirmed_index_ = std::max<std::size_t>(count_candidates_within(byte_count), 1) - 1;
}

}  // namespace quorate
