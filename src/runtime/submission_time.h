#pragma once

#include <optional>

#include "common/time.h"

namespace quorate {

// Where the current fiber stores the time of its first commit submission, until its body ends. Null
// stores none. Both functions do nothing outside a fiber.
void set_submission_time_destination(std::optional<MonotonicTime>* destination);
void record_submission_time();

}  // namespace quorate
