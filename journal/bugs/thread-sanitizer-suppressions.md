# Suppressions could hide races from ThreadSanitizer

- **Found by:** A review of what the tests exempt.
- **Symptom:** ThreadSanitizer ignored every race with a frame in `absl/status/status.h`, so also one on a member of type `absl::Status`, and every race in `MemoryRegion::map_copy`.
- **Cause:** Both hid false reports. Debian's Abseil library is not instrumented, so the release of a status's shared message was invisible. The file had to be named because the library's last `delete` is a tail call, which leaves no frame of its own. A spill maps identical bytes over memory that others read, and ThreadSanitizer counts a mapping as a write.
- **Fix:** No suppression is left. The `tsan` build defines the library's function that releases a status, with instrumentation. An annotation covers only the spill's call of `mmap()`.
- **Other functions of the library:** Its disassembly shows no other decrement of a status's count, and its own calls bind to that definition. Two function-local statics gave false reports that no suppression had covered: the texts of error numbers, and UTC. The `tsan` build now creates them before any thread.
- **Tests:** Each test of `UninstrumentedLibrariesTest` fails under ThreadSanitizer without its remedy. `MemoryRegionTest.SpillingKeepsTheBytesOfAConcurrentReader` fails under ThreadSanitizer without the annotation. Without the definition, the responses to operator commands were reported in 17 processes of about 140 cluster tests.
- **What stays:** Under AddressSanitizer, the background threads are stopped at the exit, because LeakSanitizer cannot scan the stack of a thread that runs a fiber. That exempts no allocation. `populate_pages()` is not instrumented, because it touches pages that other threads write, without changing them.
