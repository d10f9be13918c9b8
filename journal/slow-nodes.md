# A slow node sends its clients away

## Problem

At full size, two hosts lost half of their processor time for minutes. They stayed `synced`, their clients queued for 10 s, and 1.3% of all writes
timed out, while their neighbours had three idle cores. With two of five local nodes paused for 60% of the time, the p99 was 243 ms, against 47 with both dead.

Closing a session is an error that an application sees. So a wrong degradation costs more than a missed one, and most rules below prevent one.

## When a node is slow

`server/degradation_policy.cc` is a pure function of one sample per node and second.

| Question | Choice | Rejected |
|---|---|---|
| Which wait | The 95th percentile of the [wait for a SQL thread](request-wait.md), or of a commit's `apply` stage. One node's 5% are the cluster's slowest 1% | The whole wait: a report or a lock raises it, and follows its client. The `ordering` stage: a remote site would always be slow. The mean: it hides a pause of 100 ms each second |
| Slow, or only busy | Not slow if a SQL thread computed for 75% of the time. The slow hosts' threads ran for under half of it | The waits alone: `pgbench` on the first host of a list would be closed, and then overload each node in turn |
| Idle peers | A peer proves that it is faster with half as many requests, or with a timer that is a quarter as late | Any short wait: on a shared, loaded machine the scheduler favours the idle nodes. The timer alone: it misses a host where other programs take the processors, for the same reason |
| Who decides | Each node, if peers with room are by themselves a majority. So only a minority degrades, and a node that hears a minority never does | A decision in the log: it needs an entry type, and gives the role to a sequencer that may be the slow node |
| For how long | 4 of 6 samples. One long pause is one sample | Consecutive samples: they miss intermittent pauses |
| Recovery without clients | The lateness of a 25 ms timer, with the ticks that a pause has suppressed. 15 healthy seconds, doubled by each relapse | Keeping some clients as a probe: their requests would be the tail |
| The return | A limited rate of logins for 10 s, while the health checks still fail | Refusing a share behind a passing check: one refusal stops PgBouncer |
| The exchange | One direct message a second, from cluster version 6 on | The heartbeat: the logins below need a message anyway |

Nodes decide on reports that are up to a second old, so too many can degrade at once. They then find no faster majority, serve again after four samples, and wait before another attempt.
`DegradationClusterTest` checks that bound on 300 random histories of 1 to 7 nodes.

## Which clients have another node

The first design admitted any address that returned soon after a refusal. A pool with a host list does exactly that with its second connection, so no pool would have moved.
And a pool without one would have lost all its sessions in the 15 s in which PgBouncer opens none.

The node cannot tell the two apart, but its peers can. While one is degraded, they send it a hash of each login's address, role, database and program every 25 ms (`pgwire/client_shedder.cc`).

- A client loses one session a second until a peer reports its login, and none while a refusal is unanswered. After a report, the node's whole rate applies.
- Each reported login answers the oldest refusal. One that is still unanswered after 1 s admits the next login, and that session is never closed.
- A login that arrives within that second waits for the report, so an immediate retry succeeds.
- Only the leading letters of `application_name` count. A name with a process ID would never be seen to return.

A session is closed when its next request arrives, not while it is idle. The error is then the answer to a request that certainly did not run, and an idle session costs nothing.
psycopg 3.1.7 reports that error without its SQLSTATE, because it reads the end of the stream first.

## The benchmark's clients

They opened 12 connections at a time for each node, which by arithmetic moves 2,040 clients in 25 s. Real clients are independent, so it is now 128.
The pool's polling of a refusing node would also have looked like a client without another node. A refused login now continues down a host list.

## Logins

Without TLS, a login costs the server 0.30 to 0.35 ms (4,800 logins, two runs, a load average of 70): 0.17 to 0.21 on a SQL thread, 0.03 to accept, and 0.10 to 0.11 for its two barriers, which concurrent logins share.
System calls are 61% of that, and no function of ours has 2% by itself. So the rest of a login's millisecond is the TLS handshake, and nothing else was worth changing.

