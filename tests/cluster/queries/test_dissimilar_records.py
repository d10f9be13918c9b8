"""Anonymous records with different field types are ordered or refused as in PostgreSQL 15."""

import pytest
from outcomes import SUCCESS, try_execute

DATE = "date '2000-01-02'"
SCHEMA = """
CREATE TYPE counted AS (id int, amount int);
CREATE TABLE counts (id int, c counted PRIMARY KEY);
INSERT INTO counts SELECT id, ROW(id, 0)::counted FROM generate_series(1, 50) id;
CREATE FUNCTION make_counted(id int) RETURNS counted IMMUTABLE LANGUAGE plpgsql
  AS 'BEGIN RETURN ROW(id, 0); END';
CREATE TABLE samples AS SELECT *, 1 AS kind, 'a' AS note FROM counts;
CREATE INDEX ON samples (kind, c DESC);
CREATE INDEX ON samples ((ROW(id, 0)::counted));
CREATE INDEX ON samples (make_counted(id))
"""
RECORDS = {
    "date": ["ROW(1)", f"ROW({DATE})"],
    "numeric": ["ROW(1)", "ROW(0.5)"],
    "later_field": ["ROW(1, 1)", "ROW(2, 1)", f"ROW(2, {DATE})"],
    "nested": ["ROW(ROW(1))", f"ROW(ROW({DATE}))"],
    "array": ["ARRAY[ROW(1)]", f"ARRAY[ROW({DATE})]"],
    "control_unreached_field": ["ROW(2, 1)", f"ROW(1, {DATE})", "ROW(2, 1)"],
    "control_null_record": ["ROW(2)", "NULL", "ROW(1)"],
}


@pytest.mark.parametrize("case", RECORDS)
@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(DISTINCT r) FROM {}",
        "SELECT count(DISTINCT (1, r)) FROM {}",
        "SELECT string_agg(n::text, '' ORDER BY r, n) FROM {}",
        "SELECT n FROM {} ORDER BY r DESC, n",
        "SELECT n FROM {} ORDER BY r, n LIMIT 2",
        "SELECT n FROM {} ORDER BY n, r",
        "SELECT n, rank() OVER (ORDER BY r) FROM {} ORDER BY n",
        "SELECT count(*) FROM {} GROUP BY r ORDER BY r",
    ],
)
def test_order_of_records_agrees_with_postgres(compared_connections, query, case):
    rows = " UNION ALL ".join(f"SELECT {n}, {record}" for n, record in enumerate(RECORDS[case]))
    actual, expected = (
        try_execute(connection, query.format(f"({rows}) t (n, r)"))
        for connection in compared_connections
    )
    assert (actual.sqlstate, actual.rows) == (expected.sqlstate, expected.rows), actual


@pytest.fixture(scope="module")
def connections(compared_connections):
    for connection in compared_connections:
        connection.execute(SCHEMA)
    return compared_connections


@pytest.mark.parametrize("offset", [0, pytest.param(1000, id="unreached")])
@pytest.mark.parametrize("is_view", [False, True])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT p = q AS a, p < q AS b, (p, 1) >= (q, 2) AS c FROM {0} WHERE id = n % 1000",
        "SELECT p IS DISTINCT FROM q AS a, nullif(p, q) IS NULL AS b FROM {0}",
        "SELECT count(*) FROM {0} WHERE p = q",
        "SELECT count(*) FROM {0} WHERE (p, 1) = (q, 1)",
        "SELECT count(*) FROM {0} WHERE c = q",
        "SELECT count(*) FROM {0} WHERE id = 1 AND c > q",
        "SELECT count(*) FROM {1} WHERE q IN (SELECT c FROM counts)",
        "SELECT count(*) FROM counts WHERE c < ANY (SELECT q FROM {1})",
    ],
)
def test_comparison_fails_only_at_dissimilar_field(connections, query, is_view, offset):
    dates = f"(SELECT id + {offset} n, ROW(id + {offset}, {DATE}) q FROM counts OFFSET 0) r"
    query = query.format(f"(SELECT *, ROW(id, 0) p FROM counts OFFSET 0) l, {dates}", dates)
    outcomes = []
    for connection in connections:
        with connection.transaction(force_rollback=True):
            if is_view:
                connection.execute(f"CREATE VIEW comparisons AS {query}")
            outcome = try_execute(connection, "TABLE comparisons" if is_view else query)
        outcomes.append((outcome.sqlstate, sorted(outcome.rows or [])))
    assert outcomes[0] == outcomes[1]
    assert outcomes[0][0] == (SUCCESS if offset else "42804")


