/*
 * Transfers of one row's lock among three blocks of one node, beside a writer of another node. Each
 * commit increments the row. A successor reads the value of its predecessor's submission, which may
 * be rejected, lost with its epoch, or repeated with another value. The assertion fails for a lost
 * update.
 *
 * Each of these definitions removes one rule, and must make the assertion fail:
 *   WITHOUT_TOKEN        a successor commits once it holds the lock
 *   WITHOUT_VERDICT      a rejected submission records its token too
 *   WITHOUT_NEW_TOKEN    a repeated submission offers the token of the first
 *   WITHOUT_TOKEN_RESET  a token outlives the log suffix that has recorded it
 */

#define BLOCK_COUNT 3
#define NO_BLOCK 3
/* Block n offers only to block n + 1, so a token is one bit. */
#define HAS_SUCCESSOR (_pid + 1 < BLOCK_COUNT)
#define IS_QUEUED(block) (!(log[last].granted_mask & (1 << (block))))

/* The state after a log entry. A new epoch inherits that of its last entry. */
typedef LogState {
  byte holder = NO_BLOCK;
  byte counter;
  /* By block: it has been granted the lock, and so does not request it again. */
  byte granted_mask
}
LogState log[MAX_LENGTH + 1];
byte last, stable, epoch;
/* By block, in the sequencer's memory: the commit that it has read has granted its request. */
bit has_token[BLOCK_COUNT];

mtype = { waiting, running, submitted };
mtype phase[BLOCK_COUNT] = waiting;
byte read_value[BLOCK_COUNT];
/* By block. Its update is pending; it has had its offer; its submission offers a valid token. */
bit is_pending[BLOCK_COUNT], has_offer[BLOCK_COUNT], offers_token[BLOCK_COUNT];

inline append_entry() {
  last++;
  log[last].holder = log[last - 1].holder;
  log[last].counter = log[last - 1].counter;
  log[last].granted_mask = log[last - 1].granted_mask
}

inline grant_lock(block) {
  log[last].holder = block;
  log[last].granted_mask = log[last].granted_mask | (1 << (block))
}

inline pass_lock() {
  log[last].holder = NO_BLOCK;
  if
  :: HAS_SUCCESSOR && has_offer[_pid + 1] && IS_QUEUED(_pid + 1) ->
       grant_lock(_pid + 1);
       has_token[_pid + 1] = offers_token[_pid]
  :: else
  fi
}

#define HAS_ROOM (last < MAX_LENGTH)
#ifdef WITHOUT_TOKEN
#define IS_CLAIM_VALID (log[last].holder == _pid)
#else
#define IS_CLAIM_VALID (log[last].holder == _pid && (!is_pending[_pid] || has_token[_pid]))
#endif

/* A block, and the sequencer's steps for it. */
active [BLOCK_COUNT] proctype run_block() {
end:
  do
  :: d_step { HAS_ROOM && log[last].holder == NO_BLOCK && IS_QUEUED(_pid) ->
       append_entry(); grant_lock(_pid) }
  /* Its node has applied the grant. After a submission, this follows a rejection. */
  :: d_step { log[stable].holder == _pid && log[last].holder == _pid ->
       read_value[_pid] = log[stable].counter;
       is_pending[_pid] = false;
#ifndef WITHOUT_NEW_TOKEN
       offers_token[_pid] = false;
#endif
       phase[_pid] = running }
  :: d_step { phase[_pid] == running -> phase[_pid] = submitted }
  :: d_step { phase[_pid] == running && HAS_SUCCESSOR && phase[_pid + 1] == waiting ->
       phase[_pid] = submitted;
       offers_token[_pid] = true;
       has_offer[_pid + 1] = true;
       is_pending[_pid + 1] = true;
       read_value[_pid + 1] = read_value[_pid] + 1;
       phase[_pid + 1] = running }
  :: d_step { HAS_ROOM && phase[_pid] == submitted && IS_CLAIM_VALID ->
       assert(read_value[_pid] == log[last].counter);
       append_entry(); log[last].counter++; pass_lock() }
  /* A rejection for another reason, and then a rollback. */
  :: d_step { HAS_ROOM && phase[_pid] == submitted && log[last].holder == _pid ->
#ifndef WITHOUT_VERDICT
       offers_token[_pid] = false;
#endif
       append_entry(); pass_lock() }
  od
}

active proctype run_environment() {
end:
  do
  :: d_step { stable < last -> stable++ }
  /* Another node's commit. */
  :: d_step { HAS_ROOM && log[last].holder == NO_BLOCK -> append_entry(); log[last].counter++ }
  /* A timeout, at any time, ends the lock. */
  :: d_step { HAS_ROOM && log[last].holder != NO_BLOCK ->
       append_entry(); log[last].holder = NO_BLOCK }
  /* A new epoch loses any suffix of the unstable entries. */
  :: atomic { epoch < MAX_EPOCH ->
       epoch++;
#ifndef WITHOUT_TOKEN_RESET
       has_token[1] = false; has_token[2] = false;
#endif
       do
       :: last > stable ->
            log[last].holder = NO_BLOCK; log[last].counter = 0; log[last].granted_mask = 0;
            last--
       :: break
       od }
  od
}
