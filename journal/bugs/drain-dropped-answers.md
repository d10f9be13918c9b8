# A drain dropped the answers of committed requests

- **Found by:** Independent testing of clients (a model).
- **Symptom:** After SIGTERM, a pipelining client had 70 committed rows and 14 answers.
- **Cause:** The node closed the socket with unread input, so the kernel sent a reset and discarded
  its send queue. It could also close between an extended-protocol `COMMIT` and its Sync.
- **Fix:** A drained connection waits for its Sync, sends 57P01, shuts down its output, and discards
  input until the client closes, or has acknowledged every answer and been silent for 100 ms.
- **Cost:** A drain takes 100 ms longer, and up to `drain_timeout` for a client that does not read.
- **Tests:** `tests/cluster/clients/test_drain_answers.py`.
