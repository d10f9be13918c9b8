#pragma once

#include <ctime>

#include "common/time.h"

namespace quorate::pgwire {

// The processor time of the thread that `clock` belongs to.
inline Duration read_processor_clock(clockid_t clock = CLOCK_THREAD_CPUTIME_ID) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

}  // namespace quorate::pgwire
