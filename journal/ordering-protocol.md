# The ordering protocol

## Problem

Every commit needs one global position and a synced copy on a quorum, at 60,000 per second, across
links of 12, 20 and 30 ms, and no single slow node may stop it. Classic virtual synchrony, as in
Galera's EVS, delivers a message once *every* member has it in memory. That sets the latency by the
slowest link, freezes commits until a silent member is expelled, and is not durable.

## Options, by arithmetic

Commit latency in ms with the best sequencer site, before any sync. These are computed, not measured.

| Design | east | central | west | One silent node |
|---|---|---|---|---|
| Deliver when all members have it | 31 | 20 | 31 | stops commits |
| Sequencer collects acknowledgements, then announces | 24 | 12 | 32 | no effect |
| Sequencer in central, acknowledgements to every member | 12 | 12 | 20 | no effect |
| The same with the sequencer in east | 12 | 12 | 31 | no effect |
| Rotating or leaderless order | up to 30 | up to 20 | up to 30 | stalls its slots |

We built the third. Its price is n² acknowledgements, which are cumulative and sent once per sync.
The fourth row is why the sequencer moves to the node with the lowest sum of round trips.

## Decisions

**The batch is the unit of the log.** The sequencer encodes a batch once, and followers store those
bytes. Truncation, acknowledgement and apply all fall on batch boundaries, so `group` never sees an
entry, and a donor sends log bytes undecoded.

**Three messages, all of them state.** The first sketch had requests and replies for pre-vote,
promise, log matching and handover, each with its own retry timer. All of them became fields of the
heartbeat, which is sent at once when such a field changes. Loss, duplication and reordering then need
no code. The cost is up to one heartbeat interval (25 ms) when an election packet is lost.

**The coordinator is the node with the highest log.** A separate coordinator that appoints the highest
node saves a timeout when the wrong node starts. But it would count promises against its own, possibly
stale, configuration and incarnations. Heartbeats already show every position, so the highest node can
go first, and voters refuse a lower one. The winner then provably holds every stable view entry.

**Rejections are log entries.** The plan was a log of commits only, with verdicts sent directly. That
needs a reliable verdict channel, a verdict cache for resent submissions, and a rule that holds a
loser's 40001 until the winner is stable. As a small entry behind its winner, a rejection gets all
three for nothing. It costs about 40 bytes per conflict, and sequence numbers count them.

**A new sequencer does not rebuild the conflict index.** It starts an empty index at its opening entry.
Every write-set in flight is then too old, and its origin revalidates it against stored row versions,
a path that long transactions need anyway. Origins cannot resubmit before they apply the opening entry,
so this adds reads but no round trip.

**Apply waits for the local sync.** A stable entry could be applied before it is on the local disk,
which would hide a slow disk from that node's clients. With five nodes in three sites the local
acknowledgement is part of the fastest quorum anyway, and waiting keeps the storage from ever being
ahead of the log except after a snapshot.

**The only node of a cluster waits 15 s for its disk, not 0.7 s.** The stall timeout exists so that a
working quorum can replace a sequencer. With one node it only turned a slow commit into an unknown outcome
after 2.7 s, which an ordinary write-back burst can cause. No timeout at all was rejected: a client of a
dead disk would wait forever, and `/ready` would keep reporting success.
