// Measures the limit of ordering alone: replicas in one process, with real links and logs, but
// without SQL and with a storage that discards the rows. Write-sets have the size of a scan's.

#include <atomic>
#include <deque>
#include <filesystem>
#include <future>
#include <random>
#include <thread>

#include <CLI/CLI.hpp>
#include <spdlog/spdlog.h>

#include "common/assert.h"
#include "log/log.h"
#include "replication/replica.h"
#include "runtime/worker_thread.h"
#include "support/memory_storage.h"
#include "transport/peer_network.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

struct Options {
  std::filesystem::path directory;
  std::size_t node_count = 5;
  std::size_t outstanding_count = 10'000;
  int duration_seconds = 5;
  int base_port = 17'400;
};

class DiscardingStorage final : public Storage {
 public:
  absl::Status apply(std::span<const CommittedMutations> /*commits*/,
                     const StorageState& state) override {
    return storage_->apply({}, state);
  }
  absl::Status apply_staged_mutations(StagedMutations /*staged*/,
                                      const StorageState& state) override {
    return storage_->apply({}, state);
  }
  [[nodiscard]] std::shared_ptr<const Snapshot> get_snapshot() const override {
    return storage_->get_snapshot();
  }
  [[nodiscard]] StorageState get_applied_state() const override {
    return storage_->get_applied_state();
  }
  [[nodiscard]] LogPosition get_flushed_position() const override {
    return get_applied_state().position;
  }
  void request_flush() override {}
  absl::Status flush() override { return absl::OkStatus(); }
  [[nodiscard]] StorageStatistics get_statistics() const override { return {}; }
  absl::StatusOr<std::shared_ptr<Checkpoint>> create_checkpoint() override {
    return storage_->create_checkpoint();
  }
  absl::StatusOr<std::uint64_t> begin_staging(const CheckpointManifest& manifest) override {
    return storage_->begin_staging(manifest);
  }
  absl::Status stage_chunk(std::uint64_t offset, std::string_view chunk) override {
    return storage_->stage_chunk(offset, chunk);
  }
  absl::Status install_staged_checkpoint() override {
    return storage_->install_staged_checkpoint();
  }
  absl::Status discard_all() override { return storage_->discard_all(); }

 private:
  std::unique_ptr<Storage> storage_ = make_memory_storage();
};

WriteSet generate_write_set(SequenceNumber snapshot_sequence_number) {
  thread_local std::mt19937_64 random(std::random_device{}());
  // Five random bits per byte, like a parcel's text.
  std::string value;
  while (value.size() < 176) {
    Encoder(value).write_fixed(random() & 0x1F1F1F1F1F1F1F1FU);
  }
  const std::string parcel_key = encode(1U, random() % 10'000'000);
  WriteSet write_set{.read_set = begin_read_set({snapshot_sequence_number})};
  append_mutation(write_set.mutations, {.key = parcel_key, .value = value});
  append_mutation(write_set.mutations,
                  {.key = encode(2U, parcel_key, random()), .value = value.substr(0, 16)});
  return write_set;
}

class Node {
 public:
  Node(const std::filesystem::path& directory, const NodeDescriptor& node,
       const std::vector<NodeDescriptor>& nodes)
      : files_(open_posix_file_system(directory / node.name).value()),
        log_(Log::open(*files_).value()),
        network_(
            PeerNetwork::start(
                {"benchmark",
                 {make_node_id(node.name), node.name, node.site, node.peer_address},
                 TlsCredentials::load(get_node_credential_files(directory, node.name)).value()},
                protocol_thread_)
                .value()),
        replica_(Replica::open(
                     {.node_name = node.name,
                      .nodes = nodes,
                      .random_seed = std::random_device()(),
                      .log_retention_byte_count = std::uint64_t{256} << 20U},
                     {clock_, *network_, *log_, storage_, protocol_thread_, log_thread_,
                      apply_thread_, background_thread_, background_thread_, background_thread_},
                     {.handle_fatal_error =
                          [](const absl::Status& status) {
                            QUORATE_ASSERT(false, "{}", status.ToString());
                          }})
                     .value()) {
    replica_->start();
  }
  ~Node() {
    for (WorkerThread* thread :
         {&protocol_thread_, &log_thread_, &apply_thread_, &background_thread_}) {
      thread->stop();
    }
  }

