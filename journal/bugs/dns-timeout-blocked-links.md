# One DNS timeout stopped the links between healthy nodes

**Found by.** Independent testing of replication (a model).

**Symptom.** With one node down and its name timing out, a restart of any other node left the survivors `non_primary` for good. Each survivor also leaked 26 MiB a minute.

**Cause.** A peer without a link is dialed every 250 ms, and each dial queued a look-up on the single resolver thread of Boost.Asio. Nothing cancelled or limited them, so healthy peers' look-ups waited behind a growing queue.

**Fix.** `HostResolver` runs at most one look-up per name, on a thread of its own. A dial waits for it only until its own timeout, and uses the name's last addresses if the look-up fails or takes over 100 ms.

**Cost.** One short-lived thread per look-up. A process that starts while a name does not resolve has no address for it, and keeps trying.

**Test.** `tests/cluster/replication/test_name_resolution.py`.
