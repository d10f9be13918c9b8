#include "group/epoch_history.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::ptrdiff_t usual_epoch_count = 32;
// Keeps a heartbeat within the limit of a control message.
constexpr std::ptrdiff_t max_epoch_count = 1000;

// Null if the entry precedes `history`.
const EpochOpening* find_opening(const EpochHistory& history, SequenceNumber sequence_number) {
  const auto next = std::ranges::upper_bound(
      history, sequence_number, {},
      [](const EpochOpening& opening) { return opening.position.sequence_number; });
  return next == history.begin() ? nullptr : &*std::prev(next);
}

}  // namespace

void record_epoch(EpochHistory& history, const EpochOpening& opening, bool is_node_absent) {
  if (history.empty() || history.back().position.epoch != opening.position.epoch) {
    history.push_back(opening);
  }
  const std::ptrdiff_t limit = is_node_absent ? max_epoch_count : usual_epoch_count;
  if (std::ssize(history) > limit) {
    history.erase(history.begin(), history.end() - limit);
  }
}

std::optional<SequenceNumber> find_divergence(const StablePrefix& first,
                                              const StablePrefix& second) {
  std::optional<SequenceNumber> divergence;
  for (SequenceNumber entry = std::min(first.last_sequence_number, second.last_sequence_number);
       entry;) {
    const EpochOpening* first_opening = find_opening(first.history, entry);
    const EpochOpening* second_opening = find_opening(second.history, entry);
    if (first_opening == nullptr || second_opening == nullptr ||
        *first_opening == *second_opening) {
      break;
    }
    divergence =
        std::max(first_opening->position.sequence_number, second_opening->position.sequence_number);
    entry = {std::max<std::uint64_t>(divergence->value, 1) - 1};
  }
  return divergence;
}

std::optional<SequenceNumber> find_duplicate_epoch(const EpochHistory& first,
                                                   const EpochHistory& second) {
  const auto get_epoch = [](const EpochOpening& opening) { return opening.position.epoch; };
  for (const EpochOpening& other : second) {
    const auto opening = std::ranges::lower_bound(first, other.position.epoch, {}, get_epoch);
    if (opening != first.end() && opening->position.epoch == other.position.epoch &&
        opening->sequencer_boot != other.sequencer_boot) {
      return opening->position.sequence_number;
    }
  }
  return std::nullopt;
}

}  // namespace quorate
