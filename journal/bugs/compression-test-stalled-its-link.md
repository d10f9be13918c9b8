# A test of compression stalled its own link

- **Found by:** CI's ThreadSanitizer stage at a load average of 150, once: `StreamMessagesCrossSitesCompressed` failed.
- **Cause:** The test queued 50 MiB at once. On a starved host, the network threads then sent no report for longer than `PeerSession::unreachable_timeout`, and the sender dropped its queue, as designed. With 12 copies on one processor of a busy host, all 12 waited in vain.
- **Fix:** The test sends the 50 large messages one at a time, after a burst of 50 small ones, and requires exactly those. It starts again with new nodes, at most twice, only if the link has counted a drop.
- **Failed attempt:** The first version had no burst, accepted duplicates and repeated without a limit. A review of the changed tests found that.
- **Limit:** The other tests of `PeerNetworkTest` still lose messages if the host stops their threads for a second. With 4 copies on one processor at a load average of 240, one of 8 runs of the suite did, in `TransfersWithinASiteUseStreamsInOrderAlsoAfterARestart`.
