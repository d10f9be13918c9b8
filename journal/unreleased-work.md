# The unreleased work

Commit `747c404c` holds features and speed work that were built on release 0.4.0 (`69fd303e`) and never released. Commit `d6f20180` returned
the tree to that release, so that the next one only fixes bugs. Release 0.6.0 [restored it](#the-restoration). The sections before that one were written in between.

## Its fixes

These bugs also existed in release 0.4.0. They were listed by reading the work's changelog, journal, known issues, changed tests and
its changes to existing SQL, protocol, transaction and replication code, and by running the reproductions of known bugs on it. Its changes to storage,
the server, transport and backups were not read line by line. "Ported" means nearly the same lines; "rewritten" means another mechanism, which a revert must keep.

| Bug | Back? |
|---|---|
| A query read stale rows after its lock was taken again | [Rewritten](bugs/reads-trusted-after-lost-lock.md) |
| Indexed functions ran as the reader, changed its session, or gave other entries on workers | [Rewritten](maintenance-scope.md) |
| `WITH HOLD` and `SCROLL` cursors ran at `DECLARE` | [Ported](bugs/cursors-ran-at-declare.md), except for writing functions at `READ COMMITTED`, where the work gives 40001 |
| Transition tables of cascades; `AFTER` triggers that sort before a foreign key's | [Ported](bugs/after-triggers-followed-foreign-keys.md) |
| The order of referential actions | [Ported](bugs/referential-actions-in-table-order.md) |
| `ARRAY[x]` of a domain over an array | [Ported](bugs/array-of-domain-over-array.md), with a version check. Stored definitions keep their result |
| Polymorphic routines and `json_populate_record` skipped domains | [Ported](bugs/polymorphic-calls-dropped-domains.md), with a version check |
| A schema change ran the deferred checks of another table | [Ported](bugs/schema-change-ran-deferred-checks.md) |
| A malformed SCRAM verifier, and that of the empty password | [Ported](bugs/malformed-scram-verifier.md) |
| A password in a `DO` block was logged | [Written anew](bugs/nested-password-was-logged.md). The work redacts only its audit log |
| A description by a type that was rolled back | [Rewritten](bugs/codec-of-rolled-back-type.md) |
| `LOCK TABLE`: privileges, and the error for a view | [Ported](bugs/lock-table-privileges-and-views.md) |
| `plpgsql.*` settings were ignored; lists of values | [Ported](bugs/ignored-plpgsql-settings.md) |
| A bare `tableoid`, `NEW.tableoid`, procedures' modes, `current_schema()`, `CONSTANT` cursors, `SYSID` | [Ported](bugs/rare-statements-unlike-postgres.md) |
| A vanished client kept its locks | [Ported](bugs/vanished-client-behind-closed-window.md). It needs Linux 6.15 |
| `pg_locks` listed requests in transit | [Ported](bugs/requests-in-transit-listed-as-waiting.md) |
| A deadlock in the allocator | [Ported](bugs/allocator-deadlock.md) |
| A deleted log segment went unnoticed | [Ported](bugs/deleted-files-counted-as-durable.md) |
| A large commit stalled after a change of the sequencer | [Back](bugs/bulk-window-after-route-change.md) |
| A catch-up over a slow link did not end | [Rewritten](bugs/catch-up-with-spare-bandwidth.md) |
| The removal of temporary objects stopped | [Rewritten](bugs/temporary-schema-removal-blocked.md) |
| `dev restart` directly after a kill | [Ported](bugs/restart-before-killed-node-exited.md) |
| A `COPY` into wide rows got 53200 | [Rewritten](bugs/copy-chunk-bounded-by-input.md). The work's smaller chunks only move the limit |
| Differences of PostgreSQL 15.20 | [Back](bugs/postgresql-15-20-differences.md) |
| Concurrent temporary objects and schema changes got 40001 | No. It needs catalog merges, a new commit path |
| `pg_dump --jobs`; `pg_blocking_pids` and signals across nodes; a `COPY` of over 1 GiB with foreign keys, domains or expression indexes | No. They are features, and the manual states the limits |
| `Applier::read_applied_commits` from the middle of a batch | No. No failure is known without the change feed |
| `WriteArena` left poisoned memory under AddressSanitizer | Ported, as a precaution. No failure is known without the work |
| Bulk work and reconnect storms slowed other clients | No. That is speed work |

Its README also lists a `GRANT` by a non-owner, which release 0.4.0 shares. That is [fixed](bugs/grant-by-non-owner.md).

The work also dropped known issues without fixing them: salvage still refuses damage to the catalog, and its manual calls an uncorrelated function in
`ROWS FROM` [a difference](bugs/differences-that-follow-the-manual.md).

## For whoever restores it

**Versions.** The work extends cluster and format version 4, which was unreleased when it began. Version 4 is now frozen, and version 5 belongs
to the release that follows 0.4.0. Every new descriptor field, type, collation bit, storage tag, log record and view field of the work needs version 6, and
each of its `require_cluster_version_4` and `needs_version_4` must change with it. Trailing fields that both sides appended, as in `CatalogHeader`, must
follow those of version 5. Raise `ReplayRequest::current_format_version` too.

**Its open bugs**, from its README and expected failures:

| Kind | Bug | Expected failure |
|---|---|---|
| Wrong result | `test_decoding` omits a partitioned parent from a `TRUNCATE` | None |
| Wrong result | `publish_via_partition_root` sends whole old rows when only the partitions have `REPLICA IDENTITY FULL` | None |
| Outage | A subscription with several hosts stalls with 55000 if the first has received a snapshot since its position | `test_subscription_skips_a_node_that_lacks_its_position` |
| Delay | A cancellation waits for the current call of ICU | `test_statement_timeout_ends_call_of_icu` |
| Delay | Bulk work and reconnect storms miss their latency targets | None |
| False error | The caller of a user's aggregate needs `EXECUTE` on its support functions | `test_aggregate_calls_support_function_with_privilege_of_its_owner` |

Its journal also lists accepted statements that PostgreSQL refuses: `ONLY` changes that leave a partition stricter than its parent, and a write
that changes no row of a published partition without a replica identity.

**Untested combinations.** Its features have met none of the later fixes. Policies, partition keys, exclusion constraints, materialized views and
aggregates run stored expressions, so they need the [maintenance scope](maintenance-scope.md) and the checks of a changed row type. Inlined SQL
functions must keep the binding of a standard body, and the domain of a polymorphic result.

## The restoration

Reverting `d6f20180` left 280 conflicts in 162 files. Where both sides had one fix, that of 0.5.0 stayed. The commits between the revert and the first one that links do not build, so skip them in a bisection.

The conflicts were the smaller risk. Files that merged cleanly hid two other kinds of defect:

| Kind | Example | Mechanism that now prevents it |
|---|---|---|
| The work redefined version 4, which had been released since | One appended field of a trigger made every login fail after an upgrade | [Recorded bytes of each release](released-formats.md), and one minimum cluster version for each function and type |
| New code bypassed a later fix | `DROP COLUMN` passed a policy that read the column | [One visitor of all stored definitions](stored-definitions.md), and [one execution identity](execution-identity.md) |

Both sides' tests passed long before independent testing stopped finding bugs. Nearly all its finds were in partitioning, row security and materialized views, where those met views, routines, ownership or row expiry.
