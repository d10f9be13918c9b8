# Two clock faults that the log's single timestamp cannot survive

**Found by.** Independent testing of row expiry and clocks (a model). Both are open.

An entry has one timestamp. It must not be late, or `restore --time` includes later commits. It must not be early, or rows expire before their time. And it must not decrease.

## A short jump of the sequencer's clock source

Take two runs that are equal until the sequencer reads its clocks, 0.4 s after the previous reading and before any further heartbeat. In one its process was paused, and in the other its clock source has jumped. A client's commit waits in both. The sequencer's inputs are the same, so it gives that commit the same timestamp: the later time expires rows early in the second run, and the earlier one misdates the commit in the first.

Waiting for a round trip after each gap does not end that. A jump can be as short as the usual interval between two readings, so only a wait before every batch excludes all jumps, and that adds a round trip to each commit. A wait after longer gaps would lower the bound, at the price of a round trip after each delay in scheduling.

**An attempt, undone.** The timestamp was limited to the highest time that a peer had reported, without extrapolation. The test below then passed. But with correct clocks on slow links, timestamps were 119 ms late, so rows outlive their `ttl` by as much on every such cluster. Two tests of `restore --time` got a refusal instead of a restore. A separate record of the estimate would repair those, but not the late expiry.

**Test.** `test_short_jump_of_the_sequencer_expires_no_row_early` measured a row that expired 0.38 s early.

## Most clocks were ahead

| Option | Result |
|---|---|
| Move the timestamp back | Merges have dropped some expired rows and index entries, and the others would return alone |
| Let it advance from where it is | A `ttl` works again. But the lead never ends, so tables with a `ttl_column` get 55000 for ever, and their rows that are due after the wrong time expire early by the whole lead |

**Test.** `test_expiry_resumes_after_clocks_are_corrected`.

## What a fix needs

An expiry clock in each entry, apart from its timestamp. For the first fault, it would follow only times that peers have reported, without extrapolation. For the second, it would step back at an entry that also records, as a change of `ttl` does, that earlier rows which had expired stay so. That changes the format of batches and of the storage's state, and every comparison with a deadline in reads, merges and certification.
