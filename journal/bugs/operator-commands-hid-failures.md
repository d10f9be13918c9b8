# Three omissions in the operator's tools

Found by independent testing of the operator's tools (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a full disk, a repeated `certs create` exited 0 and left an empty certificate | It checked only that the file exists | It reads each existing certificate, and names the files to delete | `test_certs_create_reports_an_incomplete_certificate` |
| `node add` waited for ever for a node of an earlier release | The other nodes ignore a node that lacks the cluster's version | The command fails before it changes anything | `test_node_add_refuses_an_outdated_release` |
| The Debian package lacked the upgrade steps | `CHANGELOG.md` was not installed | It is | `tests/cluster/tooling/test_packaging.py` |
