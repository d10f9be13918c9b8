#include "common/assert.h"

#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>

#include <absl/status/status.h>
#include <absl/time/time.h>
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
// The atomics inside Debian's Abseil library are not instrumented. This definition takes the place
// of the library's, so that ThreadSanitizer sees the release of each copy of a status.
void absl::Status::UnrefNonInlined(std::uintptr_t rep) {
  if (auto* const state = RepToPointer(rep); --state->ref == 0) {
    delete state;
  }
}
// For the same reason, ThreadSanitizer cannot see that the libraries create these only once.
[[maybe_unused]] static const bool has_error_texts_before_threads =
    !absl::ErrnoToStatus(ENOENT, "").ok();
[[maybe_unused]] static const absl::TimeZone utc_created_before_threads = absl::UTCTimeZone();
[[maybe_unused]] static const auto* const logger_created_before_threads =
    spdlog::default_logger_raw();
#endif
#endif
