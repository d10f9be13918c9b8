# A lock could have two holders

- **Found by:** Independent testing of recorded histories and of schema changes (models), and a
  review of the documented limits.
- **Symptom:** Plain `FOR UPDATE` returned one row to two nodes within a round trip. After a change
  of sequencer, the former holder's statements succeeded. A block without writes committed after its
  advisory lock had passed on. During an upgrade from 0.1, `NOWAIT`, `SKIP LOCKED` and `LOCK TABLE`
  succeeded without locking. `LOCK TABLE` after `TRUNCATE` excluded nobody.
- **Cause:** An uncontended request was not awaited, and only a commit with something to certify
  asked the sequencer about its locks. `LOCK TABLE` locked the block's own new storage.
- **Fix:** Every statement awaits its grant, and first checks whether the node knows of a loss. A
  commit with locks always goes to the sequencer, without its reads if it wrote nothing. Below
  cluster version 2 those three forms get 0A000, and a block with a plain `FOR UPDATE` gets 40001
  when the version rises. `LOCK TABLE` locks the committed storage.
- **Missed at first:** A statement that waited for its second row returned its first, whose lock had
  ended meanwhile. The check now follows every grant too.
- **Cost:** One round trip for each uncontended `FOR UPDATE`, and one for each read-only transaction
  of a session that holds an advisory lock.
  Below `SERIALIZABLE`, every grant would now make the next statement compare all reads, which is
  quadratic. Beyond 64 uncontended locks, only a query does that.
- **Tests:** `LockTest`, `tests/cluster/locks/test_lock_exclusion.py` and `test_lock_coverage.py`.
