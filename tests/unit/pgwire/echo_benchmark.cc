// The floor of an SQL loop's processor time: a server that answers each request with fixed bytes,
// after the delay of a commit. Each loop has a client thread. See journal/origin-floor.md.

#include <array>
#include <barrier>
#include <ctime>
#include <deque>
#include <random>
#include <thread>
#include <vector>

#include <CLI/CLI.hpp>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/assert.h"
#include "transport/tls_credentials.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

// About those of a scan in evening-sort.
constexpr int request_size = 220;
constexpr int reply_size = 56;
constexpr Duration commit_delay = 16ms;
constexpr Duration client_poll_interval = 200us;
// Outcomes reach a loop in batches, from another thread.
constexpr int polls_per_outcome_batch = 3;

struct Settings {
  int loop_count = 15;
  int connections_per_loop = 680;
  double requests_per_second = 5000;
  int duration_s = 5;
  bool is_plain = false;
};

MonotonicTime read_clock() {
  return SystemClock().get_monotonic_time();
}

double read_thread_microseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

// One end of a blocking connection, which lasts until the process ends.
struct Stream {
  void read_message(int size) const {
    std::array<char, 256> buffer{};
    const auto read_size = tls != nullptr ? SSL_read(tls, buffer.data(), buffer.size())
                                          : recv(descriptor, buffer.data(), buffer.size(), 0);
    QUORATE_ASSERT(read_size == size, "read_size={} differs from size={}", read_size, size);
  }
  void write_message(int size) const {
    static constexpr std::array<char, 256> buffer{};
    const auto written_size = tls != nullptr ? SSL_write(tls, buffer.data(), size)
                                             : send(descriptor, buffer.data(), size, 0);
    QUORATE_ASSERT(written_size == size, "written_size={} differs from size={}", written_size,
                   size);
  }

  int descriptor = -1;
  SSL* tls = nullptr;
};

class StreamSet {
 public:
  Stream& add_stream(int descriptor, SSL_CTX* context) {
    QUORATE_ASSERT(descriptor >= 0, "cannot open a descriptor: errno={}", errno);
    Stream& stream = streams_.emplace_back(Stream{descriptor});
    const int is_enabled = 1;
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
    if (context != nullptr) {
      stream.tls = SSL_new(context);
      SSL_set_fd(stream.tls, descriptor);
      SSL_set_read_ahead(stream.tls, 1);
    }
    epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = &stream}};
    epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event);
    return stream;
  }

  void visit_readable_streams(int timeout_ms, const auto& visit) const {
    std::array<epoll_event, 128> events;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    const int event_count = epoll_wait(epoll_descriptor_, events.data(), events.size(), timeout_ms);
    for (int index = 0; index < event_count; ++index) {
      visit(*static_cast<Stream*>(events[index].data.ptr));
    }
  }

 private:
  int epoll_descriptor_ = epoll_create1(0);
  std::deque<Stream> streams_;
};

class EchoLoop {
 public:
  EchoLoop(const Settings& settings, SSL_CTX* server_context, SSL_CTX* client_context)
      : settings_(settings) {
    const int listener = socket(AF_INET, SOCK_STREAM, 0);
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof(address);
    QUORATE_ASSERT(bind(listener, generic_address, size) == 0 && listen(listener, 1) == 0 &&
                       getsockname(listener, generic_address, &size) == 0,
                   "cannot listen: errno={}", errno);
    for (int index = 0; index < settings.connections_per_loop; ++index) {
      Stream& client = client_streams_.add_stream(socket(AF_INET, SOCK_STREAM, 0), client_context);
      QUORATE_ASSERT(connect(client.descriptor, generic_address, size) == 0,
                     "cannot connect: errno={}", errno);
      Stream& server =
          server_streams_.add_stream(accept(listener, nullptr, nullptr), server_context);
      if (server.tls != nullptr) {
        const std::jthread handshake([&] { SSL_accept(server.tls); });
        SSL_connect(client.tls);
      }
      idle_streams_.push_back(&client);
    }
  }

