#pragma once

#include <string>
#include <string_view>

#include <pthread.h>

namespace quorate {

// Names the calling thread for debuggers and profilers. The kernel keeps 15 bytes.
inline void set_thread_name(std::string_view name) {
  pthread_setname_np(pthread_self(), std::string(name.substr(0, 15)).c_str());
}

}  // namespace quorate
