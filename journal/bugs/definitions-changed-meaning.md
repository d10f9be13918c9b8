# Schema changes altered the meaning of views and stored expressions

- **Found by** independent testing of SQL, guards, schema changes and clients (a model), in fourteen reports.
- **Symptom.** After `ADD COLUMN`, a view returned other rows, failed, or crashed every node that read it (`NATURAL JOIN`). After a rename or `DROP COLUMN` it returned another column. A retyped column changed its `CHECK`. Dropping a primary key broke a view that groups by it. Dumps of such views did not restore, or restored read-only.
- **Cause.** Definitions are text that is bound at each use. Each kind of change patched the text syntactically, for the forms that its author had thought of, and only `*` hid columns newer than the view.
- **Fix.** The binder hides newer columns where it makes a `FROM` entry, and can record what every name resolves to (`DefinitionBindings`). After each schema change, the affected definitions are bound in the old catalog, printed for the new one, bound again and compared. The same bindings give the dependencies for `DROP` and `pg_depend`, the casts that a type change must keep, and the text for dumps. The per-statement patches are gone.
- **Stored data.** The format is unchanged. Views that a released version broke by `ADD COLUMN` or `RENAME COLUMN` regain their meaning. [Other damage](ambiguous-definitions-of-earlier-releases.md) has its own entry.
- **Wrong guess.** `(t).name` was first rewritten as a field of the table's row type. PostgreSQL reads it as `t.name`, under the alias list; the random comparison showed that.
- **Cost.** A rename or drop binds the definitions that contain the name. `pg_get_viewdef` and `pg_depend` bind each view. Type changes that PostgreSQL refuses, such as `text` to an enum under `CHECK (c = 'a')`, are now refused too.
- **Tests.** `tests/cluster/schema/test_stored_definitions.py`, `tests/cluster/queries/test_random_migrations.py`.
