#include "server/thread_inspection.h"

#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <sstream>
#include <string_view>
#include <thread>
#include <vector>

#include <absl/debugging/symbolize.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <unistd.h>
#include <unwind.h>

namespace quorate {
namespace {

// Its default action is to be ignored.
constexpr int capture_signal = SIGURG;
constexpr std::chrono::milliseconds capture_poll_interval{10};
constexpr int max_capture_poll_count = 100;

// Shared with the signal handler, which may run after its request has timed out.
struct StackCapture {
  std::atomic<pid_t> requested_thread_id = 0;
  std::atomic<pid_t> captured_thread_id = 0;
  std::atomic<std::size_t> frame_count = 0;
  std::array<std::atomic<std::uintptr_t>, 48> addresses{};
};
constinit StackCapture capture;

_Unwind_Reason_Code record_frame(_Unwind_Context* context, void* /*argument*/) {
  const std::size_t index = capture.frame_count;
  if (index == capture.addresses.size()) {
    return _URC_END_OF_STACK;
  }
  capture.addresses[index] = _Unwind_GetIP(context);
  capture.frame_count = index + 1;
  return _URC_NO_REASON;
}

// Takes no lock and does not allocate, because the thread may be blocked in the allocator.
void handle_capture_signal(int /*signal_number*/) {
  const int saved_errno = errno;
  if (pid_t thread_id = gettid();
      capture.requested_thread_id.compare_exchange_strong(thread_id, 0)) {
    _Unwind_Backtrace(record_frame, nullptr);
    capture.captured_thread_id = thread_id;
  }
  errno = saved_errno;
}

// In a stripped file, returns the file's name and the offset for addr2line.
std::string find_function_name(std::uintptr_t return_address) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const auto* address = reinterpret_cast<const char*>(return_address - 1);
  if (std::array<char, 256> name{}; absl::Symbolize(address, name.data(), name.size())) {
    return name.data();
  }
  Dl_info file{};
  return dladdr(address, &file) == 0
             ? "?"
             : fmt::format("{}+{:#x}", std::filesystem::path(file.dli_fname).filename().native(),
                           address - static_cast<const char*>(file.dli_fbase));
}

// The innermost function comes first.
std::vector<std::string> capture_stack(pid_t thread_id) {
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  struct sigaction action{};
  action.sa_handler = handle_capture_signal;
  action.sa_flags = SA_RESTART;
  sigaction(capture_signal, &action, nullptr);
  capture.captured_thread_id = 0;
  capture.frame_count = 0;
  capture.requested_thread_id = thread_id;
  tgkill(getpid(), thread_id, capture_signal);
  for (int count = 0; count < max_capture_poll_count && capture.captured_thread_id != thread_id;
       ++count) {
    std::this_thread::sleep_for(capture_poll_interval);
  }
  capture.requested_thread_id = 0;
  // The handler and the kernel's return trampoline.
  constexpr std::size_t handler_frame_count = 2;
  const std::size_t frame_count =
      capture.captured_thread_id == thread_id ? capture.frame_count.load() : 0;
  std::vector<std::string> names;
  for (std::size_t index = handler_frame_count; index < frame_count; ++index) {
    names.push_back(find_function_name(capture.addresses[index]));
  }
  return names;
}

// Returns the first line, or an empty string if the file is unreadable.
std::string read_thread_file(pid_t thread_id, std::string_view name) {
  std::string line;
  std::ifstream file(fmt::format("/proc/self/task/{}/{}", thread_id, name));
  std::getline(file, line);
  return line;
}

}  // namespace

std::vector<pid_t> list_thread_ids() {
  std::vector<pid_t> thread_ids;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task", error)) {
    thread_ids.push_back(std::stoi(entry.path().filename()));
  }
  return thread_ids;
}

std::string get_thread_name(pid_t thread_id) {
  return read_thread_file(thread_id, "comm");
}

std::string describe_thread(pid_t thread_id) {
  // After the name in parentheses come the state, ten other fields, and the user and system time.
  const std::string statistics = read_thread_file(thread_id, "stat");
  std::istringstream fields(statistics.substr(statistics.rfind(')') + 1));
  std::string state;
  fields >> state;
  std::array<std::int64_t, 12> numbers{};
  for (std::int64_t& number : numbers) {
    fields >> number;
  }
  const std::string kernel_function = read_thread_file(thread_id, "wchan");
  return fmt::format("state={} kernel_function={} cpu_ms={} stack=\"{}\"", state, kernel_function,
                     (numbers[10] + numbers[11]) * 1000 / sysconf(_SC_CLK_TCK),
                     fmt::join(capture_stack(thread_id), " < "));
}

}  // namespace quorate
