#include "transaction/loss_table.h"

#include <algorithm>
#include <utility>

namespace quorate {
namespace {

// Scheduling and the client's network vary an attempt's duration by about this much.
constexpr Duration duration_tolerance = std::chrono::milliseconds(10);

// Another connection's transaction that is much shorter is a competitor, not a retry.
bool is_retry(const LossTable::Attempt& attempt, const LossHistory& history) {
  return attempt.start_time >= history.report_time &&
         (attempt.client == history.client ||
          attempt.commit_time - attempt.start_time + duration_tolerance >=
              history.execution_duration / 2) &&
         attempt.certifies_interval(history.intervals.back());
}

}  // namespace

void LossTable::add_history(LossHistory history) {
  const std::scoped_lock lock(mutex_);
  if (histories_.size() == max_history_count) {
    histories_.pop_front();
  }
  histories_.push_back(std::move(history));
  is_empty_ = false;
}

std::optional<LossHistory> LossTable::take_history(const Attempt& attempt) {
  if (is_empty_.load(std::memory_order_relaxed)) {
    return std::nullopt;
  }
  const std::scoped_lock lock(mutex_);
  while (!histories_.empty() &&
         attempt.commit_time - histories_.front().report_time > history_lifetime) {
    histories_.pop_front();
  }
  const auto get_rank = [&](const LossHistory& history) {
    return std::pair(history.client == attempt.client, history.loss_count);
  };
  auto best = histories_.end();
  for (auto history = histories_.begin(); history != histories_.end(); ++history) {
    if ((best == histories_.end() || get_rank(*history) > get_rank(*best)) &&
        is_retry(attempt, *history)) {
      best = history;
    }
  }
  std::optional<LossHistory> taken;
  if (best != histories_.end()) {
    taken = std::move(*best);
    histories_.erase(best);
  }
  is_empty_ = histories_.empty();
  return taken;
}

}  // namespace quorate
