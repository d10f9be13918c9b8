# A query kept a setting's first value

**Found by.** Independent testing of routines (a model).

**Symptom.** In `SELECT set_tenant(id), current_setting('app.tenant')`, every row had the first tenant. So did a column default beside a trigger that changed the setting.

**Cause.** An execution computes a stable expression once. Only a `set_config` in the same plan discarded those values, and not the hash sets of their arrays.

**Fix.** Each state of a session's settings has a version, and an execution discards its values when that differs. A counter of changes was rejected: a function with a `SET` clause would then discard its own result at each call.

**Test.** `tests/cluster/routines/scripts/changed_settings.sql`.
