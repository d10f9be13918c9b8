# Lag as time

## Problem

A node left `synced` when it was 400,000 entries behind, or had applied nothing for 4 s. Neither
catches a node that is merely slow. With 50 kB rows written at three times the bandwidth of its link,
a node kept applying, stayed a few hundred entries behind, and served default reads that were 17 s
old. A second hole came from reading the code: only the protocol thread changed the state, so after a
pause of any length, a client's thread could run first and read from before the pause.

## Options

| Measure | Result |
|---|---|
| A lower entry limit, or a limit in bytes | Any count is seconds at one load and milliseconds at another |
| The wall clock minus the last applied timestamp | A wrong clock would take a healthy node out of service, and an idle log advances only once a second |
| Monotonic time since the oldest unapplied entry was first known to be stable | A node that hears nothing for 2.4 s and then learns what it missed starts again from zero, so its reads can be 4.4 s old |
| **Monotonic time since the node last had every stable entry while it heard from a quorum** | Chosen. It equals the previous measure on a working link, and includes the silence on a broken one |

`LagMeter` keeps a history of (stable sequence number, time). The same history converts the applied
sequence number in any peer's heartbeat into that peer's lag. The sequencer's flow control therefore
needed no new message field, and works with nodes of the previous release.

`Replica::get_state()` compares a deadline with the clock, which closes the hole after a pause.

A node that is cut off while it lacks entries reaches the lag limit half a second before it counts as
`non_primary`. Passing through `catching_up` would have ended `quorate.allow_stale_reads` for the
whole partition, so it becomes `non_primary` at once.

## Bound and test

Reads can be older than 2 s by the age of the last heartbeat, and of the sequencer's knowledge of its
quorum, at most 0.5 s each. The simulator checks every 100 ms that each synced node, paused ones
included, has every commit that was acknowledged 3 s earlier. Two planted bugs, no lag limit and no
deadline, must each fail that check.

Wrong guess: that a node with a quorum knows what is stable. Seed 7966 of `mixed` refuted that. A
follower saw its own and the sequencer's acknowledgement, answered its client, and was cut off before
its acknowledgement arrived. The sequencer kept its quorum through a third node that was far behind,
so it could not learn that the entry was stable, and served reads without it for as long as that node
was catching up. The history now holds the highest entry that *may* be stable, counting each
unreachable node as having acknowledged everything. With all nodes reachable, nothing changes.
