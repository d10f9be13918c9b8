# Routines run on the origin, inside the calling statement

**Problem.** Functions and triggers write, call each other, catch errors and even commit. Their effects must commit once, although a statement or a transaction may run several times.

## One frame decides

A routine's statements are nested [frames](statement-frames.md) of the client's statement. They only buffer writes and record reads and effects. The outermost frame alone locks at `READ COMMITTED`, confirms and retries, so a retry discards the routine's work with the statement's. A routine that waits or polls at that level instead has [statements that lock and retry by themselves](bugs/routines-kept-their-first-snapshot.md).

The sequencer never replays a routine: user code of unbounded duration would stall all commits.

## An instruction list, not a tree

| | Tree walker | Instruction list |
|---|---|---|
| State of a call | The C++ stack | An address, variables and a list of open scopes |
| Repeating the part after a `COMMIT` | Impossible, so the client gets 40001 for a procedure that has partly committed | Copy the state at the `COMMIT`, and run the copy again |
| Fiber stack per nested block | One frame or more | None |

Only the list was built. SQL functions compile to it too. The parser uses only the scanner of the parser library, because the library's PL/pgSQL parser knows no catalog and returns JSON.

An expression without a subquery gets no plan: it is evaluated with the variables as its parameters. Compiled routines are cached per thread, and a cached one repeats its catalog reads once per statement, so that they are certified.

## Wrong guesses

- **"A statement is a write once it has written."** A function that read a lagging snapshot, found no row and returned gave a stale negative answer. A query is now classified before it runs, through the bodies of all volatile routines that it names. Counting every volatile function as a write was rejected, because that is the default volatility and read-only functions would pay a round trip.
- **"`BEGIN ATOMIC` can be stored as text."** Stored trees do not cover modifications, so text was the short way. After a swap of two column names it read the wrong column. Such renames are now refused; trees would remove that limit.
- **"Replacing a function is always safe."** PostgreSQL allows it beneath an index, which then answers wrongly. It is refused here.

## Triggers and types

`AFTER` row triggers share the queue of foreign-key events in the [modification pipeline](modification-pipeline.md), which keeps their order. The queue and transition tables spill to files. A row that a nested statement changes before the outer one reaches it gives 27000.

A domain is its base type plus an OID, so operators, indexes and storage do not know about domains; only casts check them. A composite type is a relation without storage, and the OID of a row type is that of its relation.

## Speed

`tests/benchmarks/compare_routines.py` produces the [table in the manual](../docs/sql-performance.md#routines). Its first run showed two avoidable costs:

- A `RETURN` body took 975 ns per call, mostly to set its pinned search path. That is now skipped if the session has the same one.
- `EXECUTE` took 26 µs, half of it in the parser library's protobuf encoding. A routine now keeps its last parsed text. It does not keep the plan, in which a literal such as `'now'` would be fixed.

A handled error costs about 10 µs, nearly all in the unwinding of a C++ exception.

Without routines, `evening-sort` costs the same: in five simultaneous runs of ea49f6a0 and its parent on one node, the CPU per write differed by −1.9% to +1.3%.

The benchmark's reroute as a function, on three nodes with the emulated network at 8,000 writes/s, in two alternating runs of 15 s on a busy machine:

| | `evening-sort` | `function-sort` |
|---|---|---|
| Median wait of a reroute | 20.4, 20.5 ms | 18.6, 17.9 ms |
| Median wait of a scan | 18.6, 18.4 ms | 18.3, 17.9 ms |
| 40001 errors in about 6,000 reroutes | 28, 35 | 0, 0 |
| Server CPU per write | 278, 297 µs | 265, 264 µs |
