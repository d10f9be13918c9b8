# `dev restart` started a node before its killed process had exited

- **Found in** the [unreleased work](../unreleased-work.md), which does not record how.
- **Symptom:** the new process found its directory locked, and exited.
- **Cause:** a killed process loses its command line before it releases its locks and sockets, so it already counted as gone.
- **Fix:** `dev` waits for a process of its own name that has no command line.
- **Cost:** none.
- **Test:** `test_restart_waits_for_the_exiting_process`.
