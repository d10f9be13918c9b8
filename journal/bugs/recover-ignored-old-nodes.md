# `recover` asked only the new cluster's nodes for a quorum

- **Found by** independent testing of the core (a model).
- **Symptom:** after the documented edit of the file, `recover` succeeded beside a running majority, and both clusters acknowledged writes.
- **Cause:** the check ran before the data directory was read, so it knew only the file's nodes.
- **Fix:** it also asks the nodes of the survivor's last view, before the prompt and again after it.
- **Cost:** up to 5 s more per check while lost hosts do not answer.
- **Test:** `test_recover_is_refused_while_majority_is_reachable`.
