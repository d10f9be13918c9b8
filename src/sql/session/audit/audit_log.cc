#include "sql/session/audit/audit_log.h"

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include <absl/time/clock.h>
#include <fcntl.h>
#include <nlohmann/json.hpp>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "common/file_descriptor.h"
#include "runtime/one_shot_event.h"
#include "runtime/thread_name.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_unwritten_size = std::size_t{8} << 20U;
constexpr Duration write_timeout = std::chrono::seconds(5);
constexpr Duration retry_interval = std::chrono::milliseconds(200);

std::string format_line(std::string_view event, std::initializer_list<AuditLog::Field> fields) {
  nlohmann::ordered_json line = {
      {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::Now(), absl::UTCTimeZone())},
      {"event", event}};
  for (const auto& [name, value] : fields) {
    if (const auto* text = std::get_if<std::string_view>(&value); text == nullptr) {
      line[name] = std::get<std::int64_t>(value);
    } else if (!text->empty()) {
      line[name] = *text;
    }
  }
  return line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace

struct AuditLog::State {
  // These three need `mutex`.
  void append_line(std::string_view line) {
    pending_text += line;
    appended_size += line.size();
    has_work.notify_one();
  }

  void report_dropped_lines() {
    if (unreported_drop_count > 0) {
      append_line(
          format_line("lines_dropped", {{"count", std::exchange(unreported_drop_count, 0)}}));
    }
  }

  bool try_append_line(std::string_view line) {
    if (appended_size - written_size < max_unwritten_size) {
      report_dropped_lines();
      append_line(line);
      return true;
    }
    ++dropped_line_count;
    if (unreported_drop_count++ == 0) {
      spdlog::error("dropping lines of the audit log: unwritten_size={}",
                    appended_size - written_size);
    }
    return false;
  }

  void write_lines() {
    set_thread_name("audit");
    std::string text;
    int last_error = 0;
    for (std::unique_lock lock(mutex); !is_closed;) {
      text += std::exchange(pending_text, {});
      if (text.empty()) {
        has_work.wait(lock);
        continue;
      }
      const std::shared_ptr<FileDescriptor> target = file;
      lock.unlock();
      const ssize_t size = write(target->get(), text.data(), text.size());
      if (const int error = size < 0 ? errno : 0;
          std::exchange(last_error, error) != error && error != 0) {
        spdlog::error("cannot write the audit log: error={:?}",
                      std::generic_category().message(error));
      }
      if (size < 0) {
        std::this_thread::sleep_for(retry_interval);
      }
      lock.lock();
      if (size > 0) {
        text.erase(0, size);
        written_size += size;
        report_dropped_lines();
      }
      while (!waiters.empty() && waiters.begin()->first <= written_size) {
        waiters.extract(waiters.begin()).mapped()->signal();
      }
    }
  }

  std::atomic<bool> is_enabled = false;
  std::atomic<std::uint64_t> dropped_line_count = 0;
  std::mutex mutex;
  std::condition_variable has_work;
  // Null until the thread runs.
  std::shared_ptr<FileDescriptor> file;
  std::string pending_text;
  std::uint64_t appended_size = 0;
  std::uint64_t written_size = 0;
  std::int64_t unreported_drop_count = 0;
  // By the written_size that each waits for.
  std::map<std::uint64_t, OneShotEvent*> waiters;
  bool is_closed = false;
};

AuditLog::AuditLog() : state_(std::make_shared<State>()) {}

AuditLog::~AuditLog() {
  if (!write_event("stopped", {})) {
    spdlog::error("the last lines of the audit log are not written");
  }
  const std::lock_guard lock(state_->mutex);
  state_->is_closed = true;
  state_->has_work.notify_one();
}

absl::Status AuditLog::open_file(const std::string& path) {
  if (path.empty()) {
    append_event("stopped", {});
    state_->is_enabled = false;
    return absl::OkStatus();
  }
  // O_NONBLOCK keeps a named pipe without a reader from blocking the caller.
  const int descriptor =
      open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC | O_NONBLOCK, 0640);
  if (descriptor < 0) {
    return absl::FailedPreconditionError(fmt::format("cannot open audit_log_file={}: {}", path,
                                                     std::generic_category().message(errno)));
  }
  fcntl(descriptor, F_SETFL, O_APPEND);
  auto file = std::make_shared<FileDescriptor>(descriptor);
  const std::lock_guard lock(state_->mutex);
  std::swap(state_->file, file);
  if (!file) {
    std::thread([state = state_] { state->write_lines(); }).detach();
  }
  if (!state_->is_enabled.exchange(true)) {
    state_->append_line(format_line("started", {}));
  }
  return absl::OkStatus();
}

void AuditLog::append_event(std::string_view event, std::initializer_list<Field> fields) {
  if (state_->is_enabled) {
    const std::string line = format_line(event, fields);
    const std::lock_guard lock(state_->mutex);
    state_->try_append_line(line);
  }
}

bool AuditLog::write_event(std::string_view event, std::initializer_list<Field> fields) {
  if (!state_->is_enabled) {
    return true;
  }
  const std::string line = format_line(event, fields);
  OneShotEvent written;
  std::unique_lock lock(state_->mutex);
  if (!state_->try_append_line(line)) {
    return false;
  }
  const std::uint64_t end_offset = state_->appended_size;
  state_->waiters[end_offset] = &written;
  lock.unlock();
  std::ignore = written.wait_for(write_timeout);
  lock.lock();
  return state_->waiters.erase(end_offset) == 0;
}

std::uint64_t AuditLog::get_dropped_line_count() const {
  return state_->dropped_line_count;
}

}  // namespace quorate::sql
