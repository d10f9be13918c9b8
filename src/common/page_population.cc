#include "common/page_population.h"

namespace quorate {

// MADV_POPULATE_WRITE would hold a lock that blocks every mmap() of the process. ThreadSanitizer
// cannot know that an atomic write of the present value is harmless.
#if __has_attribute(disable_sanitizer_instrumentation)
__attribute__((disable_sanitizer_instrumentation))
#endif
void populate_pages(std::span<char> bytes) {
  constexpr std::size_t min_page_size = 4096;
  for (std::size_t offset = 0; offset < bytes.size(); offset += min_page_size) {
    char expected = 0;
    __atomic_compare_exchange_n(static_cast<volatile char*>(&bytes[offset]), &expected, 0, false,
                                __ATOMIC_RELAXED, __ATOMIC_RELAXED);
  }
}

}  // namespace quorate
