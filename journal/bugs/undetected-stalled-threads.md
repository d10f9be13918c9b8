# A node with a stalled thread kept accepting clients

- **Found by** independent testing of a long catch-up (a model); see [the donor's hang](donor-hang.md).
- **Symptom:** a node whose SQL threads had stopped accepted connections for minutes and served none. It logged no error. Had its applier kept running, `/ready` would have answered 200.
- **Cause:** nothing observed those threads.
- **Fix:** the apply thread and each SQL thread run a heartbeat timer. After 20 checks without one (10 s), `/ready` fails, the accepting thread sends new connections to a loop that only refuses them or passes on cancel requests, and the thread's stack is logged. The next heartbeat ends that, and the process never exits for it. Counting checks instead of time ignores a pause of the whole process.
- **Rejected:** posting a probe from the watchdog, which would block on a stalled loop's mutex. Closing the listener, which would also stop cancel requests.
- **Cost:** three idle threads. A statement that does not yield for 10 s makes its node refuse new connections until it ends. The packaged program is stripped, so its frames are offsets for `addr2line`.
- **Tests:** `tests/cluster/operations/test_stalled_threads.py`.
