# The documented move of a log stopped a cluster that needed the node

- **Found by** independent testing of the core and of the operator's tools (models).
- **Symptom:** after the printed `mv` to another disk, both of two nodes stayed `non_primary`, and only `recover` helped.
- **Cause:** the moved files were a copy, which takes a new incarnation, and only a quorum can make that a voter.
- **Fix:** the printed command is now `quorate node move-log`. It copies the log under a name that no node opens, gives the copy its identity, and renames the original before the copy. It touches no runtime record, so it confirms no process. A log that was already a copy stays one.
- **Rejected:** accepting any copy whose original is gone, which a restored backup satisfies too. Moving at the start of the node: a mistyped or unmounted `log_directory`, or a cloned data directory, would then move a log unasked.
- **Two faults of the fix,** which independent testing (a model) found. A power loss brought the deleted original back under its invalid name, which blocked the next move; its removal is now synced. And after a rollback of the data directory to before a move, the error called the outdated log the current one; it now prints where both end.
- **Tests:** `tests/cluster/storage/test_log_move.py`, which also ends the command before each of its syncs. It replaces a test that copied the files by hand, and expected the node to vote.
