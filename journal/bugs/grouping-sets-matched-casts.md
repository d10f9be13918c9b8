# Grouping sets took a cast and its operand for one key

- **Found by** independent testing of the last repairs (a model), and a comparison with PostgreSQL 15.
- **Symptom.** With `ROLLUP (f(x)::varchar)`, the uncast `f(x)` was NULL in subtotal rows. `ROLLUP ((SELECT v))` did the same to `(SELECT v)::text`, and `GROUP BY a, ROLLUP (a::bigint)` got 0A000. Of 564 generated queries, 237 differed from PostgreSQL.
- **Cause.** A cast that keeps the representation only overwrote its operand's type. Three earlier fixes guessed the cast from that type.
- **Fix.** A query with grouping sets keeps such casts as expressions, and `GroupKeyMatcher` has one rule. A part is a key if it has the same casts, and a subquery is a key only in its own column. A part that would then read an ungrouped column, which PostgreSQL 15 takes from an arbitrary row, is any key that has its value. Other queries are bound as before.
- **Later fix.** A comparison with PostgreSQL showed that `d IN (timestamps)` and `d = ANY` still took their implicit conversion for the key `d::timestamp`. They now mark it as other comparisons do.
- **Replaced.** Keys with `COLLATE`, or with `NULLIF` over a `varchar` cast, still matched in other places than PostgreSQL's. Keys are now matched on [resolved trees](../stored-definitions.md), which have those nodes.
- **Left.** Two results of PostgreSQL's simplifier are not copied, because they contradict its manual (section 7.2.4: references to grouping expressions are NULL in the sets that omit them).
  - PostgreSQL 15 keeps `n::oid::regclass` under `ROLLUP (n::oid)`, from an arbitrary row if `n` is not grouped. PostgreSQL 18.6 returns NULL, as Quorate does.
  - PostgreSQL 15 and 18.6 inline their SQL-language functions first. With `x` in every set, `date_part('day', x)` is therefore NULL under `ROLLUP (x::timestamp)`, `'a' || x` under `ROLLUP (x::text)`, and `round(x)` under `ROLLUP (round(x, 0))`. None of them mentions the omitted key. Copying that would replace correct values in released views by NULL.
- **Cost.** One more step per such cast and row, in those queries.
- **Tests.** `tests/cluster/queries/test_grouping_keys.py`, `tests/cluster/queries/test_varchar_grouping_keys.py`.
