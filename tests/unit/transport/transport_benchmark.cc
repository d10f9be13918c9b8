// Runs the message pattern of replication, without disks or SQL, on five nodes in the sites of a
// running quorate-emulator: origins submit to a sequencer, which sends batches to every node, which
// acknowledge to every node. A transaction's wait ends when its origin has its batch and three
// acknowledgements of it.

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <fstream>
#include <future>
#include <map>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include "common/codec.h"
#include "emulator/site_network.h"
#include "runtime/worker_thread.h"
#include "test_environment.h"
#include "transport/peer_network.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t node_count = 5;
constexpr std::size_t sequencer_index = 2;
constexpr std::array<const char*, node_count> site_names{"east", "east", "central", "central",
                                                         "west"};
constexpr std::size_t chunk_byte_count = std::size_t{1} << 20U;
constexpr int max_outstanding_chunk_count = 16;
constexpr Duration connection_time = 2s;
constexpr Duration warm_up_time = 1s;
constexpr Duration drain_time = 1s;

struct Options {
  std::string directory;
  double transaction_rate = 60'000;
  std::size_t write_set_byte_count = 450;
  int batch_rate = 3000;
  int duration_seconds = 12;
  bool has_transfer = false;
  std::size_t donor_index = 3;
  std::size_t joiner_index = 4;
};

// The first bytes 2 and 3 are reserved on the reliable channels.
enum class MessageType : std::uint8_t { submission, batch, acknowledgement, chunk = 4 };

struct Message {
  MessageType type = MessageType::submission;
  std::uint64_t number = 0;  // A batch's number, or an origin's count of transactions.
  std::vector<std::uint64_t> ordered_counts;  // For a batch: that count for each origin.
  std::string_view payload;

  void serialize(auto& archive) { archive(type, number, ordered_counts, payload); }
};

MonotonicTime get_current_time() {
  return SystemClock().get_monotonic_time();
}

// The donor and the joiner share this process.
std::atomic<int> outstanding_chunk_count = 0;

class Node {
 public:
  // The calling thread must be in the node's network namespace.
  Node(const Options& options, const std::vector<PeerAddress>& peers, std::size_t index,
       const std::filesystem::path& credentials_directory)
      : options_(options), peers_(peers), index_(index), generator_(std::random_device()()) {
    const auto credentials =
        TlsCredentials::load(get_node_credential_files(credentials_directory, peers[index].name))
            .value();
    network_ = PeerNetwork::start({"benchmark", peers[index], credentials}, thread_).value();
    std::ranges::transform(peers, std::back_inserter(node_ids_), &PeerAddress::id);
  }
  ~Node() { thread_.stop(); }

  void connect_peers(MonotonicTime start_time) {
    thread_.post([this, start_time] {
      next_arrival_time_ = start_time;
      measurement_start_time_ = start_time + warm_up_time;
      network_->set_peers(peers_);
      network_->set_receiver([this](NodeId sender, const SharedBytes& bytes) {
        handle_message(std::ranges::find(node_ids_, sender) - node_ids_.begin(), bytes);
      });
    });
  }

  // Submits the transactions that arrived before `time`; the sequencer also sends a batch.
  void post_tick(MonotonicTime time) {
    thread_.post([this, time] {
      submit_transactions(time);
      if (index_ == sequencer_index) {
        send_batch();
      }
      while (options_.has_transfer && index_ == options_.donor_index &&
             outstanding_chunk_count < max_outstanding_chunk_count) {
        ++outstanding_chunk_count;
        network_->send({&node_ids_[options_.joiner_index], 1}, Channel::transfer, chunk_);
      }
    });
  }

  // Stops the node. A transaction that never committed has an infinite wait.
  std::vector<Duration> take_waits() {
    thread_.stop();
    for (const LinkStatistics& link : network_->get_link_statistics()) {
      spdlog::info(
          "node={} peer={} sent_byte_count={} retransmitted_packet_count={} "
          "dropped_message_count={}",
          peers_[index_].name, link.peer_name, link.sent_byte_count,
          link.retransmitted_packet_count, link.dropped_message_count);
    }
    waits_.resize(waits_.size() + arrival_times_.size(), Duration::max());
    return std::move(waits_);
  }
  [[nodiscard]] std::size_t get_chunk_count() const { return chunk_count_; }
  [[nodiscard]] Duration get_longest_gap() const { return longest_gap_; }

 private:
  SharedBytes encode_message(Message message, std::size_t payload_byte_count) {
    // Random, so that the transport cannot compress it.
    while (payload_.size() < payload_byte_count) {
      payload_.push_back(static_cast<char>(generator_()));
    }
    message.payload = std::string_view(payload_).substr(0, payload_byte_count);
    return SharedBytes(encode(message));
  }

