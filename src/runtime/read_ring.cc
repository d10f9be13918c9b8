#include "runtime/read_ring.h"

#include <cstring>
#include <deque>
#include <mutex>
#include <utility>

#include <absl/container/inlined_vector.h>
#include <liburing.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include "runtime/epoll_loop.h"
#include "runtime/fiber.h"
#include "runtime/read_batching_policy.h"

namespace quorate {
namespace {

// A submission and a wake-up each cost as much as ten more reads in the same submission, so the
// loop wakes up only this often while the ReadBatchingPolicy says so.
constexpr Duration batching_wake_interval = std::chrono::microseconds(700);

// One event loop's io_uring.
class ReadRing final : public DescriptorHandler {
 public:
  explicit ReadRing(EpollLoop& loop) : loop_(loop) {
    const int result = open_ring();
    is_open_ = result == 0;
    static std::once_flag is_reported;
    if (!is_open_) {
      std::call_once(is_reported, [result] {
        spdlog::warn("io_uring is unavailable, so disk reads cost more CPU: error=\"{}\"",
                     std::strerror(-result));
      });
    }
  }
  ~ReadRing() override {
    if (is_open_) {
      io_uring_queue_exit(&ring_);
    }
  }

  [[nodiscard]] bool is_open() const { return is_open_; }

  void read_files(std::span<FileRead> reads, const void* client) {
    if (client != nullptr) {
      loop_.set_min_wake_interval(batching_wake_interval,
                                  policy_.record_wait(client, SystemClock().get_monotonic_time()));
    }
    Waiter waiter{*get_current_fiber(), reads.size()};
    absl::InlinedVector<Request, 8> requests;
    requests.reserve(reads.size());
    for (FileRead& read : reads) {
      queued_requests_.push_back(&requests.emplace_back(Request{&read, &waiter}));
    }
    schedule_submission(Duration::zero());
    suspend_fiber();
  }

  void handle_events(std::uint32_t /*events*/) override {
    for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;) {
      const Request& request = *static_cast<Request*>(io_uring_cqe_get_data(completion));
      request.read->result = completion->res;
      io_uring_cqe_seen(&ring_, completion);
      --started_count_;
      if (--request.waiter->pending_count == 0) {
        resume_fiber(request.waiter->fiber);
      }
    }
    if (!queued_requests_.empty()) {
      schedule_submission(Duration::zero());
    }
  }

 private:
  // All loops together stay below a disk's usual queue size of 256. Beyond it, the kernel blocks a
  // loop or hands its reads to worker threads, and the log's syncs wait behind them.
  static constexpr unsigned max_started_count = 32;

  struct Waiter {
    Fiber& fiber;
    std::size_t pending_count;
  };
  struct Request {
    FileRead* read;
    Waiter* waiter;
  };

  // Returns zero or a negated errno.
  int open_ring() {
    // The loop enters the kernel often enough to need no interrupt for a completion.
    // IORING_SETUP_DEFER_TASKRUN has lost wake-ups; see journal/read-batching.md.
    int result = io_uring_queue_init(max_started_count, &ring_, IORING_SETUP_COOP_TASKRUN);
    if (result == -EINVAL) {  // The flag needs Linux 5.19.
      result = io_uring_queue_init(max_started_count, &ring_, 0);
    }
    if (result == 0 && !loop_.watch_descriptor(ring_.ring_fd, EPOLLIN, *this)) {
      result = -errno;
      io_uring_queue_exit(&ring_);
    }
    return result;
  }

  void schedule_submission(Duration delay) {
    if (!std::exchange(is_submission_scheduled_, true)) {
      const auto submit = [this] { submit_requests(); };
      delay == Duration::zero() ? loop_.post_at_turn_end(submit) : loop_.post_after(delay, submit);
    }
  }

  void submit_requests() {
    is_submission_scheduled_ = false;
    for (; !queued_requests_.empty() && started_count_ < max_started_count; ++started_count_) {
      const FileRead& read = *queued_requests_.front()->read;
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      io_uring_prep_read(entry, read.descriptor, read.buffer.data(),
                         static_cast<unsigned>(read.buffer.size()), read.offset);
      io_uring_sqe_set_data(entry, queued_requests_.front());
      queued_requests_.pop_front();
    }
    io_uring_submit(&ring_);
    // The kernel takes fewer entries while it lacks memory.
    if (io_uring_sq_ready(&ring_) > 0) {
      schedule_submission(std::chrono::milliseconds(1));
    }
  }

  EpollLoop& loop_;
  io_uring ring_{};
  ReadBatchingPolicy policy_;
  bool is_open_ = false;
  bool is_submission_scheduled_ = false;
  std::deque<Request*> queued_requests_;
  unsigned started_count_ = 0;
};

}  // namespace

bool try_read_through_ring(std::span<FileRead> reads, const void* client) {
  EpollLoop* loop = EpollLoop::get_current();
  if (loop == nullptr || get_current_fiber() == nullptr) {
    return false;
  }
  thread_local ReadRing ring(*loop);
  if (ring.is_open() && !reads.empty()) {
    ring.read_files(reads, client);
  }
  return ring.is_open();
}

}  // namespace quorate
