# The benchmark client

Problem: measure a p99 at up to 200,000 transactions per second from the machine that runs the servers, and never report a run whose data is wrong.

## Decisions

These were made by reasoning; only the figures under Measurements were measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A scan in one round trip whose resend changes nothing | `INSERT` and `UPDATE` pipelined in one implicit transaction; the resend fails with 23505 | A data-modifying CTE with `ON CONFLICT` is one statement, but MariaDB has no equivalent, so the peers would do different work. |
| Finding expired events without a second index | A sweep over ranges of parcels, sized to delete about 100 rows | An index on the time adds a write to every scan. Deleting keys that the client remembers is cheaper than any real retention job. |
| Waiting for replies | Poll every 200 us | Blocking makes each server reply wake a client thread, which costs the server tens of microseconds on these machines. The delay counts against the result. |
| Connecting | Threads of their own, per node | SCRAM takes milliseconds of CPU. In the event loop, 2,040 reconnections would appear as server latency. |
| A node that refuses writes | Keep its connections and avoid it for 100 ms | Reconnecting on each flap of a link would measure SCRAM. |
| An unknown outcome | Resend what has a unique key; count an increment as failed, and let the check accept either value | Retrying an increment hides the failure and makes the totals uncheckable. |

## Wrong guesses

- The check first assumed that a resent scan commits at most once. That holds only while its event exists: after an outage longer than the retention, the sweep may have removed it. Such a scan now widens the permitted count by one.
- A test of rolling restarts first required no failure at all. A request can cross the closing of its idle connection, and the client cannot know that it was not executed. The test now requires what a drain does promise: no 08007 and no timeout.

## Measurements

One run each, on a 32-core virtual machine shared with compilers.

| Server | Rate | Connections | Client CPU per write |
|---|---|---|---|
| PostgreSQL 15 | 5,000/s | 100 | 88 us |
| Quorate, five nodes | 8,000/s | 1,000 | 61 us |
| Quorate, five nodes | 25,000/s | 10,200 | 37 us |

The cost per write falls with the rate, probably because each poll finds more work. A write needs 1.26 round trips on average, reads included, and libpq makes two system calls for each.
