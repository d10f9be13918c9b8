# A restarted node never linked over a small path MTU

Found by independent testing of the core (a model). A path dropped packets over 1,400 bytes without ICMP. Running nodes kept committing, but each handshake of a restarted one timed out.

**Cause.** Only datagrams discover the MTU. The TLS handshake that yields their keys sent full TCP segments.

**Fix.** Every connection to a peer port announces a segment size that fits the smallest supported MTU, which limits both directions. An upgraded node thus also reaches an earlier release.

Limiting only the handshakes was rejected. Behind interfaces with jumbo frames a handshake is small enough to pass, and a transfer stream or a backup would then stall. The price is smaller segments for those: 964 bytes instead of 1,460.

**Test.** `test_node_rejoins_over_small_path_mtu`.