  void submit_transactions(MonotonicTime time) {
    std::exponential_distribution<double> interval(options_.transaction_rate / node_count / 1e6);
    const std::size_t previous_count = arrival_times_.size();
    while (next_arrival_time_ < time) {
      arrival_times_.push_back(next_arrival_time_);
      next_arrival_time_ += Duration(std::llround(interval(generator_)));
    }
    if (arrival_times_.size() == previous_count) {
      return;
    }
    const SharedBytes submission =
        encode_message({MessageType::submission, committed_count_ + arrival_times_.size()},
                       (arrival_times_.size() - previous_count) * options_.write_set_byte_count);
    if (index_ == sequencer_index) {
      handle_message(index_, submission);
    } else {
      network_->send({&node_ids_[sequencer_index], 1}, Channel::stream, submission);
    }
  }

  void send_batch() {
    if (unordered_byte_count_ == 0) {
      return;
    }
    const SharedBytes batch =
        encode_message({MessageType::batch, acknowledged_numbers_[index_] + 1, ordered_counts_},
                       std::exchange(unordered_byte_count_, 0));
    network_->send(node_ids_, Channel::stream, batch);
    handle_message(index_, batch);
  }

  void handle_message(std::size_t sender_index, const SharedBytes& bytes) {
    auto message = decode<Message>(bytes);
    switch (message.type) {
      case MessageType::submission:
        ordered_counts_[sender_index] = message.number;
        unordered_byte_count_ += message.payload.size();
        return;
      case MessageType::chunk:
        --outstanding_chunk_count;
        chunk_count_ += get_current_time() >= measurement_start_time_ ? 1 : 0;
        return;
      case MessageType::batch:
        acknowledged_numbers_[index_] = message.number;
        unstable_batches_.emplace_back(message.number, message.ordered_counts[index_]);
        network_->send(node_ids_, Channel::control,
                       encode_message({MessageType::acknowledgement, message.number}, 40));
        break;
      case MessageType::acknowledgement:
        acknowledged_numbers_[sender_index] =
            std::max(acknowledged_numbers_[sender_index], message.number);
        break;
    }
    commit_stable_batches();
  }

  void commit_stable_batches() {
    auto numbers = acknowledged_numbers_;
    std::ranges::sort(numbers);
    const MonotonicTime now = get_current_time();
    for (; !unstable_batches_.empty() && unstable_batches_.front().first <= numbers[node_count / 2];
         unstable_batches_.pop_front()) {
      for (; committed_count_ < unstable_batches_.front().second; ++committed_count_) {
        if (arrival_times_.front() >= measurement_start_time_) {
          waits_.push_back(now - arrival_times_.front());
          longest_gap_ = std::max(longest_gap_, now - last_commit_time_);
        }
        arrival_times_.pop_front();
        last_commit_time_ = now;
      }
    }
  }

  const Options& options_;
  const std::vector<PeerAddress> peers_;
  const std::size_t index_;
  std::vector<NodeId> node_ids_;
  std::mt19937_64 generator_;
  std::string payload_;
  const SharedBytes chunk_ = encode_message({MessageType::chunk}, chunk_byte_count);
  MonotonicTime next_arrival_time_;
  MonotonicTime measurement_start_time_;
  MonotonicTime last_commit_time_;
  std::deque<MonotonicTime> arrival_times_;  // Of uncommitted transactions.
  std::uint64_t committed_count_ = 0;
  std::vector<std::uint64_t> ordered_counts_ = std::vector<std::uint64_t>(node_count);
  std::size_t unordered_byte_count_ = 0;
  std::array<std::uint64_t, node_count> acknowledged_numbers_{};
  // Batch numbers, with this origin's count of ordered transactions.
  std::deque<std::pair<std::uint64_t, std::uint64_t>> unstable_batches_;
  std::vector<Duration> waits_;
  Duration longest_gap_{};
  std::size_t chunk_count_ = 0;
  WorkerThread thread_{"protocol"};
  std::unique_ptr<PeerNetwork> network_;
};

// Seconds of CPU that the threads of `process` have used, for names that start with `prefix`.
double get_cpu_seconds(const std::string& process, std::string_view prefix) {
  double total_nanoseconds = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/" + process + "/task")) {
    std::string name;
    double nanoseconds = 0;
    std::ifstream(task.path() / "comm") >> name;
    std::ifstream(task.path() / "schedstat") >> nanoseconds;
    total_nanoseconds += name.starts_with(prefix) ? nanoseconds : 0;
  }
  return total_nanoseconds / 1e9;
}

