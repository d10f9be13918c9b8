"""A missing or unexpected catalog object aborts no node."""

import pytest
from outcomes import SUCCESS, try_execute
from sql_workloads import PARCEL_TABLES, create_user, fetch_rows

pytestmark = pytest.mark.sanitizer


@pytest.mark.parametrize("name", ["parcels_pkey", "parcels"], ids=["index", "control_table"])
def test_view_with_regclass_literal(start_cluster, name):
    cluster = start_cluster(node_count=1)
    clerk = create_user(cluster, "clerk")
    clerk.execute("CREATE TABLE parcels (id int PRIMARY KEY)")

    outcome = try_execute(clerk, f"CREATE VIEW sizes AS SELECT pg_relation_size('{name}')")

    assert outcome.sqlstate == SUCCESS, f"{outcome.message}, states={cluster.get_states()}"


@pytest.mark.parametrize("is_dropped", [True, False], ids=["dropped_role", "control"])
def test_create_schema_for_current_user(start_cluster, is_dropped):
    cluster = start_cluster(node_count=1)
    admin = cluster.execute_setup("CREATE USER clerk PASSWORD 'password'")
    clerk = cluster.open_connection(user="clerk", password="password")
    if is_dropped:
        admin.execute("DROP USER clerk")

    outcome = try_execute(clerk, "CREATE SCHEMA AUTHORIZATION CURRENT_USER")

    assert outcome.sqlstate.startswith("42"), f"{outcome.message}, states={cluster.get_states()}"


@pytest.mark.parametrize("relation_name", ["parcels_pkey", pytest.param("parcels", id="control")])
def test_view_can_name_index_as_regclass(start_cluster, relation_name):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(*PARCEL_TABLES)
    try_execute(connection, f"CREATE VIEW sizes AS SELECT pg_relation_size('{relation_name}') n")
    cluster.assert_synced()
    assert fetch_rows(connection, "SELECT n >= 0 FROM sizes") == [(True,)]


def test_dropped_role_creates_no_object(start_cluster):
    cluster = start_cluster(node_count=1)
    admin = cluster.execute_setup(
        "CREATE USER clerk PASSWORD 'password'; GRANT CREATE ON SCHEMA public TO PUBLIC"
    )
    clerk = cluster.open_connection(user="clerk", password="password")
    admin.execute("DROP USER clerk")
    for statement in (
        "CREATE TYPE mood AS ENUM ('sad')",
        "CREATE TABLE notes ()",
        "CREATE VIEW one AS SELECT 1",
        "GRANT admin TO CURRENT_USER",
        "ALTER ROLE CURRENT_USER PASSWORD 'other'",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO CURRENT_USER",
    ):
        assert try_execute(clerk, statement).sqlstate == "42704", statement
