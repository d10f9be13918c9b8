#pragma once

#include <memory>
#include <string>

#include "common/executor.h"

namespace quorate {

// A named thread that runs tasks and Asio handlers; runtime/io_context.h exposes its io_context.
// Tasks must not block or throw.
class EventLoop final : public Executor {
 public:
  struct State;

  // Starts the thread.
  explicit EventLoop(std::string thread_name);
  ~EventLoop() override;
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;

  void post(Task task) override;
  void post_after(Duration delay, Task task) override;

  // Joins the thread. Pending and later tasks never run; the destructor destroys them. Idempotent.
  // Precondition: !is_current_thread().
  void stop();
  [[nodiscard]] bool is_current_thread() const;
  [[nodiscard]] State& get_state() { return *state_; }

 private:
  std::unique_ptr<State> state_;
};

}  // namespace quorate
