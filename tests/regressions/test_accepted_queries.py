"""Queries that PostgreSQL accepts are accepted."""

import pytest
from outcomes import try_execute
from sql_workloads import PARCEL_TABLES, create_parcels_and_migrations, fetch_rows

DEPOT_NAME = "(SELECT name FROM depots d WHERE d.depot_id = p.depot_id)"


@pytest.mark.known_bug("the query is refused")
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


@pytest.mark.known_bug("the query is refused")
@pytest.mark.parametrize("is_repeated", [True, False], ids=["repeated", "control_ordinal"])
def test_group_by_repeated_subquery(start_cluster, is_repeated):
    connection = create_parcels_and_migrations(start_cluster(node_count=1))
    subquery = "EXISTS (SELECT FROM migrations WHERE version = parcels.weight)"
    query = f"SELECT {subquery}, count(*) FROM parcels GROUP BY {subquery if is_repeated else 1}"
    assert connection.execute(query).fetchall() == [(False, 2)]


@pytest.mark.known_bug("the query is refused")
@pytest.mark.parametrize("parameters", [[1], None], ids=["parameter", "control_literal"])
def test_create_table_as_accepts_parameter(start_cluster, parameters):
    connection = create_parcels_and_migrations(start_cluster(node_count=1))
    statement = f"CREATE TABLE held AS SELECT * FROM parcels WHERE id = {'%s' if parameters else 1}"
    assert try_execute(connection, statement, parameters).sqlstate in {"00000", "0A000"}
