#pragma once

#include <string>
#include <string_view>

#include <pthread.h>

#include "runtime/fatal_signals.h"

namespace quorate {

// Names the calling thread for debuggers and profilers. The kernel keeps 15 bytes. A thread calls
// it first, so it also prepares the report of a stack overflow.
inline void set_thread_name(std::string_view name) {
  install_signal_stack();
  pthread_setname_np(pthread_self(), std::string(name.substr(0, 15)).c_str());
}

}  // namespace quorate
