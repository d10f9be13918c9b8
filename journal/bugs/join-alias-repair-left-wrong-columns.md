# The repair of shifted join aliases left wrong columns

- **Found by** independent testing of stored definitions (a model), in [the repair](ambiguous-definitions-of-earlier-releases.md) for views of releases 0.1 and 0.2.
- **Fixed: the dump of a refused view** had the shifted text, which restored without an error and read another column. Its definition now selects an undefined column from that text, so only this view's restore fails. An error from `pg_get_viewdef` would have failed the whole dump.
- **Partly fixed: an alias that shifted between two columns which the view reads anyway** still matched the view's dependencies. The repair now also compares the result types with the view's columns.
- **Open: the same with equal result types.** A correct view that was created after the drop has the same text, dependencies and types. Release 0.4.0 gave both 42P17, and so [broke correct views](inherited-text-used-later-names.md).
- **Fixed later: each read searched for the repair again,** which took 0.6 to 1.5 s for 18 aliases and 3 dropped columns. The [conversion to trees](../stored-definitions.md) stores the result.
- **Tests.** `tests/cluster/upgrades/test_shifted_join_aliases.py`.
