# An expiry clock that a wrong time server cannot advance

## Problem

Rows expired by the log's timestamp, which is the highest lower median that the wall clocks have shown.
Independent testing (a model) set most running clocks two days ahead for 3 s. None of 10,000 rows with a
`ttl` of one day remained, and inserts got 55000 for two days. One site's time server was enough while
another site was down.

[Two earlier attempts](bugs/one-timestamp-for-expiry-and-order.md) tried to undo the step afterwards, and
failed because expired rows must not return. This design does not take the step.

## Design

The log has a second time. The timestamp still follows the wall clocks at once, because `restore --time`
needs that. The expiry clock is the lowest of the timestamp, the present lower median, and a quorum's limits.

- **Each node keeps a limit** (`ExpiryLimit`), a token bucket on its own monotonic clock. It rises at 1.1
  times that clock, is cut to 0.5 s above the median, and is sent in every heartbeat. The sequencer
  (`ExpiryClock`) takes the highest value that a quorum reaches. So the limits outlast a failover and a loss of the
  quorum, and one clock that jumps is outvoted.
- **A new process has no limit** until it has applied a reading that followed its admission. While the
  nodes with limits are no quorum, the others count as five minutes above the last measured time, and
  the highest remaining limit caps that.
- **Only the difference is stored,** in batches and in the storage's state, and only while it is not zero.
  A cluster with correct clocks writes the same bytes as before, so nothing changes below cluster version 6.
- **An operator's skip** is a marker that raises the limit for one advance. The median still bounds it.

The sequencer evaluates the limits once per flush. No code runs per write or per row. In one profile of `evening-sort`
at about 4,000 writes a second, on a busy machine, the new functions had 0.1% of the sequencer's 6,974 samples.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Limit the timestamp itself | After an outage, `restore --time` and the change feed would misdate commits for ten times its length |
| The sequencer measures the peers' monotonic clocks from their send times | It needs no new field, but a restarted sequencer has no earlier readings. Each of its restarts would count as a full one |
| Cap each limit at the last logged expiry clock plus the headroom | The loop through commit, apply and heartbeat then bounds the rate: a delay above the headroom slows expiry with correct clocks |
| Let a limit keep rising while the clocks are behind | Expiry would recover at once after their correction. But a lead that an earlier error had left would stay available to the next one |
| No headroom | It would also stop [a short jump of the sequencer](bugs/one-timestamp-for-expiry-and-order.md). But each late heartbeat would let a linearizable read see an expired row |
| The lag in a barrier entry, as for disagreeing clocks | A staged commit must be alone in its batch, so the value would have to outlast its batch, and a view could inherit it |
| The operator's target in a stored key | A time in the future would remain a permission, also in backups |

## What was not obvious

- **A view can have the timestamp of a truncated batch,** because the log's index keeps the maximum. With
  wrong clocks that is two days ahead, without a lag. So a view never advances the expiry clock.
- **A timestamp that is ahead satisfied every barrier** of a linearizable read. The barrier now compares
  the expiry clock, and takes a log entry while there is a lag. That costs such reads a commit for as long as
  the timestamp leads.
- **A process that waited for the clock to change** before it took a limit could wait for ever: after a long outage the
  clock stands at five minutes until a quorum has limits. It now takes one after 5 s.
- **The simulator found three ways to fall behind with correct clocks,** by 1 to 4 s in 6 of 1,500 seeds at first. A
  first reading could be applied seconds after it was ordered, for which 2 s of initial headroom were too
  little; it is now 30 s, which correct clocks cut at the next tick. A lag of milliseconds denied that
  headroom. And after a pause of the sequencer, an outdated heartbeat counted as a limit.
- **My first formats for the lag,** a new batch version and a further field of the storage's state, made release 0.5.0
  quarantine the files as damaged when it was started on them by mistake. The sign of the timestamp now marks a
  lag, which is stored where that release sees payload, so it gets as far as refusing the cluster version.
  That showed a wider fault: it quarantined every flushed storage of version 6. The `identity` file now stops it first.
- **Two of my checks were wrong.** A single entry may lag, if it is ordered while the nodes that answer lack the
  weight, so the simulator checks the lag at the end of a run. And the limits also gain a tenth during an
  outage that precedes the error.

## Independent testing

A model found two more ways to lose rows.

- **Rows that were written while the clocks were behind** counted from the stopped expiry clock, which later made up for that time.
  With a `ttl` of 30 s they lived 27 s, 2.3 s after a skip, and 0.5 s after a restart. Their life now counts from that clock plus the
  time for which it has stood still. After a lead that is the wrong guess, and lengthens lives by the lead. No node can tell the two
  cases apart, nor a step back that the clocks outlast, or that falls into a lag, from a correction.
- **Three statements escaped 55000 while the expiry clock was ahead.** The check trusted the writer's clock, and an online change's
  statement time, which follows the expiry clock. It now uses only the lower median; my first fix took the upper one, which between two clocks is the fast one. A shorter `ttl` reads no row, so it is refused
  during any lead of over 1 s.

It also showed that one writer's fast clock lengthens its rows' lives, as in earlier releases. That is documented, and no fix was tried.

## Rows that are written while the clocks are behind

A writer that had restarted, or caught up, saw the expiry clock stop too late. Heartbeats now carry that clock plus the time for which it
has stood still, and a node that sees it stopped keeps the highest value, so a rolling restart loses nothing. A median was rejected: two
restarted nodes of three would outvote the one that knows, and too high a value only lengthens lives.

Three cases remain. In each, two executions give every node the same disk, clocks and messages, and need different deadlines. D is the
clocks' error, and a row is written at the point "write".

| Case | The row must stay until D after the clocks show its deadline | It must be gone when they show it |
|---|---|---|
| Full restart | All nodes are down for D, and their clocks are set back by D meanwhile; write; the clocks are corrected | The restart takes no time, and the clocks are right; write; they go D ahead |
| Expiry had lagged | An outage of D leaves a lag; the clocks go D back; write; they are corrected | A restart with clocks that are D ahead; they are corrected; write; they go D ahead again |
| The clocks reached the expiry clock again | They go D back, and stay there for longer than D; write; they are corrected | They had been D ahead since `init`, and are corrected; write; they go D ahead again |

The last step can come at any time after the write, or never, so the write must give the deadline of the right column. After that step the expiry clock must
catch up in the left column, or every later row outlives its `ttl` by D for ever. Catching up at 1.1 times the rate costs such a row an eleventh of its life at most, unless a restart or an operator skips ahead.
A second clock for rows without a `ttl_column`, which never catches up, would avoid even that, but would not count outages. It was not built.

The failing test restarts after the clocks went back. A record on disk could pass it, but not the first row of the table.

## Costs

- After an outage of a day, expiry needs ten days to catch up, unless an operator skips ahead. The same
  holds after the clocks were behind for a day.
- Each full restart with wrong clocks expires five more minutes of rows.
- What the expiry clock has gained is never returned. Expiry stands still for that long after the correction.
- A new cluster has no earlier time, so it accepts the clocks at `init`.

## Checks

The simulator's scenarios `wrong-time-server` and `wrong-time-server-restarts` find six planted bugs: no limit,
the sequencer's own limit, a failover that counts as a restart, no bound on a restart, a view that
advances the clock, and limits that stand still in an outage. `tests/cluster/expiry/test_expiry_clock.py`
runs the programs with shifted clocks, also beside release 0.5.0.
