"""ctid as clients use it: postgres_fdw, and values that are stale or from another session."""

import psycopg
import pytest
from postgres_server import run_postgres

ROW_COUNT = 300


@pytest.fixture
def connection(shared_cluster):
    with shared_cluster.nodes[0].open_connection() as connection:
        connection.execute(
            "DROP TABLE IF EXISTS parcels, scans;"
            "CREATE TABLE parcels (id int PRIMARY KEY, weight int); CREATE TABLE scans (id int);"
            f"INSERT INTO parcels SELECT n, n FROM generate_series(1, {ROW_COUNT}) n;"
            "INSERT INTO scans VALUES (1), (1), (2)"
        )
        yield connection


def read_locator(connection, parcel_id):
    return connection.execute(f"SELECT ctid FROM parcels WHERE id = {parcel_id}").fetchone()[0]


def delete_row(connection, locator):
    return connection.execute("DELETE FROM parcels WHERE ctid = %s", [locator]).rowcount


@pytest.mark.sanitizer
def test_wrapper_updates_and_deletes_rows(connection):
    info = connection.info
    with run_postgres() as address, psycopg.connect(address, autocommit=True) as client:
        client.execute(
            f"""CREATE EXTENSION postgres_fdw;
            CREATE SERVER remote FOREIGN DATA WRAPPER postgres_fdw
                OPTIONS (host '{info.host}', port '{info.port}', dbname '{info.dbname}');
            CREATE USER MAPPING FOR CURRENT_USER SERVER remote
                OPTIONS (user '{info.user}', password '{info.password}');
            IMPORT FOREIGN SCHEMA public FROM SERVER remote INTO public;
            CREATE TABLE chosen AS SELECT n AS id FROM generate_series(1, {ROW_COUNT}, 2) n"""
        )
        update = "UPDATE parcels SET id = -id, weight = 0 WHERE id IN (TABLE chosen)"
        assert client.execute(update).rowcount == ROW_COUNT // 2
        # Each row occurs twice in the join, and its second ctid is stale.
        update = (
            "UPDATE scans SET id = scans.id + 9 FROM chosen WHERE scans.id = 1 AND chosen.id < 4"
        )
        assert client.execute(update).rowcount == 2
        deletion = "DELETE FROM parcels WHERE id - 1 IN (TABLE chosen)"
        assert client.execute(deletion).rowcount == ROW_COUNT // 2
    assert connection.execute("SELECT id FROM scans ORDER BY 1").fetchall() == [(2,), (10,), (10,)]
    assert connection.execute("SELECT * FROM parcels ORDER BY id DESC").fetchall() == [
        (-parcel_id, 0) for parcel_id in range(1, ROW_COUNT, 2)
    ]


def test_stale_value_matches_no_row(connection):
    locators = [read_locator(connection, parcel_id) for parcel_id in (1, 2, 3)]
    connection.execute("DELETE FROM parcels WHERE id = 1; UPDATE parcels SET id = 1 WHERE id = 2")
    assert connection.execute("DELETE FROM scans WHERE ctid = %s", locators[2:]).rowcount == 0
    assert [delete_row(connection, locator) for locator in locators] == [0, 0, 1]


def test_value_of_other_session_is_refused(shared_cluster, connection):
    locator = read_locator(connection, 1)
    for node in shared_cluster.nodes[:2]:
        with node.open_connection(options="-c quorate.read_consistency=linearizable") as other:
            other.execute("SELECT ctid FROM parcels")
            with pytest.raises(psycopg.errors.FeatureNotSupported):
                delete_row(other, locator)


def test_values_last_for_their_transaction(connection):
    connection.execute("INSERT INTO parcels SELECT n, n FROM generate_series(1000, 50000) n")
    with connection.transaction():
        rows = connection.execute("SELECT ctid::text FROM parcels ORDER BY id").fetchall()
        assert delete_row(connection, rows[0][0]) == 1
    assert delete_row(connection, rows[-1][0]) == 1
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        delete_row(connection, rows[1][0])


@pytest.mark.parametrize("mode", ["statement", "transaction", "replay"])
def test_value_survives_retry(connection, mode):
    connection.execute(f"SET quorate.force_retry = '{mode}'")
    locator = read_locator(connection, 1)
    update = f"UPDATE parcels SET weight = 0 WHERE ctid = '{locator}' RETURNING ctid::text"
    assert delete_row(connection, connection.execute(update).fetchone()[0]) == 1


def test_binary_format_has_the_same_value(connection):
    query = "SELECT ctid FROM parcels WHERE id = 1"
    value = connection.execute(query, binary=True).pgresult.get_value(0, 0)
    block, offset = int.from_bytes(value[:4], "big"), int.from_bytes(value[4:], "big")
    assert read_locator(connection, 1) == f"({block},{offset})"
    result = connection.pgconn.exec_params(
        b"SELECT id FROM parcels WHERE ctid = $1", [value], param_formats=[1]
    )
    assert result.get_value(0, 0) == b"1"


@pytest.mark.parametrize(
    "condition",
    ["= '{}'", "= ANY ('{{\"{}\"}}')", "IN (SELECT ctid FROM parcels WHERE id < 3 LIMIT 1)"],
)
def test_search_uses_the_primary_key(connection, condition):
    connection.execute(
        "INSERT INTO parcels SELECT n, n FROM generate_series(1000, 5000) n; ANALYZE"
    )
    condition = condition.format(read_locator(connection, 1))
    plan = connection.execute(f"EXPLAIN DELETE FROM parcels WHERE ctid {condition}").fetchall()
    assert "Seq Scan" not in str(plan)
    assert connection.execute(f"DELETE FROM parcels WHERE ctid {condition}").rowcount == 1
