# Tests with loop devices timed out beside other tests

- **Found by** a run of the test suite on a busy machine (a model).
- **Symptom:** after `umount`, the image's loop device stayed in use until the test's timeout.
- **Cause:** four tests run nodes under `unshare --mount`. A new namespace copies every mount, also those of tests that run in parallel, and keeps them as long as it lives. The logs of the failures are lost, but such a namespace reproduces the timeout.
- **Fix:** the test's disk removes its mount point and creates it again, which makes the kernel detach the mount in every namespace.
- **Test:** `test_power_loss_completes_while_another_namespace_holds_the_mount`.