@pytest.mark.parametrize("field", ["date '2000-01-01'", "0"])
@pytest.mark.parametrize(
    "condition",
    [
        "c = ANY (ARRAY[ROW(1, {})])",
        "c = (ARRAY[ROW(1, {})])[1]",
        "c IN (SELECT unnest(ARRAY[ROW(1, {})]))",
    ],
)
def test_index_matches_no_dissimilar_field(connections, condition, field):
    # The key of the date is that of the integer 0.
    query = f"SELECT id FROM counts WHERE {condition.format(field)}"
    actual, expected = (try_execute(connection, query) for connection in connections)
    assert (actual.sqlstate, actual.rows) == (expected.sqlstate, expected.rows), actual


@pytest.mark.parametrize("first_field", [1, 4, 50, pytest.param(1000, id="unreached")])
@pytest.mark.parametrize("second_field", ["'0'::text", "0.5", "date '1999-01-01'"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM counts WHERE c = {0}",
        "SELECT id FROM counts WHERE c = ANY (ARRAY[{0}])",
        "SELECT id FROM counts WHERE c = (ARRAY[{0}])[1]",
        "SELECT id FROM counts WHERE c >= (ARRAY[{0}])[1] AND c <= (ARRAY[{0}])[1]",
        "SELECT id FROM counts WHERE c IN (SELECT unnest(ARRAY[{0}]))",
        "SELECT note FROM samples WHERE kind = 1 AND c = ANY (ARRAY[{0}])",
        "SELECT note FROM samples WHERE ROW(id, 0)::counted = ANY (ARRAY[{0}])",
        "SELECT note FROM samples WHERE make_counted(id) = ANY (ARRAY[{0}])",
        "UPDATE counts SET id = 0 WHERE c = ANY (ARRAY[{0}]) RETURNING id",
    ],
)
def test_index_lookup_of_dissimilar_record_fails(connections, query, second_field, first_field):
    query = query.format(f"ROW({first_field}, {second_field})")
    actual, expected = (try_execute(connection, query) for connection in connections)
    assert (actual.sqlstate, actual.rows) == (expected.sqlstate, expected.rows), actual
    assert actual.sqlstate == (SUCCESS if first_field == 1000 else "42804")


@pytest.mark.known_bug("a hash table would not compare the rows that differ in such a field")
def test_union_that_reaches_no_dissimilar_field_succeeds(compared_connections):
    query = "SELECT count(*) FROM (SELECT ROW(1, 1) UNION SELECT ROW(2, 1.0)) s"
    actual, expected = (try_execute(connection, query).rows for connection in compared_connections)
    assert actual == expected


def test_range_with_unreached_dissimilar_field_has_every_row(start_cluster):
    """A scan of an index over a function records the rows that it has returned."""
    connection = start_cluster(node_count=1).execute_setup(
        """CREATE TYPE reading AS (id int, amount numeric);
           CREATE FUNCTION make_key(x int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN x; END';
           CREATE TABLE t (id int, k int, c reading);
           INSERT INTO t SELECT n, n % 2, ROW(n * 2, 0)::reading FROM generate_series(1, 3000) n;
           CREATE INDEX ON t (k, c DESC, make_key(id))""",
        "ANALYZE t",
    )
    query = "SELECT id FROM t WHERE k IN (0, 1) AND c < (ARRAY[ROW(13, 0)])[1] ORDER BY id"
    assert try_execute(connection, query).rows == [(row_id,) for row_id in range(1, 7)]
