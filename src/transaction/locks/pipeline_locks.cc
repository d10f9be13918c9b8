#include "transaction/locks/pipeline_locks.h"

#include <algorithm>
#include <set>
#include <span>
#include <utility>

#include "certification/write_set.h"

namespace quorate {
namespace {

std::set<std::pair<std::string_view, LockMode>> list_keys(const LockRequest& request) {
  std::set<std::pair<std::string_view, LockMode>> keys;
  for (std::size_t index = 0; index < request.intervals.size(); ++index) {
    keys.emplace(request.intervals[index].begin, request.get_mode(index));
  }
  return keys;
}

}  // namespace

void PipelineLocks::begin_statement(const KeyPredictor* predictor) {
  predictor_ = predictor;
  if (predictor == nullptr) {
    release_locks();
  } else if (!later_locks_.empty()) {
    current_ = std::move(later_locks_.back());
    later_locks_.pop_back();
  }
}

bool PipelineLocks::is_free(const LockRequest& request) {
  return !transaction_.services.lock_client.has_independent_blocker(request,
                                                                    requester_.get_owner());
}

PipelineLocks::Lock PipelineLocks::submit_request(LockAcquisition acquisition) {
  acquisition.policy = LockWaitPolicy::no_wait;
  return {acquisition.request.intervals.empty() ? nullptr : requester_.submit_request(acquisition),
          std::move(acquisition)};
}

void PipelineLocks::submit_requests(const LockAcquisition& acquisition) {
  const std::vector<std::vector<std::string>> predictions = (*predictor_)();
  if (predictions.size() < 2) {
    return;
  }
  // For each row key of the request: its index in a prediction, and its mode.
  std::vector<std::pair<std::size_t, LockMode>> modes;
  std::set<std::string_view> requested_keys;
  for (const auto& [key, mode] : list_keys(acquisition.request)) {
    const auto predicted = std::ranges::find(predictions.front(), key);
    if (predicted != predictions.front().end()) {
      modes.emplace_back(predicted - predictions.front().begin(), mode);
      requested_keys.insert(*predicted);
    } else if (mode != LockMode::row_exclusive) {
      return;
    }
  }
  if (modes.empty() ||
      held_locks_.get_interval_count() + modes.size() * predictions.size() > max_locked_row_count ||
      !is_free(acquisition.request)) {
    return;
  }
  current_ = submit_request({.request = acquisition.request, .read_set = acquisition.read_set});
  for (const std::vector<std::string>& keys : std::span(predictions).subspan(1)) {
    if (keys.size() != predictions.front().size()) {
      break;
    }
    LockAcquisition later{.request = {.kind = LockKind::modification},
                          .read_set = acquisition.read_set};
    for (const auto& [index, mode] : modes) {
      if (const std::string& key = keys[index];
          !held_locks_.holds_key(key, mode) && requested_keys.insert(key).second) {
        append_interval(later.request, KeyInterval::from_keys(key, key), mode);
        append_read(later.read_set, {.key = key});
      }
    }
    if (!is_free(later.request)) {
      break;
    }
    later_locks_.push_back(submit_request(std::move(later)));
  }
  std::ranges::reverse(later_locks_);
}

PipelineLocks::Lock PipelineLocks::take_lock(const LockAcquisition& acquisition) {
  const LockRequest& request = acquisition.request;
  const bool has_single_keys = std::ranges::all_of(request.intervals, &KeyInterval::is_single_key);
  if (predictor_ != nullptr && !current_.handle && later_locks_.empty() && !has_mispredicted_ &&
      !acquisition.read_set.empty() && has_single_keys) {
    submit_requests(acquisition);
  }
  Lock lock = std::exchange(current_, {});
  if (!lock.handle) {
    return {};
  }
  if (!has_single_keys || list_keys(lock.acquisition.request) != list_keys(request)) {
    has_mispredicted_ = true;
    return {};
  }
  if (requester_.wait_for_decision(*lock.handle) != LockState::granted) {
    return {};
  }
  ++transaction_.services.counters.pipelined_lock_count;
  return lock;
}

}  // namespace quorate
