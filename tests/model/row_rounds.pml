/*
 * A batch scans ROW_COUNT rows while others change them, and replays rows in rounds. It skips a row
 * of value 0. It adds `step` to any other and logs that, and for value 2 it also increments a shared
 * counter. The assertion fails unless its commit equals an execution at that moment. The sequencer's
 * replay of rows is the case of one round.
 *
 * Each of these definitions removes one rule, and must make the assertion fail:
 *   WITHOUT_NEW_ENTRIES       a skipped row is not run again
 *   WITHOUT_OTHER_READS       a change of the counter affects no row
 *   WITHOUT_RETAINED_READS    a change of `step`, which belongs to no row, is no conflict
 *   WITHOUT_OLD_RELATIONS     a row that has written the counter runs again without the others
 *   WITHOUT_NEW_RELATIONS     so does a row that writes it for the first time
 *   WITHOUT_WITHDRAWN_WRITES  a row's earlier write stays unless it is overwritten
 *   WITHOUT_WITHDRAWN_RECORDS its earlier log record stays
 *   WITHOUT_LAST_VALIDATION   changes after the last round do not prevent the commit
 */

#define ROW_COUNT 3
#define MAX_CHANGE_COUNT 4
#define NO_WRITE 255

byte value[ROW_COUNT], counter, step = 1;
/* Since the last round. */
bit is_changed[ROW_COUNT], is_counter_changed, is_step_changed;
byte change_count;

/* The workspace. */
byte written_value[ROW_COUNT] = NO_WRITE, written_counter = NO_WRITE, record_count[ROW_COUNT];
byte read_step;
bit has_effect[ROW_COUNT], uses_counter[ROW_COUNT], is_pending[ROW_COUNT];

hidden byte row, user_count;
hidden byte is_related;

inline add_counter_users() {
  for (row : 0 .. ROW_COUNT - 1) {
    is_pending[row] = is_pending[row] || uses_counter[row]
  }
}

inline run_pending_rows() {
  is_related = 0;
  for (row : 0 .. ROW_COUNT - 1) {
#ifndef WITHOUT_OLD_RELATIONS
    is_related = is_related || (is_pending[row] && uses_counter[row]);
#endif
#ifndef WITHOUT_NEW_RELATIONS
    is_related = is_related || (is_pending[row] && value[row] == 2);
#endif
    skip
  }
  if
  :: is_related -> add_counter_users()
  :: else
  fi;
  user_count = 0;
  for (row : 0 .. ROW_COUNT - 1) {
    if
    :: is_pending[row] ->
#ifndef WITHOUT_WITHDRAWN_WRITES
      written_value[row] = NO_WRITE;
      written_counter = (uses_counter[row] -> NO_WRITE : written_counter);
#endif
#ifndef WITHOUT_WITHDRAWN_RECORDS
      record_count[row] = 0;
#endif
      has_effect[row] = value[row] != 0;
      uses_counter[row] = value[row] == 2;
      written_value[row] = (has_effect[row] -> value[row] + read_step : written_value[row]);
      record_count[row] = record_count[row] + has_effect[row];
      user_count = user_count + uses_counter[row]
    :: else
    fi;
    is_pending[row] = 0;
    is_changed[row] = 0
  }
  written_counter = (user_count > 0 -> counter + user_count : written_counter);
  is_counter_changed = 0;
  is_step_changed = 0
}

inline run_round() {
#ifndef WITHOUT_OTHER_READS
  if
  :: is_counter_changed -> add_counter_users()
  :: else
  fi;
#endif
  for (row : 0 .. ROW_COUNT - 1) {
#ifdef WITHOUT_NEW_ENTRIES
    is_pending[row] = is_pending[row] || (is_changed[row] && has_effect[row])
#else
    is_pending[row] = is_pending[row] || is_changed[row]
#endif
  }
  run_pending_rows()
}

inline check_commit() {
  user_count = 0;
  for (row : 0 .. ROW_COUNT - 1) {
    assert(written_value[row] == (value[row] == 0 -> NO_WRITE : value[row] + step));
    assert(record_count[row] == (value[row] != 0));
    user_count = user_count + (value[row] == 2)
  }
  assert(written_counter == (user_count == 0 -> NO_WRITE : counter + user_count))
}

#ifdef WITHOUT_RETAINED_READS
#define HAS_CONFLICT 0
#else
#define HAS_CONFLICT is_step_changed
#endif
#ifdef WITHOUT_LAST_VALIDATION
#define IS_VALID 1
#else
#define IS_VALID \
  !(is_changed[0] || is_changed[1] || is_changed[2] || is_counter_changed || is_step_changed)
#endif

active proctype run_batch() {
  byte changed_row, new_value;
  atomic {
    for (changed_row : 0 .. ROW_COUNT - 1) {
      select (new_value : 0 .. 2);
      value[changed_row] = new_value;
      is_pending[changed_row] = 1
    }
    read_step = step;
    d_step { run_pending_rows() }
  }
  do
  :: atomic {
      change_count < MAX_CHANGE_COUNT -> change_count++;
      if
      :: counter++; is_counter_changed = 1
      :: step++; is_step_changed = 1
      :: select (changed_row : 0 .. ROW_COUNT - 1);
        select (new_value : 0 .. 2);
        value[changed_row] = new_value;
        is_changed[changed_row] = 1
      fi
    }
  :: d_step { !HAS_CONFLICT -> run_round() }
  :: d_step { IS_VALID -> check_commit() }; break
  :: HAS_CONFLICT -> break
  od
}
