#include "server/background_log_sink.h"

#include <cerrno>
#include <chrono>
#include <thread>
#include <utility>

#include <poll.h>
#include <spdlog/pattern_formatter.h>
#include <unistd.h>

#include "runtime/thread_name.h"

namespace quorate {
namespace {

constexpr std::size_t max_pending_size = std::size_t{1} << 20U;
constexpr std::chrono::seconds flush_timeout{1};

// An error has nowhere to be reported. Does not use stdio, whose lock exit() would wait for.
void write_text(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written_size = write(descriptor, text.data(), text.size());
    if (written_size >= 0) {
      text.remove_prefix(written_size);
    } else if (errno == EAGAIN) {
      // Another process that shares the descriptor may have made it non-blocking.
      pollfd request{.fd = descriptor, .events = POLLOUT};
      poll(&request, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

}  // namespace

std::shared_ptr<BackgroundLogSink> BackgroundLogSink::start_sink(int descriptor) {
  auto sink = std::make_shared<BackgroundLogSink>();
  sink->set_formatter(std::make_unique<spdlog::pattern_formatter>());
  // Joining it could wait for the same disk.
  std::thread([sink, descriptor] { sink->write_messages(descriptor); }).detach();
  return sink;
}

void BackgroundLogSink::append_message(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t text;
  formatter_->format(message, text);
  pending_text_.append(text.data(), text.size());
  appended_size_ += text.size();
}

void BackgroundLogSink::log(const spdlog::details::log_msg& message) {
  const std::scoped_lock lock(mutex_);
  if (pending_text_.size() >= max_pending_size) {
    ++dropped_count_;
    return;
  }
  append_message(message);
  has_pending_text_.notify_one();
}

void BackgroundLogSink::flush() {
  std::unique_lock lock(mutex_);
  has_written_text_.wait_for(lock, flush_timeout,
                             [this, size = appended_size_] { return written_size_ >= size; });
}

void BackgroundLogSink::set_pattern(const std::string& pattern) {
  set_formatter(std::make_unique<spdlog::pattern_formatter>(pattern));
}

void BackgroundLogSink::set_formatter(std::unique_ptr<spdlog::formatter> formatter) {
  const std::scoped_lock lock(mutex_);
  formatter_ = std::move(formatter);
}

void BackgroundLogSink::write_messages(int descriptor) {
  set_thread_name("messages");
  for (std::unique_lock lock(mutex_);;) {
    has_pending_text_.wait(lock, [this] { return !pending_text_.empty(); });
    if (dropped_count_ > 0) {
      const std::string text = fmt::format("log output was blocked: dropped_message_count={}",
                                           std::exchange(dropped_count_, 0));
      append_message({"", spdlog::level::warn, text});
    }
    const std::string text = std::exchange(pending_text_, {});
    lock.unlock();
    write_text(descriptor, text);
    lock.lock();
    written_size_ += text.size();
    has_written_text_.notify_all();
  }
}

}  // namespace quorate
