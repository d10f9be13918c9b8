#pragma once

#include <cstdint>
#include <mutex>
#include <optional>

#include "common/time.h"
#include "replication/commit_stages.h"

namespace quorate::pgwire {

// Times since the kernel received a request.
struct RequestWaits {
  void add_waits(const RequestWaits& other);

  // Until its execution starts, without the time behind its connection's earlier requests.
  StageHistogram queue;
  // Until its commit is submitted or, without one, its reply is sent.
  StageHistogram total;
};

// Chooses the requests of one loop that are timed: all at low rates, and about one per millisecond
// at high ones. Only get_waits() is thread-safe. See journal/request-wait.md.
class RequestSampler {
 public:
  [[nodiscard]] bool is_sample_due() const { return skipped_count_ + 1 >= period_; }
  void skip_request() { ++skipped_count_; }
  // Returns the sample's weight, which is the number of requests that it represents.
  std::uint64_t begin_sample(MonotonicTime current_time);
  void record_wait(StageHistogram RequestWaits::* histogram, Duration wait, std::uint64_t weight);
  [[nodiscard]] RequestWaits get_waits() const;

 private:
  std::uint64_t skipped_count_ = 0;
  std::uint64_t period_ = 1;
  MonotonicTime last_sample_time_;
  mutable std::mutex mutex_;
  RequestWaits waits_;
};

// Times the current fiber's request, which must just have been read, until its destruction.
class RequestSample {
 public:
  RequestSample(RequestSampler& sampler, MonotonicTime arrival_time, bool is_pipelined);
  RequestSample(const RequestSample&) = delete;
  RequestSample& operator=(const RequestSample&) = delete;
  ~RequestSample();

  // Only the first call counts.
  void record_execution_start();

 private:
  RequestSampler& sampler_;
  MonotonicTime arrival_time_;
  MonotonicTime queue_start_time_;
  std::optional<MonotonicTime> submission_time_;
  std::uint64_t weight_;
  bool has_execution_started_ = false;
};

}  // namespace quorate::pgwire
