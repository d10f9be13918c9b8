"""Queries and table expressions that together have every form of a stored definition."""

SAMPLE_SCHEMA = """
    CREATE TYPE priority AS ENUM ('low', 'high');
    CREATE TABLE depots (id int PRIMARY KEY, code varchar(9), name text, opened date);
    CREATE TABLE parcels (id bigint PRIMARY KEY, depot_id int, code varchar(5),
                          weight numeric(6, 2), ratio float8, is_lost bool, at timestamp,
                          tags text[], extra jsonb, rank priority, "Mixed Name" char(3));
    INSERT INTO depots VALUES (1, 'n', 'north', '2020-01-01'), (2, 's', 'south', '2020-02-01'),
                              (5, NULL, NULL, NULL);
    INSERT INTO parcels VALUES
      (1, 1, 'n', 1.5, 0.25, false, '2020-01-01', '{a,b}', '{"a": [1, 2]}', 'low', 'x'),
      (2, 1, 'e', 20, 4, true, '2020-03-01 10:00', '{c}', '{"b": 3}', 'high', 'y'),
      (3, 2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)"""

# Immutable, and over the columns of parcels.
SAMPLE_EXPRESSIONS = [
    "id + depot_id * 2 - (id - 1) / -3",
    "-weight ^ 2 + 1e3 + 1.50 + -0.5 + 3000000000",
    "ratio * 2 > 1.5 AND NOT is_lost OR weight IS NULL",
    "NOT (is_lost OR (id = 1 AND (depot_id = 1 OR ratio < 1)))",
    "(id > 1) IS NOT TRUE AND is_lost IS UNKNOWN AND (id + 1 IS NOT NULL) = is_lost",
    "code IN ('a', 'b') AND depot_id NOT IN (1, 2, id) AND code NOT IN ('c')",
    "depot_id BETWEEN 1 AND 2 AND id NOT BETWEEN SYMMETRIC 3 AND depot_id",
    "code LIKE 'a%' OR code NOT ILIKE '_''b' OR code ~ '\\d'",
    'lower(code) || upper("Mixed Name") || left(code, 1)',
    "code COLLATE \"C\" < 'm'",
    "code IS DISTINCT FROM 'n' AND id IS NOT DISTINCT FROM 1 AND id IS NOT DISTINCT FROM NULL",
    "nullif(code, 'n')",
    "nullif(depot_id, id) + coalesce(depot_id, id, 0) + greatest(id, 2) + least(weight, 1)",
    "CASE WHEN is_lost THEN 1 WHEN id > 1 THEN 2.5 END",
    "CASE code WHEN 'n' THEN CASE depot_id + 1 WHEN 2 THEN 'x' END ELSE code END",
    "weight::int::text::varchar(3)",
    "(id + 1)::numeric(5, 1) + 'NaN'::numeric + length('ab'::varchar(1))",
    "code::varchar || \"Mixed Name\"::bpchar || 'a'::char(2)",
    "ARRAY[id, 2] || ARRAY[]::bigint[] || '{7}'",
    "tags[1] || (tags[:depot_id])[1] || (tags || code::text)[id] || (tags[1:])[1]",
    "'a' = ANY (tags) AND id <> ALL ('{1,2}') AND ratio < ANY (ARRAY[1, 2])",
    "extra['a'][0]",
    "extra -> 'a' ->> 1",
    "(id, depot_id) < (2, 3) AND (id, code) = (1, 'n') AND (id, 1) IS DISTINCT FROM (2, 1)",
    "(id, depot_id) IN ((1, 1), (3, 2))",
    "ROW(id, code) IS NULL",
    "rank > 'low' AND rank = ANY ('{high}')",
    "extract(year FROM at) + date_part('day', at + interval '1 day 2 hours')",
    "at AT TIME ZONE 'UTC'",
    "at > date '2020-02-01' AND at < '2021-01-01'",
    "substring(code FROM 1 FOR 2) || trim(BOTH 'n' FROM code) || trim(LEADING FROM code)",
    "position('n' IN code) + length(overlay(code PLACING 'x' FROM 1))",
]

