#include "backup/log_fetcher.h"

#include <algorithm>
#include <utility>

#include "server/errors.h"

namespace quorate {
namespace {

// Even an idle cluster orders an entry every second.
constexpr Duration reload_interval = std::chrono::seconds(3);
constexpr Duration min_request_timeout = std::chrono::seconds(1);
constexpr Duration max_request_timeout = ClusterClient::default_timeout;
constexpr Duration retry_interval = std::chrono::minutes(1);

}  // namespace

LogFetcher::LogFetcher(const Configuration& configuration, ClusterId cluster_id,
                       std::uint64_t archive_id, Duration stall_timeout)
    : configuration_(std::make_unique<Configuration>(configuration)),
      client_(std::make_unique<ClusterClient>(*configuration_)),
      cluster_id_(cluster_id),
      archive_id_(archive_id),
      stall_timeout_(stall_timeout),
      request_timeout_(min_request_timeout) {}

std::vector<Batch> LogFetcher::fetch_batches(LogPosition last_position) {
  const SequenceNumber next_sequence_number = last_position.sequence_number + 1;
  const std::size_t node_count = configuration_->nodes.size();
  std::size_t permanent_failure_count = 0;
  bool has_voter_answered = false;
  for (const NodeConfiguration* node : list_nodes_by_preference()) {
    // A replica has no newer entries than the voters, but may have older ones.
    if (node->is_replica && has_voter_answered) {
      break;
    }
    const std::string& node_name = node->name;
    const MonotonicTime start_time = SystemClock().get_monotonic_time();
    if (start_time < histories_[node_name].retry_time) {
      continue;
    }
    absl::StatusOr<std::vector<Batch>> batches = read_from_node(node_name, last_position);
    const absl::Status& status = batches.status();
    const Duration duration = SystemClock().get_monotonic_time() - start_time;
    // A lost host can also fail slowly with another error, such as that of a name look-up.
    if (!status.ok() && (absl::IsDeadlineExceeded(status) || duration >= min_request_timeout)) {
      histories_[node_name].retry_time = start_time + retry_interval;
      request_timeout_ = std::min(2 * request_timeout_, max_request_timeout);
    }
    if ((absl::IsNotFound(status) || absl::IsFailedPrecondition(status)) &&
        ++permanent_failure_count == node_count) {
      throw OperationError("no node has entry {}; take a new backup ({})", next_sequence_number,
                           get_message(status));
    }
    if (std::exchange(histories_[node_name].last_status, status) != status && !status.ok()) {
      fmt::print(stderr, "quorate: warning: {}\n", get_message(status));
    }
    has_voter_answered |= batches.ok() && !node->is_replica;
    if (batches.ok() && !batches->empty()) {
      node_index_ = node - configuration_->nodes.data();
      stall_start_time_.reset();
      request_timeout_ = std::clamp(4 * duration, min_request_timeout, max_request_timeout);
      return *std::move(batches);
    }
  }
  handle_stall(next_sequence_number);
  return {};
}

std::vector<const NodeConfiguration*> LogFetcher::list_nodes_by_preference() const {
  const std::vector<NodeConfiguration>& nodes = configuration_->nodes;
  std::vector<const NodeConfiguration*> sorted_nodes;
  for (const bool is_replica : {false, true}) {
    for (std::size_t offset = 0; offset < nodes.size(); ++offset) {
      if (const auto& node = nodes[(node_index_ + offset) % nodes.size()];
          node.is_replica == is_replica) {
        sorted_nodes.push_back(&node);
      }
    }
  }
  return sorted_nodes;
}

absl::StatusOr<std::vector<Batch>> LogFetcher::read_from_node(const std::string& node_name,
                                                              LogPosition last_position) {
  const ReadLogRequest request{cluster_id_, last_position.sequence_number + 1, last_position.epoch,
                               archive_id_};
  const absl::StatusOr<SharedBytes> bytes =
      client_->call_node(node_name, request, request_timeout_);
  if (!bytes.ok()) {
    return bytes.status();
  }
  std::vector<Batch> batches = parse_batches(*bytes);
  if (!batches.empty() && batches.front().get_header().epoch < last_position.epoch) {
    return absl::FailedPreconditionError(
        fmt::format("node {} has epoch {} after the archive's position {}", node_name,
                    batches.front().get_header().epoch, last_position));
  }
  return batches;
}

void LogFetcher::handle_stall(SequenceNumber next_sequence_number) {
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  if (!stall_start_time_) {
    stall_start_time_ = reload_time_ = current_time;
  }
  const bool may_need_longer_timeout =
      request_timeout_ < max_request_timeout &&
      std::ranges::any_of(
          configuration_->nodes,
          [&](const NodeConfiguration& node) {
            return absl::IsDeadlineExceeded(histories_[node.name].last_status);
          });
  if (current_time - *stall_start_time_ > stall_timeout_ && !may_need_longer_timeout) {
    std::string errors;
    for (const NodeConfiguration& node : configuration_->nodes) {
      const absl::Status& status = histories_[node.name].last_status;
      errors += status.ok() ? "" : "; " + get_message(status);
    }
    throw OperationError("no node has supplied entry {} for {} s{}", next_sequence_number,
                         stall_timeout_ / std::chrono::seconds(1), errors);
  }
  if (current_time - reload_time_ > reload_interval) {
    reload_time_ = current_time;
    reload_client();
    for (auto& [node_name, history] : histories_) {
      history = {.last_status = history.last_status};
    }
  }
}

// The nodes may have been replaced, or their certificate authority.
void LogFetcher::reload_client() {
  try {
    auto configuration = std::make_unique<Configuration>(load_configuration(configuration_->path));
    client_ = std::make_unique<ClusterClient>(*configuration);
    configuration_ = std::move(configuration);
  } catch (const OperationError& error) {
    if (std::exchange(reload_error_, error.what()) != error.what()) {
      fmt::print(stderr, "quorate: warning: {}\n", error.what());
    }
  }
}

}  // namespace quorate
