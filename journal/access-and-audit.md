# Client access, the audit trail and statistics

An evaluation as an operator found that `admin` could log in from wherever a scanner could, that
`DROP TABLE` left no trace, and that finding a blocker meant bypassing the load balancer.

## Certificates

- The role arrives after the TLS handshake, and the method depends on it. So the handshake accepts
  any certificate, and the login reads OpenSSL's verdict. Without a certificate rule, none is requested.
- OpenSSL's own revocation check verifies the list's signature for every chain, and refuses every
  client once the list has expired. We verify the list when it is loaded, and look serial numbers up.
  The same look-up ends open sessions on a reload; a stolen scanner is probably still connected.
- Clients have their own authority. With the cluster's, only the subject would keep them from the peer port.

## Two passwords

SCRAM sends one salt before the client shows which password it has, so both verifiers share it.
We considered a role setting under which `PASSWORD` keeps the previous one. Then an administrator's
emergency change could leave a leaked password valid. Now `PASSWORD` always ends every other one.

## Audit events

- A list of statement kinds would miss each new one. An event is written when the catalog's version
  differs after a utility statement.
- A transaction does not know its sequence number, but storage keeps it as the row's version.
- The first design set the commit time in a deferred check. A large `COPY` refuses transactions with
  deferred checks, so `CREATE TABLE; COPY` would have failed. The session now keeps the events' keys.
- A view entry holds no rows. Deriving a row from it in the applier would be atomic, but adds a second
  source of writes to every consumer of the log. The event is committed before the change instead.
- Audited sessions bypass literal templates, which would have logged `$1` for each literal.

## Across nodes

We assumed that `pg_blocking_pids` already worked, since every node has the lock table. It searched
only the node's own requests, which the first test from a third node showed.

`pg_stat_*` stays per node: a sum over nodes falls when one restarts, which Prometheus takes for a
reset of the whole counter. Counters are per thread, with one hash look-up per written row and two per scan.

## Drains

At first a drain left every online change pending. The existing tests showed the danger: a client
takes 57P01 for a failure, and a repeated `USING amount * 100` applies twice. Only index builds
continue, and their statement gets 08007.

## Measurements

One node with four SQL threads, on a shared machine with a load average above 100.

In a profile of `evening-sort` at 12,000 writes/s, counting took 0.21% of 59,000 samples.

The server's processor time for a TLS login and `SELECT 1`, from 2,000 logins of `pgbench -C`, in alternation:

| Configuration | Microseconds |
|---|---|
| Before these changes | 1,885 / 1,785 / 1,770 |
| No rules | 1,915 / 1,950 / 1,800 |
| A password, with rules, a certificate request and the audit log | 2,105 / 2,015 / 2,020 |
| A certificate, with the audit log | 2,240 / 2,180 / 2,230 |

A second series separated the parts: none 1,885 / 1,900 / 2,035; rules 1,925 / 1,830 / 1,950; the log
1,955 / 2,025 / 2,060; the certificate request 1,995 / 2,030 / 2,050.

## Events of membership changes

A view entry held no rows, so the event was first a commit of its own, before the change. A sequencer that died between
the two left an event without a change, and each refused attempt left two events. Writing it after the change would
lose it instead, and a pending record that the next sequencer completes needs a second protocol. The view entry now
carries the event's mutations, and the applier commits them at that entry's sequence number. They skip certification,
which is safe because the key is random and nothing else writes it.