void print_waits(const std::vector<std::unique_ptr<Node>>& nodes) {
  std::map<std::string, std::vector<Duration>> waits_by_site;
  Duration longest_gap{};
  for (std::size_t index = 0; index < node_count; ++index) {
    std::ranges::copy(nodes[index]->take_waits(),
                      std::back_inserter(waits_by_site[site_names[index]]));
    longest_gap = std::max(longest_gap, nodes[index]->get_longest_gap());
  }
  for (auto& [site, site_waits] : waits_by_site) {
    std::vector<Duration>& waits = site_waits;
    std::ranges::sort(waits);
    const auto format_quantile = [&](double quantile) {
      const Duration wait =
          waits.at(static_cast<std::size_t>(quantile * static_cast<double>(waits.size())));
      return wait == Duration::max() ? "inf"
                                     : fmt::format("{:.1f}", static_cast<double>(wait / 1.0ms));
    };
    fmt::print("{}_ms={}/{}/{} ", site, format_quantile(0.5), format_quantile(0.99),
               format_quantile(0.999));
  }
  fmt::print("longest_gap_ms={} ", longest_gap / 1ms);
}

void run_benchmark(const Options& options) {
  const auto emulator = nlohmann::json::parse(std::ifstream(options.directory + "/emulator.json"));
  std::vector<PeerAddress> peers;
  std::vector<NodeCertificateRequest> certificate_requests;
  for (std::size_t index = 0; index < node_count; ++index) {
    const std::string name = fmt::format("{}-{}", site_names[index], index % 2 + 1);
    const std::string host = emulator.at("sites").at(site_names[index]).at("address");
    peers.push_back(
        {make_node_id(name), name, site_names[index], fmt::format("{}:{}", host, 16001 + index)});
    certificate_requests.push_back({name});
  }
  const TemporaryDirectory credentials;
  QUORATE_ASSERT(
      create_certificates(credentials.get_path(), "benchmark", certificate_requests).ok(),
      "cannot create certificates in {}", credentials.get_path().string());
  std::vector<std::unique_ptr<Node>> nodes;
  for (std::size_t index = 0; index < node_count; ++index) {
    emulator::enter_namespace(emulator.at("sites").at(site_names[index]).at("namespace_path"));
    nodes.push_back(std::make_unique<Node>(options, peers, index, credentials.get_path()));
  }

  const MonotonicTime start_time = get_current_time() + connection_time;
  const Duration load_time = warm_up_time + std::chrono::seconds(options.duration_seconds);
  std::ranges::for_each(nodes, [&](const auto& node) { node->connect_peers(start_time); });
  std::this_thread::sleep_until(start_time);
  const std::string emulator_process = emulator.at("pid").dump();
  const double initial_transport_seconds = get_cpu_seconds("self", "peer-");
  const double initial_emulator_seconds = get_cpu_seconds(emulator_process, "");
  ::prctl(PR_SET_TIMERSLACK, 1);
  // The nodes take turns, as independent machines would not submit at the same instants.
  const Duration tick_interval = Duration(1s) / (options.batch_rate * node_count);
  MonotonicTime now = start_time;
  for (std::size_t tick = 0; now < start_time + load_time + drain_time; ++tick) {
    std::this_thread::sleep_until(now + tick_interval - (now - start_time) % tick_interval);
    // Missed ticks are skipped, so a late thread makes larger batches, not a backlog of its own.
    now = get_current_time();
    nodes[tick % node_count]->post_tick(std::min(now, start_time + load_time));
  }
  print_waits(nodes);
  fmt::print(
      "transport_cores={:.2f} emulator_cores={:.2f}",
      (get_cpu_seconds("self", "peer-") - initial_transport_seconds) / (load_time / 1.0s),
      (get_cpu_seconds(emulator_process, "") - initial_emulator_seconds) / (load_time / 1.0s));
  if (options.has_transfer) {
    fmt::print(" transfer_mib_s={:.2f}",
               static_cast<double>(nodes[options.joiner_index]->get_chunk_count()) /
                   ((load_time - warm_up_time + drain_time) / 1.0s));
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace quorate

int main(int argument_count, char** arguments) {
  quorate::Options options;
  CLI::App app("Prints each site's p50/p99/p99.9 wait for replication's message pattern.");
  app.option_defaults()->always_capture_default();
  app.add_option("--directory", options.directory, "The emulator's directory")->required();
  app.add_option("--rate", options.transaction_rate, "Transactions per second");
  app.add_option("--write-set-bytes", options.write_set_byte_count, "Size of one transaction");
  app.add_option("--batch-rate", options.batch_rate, "Batches, and submissions per node, a second");
  app.add_option("--seconds", options.duration_seconds, "Measured time");
  app.add_flag("--transfer", options.has_transfer,
               "Add an unlimited transfer, by default from central to west");
  app.add_option("--donor", options.donor_index, "0 and 1 are in east, 2 and 3 in central")
      ->check(CLI::Range(0, 4));
  app.add_option("--joiner", options.joiner_index, "Like --donor")->check(CLI::Range(0, 4));
  bool is_verbose = false;
  app.add_flag("--verbose", is_verbose, "Log route changes and link counters");
  CLI11_PARSE(app, argument_count, arguments);
  spdlog::set_level(is_verbose ? spdlog::level::info : spdlog::level::err);
  quorate::run_benchmark(options);
}
