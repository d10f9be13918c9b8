# A retry through a pool never committed beside a cursor

- **Found by:** Independent testing of transaction blocks (a model). No release has this cause.
- **Symptom:** A block that fetched from a table of over 1 MiB, or from a changing one, and then updated a
  contended row got 40001 on 30 of 30 attempts, each on a new connection.
- **Cause:** To [preserve the cursor's rows](free-lock-changed-cursor-rows.md), its implicit lock did not
  advance the snapshot. Only a retry on the same connection locks before its snapshot.
- **Fix:** From the fourth loss on, the implicit lock advances the snapshot beside a cursor too, if a
  cursor has kept an earlier attempt from advancing.
- **First attempt:** That also moved the cursor of a block that had begun before the loss, and so was no
  retry. Independent testing (a model) found it; `test_cursor_beside_losing_client.py` shows it.
- **Second attempt:** Any client's fourth loss could still move the cursor of a later block, even if the loser
  had no cursor. `test_later_block_is_not_taken_for_retry` shows it.
- **Left:** If the loser had such a cursor too, the node cannot tell its retry from another new block that reads
  the contended row (an expected failure of that test). That block's cursor can show commits that follow its
  `DECLARE`, as after a lock wait. Its fetched rows are validated, so it still reads one consistent snapshot.
- **Rejected:** Locking at `DECLARE` for another connection's history. Every cursor on that table would take the history from the real retry.
- **Test:** `test_retry_commits_beside_large_or_changing_cursor`.
