#pragma once

namespace quorate {

// Schedules the current fiber's later time slices as those of a new computation. A fiber that runs
// indefinitely calls it between its units of work, or else every long computation would precede it.
// Does nothing outside a fiber.
void reset_fiber_run_time();

}  // namespace quorate
