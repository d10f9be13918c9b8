# `password reset` failed beside schema changes

**Found by.** Independent testing of the operator's tools (a model). CI then showed that the first fix was incomplete.

**Symptom.** While another client ran DDL, the command failed with "could not serialize access".

**Cause.** The reset reads the whole catalog, hashes the password and rewrites the catalog's header, so it loses to any schema change that commits meanwhile. It was tried once.

**Failed attempt.** The command retried for 30 s. That passed on a disk with slow syncs, where schema changes leave gaps. With fast syncs an attempt rarely fits between two: on tmpfs, resets took up to 22 s, and one in CI ran out of time.

**Fix.** The node reruns the reset as it reruns an autocommit statement, so that after four losses an implicit lock makes the other schema changes wait. On tmpfs, 60 resets took at most 0.21 s each. Plain and online schema changes beside the same competitors took at most 0.12 s, and needed no change.

**Cost.** Schema changes wait for one reset.

**Test.** `tests/cluster/operations/test_operator_commands.py`. With 2,000 tables the first fix fails on a disk and on tmpfs.
