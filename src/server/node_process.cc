#include "server/node_process.h"

#include <csignal>
#include <mutex>

#include <absl/cleanup/cleanup.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "runtime/fatal_signals.h"
#include "server/allocator.h"
#include "server/background_log_sink.h"
#include "server/node.h"
#include "server/thread_placer.h"

namespace quorate {
namespace {

constexpr int restart_signal = SIGUSR1;
constexpr std::chrono::seconds stop_timeout{45};
constexpr std::chrono::milliseconds signal_poll_interval{100};

// Threads inherit the mask, so only sigwait() receives these signals.
sigset_t block_control_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP, restart_signal}) {
    // A shell starts background commands with SIGINT ignored, and nohup does so with SIGHUP.
    std::signal(signal_number, SIG_DFL);
    sigaddset(&signals, signal_number);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

void install_logger(spdlog::sink_ptr sink, const std::string& level) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("quorate", std::move(sink)));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::from_str(level));
  // The process may exit right after such a message.
  spdlog::flush_on(spdlog::level::critical);
}

// Nodes may have been added or moved since the start, and the log that named them may be gone.
void reload_nodes(Configuration& configuration, std::string_view node_name) {
  try {
    const Configuration reloaded = load_configuration(configuration.path);
    std::ignore = reloaded.get_node(node_name);
    configuration.nodes = reloaded.nodes;
  } catch (const std::exception& error) {
    spdlog::error("keeping the previous list of nodes: error={:?}", error.what());
  }
}

// Serves the HTTP port for as long as the process runs, also while it has no Node.
class HttpEndpoint {
 public:
  void start_listening(const HostAndPort& address) {
    if (!server_) {
      server_.emplace(address, [this](std::string_view path) { return handle_request(path); });
    }
  }

  // Waits for a request that the previous node is answering.
  void set_node(const Node* node) {
    const std::scoped_lock lock(mutex_);
    node_ = node;
  }

 private:
  HttpResponse handle_request(std::string_view path) {
    if (path == "/live") {
      return {.body = "live\n"};
    }
    const std::scoped_lock lock(mutex_);
    return node_ != nullptr ? node_->handle_http_request(path)
                            : HttpResponse{.status_code = 503, .body = "starting or stopping\n"};
  }

  std::mutex mutex_;
  const Node* node_ = nullptr;
  std::optional<HttpServer> server_;
};

// A hung disk must not keep the process alive. Exiting at any instant is safe.
void schedule_exit(WorkerThread& watchdog, Duration drain_duration) {
  watchdog.post_after(drain_duration + stop_timeout, [] {
    spdlog::critical("exiting without a clean stop: stop_timeout={}s", stop_timeout.count());
    std::_Exit(EXIT_FAILURE);
  });
}

// Bounds a stop that is requested while the main thread constructs the node. The signal stays
// pending, so a start that ends in time is followed by a clean stop.
void watch_pending_signals(WorkerThread& watchdog, Duration drain_duration,
                           const std::atomic<bool>& is_starting) {
  sigset_t signals;
  sigpending(&signals);
  if (sigismember(&signals, SIGTERM) == 1 || sigismember(&signals, SIGINT) == 1) {
    schedule_exit(watchdog, drain_duration);
  } else if (is_starting) {
    watchdog.post_after(signal_poll_interval, [&watchdog, drain_duration, &is_starting] {
      watch_pending_signals(watchdog, drain_duration, is_starting);
    });
  }
}

}  // namespace

void configure_logging(const std::string& level) {
  install_logger(std::make_shared<spdlog::sinks::stderr_sink_mt>(), level);
}

void run_node_process(const Configuration& configuration, std::string_view node_name) {
  const NodeConfiguration& node_configuration = configuration.get_node(node_name);
  ReloadableSettings settings = node_configuration.settings.reloadable;
  install_fatal_signal_handler();
  const sigset_t signals = block_control_signals();
  install_logger(BackgroundLogSink::start_sink(STDERR_FILENO), settings.log_level);
  const absl::Cleanup flush_messages = [] { spdlog::default_logger_raw()->flush(); };
  configure_allocator(compute_resources(node_configuration.settings,
                                        configuration.count_nodes_on_host(node_configuration))
                          .memory_budget);
  int signal_number = restart_signal;
  Configuration current_configuration = configuration;
  HttpEndpoint http_endpoint;
  while (signal_number == restart_signal) {
    std::atomic<bool> is_starting = true;
    WorkerThread watchdog("watchdog");
    watch_pending_signals(watchdog, settings.get_max_drain_duration(), is_starting);
    reload_nodes(current_configuration, node_name);
    // The lock comes first, so that a second process for this node reports it and not the port.
    Node node(
        current_configuration, node_configuration, settings, [] { kill(getpid(), restart_signal); },
        [&] { http_endpoint.start_listening(node_configuration.http_address); });
    is_starting = false;
    http_endpoint.set_node(&node);
    const absl::Cleanup detach_node = [&http_endpoint] { http_endpoint.set_node(nullptr); };
    const ThreadPlacer thread_placer([&node] { return node.measure_write_load(); });
    while (sigwait(&signals, &signal_number) != 0 || signal_number == SIGHUP) {
      node.reload_configuration();
    }
    spdlog::info("draining: signal={}", signal_number);
    schedule_exit(watchdog, node.get_max_drain_duration());
    node.drain_and_leave();
  }
  spdlog::info("stopped");
}

}  // namespace quorate
