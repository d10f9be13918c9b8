#include "common/assert.h"

#include <cstdio>
#include <cstdlib>

#include <spdlog/spdlog.h>

namespace quorate {
namespace {

thread_local std::string_view assertion_context;

}  // namespace

void fail_assertion(const char* file, int line, const char* condition, std::string_view message) {
  spdlog::default_logger_raw()->flush();
  fmt::print(stderr, "{}:{}: assertion `{}` failed: {} {}\n", file, line, condition, message,
             assertion_context);
  std::abort();
}

void set_assertion_context(std::string_view context) {
  assertion_context = context;
}

}  // namespace quorate

// Here because every program links this file.
#if defined(__has_feature)
#if __has_feature(thread_sanitizer)
// The atomics inside Debian's Abseil library are not instrumented, and a storage spill maps
// identical bytes over those being read.
extern "C" const char* __tsan_default_suppressions() {
  return "race:Status::UnrefNonInlined\n"
         "race:absl/status/status.h\n"
         "race:MemoryRegion::map_copy\n";
}
// For the same reason, ThreadSanitizer cannot see that spdlog creates its logger only once.
[[maybe_unused]] static const auto* const logger_created_before_threads =
    spdlog::default_logger_raw();
#endif
#endif
