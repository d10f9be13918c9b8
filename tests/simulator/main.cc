// Runs seeds in worker processes, so that a violation, a failed assertion or a crash ends one seed
// and not the whole run.

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <map>

#include <CLI/CLI.hpp>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "common/assert.h"
#include "planted_bug.h"
#include "simulation.h"
#include "violation.h"

namespace quorate::simulation {
namespace {

constexpr std::size_t max_job_count = 256;
constexpr unsigned seed_timeout_seconds = 300;

struct RunOptions {
  std::string scenario_name = "all";
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  std::size_t job_count = 1;
  std::uint64_t max_failure_count = 10;
  bool checks_replay = false;
  std::vector<std::string> expected_properties;
  SimulationOptions simulation;
};

struct WorkerState {
  std::uint64_t seed = 0;
  std::array<char, 32> violated_property{};
};

// In memory that the workers share with their parent.
struct SharedState {
  std::atomic<std::uint64_t> next_seed;
  std::atomic<bool> is_stopping;
  std::atomic<std::uint64_t> passed_count;
  std::atomic<std::uint64_t> event_count;
  std::atomic<std::uint64_t> commit_count;
  std::atomic<std::uint64_t> epoch_count;
  std::atomic<std::uint64_t> installed_snapshot_count;
  std::atomic<std::uint64_t> simulated_milliseconds;
  std::array<WorkerState, max_job_count> workers;
};

WorkerState* current_worker = nullptr;
std::string replay_arguments;

// With "all", half of the seeds are mixed, and the others rotate through the focused scenarios.
const Scenario& select_scenario(const RunOptions& options, std::uint64_t seed) {
  const std::vector<Scenario>& scenarios = list_scenarios();
  if (options.scenario_name != "all") {
    return *std::ranges::find(scenarios, options.scenario_name, &Scenario::name);
  }
  const auto count =
      static_cast<std::size_t>(std::ranges::count(scenarios, false, &Scenario::uses_datagrams));
  return scenarios[seed % 2 == 0 ? 0 : 1 + seed / 2 % (count - 1)];
}

[[noreturn]] void run_worker(const RunOptions& options, SharedState& shared, WorkerState& worker) {
  current_worker = &worker;
  while (!shared.is_stopping &&
         (worker.seed = shared.next_seed++) < options.first_seed + options.seed_count) {
    const Scenario& scenario = select_scenario(options, worker.seed);
    replay_arguments = fmt::format("--scenario {} --seed {}", scenario.name, worker.seed);
    set_assertion_context(replay_arguments);
    ::alarm(seed_timeout_seconds);
    const SimulationResult result = run_simulation(scenario, worker.seed, options.simulation);
    QUORATE_EXPECT(!options.checks_replay ||
                       run_simulation(scenario, worker.seed, {}).fingerprint == result.fingerprint,
                   "replay", "two executions of the seed differ");
    ++shared.passed_count;
    shared.event_count += result.event_count;
    shared.commit_count += result.commit_count;
    shared.epoch_count += result.epoch_count;
    shared.installed_snapshot_count += result.installed_snapshot_count;
    shared.simulated_milliseconds += result.simulated_duration / std::chrono::milliseconds(1);
  }
  std::exit(0);
}

// Returns the number of failed seeds by violated property.
std::map<std::string, std::uint64_t> run_workers(const RunOptions& options, SharedState& shared) {
  std::map<pid_t, WorkerState*> workers;
  const auto start_worker = [&](WorkerState& worker) {
    worker = {};
    const pid_t process_id = ::fork();
    QUORATE_ASSERT(process_id >= 0, "fork failed with errno={}", errno);
    if (process_id == 0) {
      run_worker(options, shared, worker);
    }
    workers[process_id] = &worker;
  };
  for (std::size_t index = 0; index < options.job_count; ++index) {
    start_worker(shared.workers.at(index));
  }
  std::map<std::string, std::uint64_t> failure_counts;
  for (std::uint64_t failure_count = 0; !workers.empty();) {
    int wait_status = 0;
    const pid_t process_id = ::wait(&wait_status);
    WorkerState& worker = *workers.at(process_id);
    workers.erase(process_id);
    if (wait_status == 0) {
      continue;
    }
    std::string property = worker.violated_property.data();
    if (property.empty()) {
      property = "assertion";
      fmt::print(stderr, "FAILED --scenario {} --seed {}: assertion or crash, wait status {}\n",
                 select_scenario(options, worker.seed).name, worker.seed, wait_status);
    }
    ++failure_counts[property];
    if (options.expected_properties.empty()
            ? ++failure_count >= options.max_failure_count
            : std::ranges::count(options.expected_properties, property) > 0) {
      shared.is_stopping = true;
    }
    start_worker(worker);
  }
  return failure_counts;
}

int run_seeds(const RunOptions& options) {
  void* memory = ::mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  QUORATE_ASSERT(memory != MAP_FAILED, "mmap failed with errno={}", errno);
  SharedState& shared = *new (memory) SharedState{options.first_seed};
  const auto failure_counts = run_workers(options, shared);
  fmt::print("passed={} simulated_seconds={} events={} commits={} epochs={} snapshots={}\n",
             shared.passed_count.load(), shared.simulated_milliseconds / 1000,
             shared.event_count.load(), shared.commit_count.load(), shared.epoch_count.load(),
             shared.installed_snapshot_count.load());
  for (const auto& [property, count] : failure_counts) {
    fmt::print("failed={} property={}\n", count, property);
  }
  const bool has_expected_result =
      options.expected_properties.empty() ? failure_counts.empty() : shared.is_stopping.load();
  return has_expected_result ? 0 : 1;
}

}  // namespace

void report_violation(std::string_view property, std::string_view description) {
  fmt::print(stderr, "FAILED {}: {}: {}\n", replay_arguments, property, description);
  property.copy(current_worker->violated_property.data(),
                current_worker->violated_property.size() - 1);
  std::_Exit(1);
}

}  // namespace quorate::simulation

int main(int argument_count, char** arguments) {
  using namespace quorate::simulation;
  std::vector<std::string> scenario_names = {"all"};
  for (const Scenario& scenario : list_scenarios()) {
    scenario_names.emplace_back(scenario.name);
  }
  RunOptions options;
  CLI::App application("Deterministic simulation of a Quorate cluster");
  application.option_defaults()->always_capture_default();
  application.add_option("--scenario", options.scenario_name)->check(CLI::IsMember(scenario_names));
  application.add_option("--seed", options.first_seed, "The first seed");
  application.add_option("--count", options.seed_count, "The number of consecutive seeds");
  application.add_option("--jobs", options.job_count, "Worker processes")
      ->check(CLI::Range(std::size_t{1}, max_job_count));
  application.add_option("--max-failures", options.max_failure_count);
  application.add_flag("--trace", options.simulation.prints_trace, "Print every log message");
  application
      .add_option("--save-messages", options.simulation.corpus_directory,
                  "Write a corpus for peer_message_fuzzer")
      ->check(CLI::ExistingDirectory);
  application.add_flag("--check-replay", options.checks_replay, "Run each seed twice and compare");
  application
      .add_option("--expect", options.expected_properties,
                  "Succeed only if a seed violates one of these properties")
      ->delimiter(',');
  CLI11_PARSE(application, argument_count, arguments);
  if (!is_selected_bug_registered) {
    fmt::print(stderr,
               "this program lacks the bug that QUORATE_PLANTED_BUG names; if its source has "
               "changed, update tests/simulator/planted_bugs.toml\n");
    return 2;
  }
  return run_seeds(options);
}
