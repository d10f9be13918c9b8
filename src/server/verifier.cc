#include "server/verifier.h"

#include <algorithm>
#include <thread>

#include <spdlog/spdlog.h>

#include "group/quorum.h"
#include "server/errors.h"
#include "sql/ddl/node_schema_service.h"

namespace quorate {
namespace {

constexpr std::size_t max_comparison_count = 8;
constexpr int max_pending_count = 4;
constexpr Duration pacing_interval = std::chrono::milliseconds(2);
constexpr std::uint32_t marker_format_version = 1;

// Makes scans call `should_continue` every few thousand rows, and end early if it returns false.
class PacedSnapshot final : public Snapshot {
 public:
  PacedSnapshot(const Snapshot& base, std::function<bool()> should_continue)
      : base_(base), should_continue_(std::move(should_continue)) {}

  [[nodiscard]] SequenceNumber get_sequence_number() const override {
    return base_.get_sequence_number();
  }
  [[nodiscard]] WallTime get_timestamp() const override { return base_.get_timestamp(); }
  [[nodiscard]] std::optional<SequenceNumber> get_catalog_version() const override {
    return base_.get_catalog_version();
  }
  [[nodiscard]] absl::StatusOr<RowVersion> get(std::string_view key,
                                               std::string* value) const override {
    return base_.get(key, value);
  }
  [[nodiscard]] std::unique_ptr<RowIterator> scan(KeyRange range,
                                                  ScanDirection direction) const override {
    return std::make_unique<Iterator>(base_.scan(range, direction), should_continue_);
  }
  [[nodiscard]] std::uint64_t estimate_size(KeyRange range) const override {
    return base_.estimate_size(range);
  }

 private:
  class Iterator final : public RowIterator {
   public:
    Iterator(std::unique_ptr<RowIterator> base, const std::function<bool()>& should_continue)
        : base_(std::move(base)), should_continue_(should_continue) {}

    const StoredRow* read_next() override {
      is_cancelled_ = is_cancelled_ || (++row_count_ % 4096 == 0 && !should_continue_());
      return is_cancelled_ ? nullptr : base_->read_next();
    }
    [[nodiscard]] absl::Status get_status() const override {
      return is_cancelled_ ? absl::CancelledError("the node is stopping") : base_->get_status();
    }

   private:
    std::unique_ptr<RowIterator> base_;
    const std::function<bool()>& should_continue_;
    std::uint64_t row_count_ = 0;
    bool is_cancelled_ = false;
  };

  const Snapshot& base_;
  std::function<bool()> should_continue_;
};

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
                   std::string node_name, Duration interval,
                   std::function<void()> handle_divergence)
    : replica_(replica),
      storage_(storage),
      schema_service_(schema_service),
      node_name_(std::move(node_name)),
      interval_(interval),
      handle_divergence_(std::move(handle_divergence)) {
  if (interval_ > Duration::zero()) {
    schedule_periodic_comparison();
  }
}

void Verifier::stop() {
  is_stopping_ = true;
  thread_.stop();
}

void Verifier::schedule_periodic_comparison() {
  thread_.post_after(interval_, [this] {
    if (replica_.get_status().is_sequencer && pending_count_ == 0) {
      const std::uint64_t comparison_id = SystemClock().get_wall_time().time_since_epoch().count();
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
  thread_.post([this, request, snapshot = std::move(snapshot)] {
    const ChecksumResult result = compute_result(request, *snapshot);
    --pending_count_;
    if (!is_stopping_) {
      submit_marker(
          {.comparison_id = request.comparison_id, .sender_name = node_name_, .result = result},
          [](const Outcome&) {});
      record_result(request.comparison_id, node_name_, result);
    }
  });
}

ChecksumResult Verifier::compute_result(const Marker& request, const Snapshot& snapshot) {
  auto resume_time = std::chrono::steady_clock::now();
  const auto should_continue = [&] {
    // A periodic comparison takes a quarter of one processor, unless another one waits for it.
    const auto running_time = std::chrono::steady_clock::now() - resume_time;
    if (request.is_periodic && pending_count_ == 1 && running_time > pacing_interval) {
      std::this_thread::sleep_for(3 * running_time);
      resume_time = std::chrono::steady_clock::now();
    }
    return !is_stopping_;
  };
  absl::StatusOr<DataChecksum> checksum =
      compute_checksum(PacedSnapshot(snapshot, should_continue));
  // The scan skips footers, filters and replaced rows, and takes blocks from the caches.
  if (const absl::Status status =
          checksum.ok() ? storage_.verify_files(should_continue) : absl::OkStatus();
      !status.ok()) {
    checksum = status;
  }
  ChecksumResult result{.sequence_number = snapshot.get_sequence_number(),
                        .checksum = checksum.value_or(DataChecksum{}),
                        .error = get_message(checksum.status())};
  if (checksum.ok() && request.sender_name == node_name_) {
    try {
      result.index_problems = schema_service_.check_all_indexes([&] {
        if (!should_continue()) {
          throw OperationError("the node is stopping");
        }
      });
      const std::lock_guard lock(mutex_);
      statistics_.mismatch_count += result.index_problems.size();
    } catch (const std::exception& error) {
      result.index_problems = {fmt::format("the indexes were not checked: {}", error.what())};
    }
  }
  for (const std::string& problem : result.index_problems) {
    spdlog::error("index check failed: problem={:?}", problem);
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
  const auto result = comparison->results.find(node_name_);
  return result == comparison->results.end() ? std::nullopt : std::optional(result->second);
}

VerifierStatistics Verifier::get_statistics() const {
  const std::lock_guard lock(mutex_);
  return statistics_;
}

}  // namespace quorate
