/*
 * Locks that outlive their epoch, and early grants, for two keys in a shared and an exclusive mode.
 * Block 0 locks key 0 and may then lock key 1, block 1 locks either key, and one commit without
 * locks writes or references key 0. The assertion fails if a block commits although the snapshot of
 * one of its statements lacks an earlier conflicting commit.
 *
 * Each of these definitions removes one rule, and must make the assertion fail:
 *   WITHOUT_CLAIM              a block commits without its locks
 *   WITHOUT_EPOCH_IN_CLAIM     a claim names a request, but not its grant
 *   WITHOUT_EXACT_INHERITANCE  a new sequencer inherits the table of an earlier entry
 *   WITHOUT_CERTIFICATION      an early grant ignores the writes after its snapshot
 *   WITHOUT_RELEASE_HISTORY    it ignores the holders that have written nothing
 *   WITHOUT_REFERENCES         it ignores the references of commits without locks
 *   WITHOUT_HORIZON            it accepts a snapshot from an earlier epoch
 */

#define SHARED 0
#define EXCLUSIVE 1
/* Indexes of arrays with four elements. */
#define REQUEST(block, key) (2 * (block) + (key))
#define HOLDER(key, mode) (2 * (key) + (mode))

/* The state after a log entry. */
typedef LogState {
  /* By request: the epoch of its grant, or zero unless it is held. */
  byte grant_epoch[4];
  /* By request: the log has its grant, so the origin does not submit it again. */
  bit is_logged[4];
  /* By block. */
  bit has_committed[2];
  /* By holder: the entry of the last commit. Only the assertion reads it. */
  byte commit_index[4]
}
LogState log[MAX_LENGTH + 1];
byte last, stable, epoch = 1;

/* What the sequencer has seen since it opened its epoch at `horizon`. */
byte horizon, write_index[2], release_index[4];

/* By request. */
bit is_requested[4], mode[4];
byte snapshot[4], claimed_epoch[4];
bit has_unlocked_commit;
hidden byte i;

inline copy_entry(target, source) {
  for (i : 0 .. 3) {
    log[target].grant_epoch[i] = log[source].grant_epoch[i];
    log[target].is_logged[i] = log[source].is_logged[i];
    log[target].commit_index[i] = log[source].commit_index[i]
  }
  log[target].has_committed[0] = log[source].has_committed[0];
  log[target].has_committed[1] = log[source].has_committed[1]
}

inline append_entry() {
  last++;
  copy_entry(last, last - 1)
}

#define HAS_ROOM (last < MAX_LENGTH)
#define BLOCKS(request, other_mode) \
  (log[last].grant_epoch[request] && (mode[request] || other_mode))
#define IS_FREE(key, other_mode) \
  (!BLOCKS(REQUEST(0, key), other_mode) && !BLOCKS(REQUEST(1, key), other_mode))
/* Whether `indexes`, which is by holder, has no conflicting entry after the request's snapshot. */
#define HAS_NO_CONFLICT(indexes, key) \
  (indexes[HOLDER(key, EXCLUSIVE)] <= snapshot[OWN(key)] && \
   (mode[OWN(key)] == SHARED || indexes[HOLDER(key, SHARED)] <= snapshot[OWN(key)]))
#define OWN(key) REQUEST(_pid, key)
#define IS_PENDING(key) (is_requested[OWN(key)] && !claimed_epoch[OWN(key)])

#ifdef WITHOUT_CERTIFICATION
#define IS_UNCHANGED(key) true
#else
#define IS_UNCHANGED(key) (write_index[key] <= snapshot[OWN(key)])
#endif
#ifdef WITHOUT_HORIZON
#define IS_RECENT(key) true
#else
#define IS_RECENT(key) (horizon <= snapshot[OWN(key)])
#endif
#if defined(WITHOUT_CLAIM)
#define IS_HELD(key) true
#elif defined(WITHOUT_EPOCH_IN_CLAIM)
#define IS_HELD(key) (!is_requested[OWN(key)] || log[last].grant_epoch[OWN(key)])
#else
#define IS_HELD(key) (log[last].grant_epoch[OWN(key)] == claimed_epoch[OWN(key)])
#endif

inline request_lock(key) {
  is_requested[OWN(key)] = true;
  if
  :: mode[OWN(key)] = SHARED
  :: mode[OWN(key)] = EXCLUSIVE
  fi;
  snapshot[OWN(key)] = stable
}

