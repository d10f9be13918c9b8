# Grouping sets took a cast and its operand for one key

- **Found by** independent testing of the last repairs (a model), and a comparison with PostgreSQL 15.
- **Symptom.** With `ROLLUP (f(x)::varchar)`, the uncast `f(x)` was NULL in subtotal rows. `ROLLUP ((SELECT v))` did the same to `(SELECT v)::text`, and `GROUP BY a, ROLLUP (a::bigint)` got 0A000. Of 564 generated queries, 237 differed from PostgreSQL.
- **Cause.** A cast that keeps the representation only overwrote its operand's type. Three earlier fixes guessed the cast from that type.
- **Fix.** A query with grouping sets keeps such casts as expressions, and `GroupKeyMatcher` has one rule. A part is a key if it has the same casts, and a subquery is a key only in its own column. A part that would then read an ungrouped column, which PostgreSQL 15 takes from an arbitrary row, is any key that has its value. Other queries are bound as before.
- **Left.** A key that is cast back to its own type, beside the same column (`t, ROLLUP (t::varchar::text)`), is two equal keys and gets 0A000. Two results of PostgreSQL's simplifier are not copied, although both columns are grouped: it makes `date_part('day', d)` NULL under `ROLLUP (d::timestamp)`, and keeps `n::oid::regclass` under `ROLLUP (n::oid)`.
- **Cost.** One more step per such cast and row, in those queries.
- **Tests.** `tests/sql_query/test_grouping_keys.py`, `tests/regressions/test_varchar_grouping_keys.py`.
