# Datagrams or TLS streams for transfers

## Problem

A transfer used under half of a 5 Mbit/s link, and nobody had tried to fill one of 10 Gbit/s. TCP promised both,
and also the removal of the probes and windows in `Joiner` and `SnapshotReceiver`.

The roofline for datagrams is one thread. OpenSSL seals packets of 1,340 bytes at 1.1 GB/s, before any system call
or parity, and 10 Gbit/s needs 1.2. That thread also carries the commits.

## The comparison

Commit 82dd5137 carries the transfer channel over four TLS connections, each on its own thread. Its `stream_scope`
selects them nowhere, within a site or everywhere. `transport_benchmark --transfer --rate 10000` ran the designs
alternately, for 4 s each, on 12 processors of a machine with a load of 35 to 90. Slashes separate runs. Reno stands
for Debian's default, CUBIC, which a network namespace could not select; [an earlier test](lossy-links.md) found
CUBIC as slow at these loss rates.

| Path | Datagrams, MiB/s | Streams with BBR | Streams with Reno |
|---|---|---|---|
| Within a site, MTU 1,500 | 672 / 520 / 479 | **1,579 / 574 / 711** | Not run |
| 20 ms, 0.1% loss | 243 / 286 | 299 / 295 | 11 / 7 |
| 20 ms, 5% loss | **407 / 295** | 124 / 150 | 0.8 |
| 20 ms, 0.1% loss, 500 Mbit/s | 44 / 44 | 48 / 48 | Not run |
| The same: p99 of west's commits, ms | **34 / 35** | 470 / 225 | |

Between sites, datagrams win. A process without root gets BBR only if a sysctl allows it, and BBR fills the
bottleneck's queue in front of the commits. TCP also cannot use a relay. Within a site there is no loss, and only
streams pass 10 Gbit/s. So streams serve a site, datagrams the rest, and `stream_scope` is gone.

Wrong guess: I expected datagrams to stop near 500 MiB/s. A first run on a quieter machine reached 886.

The probes and windows stay, since they belong to the winner between sites. Streams sit below the `Network`
interface with the same contract, in order or lost. So replication has one protocol, which release 0.3.0 speaks and
the simulator covers. The simulator does not run the sockets of the streams.

## Slow links

The window could not fall below 128 KiB, and a block had at least 12 packets and 2 of parity. A link of 5 Mbit/s
and 20 ms holds 9 packets. All figures are from the simulated links of `datagram_protocol_test.cc`, as the share of
the link that is payload, at 0.1% and 5% loss.

| Variant | 5 Mbit/s | 100 Mbit/s | Stream's p90 at 5 Mbit/s; 10 ms without a queue |
|---|---|---|---|
| Single packets without parity below 5 MB/s, and a window of two or more | 91%, 91% | 81%, 66% | 43, 50 ms |
| The same below 16 MB/s, with half the allowed queue | 91%, 91% | 94%, 84% | 53, 52 ms |
| **And the window doubles only until its first reduction** | 91%, 91% | 94%, 86% | 30, 32 ms |

I blamed the long queue on a base delay that creeps up, and drained harder, without effect. The doubling caused it.

The real test then still failed at 1.9 Mbit/s, with flapping routes. Its catch-up had 200 entries, and the
donor sent the last million on the stream channel. Only a synced node's repairs, and a catch-up that is losing
ground, go there now.

That exposed a livelock. When a catch-up changed to the stream, its later replies overtook one on the transfer
channel, which now yielded completely. The joiner discarded them and asked again, and so kept the link full of
duplicates: its lag grew on a link with 70% to spare. It now keeps early replies.
