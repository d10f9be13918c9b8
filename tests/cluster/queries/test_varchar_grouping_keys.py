"""A grouping key that is a cast to varchar can be the operand of a text operator or function."""

import pytest
from outcomes import SUCCESS

KEY = "left(depot, 2)::varchar"


@pytest.mark.parametrize(
    ("query", "row_count"),
    [
        (f"SELECT {KEY} || '-', count(*) FROM parcels GROUP BY {KEY}, ROLLUP (status)", 9),
        (f"SELECT {KEY} FROM parcels GROUP BY {KEY}, ROLLUP (status) HAVING {KEY} = 'd1'", 3),
        (f"SELECT lower({KEY}), count(*) FROM parcels GROUP BY ROLLUP ({KEY})", 4),
        (f"SELECT {KEY} || '-', count(*) FROM parcels GROUP BY {KEY}, status", 6),
    ],
    ids=["concatenation", "having", "function", "control_one_grouping_set"],
)
def test_cast_key_is_recognized(start_cluster, query, row_count):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, depot text, status int)",
        "INSERT INTO parcels SELECT g, 'd' || g % 3, g % 2 FROM generate_series(1, 12) g",
    )

    outcome = cluster.try_execute(0, query)

    assert (outcome.sqlstate, len(outcome.rows)) == (SUCCESS, row_count), outcome


def test_operand_of_omitted_varchar_key_keeps_its_value(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE parcels AS SELECT 'd1x'::text AS depot"
    )
    query = f"SELECT left(depot, 2) FROM parcels GROUP BY depot, ROLLUP ({KEY})"
    assert connection.execute(query).fetchall() == [("d1",), ("d1",)]


@pytest.mark.parametrize(
    ("column", "keys", "expected_values"),
    [
        # PostgreSQL also returns NULL, but only because it inlines this overload of date_part.
        ("date_part('day', d)", "d, ROLLUP (d::timestamp)", {8.0}),
        ("n::oid::regclass", "n, ROLLUP (n::oid)", {"pg_class"}),
        ("CASE n WHEN 1259.0 THEN 1 END", "n, ROLLUP (n::numeric)", {1}),
    ],
    ids=["date_part", "regclass", "simple_case"],
)
def test_cast_that_is_not_written_matches_no_key(start_cluster, column, keys, expected_values):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE days AS SELECT date '2027-01-08' AS d, 1259 AS n"
    )
    rows = connection.execute(f"SELECT {column} FROM days GROUP BY {keys}").fetchall()
    assert {value for (value,) in rows} == expected_values


@pytest.mark.parametrize(
    ("column", "key", "expected_values"),
    [
        ('code COLLATE "C"', 'code COLLATE "C"', ["a", None]),
        ("lower(code)", 'lower(code) COLLATE "C"', ["a", "a"]),
        ('lower(code COLLATE "C")', "lower(code)", ["a", "a"]),
        ("nullif(code::varchar, 'b'::text)", "nullif(code, 'b'::text)", ["a", None]),
        ("nullif(code, 'b'::text)", "nullif(code, 'b'::text)", ["a", None]),
    ],
    ids=["collated_column", "collated_key", "collated_argument", "nullif", "control"],
)
def test_text_key_has_subtotal_rows_of_postgres(start_cluster, column, key, expected_values):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE labels AS SELECT 'a'::text AS code"
    )
    query = f"SELECT {column} FROM labels GROUP BY code, ROLLUP ({key}) ORDER BY 1"
    assert [value for (value,) in connection.execute(query)] == expected_values


@pytest.mark.parametrize(
    ("operand", "key", "expected_values"),
    [
        ("code::varchar", "code::varchar", [1, None]),
        ("code", "CASE code::text WHEN 'a' THEN 1 END", [1, 1]),
        ("code", "code", [1, 1]),
    ],
    ids=["cast_key", "case_key", "control"],
)
def test_simple_case_has_subtotal_rows_of_postgres(start_cluster, operand, key, expected_values):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE labels AS SELECT 'a'::varchar(9) AS code"
    )
    query = (
        f"SELECT CASE {operand} WHEN 'a' THEN 1 END FROM labels"
        f" GROUP BY code, ROLLUP ({key}) ORDER BY 1"
    )
    assert [value for (value,) in connection.execute(query)] == expected_values
