# A test of streams sent a message to a process that had ended

- **Found by:** A full run of the tests: `TransfersWithinASiteUseStreamsInOrderAlsoAfterARestart` waited for a message in vain.
- **Cause:** The test took a disconnection for the end of the first process's link, and the next connection for that of the second process.
  On a busy host the link also drops and returns by itself, so the sender was still connected to the first process. Messages to a process that
  has ended are lost by design.
- **Fix:** The test also waits until the new process is connected. With 48 copies at once, 4 of 307 runs hung before, as did 4 of 319 without
  the smaller TCP segments, and none of 400 afterwards.
