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

bool is_gap(const EpochOpening* opening) {
  return opening != nullptr && !opening->position.epoch;
}

// Replaces the opening that is furthest from the anchors and from the last opening with a gap.
void omit_one_epoch(EpochHistory& history, std::span<const SequenceNumber> anchors) {
  std::vector<const EpochOpening*> kept_openings{&history.back()};
  for (const SequenceNumber anchor : anchors) {
    const EpochOpening* opening = find_opening(history, anchor);
    kept_openings.push_back(opening != nullptr ? opening : &history.front());
  }
  const auto compute_distance = [&](const EpochOpening& opening) {
    std::ptrdiff_t distance = is_gap(&opening) ? 0 : max_epoch_count;
    for (const EpochOpening* kept_opening : kept_openings) {
      distance = std::min(distance, std::abs(kept_opening - &opening));
    }
    return distance;
  };
  EpochOpening& omitted = *std::ranges::max_element(history, {}, compute_distance);
  omitted = {.position = {.sequence_number = omitted.position.sequence_number}};
  const auto duplicates =
      std::ranges::unique(history, [](const EpochOpening& first, const EpochOpening& second) {
        return is_gap(&first) && is_gap(&second);
      });
  history.erase(duplicates.begin(), duplicates.end());
}

}  // namespace

void record_epoch(EpochHistory& history, const EpochOpening& opening,
                  std::span<const SequenceNumber> absent_sequence_numbers) {
  if (history.empty() || history.back().position.epoch != opening.position.epoch) {
    history.push_back(opening);
  }
  if (absent_sequence_numbers.empty() && std::ssize(history) > usual_epoch_count) {
    history.erase(history.begin(), history.end() - usual_epoch_count);
  }
  while (std::ssize(history) > max_epoch_count) {
    omit_one_epoch(history, absent_sequence_numbers);
  }
}

std::optional<EpochOpening> find_epoch_opening(const EpochHistory& history,
                                               SequenceNumber sequence_number) {
  const EpochOpening* opening = find_opening(history, sequence_number);
  return opening == nullptr || is_gap(opening) ? std::nullopt : std::optional(*opening);
}

std::optional<SequenceNumber> find_divergence(const StablePrefix& first,
                                              const StablePrefix& second) {
  std::optional<SequenceNumber> divergence;
  for (SequenceNumber entry = std::min(first.last_sequence_number, second.last_sequence_number);
       entry;) {
    const EpochOpening* first_opening = find_opening(first.history, entry);
    const EpochOpening* second_opening = find_opening(second.history, entry);
    // A prefix without a history lacks the view that raised the other's cluster version to 3.
    if (first.history.empty() && second_opening != nullptr) {
      return second.history.front().position.sequence_number;
    }
    if (second.history.empty() && first_opening != nullptr) {
      return first.history.front().position.sequence_number;
    }
    if (first_opening == nullptr || second_opening == nullptr) {
      break;
    }
    const SequenceNumber start =
        std::max(first_opening->position.sequence_number, second_opening->position.sequence_number);
    if (!is_gap(first_opening) && !is_gap(second_opening)) {
      if (*first_opening == *second_opening) {
        break;
      }
      divergence = start;
    }
    entry = {std::max<std::uint64_t>(start.value, 1) - 1};
  }
  return divergence;
}

std::optional<SequenceNumber> find_duplicate_epoch(const EpochHistory& first,
                                                   const EpochHistory& second) {
  const auto get_epoch = [](const EpochOpening& opening) { return opening.position.epoch; };
  auto opening = first.begin();
  for (const EpochOpening& other : second) {
    opening = std::find_if(opening, first.end(), [&](const EpochOpening& candidate) {
      return get_epoch(candidate) >= get_epoch(other);
    });
    if (opening != first.end() && opening->position.epoch == other.position.epoch &&
        opening->sequencer_boot != other.sequencer_boot) {
      return opening->position.sequence_number;
    }
  }
  return std::nullopt;
}

}  // namespace quorate
