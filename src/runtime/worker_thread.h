#pragma once

#include "runtime/epoll_loop.h"

namespace quorate {

// A named thread for tasks that block on disk or compute for long: a loop that watches no
// descriptors, so that a slow task delays only later tasks. The constructor takes the thread's
// name; stop() and the destructor join it.
class WorkerThread final : public EpollLoop {
 public:
  using EpollLoop::EpollLoop;
};

}  // namespace quorate
