#include "transaction/interruptible_wait.h"

#include <boost/intrusive/list.hpp>

#include "runtime/fiber.h"

namespace quorate {
namespace {

constexpr Duration poll_interval = std::chrono::milliseconds(25);

struct Wait : boost::intrusive::list_base_hook<> {
  OneShotEvent& event;
  const TransactionClient& client;
  Duration remaining_grace_period;
  bool is_interrupted = false;

  void poll_client() {
    if (remaining_grace_period > Duration::zero()) {
      remaining_grace_period -= poll_interval;
    } else if (!event.is_signaled() && client.is_interrupted()) {
      is_interrupted = true;
      event.signal();
    }
  }
};

// The waits of one thread's fibers share one timer, so a commit pays for no timer of its own.
struct WaitList {
  boost::intrusive::list<Wait> waits;
  bool is_poll_scheduled = false;

  void schedule_poll(Executor& executor) {
    if (waits.empty() || std::exchange(is_poll_scheduled, true)) {
      return;
    }
    executor.post_after(poll_interval, [this, &executor] {
      is_poll_scheduled = false;
      for (Wait& wait : waits) {
        wait.poll_client();
      }
      schedule_poll(executor);
    });
  }
};

}  // namespace

bool wait_unless_interrupted(OneShotEvent& event, const TransactionClient* client,
                             Duration grace_period) {
  if (client == nullptr || event.is_signaled()) {
    event.wait();
    return true;
  }
  Wait wait{{}, event, *client, grace_period};
  if (Fiber* fiber = get_current_fiber()) {
    thread_local WaitList list;
    list.waits.push_back(wait);
    list.schedule_poll(get_fiber_executor(*fiber));
    event.wait();
    list.waits.erase(list.waits.iterator_to(wait));
  } else {
    while (!event.wait_for(poll_interval)) {
      wait.poll_client();
    }
  }
  return !wait.is_interrupted;
}

}  // namespace quorate
