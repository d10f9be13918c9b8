# The delay before a drain

## Problem

A drain failed the health checks and refused logins at the same instant. It also closed PgBouncer's sessions, so PgBouncer logged in again at
once, HAProxy had not yet checked, and the login reached the same node. After one refusal, PgBouncer opens no session for `server_login_retry`.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Does SIGTERM wait too? | Yes. A rolling restart is the commonest drain, and systemd and container runtimes send only the signal. A node that is already drained does not wait again | Only `node drain`: every restart script would need two commands, and those that lack one meet the same race |
| The default | 3 s, which covers checks every 2 s, HAProxy's default | 0: the outage would remain for everyone who has not read the page |
| Nodes without a load balancer | No delay until `/ready` or `/balancer` has once answered 200. Drivers with host lists need none, and `dev down` stays fast | A window of recent checks: it needs a second duration, and saves 3 s only after a manual request |
| A node that stops being synced, diverges or finds damage | The delay ends: it refuses logins anyway, or must answer nothing more | |
| Further causes of a drain | `DrainController` keeps a set of triggers, and serves when it is empty, so that one cause's end cannot undo another's drain | A flag |

[A slow node](slow-nodes.md) shares the health checks and the delay, but is no trigger: it closes gradually, spares some sessions, and never waits for them to end.

## Results

Three nodes behind HAProxy 2.6 (`inter 500ms`) and PgBouncer 1.18 with its default `server_login_retry`. Six clients ran 20 ms queries for 40 s, while each
node in turn was drained and restarted. One run each, at a load average above 100 on 32 cores.

| | Longest time without an answer | Errors |
|---|---|---|
| `node drain`, before | 7.59 s | 158 |
| `node drain`, with the delay | 0.05 s | 7 |
| SIGTERM alone, before | 0.05 s | 7 |
| SIGTERM alone, with the delay | 0.05 s | 8 |

SIGTERM closes the listener, and HAProxy then tries another node, so it needs the delay only for a login that is under way; an earlier
trial met that once, for 10 s. The remaining errors, about one for each busy session, are presumably queries that PgBouncer sent as the session closed.
A server cannot close a busy session without that race.

## HAProxy's checks

Without `timeout check`, `inter` is also a check's timeout, so `inter 500ms fall 4` took 3.8 s for a paused node, not 2 s.
`fastinter 50ms` gives 2.5 s, but by arithmetic also closes every connection after 150 ms of 503. `inter 250ms` took 1.83, 1.96 and 1.96 s, and tolerates 750 ms of 503.
