#include "common/assert.h"

#include <cstdio>
#include <cstdlib>

namespace quorate {
namespace {

thread_local std::string_view assertion_context;

}  // namespace

void fail_assertion(const char* file, int line, const char* condition, std::string_view message) {
  fmt::print(stderr, "{}:{}: assertion `{}` failed: {} {}\n", file, line, condition, message,
             assertion_context);
  std::abort();
}

void set_assertion_context(std::string_view context) {
  assertion_context = context;
}

}  // namespace quorate
