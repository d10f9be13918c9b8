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

## At the peak

`outages.py reconnects` adds 10,200 logins to 60,000 writes a second. On an idle 32-core machine they took 10.2 / 9.8 / 6.8 s, and the established
clients' median second had a p99 of 120 / 120 / 132 ms, against 31 and 26 ms before the last two storms. The seconds before the first were already disturbed.

I suspected the logins' work on the SQL loops. In a profile on a busy machine those loops ran 40% of the time, and a node's TLS threads used 0.4 cores together.
The scheduler's statistics showed the wait: the load's own threads were runnable, but not running, for 17 to 54% of the time. The storm's 24 Python processes share
their processors, and a niceness of 10 does not make them yield at once. With those processes under `SCHED_IDLE`, a storm did not end within 60 s in the only run, so that change was undone.

## The server's part

The storm now has a quarter of the servers' processors to itself. These runs had a third of the scale, on 14 processors of a busy machine: one loop per node, 20,000 writes a second and 3,400 logins.
The p99 still rose, so the server has a part in it. A trace of context switches showed no blocking call on a loop. It was preempted for 30 to 35% of the time, for up to 20 ms, while the TLS threads added 1.1 processors
to the seven that the servers had. A login costs a TLS thread about 0.45 ms.

A handshake step resumes on its loop as late as any request would. So that delay now postpones new logins, by at most four times the step's processor time. A loop that keeps up is not slowed, and a late one
still gets a quarter of a processor for handshakes. A fixed quarter would slow every storm, most of all with large RSA keys.

| The median second's p99 before and during each storm, ms | Without the pause | With it |
|---|---|---|
| Separate runs | 45, 98; 105, 86; 38, 138; 47, 188; 41, 70; 42, 121 | 69, 81; 44, 72; 42, 68 |
| Alternating in one run | 46, 98; 35, 89; 36, 52 | 34, 61; 38, 44; 44, 183 |
| Seconds until all had committed | 1.7 to 3.1 | 1.4 to 2.0, and once 6.9 |

The median ratio fell from 2.2 to 1.6, but the ranges overlap. With 6,000 logins it was 3.1, 2.3 and 2.5. **The target of 1.5 is not shown.**

The only run at full scale on an idle machine failed: its first storm did not end within 60 s. A storm process had 1,700 clients, and needs about as long as their timeout to serve them all once. With 2,000 per process
the server without the pause failed likewise. Each process now has at most 512 logins in progress, and 6,000 then took 2.9 to 3.0 s. That is a milder storm than 10,200 machines would make, and it has not been run at full scale.
