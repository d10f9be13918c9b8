# TLS logins timed out on saturated processors

**Found by.** CI under AddressSanitizer on a busy machine, once: `quorate-bench` got `timeout expired` from one node for 15 s in `test_add_and_remove_nodes`.

**Symptom.** Logins with TLS took many times longer than others. Right after the failure, the same node answered a login without TLS, barrier included.

**Cause.** TLS handshakes ran on threads with a niceness of 10, which get a ninth of the share of any other runnable thread. With five busy processes per processor, such a thread waited 3 s for 33 ms of work, and a login took 1.1 s, against 0.25 s at normal priority and 0.12 s without TLS. With nine, the benchmark's setup took 72 s, against 10 s after the fix (one run each). The exact error of that CI run was not reproduced.

**Wrong guesses.** A lost wake-up of the login's barrier, and the cost of SCRAM: logins without TLS have both, and were fast.

**Fix.** The threads keep the priority of the process.

**Cost.** On saturated processors, a storm of logins now competes with statements on equal terms. Not measured.

**Test.** `test_login_threads_have_the_priority_of_the_process`.