SAMPLE_QUERIES = [
    *(f"SELECT {expression} AS value FROM parcels" for expression in SAMPLE_EXPRESSIONS),
    "SELECT 1, 'a' AS b, NULL AS c, true AS d, current_date > '2000-01-01' AS e, user AS f",
    "SELECT 'parcels'::regclass IS NULL AS a, 'priority'::regtype IS NULL AS b",
    "TABLE depots",
    "SELECT DISTINCT depot_id FROM parcels ORDER BY 1 DESC NULLS LAST LIMIT 5 OFFSET 0",
    "SELECT DISTINCT ON (depot_id) id FROM parcels ORDER BY depot_id, lower(code), id + 1",
    "SELECT id FROM parcels ORDER BY depot_id FETCH FIRST 1 ROW WITH TIES",
    "SELECT 1 AS one, id FROM parcels ORDER BY one, 2 NULLS FIRST LIMIT ALL",
    "SELECT p.id, d.name FROM parcels p, depots d WHERE d.id = p.depot_id",
    "SELECT a, name FROM depots d(a, b)",
    "SELECT p.id, name FROM parcels p LEFT JOIN depots d ON d.id = depot_id CROSS JOIN (SELECT) s",
    "SELECT d.id FROM depots d RIGHT JOIN (parcels p JOIN parcels q USING (id)) ON d.id = p.id",
    "SELECT id, a.name FROM depots a JOIN depots b USING (id) JOIN depots c USING (id)",
    "SELECT j.a, j.e FROM (depots d JOIN (SELECT 1 AS n) s ON n = id) j(a, b, c, d, e)",
    "SELECT s.* FROM depots, LATERAL (SELECT depots.id + 1, name) s(next)",
    "SELECT * FROM generate_series(1, 2) g, abs(-1) a, coalesce(1, 2)",
    "SELECT t.* FROM parcels, unnest(tags, ARRAY[1]) WITH ORDINALITY t(tag, n, position)",
    "SELECT * FROM ROWS FROM (generate_series(1, 2), json_each_text('{\"a\": 1}')) r",
    'SELECT * FROM jsonb_to_recordset(\'[{"a": 1, "b": "x"}]\') r(a int, b varchar(3))',
    "SELECT unnest(tags) AS tag, (jsonb_each(extra)).key FROM parcels",
    "SELECT depot_id, count(*), sum(DISTINCT weight) FILTER (WHERE is_lost),"
    " string_agg(code, ',' ORDER BY id DESC) FROM parcels GROUP BY 1 HAVING min(id) > 0",
    "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY ratio) FROM parcels",
    "SELECT lower(code), id + 1 AS next FROM depots GROUP BY lower(code), id + 1",
    "SELECT name FROM depots GROUP BY id",
    "SELECT code, grouping(code, id) FROM parcels"
    " GROUP BY DISTINCT ROLLUP (code, (id, rank)), CUBE (at), GROUPING SETS (id, (), (code, at))",
    "SELECT rank() OVER w, sum(id) OVER (w ROWS 1 PRECEDING), count(*) FILTER (WHERE is_lost) OVER"
    " (ORDER BY id RANGE BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE TIES)"
    " FROM parcels WINDOW w AS (PARTITION BY depot_id ORDER BY id)",
    "SELECT (SELECT max(id) FROM depots), ARRAY(SELECT id FROM depots ORDER BY 1) FROM depots",
    "SELECT (SELECT sum(d.id) + count(*) FROM parcels) AS total FROM depots d",
    "SELECT id FROM depots WHERE EXISTS (SELECT 1 FROM parcels WHERE depot_id = depots.id)"
    " AND id IN (SELECT id FROM parcels) AND id <= ALL (SELECT 9) AND NOT id < ANY (SELECT 0)",
    "SELECT id FROM depots WHERE (id, name) IN (SELECT 1, 'north')"
    " OR id = ANY ((SELECT '{2}')::int[])",
    "VALUES (1, 'a'), (2, NULL)",
    "SELECT * FROM (VALUES (1, 'a'), (2.5, 'b')) v(n, letter)",
    "SELECT id FROM depots UNION SELECT id FROM parcels UNION SELECT 7 ORDER BY 1 LIMIT 4",
    "(SELECT id FROM depots ORDER BY id LIMIT 2) UNION ALL SELECT 1 EXCEPT"
    " (SELECT 2 INTERSECT ALL SELECT depot_id FROM parcels)",
    "WITH a(n) AS MATERIALIZED (SELECT id FROM depots), b AS (TABLE a) SELECT x.n FROM b x, a",
    "WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM r WHERE n < 3) TABLE r",
]

# PostgreSQL prints other text with the same meaning.
DIFFERENTLY_PRINTED_QUERIES = [
    "SELECT id, code FROM depots FULL JOIN parcels USING (id, code) GROUP BY id, code",
    "SELECT j.id, j.code FROM (depots FULL JOIN parcels USING (id, code)) j JOIN depots USING (id)",
    "SELECT u.id, to_json(u)::text FROM depots LEFT JOIN parcels USING (id) AS u",
    "SELECT name, weight FROM depots NATURAL JOIN parcels NATURAL LEFT JOIN (SELECT 1 AS n) s",
    "SELECT (r).name, r IS NULL AS is_absent"
    " FROM (SELECT d AS r FROM parcels p LEFT JOIN depots d ON d.id = p.id) s",
    "SELECT to_json(s)::text FROM (SELECT d.id, p.id FROM depots d, parcels p) s",
    "SELECT ROW(s.*)::text FROM (SELECT d.id, p.id FROM depots d, parcels p) s",
    "SELECT id FROM depots WHERE (id, name) < (SELECT 2, 'z') AND tableoid > 0",
    "WITH depots AS (SELECT id + 1 AS id FROM depots) SELECT id FROM depots",
    "VALUES (1), (2) ORDER BY -column1 LIMIT 1",
    "SELECT make_interval(days => id)::text FROM depots",
    "SELECT '7 min'::interval::interval minute to second(1) AS delay",
]

# They keep the rows of every sample query.
SAMPLE_RENAMES = [
    "ALTER TABLE depots RENAME id TO number",
    "ALTER TABLE depots RENAME name TO id",
    "ALTER TABLE parcels RENAME code TO label",
    "ALTER TABLE parcels ADD code int, ADD name text",
    "ALTER TABLE depots RENAME TO p",
    "ALTER TYPE priority RENAME VALUE 'low' TO 'normal'",
    "ALTER TYPE priority RENAME TO urgency",
]


def create_sample_views(connection, prefix):
    """Returns the queries by the name of their view."""
    queries = SAMPLE_QUERIES + DIFFERENTLY_PRINTED_QUERIES
    views = {f"{prefix}{index}": query for index, query in enumerate(queries)}
    for name, query in views.items():
        connection.execute(f"CREATE VIEW {name} AS {query}")
    return views


def fetch_sorted_rows(connection, query):
    return sorted(map(repr, connection.execute(query).fetchall()))
