# A retry through a pool never committed beside a cursor

- **Found by:** Independent testing of transaction blocks (a model). No release has this cause.
- **Symptom:** A block that fetched from a table of over 1 MiB, or from a changing one, and then updated a
  contended row got 40001 on 30 of 30 attempts, each on a new connection.
- **Cause:** To [preserve the cursor's rows](free-lock-changed-cursor-rows.md), its implicit lock did not
  advance the snapshot. Only a retry on the same connection locks before its snapshot.
- **Fix:** From the fourth loss on, the implicit lock advances the snapshot beside a cursor too.
- **First attempt:** That also moved the cursor of a block that had begun before the loss, and so was no
  retry. Independent testing (a model) found it; `test_cursor_beside_losing_client.py` shows it.
- **Cost:** The node cannot tell a retry from another new block that reads the contended row. Its cursor
  can show commits that follow its `DECLARE`, as after a lock wait. The rows
  that it has fetched are validated, so the block still reads one consistent snapshot.
- **Test:** `test_retry_commits_beside_large_or_changing_cursor`.
