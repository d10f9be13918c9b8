# An event loop could be destroyed while a thread was still posting to it

**Found by.** ThreadSanitizer, once, on a busy machine.

**Symptom.** `DiskReadsTest.FibersThatShareABufferGetTheirOwnRows` reported a race between `~EventLoop` and a reader thread inside `post`.

**Cause.** A posted task can run, and its owner destroy the loop, before `post` has finished waking the loop's thread.

**Fix.** `EventLoop::post` holds its mutex until it has woken the loop. `EpollLoop` had the same gap, and its destructor now waits for such threads.

**Cost.** None.

**Tests.** `ExecutorTest.CanBeDestroyedAsSoonAsAPostedTaskHasRun` under ThreadSanitizer, and `EpollLoopTest.DestructorWaitsForAThreadThatIsStillWakingTheLoop`. Without the fix, each failed in 5 of 5 runs.
