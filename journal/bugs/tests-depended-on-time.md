# Tests depended on sleeps and on the wall clock

**Found by.** A review of the tests, not by a failure.

**Symptom.** On a slow machine, a fault test could miss its precondition, a row of 50 ms could be gone at the last read, and a C++ wait loop could hang for 20 minutes.

**Fix.** After their unchanged sleeps, fault tests wait until the nodes run and refuse. The expiry test waits for a live row. The polling loops of the C++ tests share `wait_until`, which has a deadline.

**Cost.** None.

## Left as they are

| Dependence | Reason |
|---|---|
| Refusal within 5 s, a lag of 3 s, expiry deadlines | The time is the promise. The checks of lag and expiry count from before the request, so a slow client cannot fail them; that of the refusal can |
| Cluster tests use the real failure detector | Longer timeouts would test another product. They fail if nodes get no processor or disk for about a second; so can a `RESET` under a `statement_timeout` of 500 ms, and the large commit without a view change |
| Attempts of contending blocks, replays without an abort | They test documented limits, and no setting injects another budget. A lock's lifetime grows with the previous attempt, and the 25 ms of a replay are processor time |
| 0.2 s of silence is taken for a lock wait | It only selects the interleaving, and the oracle accepts every one |
| The 5 s before the power cut of a forgotten commit | A wait for the peer records was tried and removed, because it would accept nodes that store them late |
| Storage tests count polls | Each poll is a call of the maintenance thread, so the count is a condition |
| Benchmark runs of 3 to 8 s, peak memory | They assert counts and ratios, not speed. The fixed port is on the cluster's private address |
| The sleeps around `restore --time` | They separate two timestamps, and a longer one does no harm |