  Replica& get_replica() { return *replica_; }
  void submit_repeatedly(SequenceNumber snapshot_sequence_number) {
    replica_->submit_write_set(
        generate_write_set(snapshot_sequence_number),
        [this](const Outcome& outcome) { submit_repeatedly(outcome.sequence_number); });
  }

 private:
  SystemClock clock_;
  WorkerThread protocol_thread_{"protocol"};
  WorkerThread log_thread_{"log"};
  WorkerThread apply_thread_{"apply"};
  WorkerThread background_thread_{"background"};
  DiscardingStorage storage_;
  std::unique_ptr<FileSystem> files_;
  std::unique_ptr<Log> log_;
  std::unique_ptr<PeerNetwork> network_;
  std::unique_ptr<Replica> replica_;
};

void run_benchmark(const Options& options) {
  std::vector<NodeDescriptor> descriptors;
  std::vector<NodeCertificateRequest> certificate_requests;
  for (std::size_t index = 0; index < options.node_count; ++index) {
    descriptors.push_back({fmt::format("node-{}", index), fmt::format("site-{}", index % 3),
                           fmt::format("127.0.0.1:{}", options.base_port + index)});
    certificate_requests.push_back({descriptors.back().name});
  }
  std::ignore = create_certificates(options.directory, "benchmark", certificate_requests).value();
  std::deque<Node> nodes;
  for (const NodeDescriptor& descriptor : descriptors) {
    nodes.emplace_back(options.directory, descriptor, descriptors);
  }
  Replica& first_replica = nodes.front().get_replica();
  for (absl::Status status = absl::UnavailableError(""); absl::IsUnavailable(status);) {
    std::this_thread::sleep_for(200ms);
    std::promise<absl::Status> result;
    first_replica.initialize_cluster(
        [&](const absl::Status& outcome) { result.set_value(outcome); });
    status = result.get_future().get();
  }
  for (std::size_t index = 0; index < options.outstanding_count; ++index) {
    nodes[index % nodes.size()].submit_repeatedly({});
  }
  std::this_thread::sleep_for(2s);
  const ReplicaStatus before = first_replica.get_status();
  std::this_thread::sleep_for(options.duration_seconds * 1s);
  const ReplicaStatus after = first_replica.get_status();
  fmt::print("node_count={} commits_per_second={} log_bytes_per_second={} election_count={}\n",
             nodes.size(),
             (after.counters.applied_commit_count - before.counters.applied_commit_count) /
                 options.duration_seconds,
             (after.counters.appended_byte_count - before.counters.appended_byte_count) /
                 options.duration_seconds,
             after.promised_epoch - before.promised_epoch);
}

}  // namespace
}  // namespace quorate

int main(int argument_count, char** arguments) try {
  quorate::Options options;
  CLI::App application("Measures the highest rate of ordering");
  application.add_option("--directory", options.directory, "Is created and removed")
      ->required()
      ->check(CLI::NonexistentPath);
  application.add_option("--nodes", options.node_count)->check(CLI::Range(1, 9));
  application.add_option("--outstanding", options.outstanding_count, "Submissions in progress");
  application.add_option("--duration", options.duration_seconds)->check(CLI::PositiveNumber);
  application.add_option("--base-port", options.base_port);
  CLI11_PARSE(application, argument_count, arguments);
  spdlog::set_level(spdlog::level::err);
  quorate::run_benchmark(options);
  std::filesystem::remove_all(options.directory);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
