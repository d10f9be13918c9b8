# Foreign keys trusted the stale entries of an index over a function

- **Found by** independent testing of clients (a model).
- **Symptom.** After the function's results had changed, `ON DELETE CASCADE` deleted a row that had moved to another parent, and `ON UPDATE CASCADE` restored a deleted one. The upgrade to cluster version 5 caused that with a correct function too.
- **Cause.** An update or delete then misses the row's old entry. Queries, unique checks and `ON CONFLICT` compare each entry with its row, but the search for children did not.
- **Fix.** The search fetches each entry's row, and visits it once. It calls no function, so it also finds a child whose only entry is outdated. It disregards an index that may lack a row: an unverified one, or a unique one over a function.
- **Cost.** A foreign key whose only index is such a one, or depends on settings, scans the child table.
- **Test.** `tests/cluster/routines/test_stale_entries_in_writes.py`.
