# A `RETURN` or `BEGIN ATOMIC` body changed its meaning

**Found by.** Independent testing of routines, of conflicts and of schema changes (models).

**Symptom.** After `ADD COLUMN`, the new column captured a parameter, and a `DELETE` removed every row. A caller's temporary table or own schema replaced the table of a `SECURITY DEFINER` function. A later overload took over a call, also in the copy that `LIKE` makes. Exchanged enum labels inverted a result, and a `timestamptz` literal followed the caller's zone. The pinned search path leaked into callees and triggers, and `ALTER FUNCTION ... RESET ALL` bound the body to other tables.

**Cause.** The body was text that each call resolved again, under a hidden `SET search_path`.

**Fix.** Every later analysis sees only the relations, columns, types and routines in `body_references`, which release 0.4.0 already stored, so its bodies are repaired too. Creation edits the text: it qualifies each name, and replaces each literal that depends on the session. From cluster version 5 on, no path is pinned. A rename of an enum label or of the routine, and a change of a row type, edit the text again. `LIKE` resolves its copy among the routines of the source.

**Rejected.** Executing the printed tree: it shows implicit casts, and an explicit one truncates. Stored trees: modifications have no codec, and the old bodies would still need the references. Hiding every unreferenced column: an alias list counts columns that nothing reads, so those are recorded now, and a join's list in an old body hides nothing. Analyzing as the administrator, to skip the schemas' privileges: a composite literal runs the checks of its domains, so those are read as the routine's owner.

**Cost.** A column that a body reads only through `*` cannot take a name that the body mentions. One that an alias list or a `ROW` covers cannot be dropped. `*` no longer includes later columns, except where it is the result of a routine that returns that row type, which PostgreSQL breaks. A body of release 0.4.0 keeps its pinned path for its callees, since that cannot be told from a user's clause, and its time literals still follow the caller: create it again.

**Found in the fix**, by independent testing (a model). An old body's `INSERT ... SELECT *` stopped copying a column that both tables had gained, so `*` there still includes a later column whose name the target has too, though not through an unqualified `*` over a join. Matching by name alone then shifted a column into that of an omitted one, and matching one index for each name failed with two targets. Now `*` includes only a prefix of the later columns, so each value that it stores is where release 0.4.0 stored it. An alias list of a function took a later column for the ordinality. A routine that only a discarded field calls had no reference. A literal that is read as a date and as text was rewritten.

**Found later**, by independent testing of clients (a model), and fixed:

- `INSERT ... SELECT *, value` in an old body shifted the value, as did a source with fewer columns than its target. That was the third defect of copying later columns, so the rule changed: each statement is analyzed with the columns of its creation. A second analysis with the later ones replaces it only if it appends values, each to the column of its name, and moves none. That also lets an old body return whole rows through `WITH` or `UNION`.
- In a routine that returns a table's rows, `t.*` gained later columns in `VALUES` and `ROW` too, and `MERGE` stored them in the wrong columns. Only a select list follows the table now.
- The whole row `excluded` lacked later columns, so it was never equal to the target's row.
- After `ALTER FUNCTION ... SET search_path` on 0.4.0, the body used a table without references. All its columns were hidden, a parameter captured `id`, and `DELETE` removed every row. Such a table now has all its columns, as do the row types of redirected functions and casts. The renaming of a role did the same through `"$user"`, which now also finds the schemas of the references.
- A qualified column or a function in a discarded field, as in `(ROW(a, f())).f1`, has no reference in an old body. A name that nothing bound accepts now resolves as in a query. Replacing the field by NULL was rejected: an aggregate in it decides the number of rows.
- A new default made one bound overload take the calls of another. That replacement now gets 0A000, because no reference says which call meant which overload.
- The `LIMIT` of a set operation saw the output columns instead of a parameter, and a body's result was checked in spite of `check_function_bodies = off`. Both failed a restore.
- `(ROW(t.*)).f2` in an old body counted only the referenced columns. Counting up to the last referenced one still moved the fields after the star, as further testing showed. Such a star has all columns, as on 0.4.0, so a later column moves those fields: the old count is not stored. [Later work](inherited-bodies-counted-later-columns.md) limits this and the next defect to columns that 0.4.0 added.
- A join's alias list in an old body counts columns that have no reference, so a later column of its left side took an alias. The old column counts are not stored. Reading such a column now gets 42P13; a shift between two columns that the body reads anyway cannot be seen.
- A whole row that fills `RETURNS TABLE` shifted after `DROP COLUMN`. A new body depends on those columns, and any other gets 42804 if the counts differ.
- `LIKE` ran the checks of the domains in a stored literal, with the copier's role.

**Test.** `tests/cluster/schema/test_reanalyzed_definitions.py`, `tests/cluster/routines/scripts/standard_bodies.sql`, `tests/cluster/upgrades/test_inherited_standard_bodies.py`.
