# ThreadSanitizer and uninstrumented libraries

Problem: a restore test failed once under ThreadSanitizer. The report showed `memcmp` in one thread against `memcpy` in another, on a 27-byte string, with only a `std::unordered_set` frame above them.

The test passed when repeated, because it opens a database with several files only once. Starting a node 100 times on the restored directory gave the report 15 times.

Cause: RocksDB opens its files on several threads, and the first one initializes a function-local static set of filter names; `rocksdb.BuiltinBloomFilter` is the 27 bytes. The others read the guard variable with an acquire load. That is correct, but Debian's RocksDB is not instrumented, so ThreadSanitizer sees the intercepted `memcmp` and misses the load. The suppression `race:rocksdb::` did not match: a stack shows only the innermost uninstrumented frame, here a standard template.

| Option | Result |
|---|---|
| Open files on one thread | Hides this one static, and slows the start of a large database. Not tried. |
| `ignore_interceptors_accesses` | Would also hide real races on `memcpy` in our code. Not tried. |
| `called_from_lib` | Would hide RocksDB's mutexes too, which order our callbacks. Not tried. |
| Link the shared library under the `tsan` preset, and suppress by library | Chosen. No report in 200 starts. |

To see whether other reports could escape, the storage tests and the restore test ran with no RocksDB suppression. Of 517 reports, 496 had a frame in `librocksdb.so`. The other 21 release a `shared_ptr` to a RocksDB object from our code, and match `race:rocksdb::`, so both suppressions stay.

Those suppressions went with the RocksDB engines, and [the last ones](bugs/thread-sanitizer-suppressions.md) later.

The same kind returned once in the fixture that writes a database of 0.1.0: RocksDB's statistics timer initialized a static that its flush thread then locked. The fixture now disables that timer: 4 of 400 runs failed before, and none of 400 after. The product opens such databases read-only, and the report had none of its threads.
