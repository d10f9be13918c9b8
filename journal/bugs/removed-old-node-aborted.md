# A removed node of 0.4.0 aborted when the cluster version rose (open)

**Found by.** One promise run with `--upgrade-from`, in which `replace_node` removed the last node of 0.4.0.

**Symptom.** The other nodes raised the version to 5. The removed node, which still ran, ended with an uncaught `DecodeError` for that version. The run counted that as a crash, and stopped before it checked its record.

**Cause.** Not traced. The exception is thrown by the code of 0.4.0, on data from an upgraded node.

**Not tried.** Withholding the new version from a removed node. The node is no longer a member, and is to be stopped anyway. There is no test.
