"""A write never acts on a row because of an index entry that an earlier function result left."""

import pytest
from outcomes import SUCCESS, execute_with_retry, fetch_value, poll_until, try_execute
from release_upgrades import start_release, upgrade_with_full_stop
from sql_workloads import fetch_rows

SETUP = """
CREATE TABLE offsets AS SELECT 0 AS amount;
CREATE FUNCTION get_zone(int) RETURNS int IMMUTABLE RETURN $1 + (SELECT amount FROM offsets);
CREATE TABLE routes (id int PRIMARY KEY);
INSERT INTO routes VALUES (1), (2);
CREATE TABLE parcels (
    id int PRIMARY KEY, route int REFERENCES routes ON DELETE CASCADE ON UPDATE CASCADE, zip int);
INSERT INTO parcels VALUES (1, 1, 10), (2, 1, 20), (3, 1, 30), (4, 1, 40)"""
# Parcels 1 and 2 leave route 1, parcel 3 gets a second entry, and parcel 4 keeps its old one.
CHANGES = """UPDATE offsets SET amount = 1; UPDATE parcels SET route = 2 WHERE id = 1;
    DELETE FROM parcels WHERE id = 2; UPDATE parcels SET zip = 35 WHERE id = 3"""
QUERY = "SELECT id, route FROM parcels ORDER BY id"


@pytest.mark.parametrize(
    "index",
    [
        "INDEX ON parcels (route, zip, get_zone(zip))",
        "INDEX ON parcels (route, get_zone(zip))",
        "UNIQUE INDEX ON parcels (route, zip, get_zone(zip))",
    ],
)
@pytest.mark.parametrize(
    ("statement", "expected_rows"),
    [
        ("DELETE FROM routes WHERE id = 1", [(1, 2)]),
        ("UPDATE routes SET id = 3 WHERE id = 1", [(1, 2), (3, 3), (4, 3)]),
    ],
    ids=["delete", "update"],
)
def test_referential_action_changes_each_current_child(sessions, index, statement, expected_rows):
    sessions.create_schema(f"{SETUP}; CREATE {index}")
    connection = sessions.open_connection(0, CHANGES)
    connection.execute(statement)
    assert fetch_rows(connection, QUERY) == expected_rows


@pytest.mark.parametrize(
    "clause", ["", "ON CONFLICT DO NOTHING", "ON CONFLICT (get_zone(zip)) DO UPDATE SET route = 1"]
)
def test_stale_unique_entry_is_no_conflict(sessions, clause):
    sessions.create_schema(f"{SETUP}; CREATE UNIQUE INDEX ON parcels (get_zone(zip))")
    connection = sessions.open_connection(0, CHANGES)
    # These have the keys of the stale entries of parcels 2 and 3.
    insert = f"INSERT INTO parcels VALUES (5, 2, 19), (6, 2, 29) {clause}"
    assert try_execute(connection, insert).sqlstate == SUCCESS
    assert fetch_rows(connection, QUERY) == [(1, 2), (3, 1), (4, 1), (5, 2), (6, 2)]
    assert try_execute(connection, "INSERT INTO parcels VALUES (7, 2, 19)").sqlstate == "23505"


def test_referential_action_reads_no_unverified_index(start_cluster):
    """The function has another result under the rules of cluster version 5."""
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        SETUP,
        "INSERT INTO parcels SELECT generate_series(5, 50000), 2",
        "CREATE TYPE address AS (zip int, city text)",
        """CREATE FUNCTION has_address(int) RETURNS bool IMMUTABLE
           RETURN ROW($1, NULL)::address IS DISTINCT FROM NULL""",
        "CREATE INDEX ON parcels (route DESC, zip, has_address(id))",
    )
    upgrade_with_full_stop(cluster)
    connection = cluster.open_connection()
    assert poll_until(lambda: fetch_value(connection, "SELECT has_address(1)"), 60)

    for statement in (
        "UPDATE parcels SET route = 2 WHERE id = 1",
        "DELETE FROM routes WHERE id = 1",
    ):
        assert execute_with_retry(connection, statement).sqlstate == SUCCESS

    assert fetch_rows(connection, "SELECT id FROM parcels WHERE id < 5") == [(1,)]


def test_child_with_two_entries_fires_its_trigger_once(sessions):
    sessions.create_schema(
        f"""{SETUP}; CREATE INDEX ON parcels (route, get_zone(zip)); CREATE TABLE calls (id int);
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO calls VALUES (OLD.id); RETURN NULL; END'"""
    )
    connection = sessions.open_connection(0, CHANGES)
    connection.execute(
        """BEGIN;
        CREATE TRIGGER keep BEFORE DELETE ON parcels FOR EACH ROW EXECUTE FUNCTION keep_row();
        DELETE FROM routes WHERE id = 1"""
    )
    assert fetch_rows(connection, "SELECT id FROM calls ORDER BY id") == [(3,), (4,)]
