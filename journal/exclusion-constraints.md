# Exclusion constraints without GiST

The constraint's index is an ordinary one with the `=` keys first, so the rows that can conflict are adjacent. A check
scans that group. With a single `&&` on a range it reads only two neighbors, because the stored ranges are disjoint and
sorted.

Certifying the scan would suffice between optimistic writers. A `READ COMMITTED` block, however, relies on locks of
the keys that it wrote, and two overlapping rows share no key. So each writer also removes the group's own key, which
no entry has: writers of one group then conflict or wait at every level. The cost is a false conflict between
concurrent, non-overlapping rows of one group. Range locks on the gap between the neighbors would be narrower; they were
not built.

## Where the group's key was not enough

A fault test committed two overlapping rows. The key is absent before and after each writer, so only the sequencer's
conflict index sees its removal; a comparison of two snapshots does not. A `READ COMMITTED` block relied on such a
comparison after a lost lock, and after a bulk write that left its new keys unlocked.

| Option | Outcome |
|---|---|
| Store a row under the group's key | It has a version, but it would outlive the group's rows. Not built |
| Validate the whole group | A writer of the group that precedes the lock's grant would abort a block that it does not overlap |
| Validate the range between the two neighbors | Wrong: another writer can remove the predecessor and add a longer range before it |
| Validate up to the successor, and that the predecessor in the later snapshot is an old entry | Built |

A statement whose keys stay unlocked also certifies those ranges at its commit.
