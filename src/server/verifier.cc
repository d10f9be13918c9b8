#include "server/verifier.h"

#include <algorithm>

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "group/quorum.h"
#include "runtime/background_tasks.h"
#include "server/data_check.h"
#include "server/errors.h"
#include "server/small_files.h"
#include "sql/schema_change/node_schema_service.h"

namespace quorate {
namespace {

constexpr std::size_t max_comparison_count = 8;
constexpr int max_pending_count = 4;
constexpr Duration max_timer_period = std::chrono::minutes(1);
constexpr Duration abandonment_timeout = std::chrono::minutes(1);
constexpr std::uint32_t marker_format_version = 1;
constexpr const char* timer_file_name = "last-verification";

}  // namespace

struct Verifier::Marker {
  std::uint32_t format_version = marker_format_version;
  std::uint64_t comparison_id = 0;
  bool is_periodic = false;
  std::string sender_name;
  // Absent in the request.
  std::optional<ChecksumResult> result;

  void serialize(auto& archive) {
    archive(format_version, comparison_id, is_periodic, sender_name, result);
  }
};

Verifier::Verifier(Replica& replica, Storage& storage, sql::NodeSchemaService& schema_service,
                   FileSystem& root_files, std::string node_name, Duration interval,
                   std::function<void()> handle_divergence)
    : replica_(replica),
      storage_(storage),
      schema_service_(schema_service),
      root_files_(root_files),
      node_name_(std::move(node_name)),
      interval_(interval),
      handle_divergence_(std::move(handle_divergence)) {
  if (interval_ > Duration::zero()) {
    thread_.post([this] { load_timer(); });
    schedule_periodic_comparison();
  }
}

void Verifier::load_timer() try {
  std::int64_t microseconds = 0;
  if (absl::SimpleAtoi(read_line(root_files_, timer_file_name), &microseconds) &&
      microseconds >= 0 && WallTime(Duration(microseconds)) <= timer_start_.load()) {
    timer_start_ = WallTime(Duration(microseconds));
  } else {
    store_timer(timer_start_);
  }
} catch (const OperationError& error) {
  spdlog::warn("cannot read the time of the last comparison: error={:?}",
               std::string_view(error.what()));
}

void Verifier::store_timer(WallTime start_time) try {
  write_file_atomically(root_files_, timer_file_name,
                        fmt::format("{}\n", start_time.time_since_epoch().count()));
} catch (const OperationError& error) {
  spdlog::warn("cannot store the time of the last comparison: error={:?}",
               std::string_view(error.what()));
}

void Verifier::stop() {
  is_stopping_ = true;
  thread_.stop();
}

void Verifier::schedule_periodic_comparison() {
  thread_.post_after(std::min(interval_ / 4, max_timer_period), [this] {
    const WallTime current_time = SystemClock().get_wall_time();
    // The clock may have been set back.
    if (std::chrono::abs(current_time - timer_start_.load()) >= interval_ &&
        replica_.get_status().is_sequencer && pending_count_ == 0) {
      const std::uint64_t comparison_id = current_time.time_since_epoch().count();
      submit_marker(
          {.comparison_id = comparison_id, .is_periodic = true, .sender_name = node_name_},
          [](const Outcome&) {});
    }
    schedule_periodic_comparison();
  });
}

void Verifier::submit_marker(const Marker& marker, OutcomeCallback callback) {
  replica_.submit_marker(encode(marker), std::move(callback));
}

void Verifier::start_comparison(std::uint64_t comparison_id, OutcomeCallback callback) {
  submit_marker({.comparison_id = comparison_id, .sender_name = node_name_}, std::move(callback));
}

void Verifier::handle_marker(std::string_view payload, std::shared_ptr<const Snapshot> snapshot) {
  Marker marker;
  try {
    marker = decode<Marker>(payload);
  } catch (const DecodeError& error) {
    spdlog::warn("ignoring a malformed marker: error={:?}", std::string_view(error.what()));
    return;
  }
  if (marker.format_version != marker_format_version) {
    return;
  }
  if (marker.result) {
    if (marker.sender_name != node_name_) {
      record_result(marker.comparison_id, marker.sender_name, *marker.result);
    }
  } else if (replica_.get_state() == NodeState::synced && pending_count_ < max_pending_count) {
    // A node that replays old entries skips their comparisons.
    begin_computation(marker, std::move(snapshot));
  }
}

void Verifier::begin_computation(const Marker& request, std::shared_ptr<const Snapshot> snapshot) {
  {
    const std::lock_guard lock(mutex_);
    comparisons_.push_back({.id = request.comparison_id});
    if (comparisons_.size() > max_comparison_count) {
      comparisons_.pop_front();
    }
  }
  ++pending_count_;
  const WallTime start_time = SystemClock().get_wall_time();
  timer_start_ = start_time;
  thread_.post([this, request, start_time, snapshot = std::move(snapshot)] {
    const ChecksumResult result = compute_result(request, *snapshot);
    --pending_count_;
    if (!is_stopping_ && !forget_if_abandoned(request)) {
      for (const std::string& problem : result.index_problems) {
        spdlog::error("index check failed: problem={:?}", problem);
      }
      submit_marker(
          {.comparison_id = request.comparison_id, .sender_name = node_name_, .result = result},
          [](const Outcome&) {});
      record_result(request.comparison_id, node_name_, result);
      store_timer(start_time);
    }
  });
}

bool Verifier::forget_if_abandoned(const Marker& request) {
  if (request.is_periodic) {
    return false;
  }
  const std::lock_guard lock(mutex_);
  const auto comparison = std::ranges::find(comparisons_, request.comparison_id, &Comparison::id);
  if (comparison == comparisons_.end()) {
    return true;
  }
  if (SystemClock().get_monotonic_time() - comparison->poll_time < abandonment_timeout) {
    return false;
  }
  spdlog::info("cancelling a comparison whose command has ended: id={}", comparison->id);
  comparisons_.erase(comparison);
  return true;
}

ChecksumResult Verifier::compute_result(const Marker& request, const Snapshot& snapshot) {
  const std::size_t thread_count =
      std::max<std::size_t>(get_background_thread_count() / (request.is_periodic ? 4 : 1), 1);
  const auto check_interrupts = [&] {
    if (is_stopping_ || forget_if_abandoned(request)) {
      throw OperationError("the comparison was cancelled");
    }
  };
  absl::StatusOr<DataChecksum> checksum = absl::AbortedError("job verify-data is suspended");
  const std::string job_name = "verify-data";
  if (sql::JobAttempts& attempts = schema_service_.get_job_attempts();
      !request.is_periodic || !attempts.is_suspended(job_name)) {
    attempts.run_attempt({&job_name, 1}, [&] {
      checksum = compute_checksum_in_parallel(snapshot, thread_count, check_interrupts);
      // The scan skips footers, filters and replaced rows, and takes blocks from the caches.
      if (const absl::Status status =
              checksum.ok() ? verify_files_in_parallel(storage_, thread_count, check_interrupts)
                            : absl::OkStatus();
          !status.ok()) {
        checksum = status;
      }
    });
  }
  ChecksumResult result{.sequence_number = snapshot.get_sequence_number(),
                        .checksum = checksum.value_or(DataChecksum{}),
                        .error = get_message(checksum.status())};
  if (checksum.ok() && request.sender_name == node_name_) {
    try {
      const sql::IndexReport report =
          schema_service_.check_all_indexes(check_interrupts, thread_count, request.is_periodic);
      result.index_problems = report.differences;
      std::ranges::copy(report.failures, std::back_inserter(result.index_problems));
      const std::lock_guard lock(mutex_);
      statistics_.mismatch_count += report.differences.size();
    } catch (const std::exception& error) {
      result.index_problems = {fmt::format("the indexes were not checked: {}", error.what())};
    }
  }
  return result;
}

void Verifier::record_result(std::uint64_t comparison_id, const std::string& node_name,
                             const ChecksumResult& result) {
  const View view = replica_.get_status().view;
  const std::lock_guard lock(mutex_);
  const auto comparison = std::ranges::find(comparisons_, comparison_id, &Comparison::id);
  if (comparison == comparisons_.end()) {
    return;
  }
  auto& results = comparison->results;
  // A read error proves no divergence. The storage repairs damage by itself.
  results[node_name] = result;
  if (!result.error.empty()) {
    ++statistics_.failure_count;
    spdlog::error("checksum failed: sequence_number={} node={} error={:?}", result.sequence_number,
                  node_name, result.error);
    return;
  }
  if (!results.contains(node_name_) || !results[node_name_].error.empty()) {
    return;
  }
  const ChecksumResult& own_result = results[node_name_];
  for (const auto& [name, candidate] : results) {
    if (!candidate.error.empty()) {
      continue;
    }
    if (!candidate.has_same_data(own_result) && (name == node_name || node_name == node_name_)) {
      ++statistics_.mismatch_count;
      spdlog::error("checksums differ: sequence_number={} hash={:016x} peer={} peer_hash={:016x}",
                    own_result.sequence_number, own_result.checksum.hash, name,
                    candidate.checksum.hash);
    }
    const auto agrees = [&](const ViewNode& node) {
      const auto iterator = results.find(node.descriptor.name);
      return iterator != results.end() && iterator->second.has_same_data(candidate);
    };
    if (comparison->is_decided || candidate.sequence_number != own_result.sequence_number ||
        !Quorum::from_selection(view, agrees).is_complete()) {
      continue;
    }
    comparison->is_decided = true;
    if (candidate.has_same_data(own_result)) {
      ++statistics_.agreement_count;
    } else {
      spdlog::critical("data has diverged from the majority: sequence_number={}",
                       own_result.sequence_number);
      handle_divergence_();
    }
  }
}

absl::StatusOr<std::optional<ChecksumResult>> Verifier::get_result(
    std::uint64_t comparison_id) const {
  const std::lock_guard lock(mutex_);
  const auto comparison = std::ranges::find(comparisons_, comparison_id, &Comparison::id);
  if (comparison == comparisons_.end()) {
    return absl::NotFoundError(fmt::format("took no part in the comparison; its state is {}",
                                           get_state_name(replica_.get_state())));
  }
  comparison->poll_time = SystemClock().get_monotonic_time();
  const auto result = comparison->results.find(node_name_);
  return result == comparison->results.end() ? std::nullopt : std::optional(result->second);
}

VerifierStatistics Verifier::get_statistics() const {
  const std::lock_guard lock(mutex_);
  return statistics_;
}

}  // namespace quorate
