/*
 * One pending insert of a key with one parent, beside rivals that lock and change both. The block
 * does not wait for its grant, takes later snapshots, queries and commits. The assertions fail if a
 * snapshot contradicts the insert, if a query precedes an earlier holder of the parent, or if the
 * commit duplicates the key or leaves an orphan.
 *
 * Each of these definitions removes one rule, and must make an assertion fail:
 *   WITHOUT_VALIDATION     a new snapshot is not compared with the insert
 *   WITHOUT_GRANT_POSITION the lock counts as held with a snapshot that precedes its grant
 *   WITHOUT_PARENT_READ    the commit does not certify the parent
 *   WITHOUT_PARENT_WAIT    a query does not wait for the grant
 *   WITHOUT_CLAIM          the commit does not require a lock that counts as held
 */

mtype = { nobody, rival, block };
/* The state after a log entry. */
typedef LogState {
  mtype holder = nobody;
  bit has_key;
  bit has_parent = true
}
LogState log[MAX_LENGTH + 1];
byte last, applied;
/* Zero until the sequencer has granted the block's request. */
byte grant_position;
bit is_requested;

#define HAS_ROOM (last < MAX_LENGTH)
#define IS_VALID(position) (!log[position].has_key && log[position].has_parent)

inline append_entry() {
  last++;
  log[last].holder = log[last - 1].holder;
  log[last].has_key = log[last - 1].has_key;
  log[last].has_parent = log[last - 1].has_parent
}

active proctype run_block() {
  byte snapshot, later, position;
  bit is_held, is_certified;
end_before_insert:
  d_step { IS_VALID(applied) -> snapshot = applied; is_requested = true }
end:
  do
  /* It takes a snapshot, and examines its ticket only afterwards. */
  :: later = applied;
     atomic {
#ifndef WITHOUT_VALIDATION
       if
       :: !is_held && !IS_VALID(later) -> break
       :: else
       fi;
#endif
#ifdef WITHOUT_GRANT_POSITION
       is_held = is_held || (grant_position && grant_position <= applied);
#else
       is_held = is_held || (grant_position && grant_position <= later);
#endif
       snapshot = later;
       /* The node has reported the loss of the lock otherwise. */
       assert(IS_VALID(snapshot) || (is_held && log[snapshot].holder != block)) }
#ifdef WITHOUT_PARENT_WAIT
  :: assert(grant_position && grant_position <= snapshot)
#else
  :: atomic { is_held -> assert(grant_position && grant_position <= snapshot) }
#endif
  :: atomic {
       is_certified = log[last].holder != rival;
       for (position : snapshot + 1 .. last) {
         is_certified = is_certified && !log[position].has_key;
#ifndef WITHOUT_PARENT_READ
         is_certified = is_certified && (is_held || log[position].has_parent)
#endif
       }
#ifndef WITHOUT_CLAIM
       is_certified = is_certified && (!is_held || log[last].holder == block);
#endif
       assert(!is_certified || IS_VALID(last));
       break }
  od
}

active proctype run_environment() {
end:
  do
  :: d_step { applied < last -> applied++ }
  :: d_step { HAS_ROOM && log[last].holder == nobody -> append_entry(); log[last].holder = rival }
  :: d_step { HAS_ROOM && log[last].holder == nobody && is_requested && !grant_position ->
       append_entry(); log[last].holder = block; grant_position = last }
  /* A release, or the loss of the block's lock. */
  :: d_step { HAS_ROOM && log[last].holder != nobody -> append_entry(); log[last].holder = nobody }
  :: d_step { HAS_ROOM && log[last].holder != block ->
       append_entry(); log[last].has_key = !log[last].has_key }
  :: d_step { HAS_ROOM && log[last].holder != block ->
       append_entry(); log[last].has_parent = !log[last].has_parent }
  od
}
