#include "measured_cluster.h"

#include <algorithm>

#include "violation.h"

namespace quorate::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t site_count = 3;
constexpr std::array<std::array<Duration, site_count>, site_count> round_trip_times{
    {{200us, 12ms, 20ms}, {12ms, 200us, 30ms}, {20ms, 30ms, 200us}}};

Parameters make_parameters(std::size_t node_count) {
  Parameters parameters{.log_options = {std::uint64_t{64} << 20U},
                        .thread_latency = {100us},
                        .disk_latency = {300us}};
  parameters.replica_options.conflict_index_byte_count = std::size_t{1} << 16U;
  for (std::size_t index = 0; index < node_count; ++index) {
    parameters.configuration.nodes.set(index);
    parameters.configuration.weights[index] = 1;
  }
  return parameters;
}

}  // namespace

MeasuredCluster::MeasuredCluster(std::uint64_t seed, std::size_t node_count, std::size_t entry_size,
                                 const SimulationOptions& options)
    : entry_size_(entry_size),
      scheduler_(seed),
      trace_scope_(scheduler_, options.prints_trace),
      parameters_(make_parameters(node_count)),
      network_(scheduler_, 1ms, /*carries_packets=*/true) {
  for (std::size_t index = 0; index < max_node_count; ++index) {
    nodes_.push_back(std::make_unique<SimulatedNode>(environment_, index));
  }
  for (std::size_t sender = 0; sender < node_count; ++sender) {
    for (std::size_t receiver = 0; receiver < node_count; ++receiver) {
      LinkConditions& link = network_.get_link_conditions(sender, receiver);
      link.delay = round_trip_times[sender % site_count][receiver % site_count] / 2;
      link.loss_per_mille = sender % site_count == receiver % site_count ? 0 : 1;
    }
  }
  operator_.start();
  scheduler_.run_for(3s);
  QUORATE_EXPECT(has_sequencer_in(0), "latency",
                 "no node of central is the sequencer 3 s after the start");
  for (std::size_t index = 0; index < node_count; ++index) {
    submit_entries(index);
  }
}

NodeSet MeasuredCluster::get_site_nodes(std::size_t site_index) const {
  NodeSet nodes;
  for (std::size_t index = site_index; index < max_node_count; index += site_count) {
    nodes.set(index);
  }
  return nodes & get_nodes();
}

bool MeasuredCluster::has_sequencer_in(std::size_t site_index) const {
  const SimulatedNode* sequencer = operator_.find_sequencer();
  return sequencer != nullptr && get_site_nodes(site_index)[sequencer->get_index()];
}

void MeasuredCluster::move_sequencer(std::size_t node_index) {
  if (SimulatedNode* sequencer = operator_.find_sequencer()) {
    sequencer->get_replica().move_sequencer(make_node_id(get_node_name(node_index)),
                                            [](const absl::Status&) {});
  }
}

// Unlike a write-set, a marker is submitted again after an epoch change without its client.
void MeasuredCluster::submit_entries(std::size_t node_index) {
  Random& random = scheduler_.get_random();
  if (SimulatedNode& node = *nodes_[node_index]; node.is_running()) {
    std::string payload = "measured";
    for (Encoder encoder(payload); payload.size() < entry_size_;) {
      encoder.write_fixed(random.draw_bits());
    }
    submissions_.push_back({node_index, scheduler_.get_time()});
    node.get_replica().submit_marker(
        std::move(payload), [this, &submission = submissions_.back()](const Outcome& outcome) {
          if (outcome.kind == OutcomeKind::committed) {
            submission.latency = scheduler_.get_time() - submission.start_time;
          }
        });
  }
  scheduler_.schedule(draw_duration(random, 0s, 2 * submission_interval),
                      [this, node_index] { submit_entries(node_index); });
}

std::vector<Duration> MeasuredCluster::list_latencies(std::size_t node_index, Duration start_time,
                                                      Duration end_time) const {
  std::vector<Duration> latencies;
  for (const Submission& submission : submissions_) {
    if (submission.node_index == node_index && submission.start_time >= start_time &&
        submission.start_time < end_time) {
      latencies.push_back(submission.latency);
    }
  }
  std::ranges::sort(latencies);
  return latencies;
}

Duration MeasuredCluster::find_first_commit_time(Duration start_time) const {
  Duration commit_time = Duration::max();
  for (const Submission& submission : submissions_) {
    if (submission.start_time >= start_time && submission.latency != Duration::max()) {
      commit_time = std::min(commit_time, submission.start_time + submission.latency);
    }
  }
  return commit_time;
}

SimulationResult MeasuredCluster::get_result() const {
  const auto failure_count =
      std::ranges::count(submissions_, Duration::max(), &Submission::latency);
  return {.fingerprint = scheduler_.get_fingerprint(),
          .event_count = scheduler_.get_event_count(),
          .commit_count = submissions_.size() - failure_count,
          .epoch_count = model_.get_epoch_count(),
          .simulated_duration = scheduler_.get_time()};
}

}  // namespace quorate::simulation
