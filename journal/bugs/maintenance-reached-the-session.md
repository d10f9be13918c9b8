# Functions in maintenance reached the session, or had the wrong role

- **Found by** independent testing of routines and guards (a model).
- **Symptom:** a superuser's `VACUUM FULL` fired the owner's deferred trigger as superuser. An online build ran each function as that function's owner. A validation's function left a cursor open or dropped the table, and the node aborted; a write that its handler had rolled back committed.
- **Cause:** `OwnerScope` changed only the role, and validations and rewrites with a conversion lacked even that. Online steps ran routines in the session, but in a transaction that it did not know.
- **Fix:** [`MaintenanceScope`](../maintenance-scope.md).
- **Cost:** see there.
- **Test:** `test_maintenance_privileges.py`.
