# Path MTU and links without progress

## Problem

A path that dropped datagrams over 1,280 bytes hung every write. Reports and heartbeats are small, so every
node stayed `synced`, and the same blocks were sent again at 230 Mbit/s.

## Options

| Option | Verdict |
|---|---|
| Always send 1,200 bytes | 15% more packets on every healthy path, and packets limit the sequencer. A smaller path would still hang |
| The kernel's discovery | Needs ICMP, which such paths drop |
| Probes with acknowledgements and a search, as RFC 8899 describes | A state machine and timers on the sender |
| **Padded copies of the announcement; the receiver reports the largest that keeps arriving** | The sender holds one number. 14 kB/s per peer on a healthy path |

The receiver counts announcements that came without their probe, and not time, so an outage does not lower the size.

A block cannot be divided again, because the receiver may hold some of its shards and a block has at most 40. When the
size falls, the blocks in flight are dropped and replication fetches them. That waits for eight losses of the oldest block,
because by arithmetic 40% random loss takes three probes in a row 6% of the time.

A route that carries reports and no blocks is abandoned after 1 s, whatever the cause. Control messages stop too; otherwise
the group would keep a member that it cannot send to. All relays are given up together, since trying three in turn outlasts
the hold-down of the first.

The price: datagrams are no longer fragmented, so a path with an MTU below 1,024 now fails with a message where it used to work.