/* The notice may be lost. */
inline grant_lock(key) {
  d_step {
    append_entry();
    log[last].grant_epoch[OWN(key)] = epoch;
    log[last].is_logged[OWN(key)] = true
  }
  if
  :: IS_PENDING(key) && IS_RECENT(key) && IS_UNCHANGED(key) &&
     HAS_NO_CONFLICT(release_index, key) -> claimed_epoch[OWN(key)] = epoch
  :: skip
  fi
}

inline apply_grant(key) {
  claimed_epoch[OWN(key)] = log[stable].grant_epoch[OWN(key)];
  snapshot[OWN(key)] = stable
}

inline commit_key(key) {
  if
  :: is_requested[OWN(key)] ->
       assert(HAS_NO_CONFLICT(log[last].commit_index, key));
       log[last].commit_index[HOLDER(key, mode[OWN(key)])] = last;
#ifndef WITHOUT_RELEASE_HISTORY
       release_index[HOLDER(key, mode[OWN(key)])] = last;
#endif
       log[last].grant_epoch[OWN(key)] = 0
  :: else
  fi
}

#define IS_IDLE (!IS_PENDING(0) && !IS_PENDING(1) && !log[last].has_committed[_pid])
#define CAN_REQUEST (HAS_ROOM && IS_IDLE)
#define CAN_GRANT(key) \
  (HAS_ROOM && is_requested[OWN(key)] && !log[last].is_logged[OWN(key)] && \
   IS_FREE(key, mode[OWN(key)]))

/* A block, and the sequencer's steps for it. A commit that is lost with its epoch is repeated. */
active [2] proctype run_block() {
end:
  do
  :: atomic { CAN_REQUEST && !is_requested[OWN(0)] && !is_requested[OWN(1)] -> request_lock(0) }
  :: atomic { CAN_REQUEST && !is_requested[OWN(1)] && is_requested[OWN(0)] != _pid ->
       request_lock(1) }
  :: atomic { CAN_GRANT(0) -> grant_lock(0) }
  :: atomic { CAN_GRANT(1) -> grant_lock(1) }
  :: d_step { IS_PENDING(0) && log[stable].grant_epoch[OWN(0)] -> apply_grant(0) }
  :: d_step { IS_PENDING(1) && log[stable].grant_epoch[OWN(1)] -> apply_grant(1) }
  :: d_step { HAS_ROOM && IS_IDLE && (is_requested[OWN(0)] || is_requested[OWN(1)]) &&
              IS_HELD(0) && IS_HELD(1) ->
       append_entry(); log[last].has_committed[_pid] = true; commit_key(0); commit_key(1) }
  /* A timeout, at any time, ends the locks of its node. */
  :: d_step { HAS_ROOM && (log[last].grant_epoch[OWN(0)] || log[last].grant_epoch[OWN(1)]) ->
       append_entry(); log[last].grant_epoch[OWN(0)] = 0; log[last].grant_epoch[OWN(1)] = 0 }
  od
}

inline commit_without_lock(key, commit_mode) {
  has_unlocked_commit = true;
  append_entry();
  log[last].commit_index[HOLDER(key, commit_mode)] = last;
  if
  :: commit_mode == EXCLUSIVE -> write_index[key] = last
#ifndef WITHOUT_REFERENCES
  :: commit_mode == SHARED -> release_index[HOLDER(key, SHARED)] = last
#endif
  :: else
  fi
}

active proctype run_environment() {
end:
  do
  :: d_step { stable < last ->
#ifndef WITHOUT_EXACT_INHERITANCE
       /* No step reads this entry again, so states that differ only in it are merged. */
       copy_entry(stable, 0);
#endif
       stable++ }
  :: d_step { HAS_ROOM && !has_unlocked_commit && IS_FREE(0, EXCLUSIVE) ->
       commit_without_lock(0, EXCLUSIVE) }
  :: d_step { HAS_ROOM && !has_unlocked_commit && IS_FREE(0, SHARED) ->
       commit_without_lock(0, SHARED) }
  /* A new epoch loses any suffix of the unstable entries, and inherits the table or nothing. */
  :: atomic { epoch < MAX_EPOCH ->
       epoch++;
       do
       :: last > stable -> d_step { copy_entry(last, 0); last-- }
       :: break
       od;
       skip;
       d_step {
         horizon = last; write_index[0] = 0; write_index[1] = 0;
         for (i : 0 .. 3) { release_index[i] = 0 }
         skip
       }
       if
       :: skip
       :: HAS_ROOM -> d_step {
            append_entry();
            for (i : 0 .. 3) {
#ifdef WITHOUT_EXACT_INHERITANCE
              log[last].grant_epoch[i] = log[last > 1].grant_epoch[i]
#else
              log[last].grant_epoch[i] = 0
#endif
            }
            skip
          }
       fi }
  od
}
