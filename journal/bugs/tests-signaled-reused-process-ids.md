# A regression test could kill a node of another test

- **Found by:** Repeated runs of the fault tests beside other tests (a model). Once, a node ended at its
  start with an empty log. That this bug killed it is likely, but was not shown.
- **Cause:** `DevCluster` took any process named `quorate` with a stopped node's process ID for that node.
  Its teardown and its watchdog then sent SIGKILL. On a busy machine the IDs wrap about once a minute.
- **Fix:** The process's arguments must include the cluster's configuration file, as for `quorate dev`.
- **Cost:** None.
- **Test:** `tests/cluster/clients/test_reused_process_ids.py`.
