# One execution identity

## Problem

About twenty places swapped a context's role or search path by hand. Some of them ended the
`resolution_epoch` and others did not. What a routine might do was decided by two flags of the
`SchemaSession`, a look-up of the maintenance scope and the class of its host. Three kinds of workers each
copied a different part of their statement's state, and two savepoints each listed the fields to restore.
A replay of routines needs one explicit list of effects, tested before each.

## Options

| Option | Result |
|---|---|
| An immutable identity behind a pointer, which a scope exchanges whole | Rejected. A `SET search_path` in a trigger of a referential action must outlast that action, and a whole exchange undoes it. Every read of the role would also follow a pointer |
| Private fields with accessors | Not built. It rewrites about 250 reads for no change of behavior |
| A base class of `StatementContext`, and a scope that restores only what it has changed | Chosen. Reads compile as before, and a statement without definers, referential actions or maintenance enters no scope |

## Design

- `ExecutionIdentity` has the roles, the database, the search path and an `EffectLimit`. The limit is a set of the `Effect` values that the retry policy already uses. A nested scope can only remove effects.
- `IdentityScope` serves definers, referential actions, maintenance, bound names and printing. Only the owner of a context assigns its identity: a session from its settings, a `StandaloneContext` in its constructor.
- Maintenance and subscriptions share one routine host, which asks the identity whether it may write or open a cursor.
- Workers are created from a `WorkerOrigin`. It has no times: the steps of an online validation see rows that are newer than their statement, which `CHECK (created <= now())` would refuse.
- `SavepointState` is what a savepoint copies from the `SchemaSession`. A new field is restored without further code.
- The settings stay outside the identity. They are transactional, so `TransactionSettings` restores them.
