# Logins under overload

## Problem

After a site's loss, none of 10,000 TLS clients with a connect timeout of 2 or 5 s logged in again within
45 s. Every handshake step waited in one FIFO, so a login's second step came after the first steps of all later
arrivals. Once that wait passed the timeout, the thread computed only for clients that had left.

## Options

The test caps the TLS thread at about 23 logins a second, by delaying each of its sends by 20 ms. 400 clients
with a timeout of 2 s reconnect without pause. The figures are logins in 10 s, on a machine with a load of 30 to 45.

| Queue | 400 clients | 10 clients |
|---|---|---|
| One FIFO (0.3.0) | 0 / 0 / 0 | |
| Started logins first, closed sockets skipped, at most 16 steps on the TLS thread; new logins oldest first | 1 / 0 / 0 | |
| The same, newest first once one has waited 100 ms | 47 / 80 / 40 | |
| At most 10 ms of work on the TLS thread; oldest first | 0 / 30 / 25 | |
| The same, newest first | 226 / 233 / 231 | 232 / 232 / 232, with 17 timeouts each |
| **The same, oldest first among those younger than half of the observed timeout** | 223 / 237 / 226 | 234 / 234 / 233, no timeout |

- Priority, a bound and skipping closed sockets look sufficient, and are not. Under lasting overload the
  oldest live client is always about to leave, and it leaves during its handshake.
- A bound of 16 steps passed the regression test, at a fifth of the capacity. Each started login waited behind
  them three or four times. Only measuring the rate showed that.
- Newest first starves some clients whenever the thread is busy, even if all could be served in time. So the
  queue departs from arrival order only for 10 s after a client has left during its login, and takes that
  client's wait as the timeout.

## The cost of a handshake

3,360 clients log in to one TLS thread at once; single runs.

| Server | No timeout | Timeout of 2 s |
|---|---|---|
| 0.3.0 | 13.2 s | 1 client in 53 s |
| A first version of the queue, with P-384 | 12.6 s | 12.4 s |
| That queue, with X25519 | 2.2 s | 2.6 s |
| The final queue, with X25519 | 1.6 s | 1.5 s |

This machine's OpenSSL configuration prefers P-384. Merely preferring X25519 would change nothing, because
OpenSSL 3.0 accepts any permitted group for which the client has sent a key. So the SQL port permits only
X25519 and P-256, and such a client pays one more round trip.

## The other queues

Every other queue was read for work that is done for a requester who has gone.

| Queue | Finding |
|---|---|
| Administrative calls | **Fixed.** A connection was not watched during its call, so 64 clients that timed out took all slots, and a queued password reset still ran. Both now end with the connection |
| A donor's log reads | **Fixed.** Behind a slow disk, every repeated fetch added a read. Only a joiner's latest three now run |
| Chunks of snapshots and backups | They wait in the transfer budget, which drops those of a restarted joiner or a closed connection |
| Statements, with their waits for locks and admission | Cancelled one second after the disconnect |
| Replays on the sequencer | Bounded, and declined after their deadline |
| Submissions on the sequencer | Bounded per origin, and their outcome is unknown to a client that has left |
| HTTP | No queue; the oldest of 256 connections is closed |
