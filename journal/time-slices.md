# Keeping long work and logins out of the scanners' way

## Long statements

A statement read the clock once per 256 rows. With rows of 1.1 MB that blocked a loop for 2.6 s. A fiber that yielded then rejoined the ordinary queue, so each turn of the loop ran 250 us of every long statement.

Reading the clock for each row would cost a narrow scan a large part of its time, and a ticking thread would wake an idle node. Instead the number of steps between two readings adapts to about 10 us, and a large value or a JSON token counts as steps too. A fiber whose slice has expired enters a second queue, ordered by the present time plus its run time, capped at 10 ms. A turn of the loop runs one 100 us slice from there, or as many as fit into an eighth of the time that its other work took, so nothing starves.

`tests/benchmarks/interference.py` runs `evening-sort` at 25,000 a second with 5,000 TLS clients on five emulated nodes, for 6 s per case. Three runs each, alternating, on an otherwise idle 32-core virtual machine:

| | Write p99 alone, ms | Beside 12 scans | Median beside them | Scans finished |
|---|---|---|---|---|
| `951e4d8` | 25.3, 25.3, 25.1 | 28.2, 27.1, 26.8 | 16.8, 16.6, 16.4 | 58, 64, 70 |
| After `b8a11cb` | 25.1, 24.8, 25.0 | 26.0, 27.3, 27.0 | 15.7, 16.0, 16.0 | 54, 49, 51 |

The guess that narrow scans of cached rows hurt the old p99 was wrong: both versions stay within 1.12 times. The median gains about 0.5 ms, and the scans lose a fifth of their rate, to the shorter slices or to other changes between the two commits, which were not separated. The real gain is for wide rows, where a 500 ms timeout now ends the scan above within a second. Scans of data on disk were not measured.

The trim functions searched their list of characters once per trimmed character, so two arguments of 1 MB ran for 11 s under a 3 s timeout. They now hash a list longer than 256 bytes and check for interrupts every 256 characters. `translate` and array containment already hashed, and `strpos`, `replace` and `split_part` use `memmem`, which is linear.

## Logins

A TLS handshake computes for over a millisecond and cannot yield. It now runs on a low-priority thread beside each loop, and the rest of a login uses the queue above, which replaced a queue of its own.

The same script logs 4,000 clients in to three nodes at once, with TLS and the default SCRAM iterations; the client caches its salted password. In the runs above the write p99 was 44.5, 44.8 and 45.8 ms before, and 66.6, 72.2 and 77.3 ms after: worse. But the site that received no login was as slow as the others, for reads too, and the storm's nine client processes shared eight processors with the load generator. They now run at idle priority.

With that corrected, one build ran with the handshake on the loop and on its own thread, alternately, for 5 s per case. The figures are the write p99 in ms:

| Handshake | Alone | During the storm | In `central`, which received two thirds of it | Storm's duration, s |
|---|---|---|---|---|
| On the loop | 30.1, 25.2, 25.1 | 37.9, 34.0, 32.3 | 36.1, 34.0, 31.6 | 6.7, 5.4, 5.0 |
| On its own thread | 25.7, 25.3, 25.5 | 27.4, 26.8, 26.5 | 19.5, 19.6, 19.2 | 6.4, 5.2, 5.0 |

Alone, `central` has 17 to 18 ms, except in the first run, which lost three processors to steal time. So its p99 rises by at most 1.14 times instead of doubling, and no site's by more than 1.25 times.
