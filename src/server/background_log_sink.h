#pragma once

#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>

#include <spdlog/formatter.h>
#include <spdlog/sinks/sink.h>

namespace quorate {

// Writes messages to a file descriptor on a thread of its own, so that a hung disk or a full pipe
// there stops no other thread. Beyond 1 MiB of unwritten messages, it drops and counts them.
class BackgroundLogSink final : public spdlog::sinks::sink {
 public:
  // The thread inherits the caller's signal mask. It and the sink last as long as the process.
  static std::shared_ptr<BackgroundLogSink> start_sink(int descriptor);

  void log(const spdlog::details::log_msg& message) override;
  // Waits for the earlier messages to be written, for at most a second.
  void flush() override;
  void set_pattern(const std::string& pattern) override;
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override;

 private:
  [[noreturn]] void write_messages(int descriptor);
  void append_message(const spdlog::details::log_msg& message);

  std::mutex mutex_;
  std::condition_variable has_pending_text_;
  std::condition_variable has_written_text_;
  std::unique_ptr<spdlog::formatter> formatter_;
  std::string pending_text_;
  std::uint64_t appended_size_ = 0;
  std::uint64_t written_size_ = 0;
  std::uint64_t dropped_count_ = 0;
};

}  // namespace quorate
