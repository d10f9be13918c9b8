# A login waited 15 s on the full disk of a single node

**Found by.** Independent testing of requests (a model).

**Symptom.** On the only node of a cluster, logins and commits got no answer for 15 s once the disk was full.

**Cause.** A login waits for a barrier, which is a log write. The node had suspended its log writes, but applied the 15 s timeout that lets a single node outlast a slow disk.

**Fix.** A suspended write counts as stalled after 0.7 s, as in larger clusters. The barrier stays, because without it a disabled role could log in.

**Cost.** A single node whose disk is full for only a few seconds now refuses clients meanwhile, and fails waiting commits with 08007, instead of delaying them.

**Test.** `test_login_is_answered_on_synced_node`.
