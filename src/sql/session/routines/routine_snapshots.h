#pragma once

#include "common/time.h"
#include "sql/session/session.h"

namespace quorate::sql {

// Gives the statements of routines new snapshots at READ COMMITTED, or ends the speculative run
// that prevents that. See journal/two-runs.md. Not thread-safe.
class RoutineSnapshots {
 public:
  explicit RoutineSnapshots(Session::State& session) : session_(session) {}

  // Call before each run of an outermost statement.
  void begin_run() { run_ = {}; }
  // See RoutineHost.
  void refresh_snapshot(bool has_looped);
  // Call before pg_sleep, during which other transactions must see the locks of earlier writes.
  void prepare_sleep();

 private:
  struct RunState {
    bool has_slept = false;
    // Of the first refresh, or of the latest check of the node's state.
    MonotonicTime node_check_time;
    // The remaining members are for a loop on one snapshot.
    MonotonicTime first_loop_time;
    MonotonicTime next_staleness_check_time;
    std::uint64_t write_count = 0;
    MonotonicTime last_write_time;
  };

  void check_node_state();
  void retry_if_polling();

  Session::State& session_;
  RunState run_;
};

}  // namespace quorate::sql
