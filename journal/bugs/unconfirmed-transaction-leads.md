# Leads about transactions that needed no change

Each came from independent testing (a model) without a reproduction, and was checked by reading the code.

- A `FOR UPDATE` cursor certifies its reads at the weaker levels: `CursorTest.LockingCursorCertifies*`.
- `setval` confirms every earlier read, also with `quorate.replay_transactions`, and its bounds error is
  confirmed like any error of a write.
- A staged commit that is cancelled before its last entry is sent discards its fragments.
- `pg_terminate_backend` does not stop a commit that has begun. It stays atomic, and its client is told
  nothing false.
