# One host's drifting or jumping clock expired live rows

**Found by.** Independent testing of row expiry and clocks (a model).

**Symptom.** When the sequencer's clock source jumped by two hours, every row with a `ttl` of one hour vanished, although four clocks were right. With one of three nodes down, a clock that ran fast or slow shortened rows' lives by its drift.

**Cause.** The node's own monotonic clock was trusted, although only a step leaves it alone. It advanced every peer's time since the last heartbeat, for any duration, and it advanced the reference that decides between two clocks.

**Fix.** A peer's clock counts for the log's timestamp only if the peer has answered a heartbeat of the last 0.5 s. Each of two nodes' monotonic clocks advances the reference, and the two results bound the time.

**Rejected.** Dropping the reference: after a step of one wall clock, `restore --time` would refuse every time while a node is down. Limiting only the time since the last heartbeat: one that was in transit during the jump looks like one that queued, and lets the node's own clock confirm it.

**Cost.** A jump of less than 0.5 s can pass for a transit, and advance the timestamp by as much. For one round trip after a longer pause, a sequencer does not advance the timestamp; a gap above 1 s is recorded for `restore --time`. Between two clocks, the faster one's drift lengthens rows' lives, and a restart of either ends the reference.

**Test.** `tests/cluster/expiry/test_clock_source_jump.py`, `ClusterTimeTest`.
