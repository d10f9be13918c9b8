# Default reads were of any age after a host's suspend

**Found by.** Independent testing of replication (a model), with an emulated suspend.

**Symptom.** A node that resumed before its network did served rows from before the suspend.

**Cause.** The deadline for being `synced` used `CLOCK_MONOTONIC`, which omits a suspend.

**Fix.** The replica's clock is `CLOCK_BOOTTIME`, so a suspend is an ordinary pause. No real suspend was run.

**Cost.** None.

**Test.** `tests/cluster/replication/test_host_suspend.py`.