  // Returns the number of replies.
  std::int64_t run_server(MonotonicTime end_time) {
    std::deque<std::pair<MonotonicTime, Stream*>> commits;
    std::int64_t reply_count = 0;
    for (MonotonicTime time = read_clock(); time < end_time; time = read_clock()) {
      server_streams_.visit_readable_streams(100, [&](Stream& stream) {
        if (&stream != &outcome_event_) {
          stream.read_message(request_size);
          commits.emplace_back(time + commit_delay, &stream);
          return;
        }
        for (; !commits.empty() && commits.front().first <= time; commits.pop_front()) {
          commits.front().second->write_message(reply_size);
          ++reply_count;
        }
      });
    }
    return reply_count;
  }

  void run_clients(MonotonicTime end_time) {
    std::mt19937_64 generator(std::random_device{}());
    std::exponential_distribution<double> interval_us(settings_.requests_per_second / 1e6);
    MonotonicTime arrival_time = read_clock();
    int poll_count = 0;
    for (MonotonicTime time = read_clock(); time < end_time; time = read_clock()) {
      client_streams_.visit_readable_streams(0, [&](Stream& stream) {
        stream.read_message(reply_size);
        idle_streams_.push_back(&stream);
      });
      for (; arrival_time <= time && !idle_streams_.empty(); idle_streams_.pop_front()) {
        idle_streams_.front()->write_message(request_size);
        arrival_time += Duration(std::llround(interval_us(generator)));
      }
      if (++poll_count % polls_per_outcome_batch == 0) {
        eventfd_write(outcome_event_.descriptor, 1);
      }
      std::this_thread::sleep_until(time + client_poll_interval);
    }
  }

 private:
  const Settings& settings_;
  StreamSet server_streams_;
  StreamSet client_streams_;
  Stream& outcome_event_ = server_streams_.add_stream(eventfd(0, 0), nullptr);
  std::deque<Stream*> idle_streams_;
};

std::shared_ptr<SSL_CTX> make_server_context() {
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / fmt::format("quorate-echo-{}", getpid());
  std::ignore = create_certificates(directory, "echo", {{.name = "echo"}}).value();
  const auto credentials = TlsCredentials::load(get_node_credential_files(directory, "echo"));
  std::filesystem::remove_all(directory);
  return credentials.value()->get_sql_context();
}

void run_benchmark(const Settings& settings) {
  const std::shared_ptr<SSL_CTX> server_context =
      settings.is_plain ? nullptr : make_server_context();
  SSL_CTX* client_context = settings.is_plain ? nullptr : SSL_CTX_new(TLS_client_method());
  std::barrier start(settings.loop_count);
  std::atomic<std::int64_t> reply_count = 0;
  std::atomic<double> server_microseconds = 0;
  std::vector<std::jthread> threads(settings.loop_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      EchoLoop loop(settings, server_context.get(), client_context);
      start.arrive_and_wait();
      const MonotonicTime end_time = read_clock() + std::chrono::seconds(settings.duration_s);
      const std::jthread clients([&] { loop.run_clients(end_time); });
      server_microseconds -= read_thread_microseconds();
      reply_count += loop.run_server(end_time);
      server_microseconds += read_thread_microseconds();
    });
  }
  threads.clear();
  fmt::print("requests_per_second={} server_us_per_request={:.1f}\n",
             reply_count / settings.duration_s,
             server_microseconds / static_cast<double>(reply_count));
}

}  // namespace
}  // namespace quorate

int main(int argument_count, char** argument_values) {
  CLI::App app("Measures the processor time of a bare TLS server.");
  quorate::Settings settings;
  app.option_defaults()->always_capture_default();
  app.add_option("--loops", settings.loop_count)->check(CLI::PositiveNumber);
  app.add_option("--connections", settings.connections_per_loop, "Per loop")
      ->check(CLI::PositiveNumber);
  app.add_option("--rate", settings.requests_per_second, "Per loop")->check(CLI::PositiveNumber);
  app.add_option("--duration", settings.duration_s, "Seconds")->check(CLI::PositiveNumber);
  app.add_flag("--plain", settings.is_plain, "Omit TLS");
  CLI11_PARSE(app, argument_count, argument_values);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  quorate::run_benchmark(settings);
}
