"""Queries that PostgreSQL accepts are accepted."""

import pytest
from outcomes import try_execute
from sql_workloads import PARCEL_TABLES, create_parcels_and_migrations, fetch_rows

DEPOT_NAME = "(SELECT name FROM depots d WHERE d.depot_id = p.depot_id)"


@pytest.mark.parametrize(
    "query",
    [
        pytest.param(f"SELECT {DEPOT_NAME} FROM parcels p GROUP BY {DEPOT_NAME}", id="group_by"),
        pytest.param(
            f"SELECT DISTINCT {DEPOT_NAME} FROM parcels p ORDER BY {DEPOT_NAME}", id="distinct"
        ),
        pytest.param(f"SELECT {DEPOT_NAME} FROM parcels p GROUP BY 1", id="control"),
    ],
)
def test_repeated_subquery_matches_select_list(start_cluster, query):
    connection = start_cluster(node_count=1).execute_setup(*PARCEL_TABLES)
    assert sorted(fetch_rows(connection, query)) == [("north",), ("south",)]


@pytest.mark.parametrize("is_repeated", [True, False], ids=["repeated", "control_ordinal"])
def test_group_by_repeated_subquery(start_cluster, is_repeated):
    connection = create_parcels_and_migrations(start_cluster(node_count=1))
    subquery = "EXISTS (SELECT FROM migrations WHERE version = parcels.weight)"
    query = f"SELECT {subquery}, count(*) FROM parcels GROUP BY {subquery if is_repeated else 1}"
    assert connection.execute(query).fetchall() == [(False, 2)]


@pytest.mark.parametrize("parameters", [[1], None], ids=["parameter", "control_literal"])
def test_create_table_as_accepts_parameter(start_cluster, parameters):
    connection = create_parcels_and_migrations(start_cluster(node_count=1))
    statement = f"CREATE TABLE held AS SELECT * FROM parcels WHERE id = {'%s' if parameters else 1}"
    assert try_execute(connection, statement, parameters).message == "SELECT 1"
    assert fetch_rows(connection, "SELECT id FROM held") == [(1,)]


def test_prepared_select_into_infers_parameter_type(start_cluster):
    connection = start_cluster(node_count=1).open_connection()
    for day in ("2026-01-01", "2026-01-02"):
        connection.execute(
            "SELECT date '2026-01-03' - %s::date AS age INTO ages", [day], prepare=True
        )
        assert fetch_rows(connection, "TABLE ages") == [(3 - int(day[-1]),)]
        connection.execute("DROP TABLE ages")
    assert try_execute(connection, "CREATE TABLE ages AS SELECT $1").sqlstate == "42P02"


@pytest.mark.parametrize(
    ("query", "expected_rows"),
    [
        ("SELECT DISTINCT ON ({0}) id FROM parcels p ORDER BY {0}", [(10,), (20,)]),
        (
            "SELECT {0} || '!', max({0}) FROM parcels p WHERE {0} > ''"
            " GROUP BY {0} HAVING {0} < 's'",
            [("north!", "north")],
        ),
        ("SELECT {0}, {0} FROM parcels p GROUP BY depot_id HAVING {0} > 's'", [("south", "south")]),
        (
            "SELECT {1}, id + 1 FROM parcels WHERE id = 10"
            " GROUP BY id, depot_id, ROLLUP (({1})::int, (id + 1)::bigint)",
            [(True, 11)] * 3,
        ),
        (
            "SELECT EXISTS {0} FROM parcels p WHERE id = 10 GROUP BY depot_id,"
            " ROLLUP (EXISTS {0}::int)",
            [(True,)] * 2,
        ),
        ("SELECT {1}, count(*) FROM parcels GROUP BY {1} ORDER BY 1", [(False, 1), (True, 1)]),
    ],
    ids=["distinct_on", "every_clause", "above_grouping", "cast_keys", "cast_exists", "row_list"],
)
def test_repeated_subquery_in_other_clauses(start_cluster, query, expected_rows):
    connection = start_cluster(node_count=1).execute_setup(*PARCEL_TABLES)
    statement = query.format(DEPOT_NAME, "(id, depot_id) IN ((10, 1), (30, 3))")
    assert fetch_rows(connection, statement) == expected_rows
