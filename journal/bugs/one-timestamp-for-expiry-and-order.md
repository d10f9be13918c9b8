# Two clock faults that the log's single timestamp cannot survive

**Found by.** Independent testing of row expiry and clocks (a model). A wait of the followers has fixed the first, and [the expiry clock](../expiry-clock.md) the second.

An entry has one timestamp. It must not be late, or `restore --time` includes later commits. It must not be early, or rows expire before their time. And it must not decrease.

## A short jump of the sequencer's clock source

Take two runs that are equal until the sequencer reads its clocks, 0.4 s after the previous reading and before any further heartbeat. In one its process was paused, and in the other its clock source has jumped. A client's commit waits in both. The sequencer's inputs are the same, so it gives that commit the same timestamp: the later time expires rows early in the second run, and the earlier one misdates the commit in the first.

Waiting for a round trip after each gap does not end that. A jump can be as short as the usual interval between two readings, so only a wait before every batch excludes all jumps, and that adds a round trip to each commit. A wait after longer gaps would lower the bound, at the price of a round trip after each delay in scheduling.

**An attempt, undone.** The timestamp was limited to the highest time that a peer had reported, without extrapolation. The test below then passed. But with correct clocks on slow links, timestamps were 119 ms late, so rows outlive their `ttl` by as much on every such cluster. Two tests of `restore --time` got a refusal instead of a restore. A separate record of the estimate would repair those, but not the late expiry.

**The fix.** The argument above covers only the sequencer. Its batch is not stable until another node has written it, and that node's clocks have not jumped. So a node delays the write of a batch whose expiry clock is ahead of every clock that it knows, with the sequencer's counted as it was a second earlier (`ExpiryWait`). With correct clocks a batch arrives after its time, and costs one comparison. After a jump, commits wait for as long as the jump.

The first version compared with the follower's median. With clocks up to 400 ms apart, 5 of 100 seeds of the simulator's `slow-parts` then had commits of 63 to 133 ms, because a slow node was in one median and missing from the other.
Comparing with the fastest follower left two seeds, in which the sequencer heard only two clocks, and its own was the fastest of all.

A lead of 5 ms is tolerated, because the estimates depend on the delays of heartbeats. Some tolerance must remain: a sequencer that is ahead by less than a batch's transit looks like a faster link. A lead above the expiry clock's headroom does not wait, since only clocks that went back cause it.

**Rejected on paper.** Stopping the expiry clock for a round trip after each gap between two readings: a linearizable read would see expired rows after every delay in scheduling. Delaying the apply instead of the write: the sequencer would still apply by its own clock.

**Test.** `test_short_jump_of_the_sequencer_expires_no_row_early` measured a row that expired 0.38 s early before the fix. `ExpiryWaitTest`.

## Most clocks were ahead

Two attempts were built, and undone. In both, two of three clocks were a year ahead and then corrected. The lead was detected as for `restore --time`.

| Attempt | Result |
|---|---|
| The sequencer moves the timestamp back to the clocks, and the applier follows | The test below passed. But a row with a `ttl` of a day, which had expired, came back. And when all clocks were instead set a day *back* for 3 s, a row with a `ttl` of an hour, written meanwhile, expired at their correction. Today it stays |
| The sequencer advances the timestamp by its monotonic clock while it is ahead | A `ttl` of 2 s took 2.07 s again. But the lead never ends: an insert with a `ttl_column` still got 55000, and a row that was due in 365 days and 21 s expired after 20.3 s |

A record that keeps expired rows expired would repair only the first of these failures. The nodes cannot tell a correction from a wrong step back, since they read the same clocks in both. After either, a `ttl_column` needs a clock that has stepped back, or it rejects current rows. A plain `ttl` needs one that has not, or the next step forward expires its rows early. So no single expiry clock serves both kinds of table.

**Test.** `test_brief_clock_error_deletes_no_row_and_needs_no_operator`.
