# A client that vanished behind a closed window kept its locks

- **Found** as the limit of [an earlier fix](vanished-client-keeps-locks.md).
- **Symptom:** a client stopped reading a result, and its host vanished later. Its locks stayed for up to 4 minutes instead of 30 s.
- **Cause:** a peer counts as unresponsive once its probes go unanswered, and the kernel spaces the probes of a closed window up to 2 minutes apart.
- **Fix:** `TCP_RTO_MAX_MS` bounds that interval at 5 s.
- **Cost:** a retransmission at least every 5 s. Kernels before Linux 6.15 lack the option, and keep the delay.
- **Test:** `test_client_that_vanishes_behind_a_closed_window_loses_its_locks`, an expected failure on those kernels.
