"""Anonymous records with different field types are ordered or refused as in PostgreSQL 15."""

import pytest
from outcomes import try_execute

DATE = "date '2000-01-02'"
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


@pytest.mark.known_bug("the analysis refuses the comparison, because an index would compare keys")
def test_comparison_that_reaches_no_dissimilar_field_succeeds(compared_connections):
    query = "SELECT p = q FROM (SELECT ROW(1, 1) p, ROW(2, 1.0) q) s"
    actual, expected = (try_execute(connection, query).rows for connection in compared_connections)
    assert actual == expected
