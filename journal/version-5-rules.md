# Changing the result of an indexed function

Fixes to name resolution and to `IS NULL` change what some functions return. An index over such a function breaks if two nodes compute its entries differently, or if old entries meet new results.

| Option | Verdict |
|---|---|
| Switch at the view entry that raises the cluster version | A query could read the index under the new rules before anything had marked it, and a writer from before the entry would still commit |
| Tell the operator to rebuild | Wrong answers until then, by default |
| Clear `is_ready`, and build the index again online | A unique index would not be enforced meanwhile, and a duplicate would drop it |
| A flag in the catalog header, set by the commit that marks the indexes | Chosen |

That commit rewrites the descriptors of the indexed tables, so every writer that computed an entry under the old rules conflicts, and cached plans are dropped with the catalog version. The verification of inherited indexes then corrects the entries. Unlike an index that depends on settings, these must serve queries again, so the header lists them until a later commit finds them verified.

The commit waits for the online changes of those tables: a build assumes that every entry which it meets is correct.

Every index that calls a routine is verified, which also repairs those that 0.4.0 built wrongly.

The first version also withdrew all of them meanwhile. Independent testing of upgrades (a model) showed the price: with a unique index over a wrapper of `upper`, each `INSERT` waited for the whole verification, 26 to 56 s per million rows on a busy machine. Now they are withdrawn only if some indexed routine has one of the affected forms, judged by its keywords and attributes; `EXECUTE` counts as all of them, and so does [any standard body](bugs/upgrade-changed-overload-of-indexed-body.md). The others stay in use, as 0.4.0 had them, unless the verification finds duplicates. That change first missed the writers, which still compared rows, because its test made no insert; further independent testing showed it. A further change that depends on the flag must extend `may_change_result`.

What remains: that wait for a database with an affected form, and a falsely `IMMUTABLE` function whose result depends on its writer's own search path.