Both [barriers](unlogged-barriers.md#logins) stay. They delay a login, but do not limit the rate of independent clients. Without the first, a lagging node refuses a new password; without the second, it accepts a revoked one.

## Results

Release build of c597653b, with OpenSSL's handshake, on a quiet 32-core machine: 60,000 writes a second and 10,200 clients. `slow_hosts.py` paused the sequencer and east-2 for 60% of the time.
The figures are the p99 of all writes, in ms, from 10 to 30 s after the fault began; three alternating runs. Every run had one handover, no failed write, and a passing data check.

| | | | |
|---|---|---|---|
| `shed_clients = false` | 319 | 243 | 410 |
| The default | 42 | 41 | **506** |
| Both nodes dead | 38 | 38 | 37 |

The slow nodes degraded after 3.6 to 4.3 s, and no other node did. With west-1 alone paused for 15% of the time, it degraded after 3.5 s and the p99 was 19 ms (one run, without a control).

**The third run misses the target of 1.5 times the dead nodes' p99.** Its first two measured seconds had 2,114 and 782 ms, and the others 39 to 55. So the move had not ended, and waits were far longer than on the slow nodes.
The likely cause is that sessions were closed faster than they were replaced: each refusal needs a TLS handshake on the paused node. That was not traced, because the only other machine had a load average above 100.
Since then, at most a quarter of the sessions may be closed and not yet replaced, and a [cheaper handshake](client-tls.md) was tried and reverted.
At a load average of 134, with 8,000 writes a second, one node's 2,040 clients took 11 s to move. Refusals ran at about 180 a second, and the closes stayed 350 to 650 ahead of them.
The other nodes' clients waited too, so the logins may also starve the benchmark's own threads, which share its processors.

**The limit has not removed that tail.** Of [three later runs](../docs/performance.md#slow-nodes) with a new profile, one had 2,785 and 877 ms in its first two measured seconds. Its host withheld 1.7 processors. The other two had no second above 48 ms.

A refusal before the handshake would be cheap, but the client's role is not known then.

`outages.py reconnects` ran once on the same build. All 10,200 further clients had committed after 3.2, 3.3 and 3.3 s, without a timeout. The established clients' median second had a p99 of 68, 89 and 48 ms
meanwhile, against 26, 33 and 28 before. **That misses the target of 1.5 times.**

## A host that withholds a third of its time

On separate machines at full size, one host withheld 2.9 of 8 cores for minutes, and its node did not degrade. Its clients' p99 was 80 to 110 ms, against 40 on its neighbour. But the 95th percentiles of its waits for a SQL thread and for the
apply thread were only 7 ms, against 0.4 to 2.3 elsewhere. A request waits for a processor about six times, and a hypervisor takes it away in short pieces, unlike the pauses of `slow_hosts.py`. A 25 ms timer was 1.5 to 6.9 ms late there, and 0.2 to 1.0 elsewhere.

So 5 ms are now enough, if a node of the same site has room and a timer that is a quarter as late. The timer keeps a node's own clients from being the cause. The site matters because a move to another one costs more than such a host does.
The host had recovered before the next run, in which, with 0.2 to 0.4 cores withheld, the rule degraded no node. On other machines it did degrade a starved one, [without a gain](where-the-time-goes.md#a-slow-hosts-clients-overload-its-neighbour-fd61e30e).

## Independent testing

A model found that all clients on their node's own host shared one key. With an application beside each node, the healthy hosts' logins passed for the move of the slow host's, which was then refused for as long as the degradation lasted.

The data check of `quorate-bench` was refused by a degraded node for as long as it tried. Its pools replace their moved connections every minute, under the same key, and those logins on the peers answered the check's refusals.
The node cannot tell such connections apart, so the check now has a name of its own.

## All or nothing moves the load back and forth

At full size on noisy hosts, central-2 degraded and central-1 received all of its clients. With 4,080 sessions it waited 88 ms at a utilization of 61%, although its timer was punctual. So it degraded too, and sent all of them back to central-2,
which had just recovered and did the same 11 s later. East did likewise, and single seconds reached a p99 of 1 to 10 s.

So a node whose load exceeds the mean by a quarter first *rebalances*: it closes only its excess, and stops once it is fast. A late timer still leads straight to the degradation.

| Option | Verdict |
|---|---|
| **Episodes of at most 10 s, without a lasting limit** | Kept. Pools bring the clients back as they renew connections, and the next episode starts at a wait of 10 ms |
| A lasting limit on the sessions | Not built. It refuses logins while the health checks pass, which stops PgBouncer. Or it fails them indefinitely, and a balancer with only this site's two nodes then has no server |
| Going straight to the mean | Not built. A reroute from another site pays four round trips, and 15% of the clients would be there. Their reroutes alone are 0.75% of the writes |

West, which has no neighbor, stayed degraded for long periods after stalls of its disk, and its clients had a p99 of about 180 ms in other sites. One possible cause, found by reading: its recovery demanded a timer as punctual as the others',
although that rule only degrades a node beside a better one of its site. It now holds back only such a node.

## A lag ended the degradation for eight minutes

In [the hour's run](where-the-time-goes.md#an-hour-on-starved-hosts), degraded west-1 lagged for 4 s. The policy took that for a reason to serve again, and imposed the wait that follows when the peers have not coped. After several relapses that was 480 s.
Its clients returned, its host withheld up to 4.7 cores, and 2.6 million of their writes timed out. The failures ended 496 s after the lag; that time and the code are the evidence. A lag now prolongs a degradation, and that wait is at most 60 s.

## Slow disks and links

Neither raised the wait for a thread. Two more waits now count:

- **One disk read's,** unlike a request's total, does not depend on the query. It counts only if a peer reads half as often, since a report can fill the disk's queue wherever it runs. Without clients there are no reads, so the log's syncs decide the recovery.
  On a host whose reads took 0.9 s at the 95th percentile, the node degraded, and its clients' p99 fell from 5 s to about 60 ms.
- **The round trip to a majority,** beyond that of a node of the same site and beyond its own lowest. Without the first condition, clients would cross the same slow link. Without the second, a distant node in a cluster without site names would never serve.

## Independent testing of the rebalancing

| Find | Fix |
|---|---|
| Three of five nodes rebalanced at once, so a proxy with a majority had no server for 2 to 3.5 s | A majority must stay ready. So three surviving nodes of five cannot rebalance |
| With only the slow node and its overloaded neighbor in their list, 45 of 80 sessions went back to the slow node. The neighbor took their admission there for a move | A closing node reports no login |
| One query that did not yield for 100 ms degraded a healthy node at a utilization of 25% | The timer also samples the threads' processor time, and such a computation explains the wait |
| After its other node had failed, a client had every second login refused | A login on a peer is forgotten after 5 s |

## Not covered

A client whose address differs from node to node, as behind address translation between the sites, is never seen to move, so it stays.
