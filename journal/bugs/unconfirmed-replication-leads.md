# Leads about replication and the operator's commands that are not fixed

Each came from independent testing or from a review of this journal (models).

Shown by an expected failure:

- A node with a damaged block supplies no snapshot, so after `recover` from such a node the cluster does not form. Sending the block would copy the damage to every node, and omitting it would drop rows silently. The manual's way out, through a cluster of one node, is tested. `tests/cluster/storage/test_damaged_only_copy.py`.

Tried without a result:

- Both nodes of a site returned after 55 s, at 2,000 writes a second over links of 30 Mbit/s. They were synced after 11 to 18 s in all six runs. The worst second's p99 was 0.7 to 7 s, and in one run 718 writes timed out, mostly of that site's clients, whose connections share the links with the catch-up. The machine was overloaded threefold, and the p99 reached 2.8 s before the return, so the runs show no cause. A catch-up of under a million entries does not yield to other traffic.
- The same at 60,000 writes a second on an idle machine, with the data on tmpfs, once each over links of 1,000 and 520 Mbit/s: synced after 14 and 30 s, with a worst second's p99 of 39 and 232 ms. One node fetched from central, and the other from it. The 7 s of the run on separate machines did not show, and nothing was changed.

Checked only by reading:

- Two pauses in a row can renew the time of the last quorum from old heartbeats. That can only delay a refusal, because commits need acknowledgements.
- A joiner that replays two changes of a peer's address dials the intermediate one until it has the second change.

The refusal of a lock's release without a change of state had a fix but no test. The simulator finds it as the planted bug `release_is_refused_without_state_change`.
