# The login storm tests failed on a saturated machine

- **Found by** a run of the test suite at a load average of 150 (a model).
- **Symptom:** too few logins completed in time. On two processors beside eight busy loops, five of six runs failed.
- **Cause:** one Python thread runs up to 1,500 clients. Without most of a processor, it misses their timeouts of 2 s by itself.
- **Fix:** that thread has a higher priority while the clients run. The nodes keep theirs, and no limit or rate has changed. All six runs then passed beside the same loops.
- **Test:** `tests/cluster/clients/test_login_storm.py`.
