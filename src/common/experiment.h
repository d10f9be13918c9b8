#pragma once
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <fcntl.h>
#include <sys/mman.h>
namespace quorate {
// Temporary: the file holds a decimal digit per switch.
inline int get_experiment_switch(int index) {
  static const volatile char* const switches = static_cast<const volatile char*>(
      mmap(nullptr, 4096, PROT_READ, MAP_SHARED, open("/dev/shm/quorate-switches", O_RDONLY), 0));
  return switches == MAP_FAILED ? 0 : switches[index] - '0';
}
}  // namespace quorate
