# A default read is stale after a pause that no clock of the node counts (open)

**Found by.** Work on [stale reads after a suspend](stale-reads-after-suspend.md) (a model), whose fix leaves this case.

**Symptom.** A node is cut off and paused for 5 s, while its wall clock, `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME` all stand still. After it resumes, a default read misses a commit that is over 3 s old.

**Cause.** A default read sends no message. The node is `synced` until a deadline on its own clocks.

**Why no fix is possible.** Take two runs that are equal until a heartbeat arrives. In the first, a read follows 1 ms later. In the second, the node is paused and cut off for an hour with stopped clocks, and the read follows 1 ms after that. The node's memory, clocks and input are equal, so it answers both or neither. Answering neither without a round trip to a quorum makes every read linearizable, which `quorate.read_consistency` already offers. The other nodes could instead wait for the paused one before they commit, but then one failed node stops the cluster.

**Test.** `tests/cluster/replication/test_pause_with_stopped_clocks.py`, an expected failure.
