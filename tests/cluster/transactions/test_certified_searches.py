"""Below SERIALIZABLE, writes, locking reads and migrations certify what they search."""

import time

import pytest
from outcomes import SUCCESS, fetch_value, try_execute
from sql_workloads import execute_all, execute_concurrently, fetch_rows

BACKFILL_MIGRATION = (
    "ALTER TABLE parcels ADD weight_g int;"
    "UPDATE parcels SET weight_g = weight_kg * 1000;"
    "ALTER TABLE parcels DROP weight_kg"
)
ISOLATION_LEVELS = [
    pytest.param("REPEATABLE READ", id="repeatable_read"),
    pytest.param("SERIALIZABLE", id="control_serializable"),
]


def create_parcels(cluster):
    return cluster.execute_setup(
        "CREATE TABLE parcels (id serial PRIMARY KEY, weight_kg int)",
        "INSERT INTO parcels (weight_kg) SELECT 1 FROM generate_series(1, 200)",
    )


@pytest.mark.parametrize("isolation_level", ISOLATION_LEVELS)
def test_retried_backfill_keeps_concurrent_insert(start_cluster, isolation_level):
    cluster = start_cluster(node_count=1)
    migrator = create_parcels(cluster)
    for attempt in range(3):
        migrator.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
        migrator.execute(BACKFILL_MIGRATION)
        if attempt < 2:
            cluster.try_execute(0, "INSERT INTO parcels (weight_kg) VALUES (2)")
        if try_execute(migrator, "COMMIT").sqlstate == SUCCESS:
            break
    assert fetch_rows(migrator, "SELECT id FROM parcels WHERE weight_g IS NULL") == []


@pytest.mark.parametrize("isolation_level", ISOLATION_LEVELS)
def test_backfill_in_one_message_keeps_concurrent_inserts(start_cluster, isolation_level):
    """The server reruns the migration, so its client sees no error."""
    cluster = start_cluster()
    insert = "INSERT INTO parcels (weight_kg) VALUES (2)"
    for _ in range(5):
        migrator = create_parcels(cluster)
        migrator.execute(f"SET default_transaction_isolation = '{isolation_level}'")
        with cluster.run_loops(lambda writer: try_execute(writer, insert), [1, 2]):
            time.sleep(0.2)
            migrator.execute(BACKFILL_MIGRATION)
        assert fetch_rows(migrator, "SELECT id FROM parcels WHERE weight_g IS NULL") == []
        migrator.execute("DROP TABLE parcels")


@pytest.mark.parametrize("isolation_level", ISOLATION_LEVELS)
def test_update_after_ttl_reset_keeps_index_entries(start_cluster, isolation_level):
    cluster = start_cluster(node_count=1)
    migrator = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY, code int UNIQUE, is_archived bool)"
        " WITH (ttl = '2 seconds')",
        "INSERT INTO scans VALUES (1, 1, false)",
    )
    for attempt in range(2):
        migrator.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
        migrator.execute("ALTER TABLE scans RESET (ttl)")
        migrator.execute("UPDATE scans SET is_archived = true")
        if attempt == 0:
            cluster.try_execute(0, "INSERT INTO scans VALUES (2, 2, false)")
        else:
            time.sleep(2.5)
        try_execute(migrator, "COMMIT")
    table_rows = fetch_rows(migrator, "SELECT * FROM scans WHERE id = 1")
    assert fetch_rows(migrator, "SELECT * FROM scans WHERE code = 1") == table_rows


@pytest.mark.parametrize("isolation_level", ISOLATION_LEVELS)
def test_row_by_row_backfill_keeps_concurrent_insert(start_cluster, isolation_level):
    """An ORM's data migration reads the rows, and updates each by its key."""
    cluster = start_cluster(node_count=1)
    migrator = create_parcels(cluster)
    migrator.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
    migrator.execute("ALTER TABLE parcels ADD weight_g int")
    for key, weight_kg in fetch_rows(migrator, "SELECT id, weight_kg FROM parcels"):
        migrator.execute(f"UPDATE parcels SET weight_g = {weight_kg * 1000} WHERE id = {key}")
    migrator.execute("ALTER TABLE parcels DROP weight_kg")
    cluster.try_execute(0, "INSERT INTO parcels (weight_kg) VALUES (2)")
    if try_execute(migrator, "COMMIT").sqlstate == SUCCESS:
        assert fetch_rows(migrator, "SELECT id FROM parcels WHERE weight_g IS NULL") == []


@pytest.mark.parametrize("read_consistency", ["linearizable", pytest.param("prefix", id="control")])
def test_first_attempt_of_update_certifies_the_rows_it_rejects(start_cluster, read_consistency):
    cluster = start_cluster(node_count=1)
    other_connection = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, lane text)",
        "INSERT INTO parcels VALUES (1, 'a'), (2, 'b')",
    )
    connection = cluster.open_connection()
    connection.execute("SET default_transaction_isolation = 'repeatable read'")
    connection.execute(f"SET quorate.read_consistency = '{read_consistency}'")
    execute_concurrently(
        connection,
        "UPDATE parcels SET lane = 'b' WHERE lane = 'a'",
        other_connection,
        "UPDATE parcels SET lane = 'a' WHERE lane = 'b'",
    )
    # Either serial order leaves both parcels in one lane.
    assert fetch_value(connection, "SELECT count(DISTINCT lane) FROM parcels") == 1


@pytest.mark.parametrize(
    "trailers", [pytest.param([1, 2], id="after_conflict"), pytest.param([2], id="control")]
)
def test_for_update_certifies_empty_range_at_repeatable_read(start_cluster, trailers):
    """Two sessions each find no load of a trailer under FOR UPDATE, and insert one."""
    cluster = start_cluster(node_count=1)
    first = cluster.execute_setup(
        "CREATE TABLE loads (id serial PRIMARY KEY, trailer int); CREATE INDEX ON loads (trailer)"
    )
    second = cluster.open_connection()
    for trailer in trailers:
        for connection in (first, second):
            execute_all(
                connection,
                "BEGIN ISOLATION LEVEL REPEATABLE READ",
                f"SELECT FROM loads WHERE trailer = {trailer} FOR UPDATE",
                f"INSERT INTO loads (trailer) VALUES ({trailer})",
            )
        sqlstates = [try_execute(connection, "COMMIT").sqlstate for connection in (first, second)]
        assert sqlstates == [SUCCESS, "40001"], f"{trailer=}"


@pytest.mark.parametrize(
    "template",
    [
        pytest.param("DECLARE c CURSOR FOR {}; FETCH c", id="cursor"),
        pytest.param("{}", id="control"),
    ],
)
def test_for_update_cursor_certifies_empty_range(start_cluster, template):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup("CREATE TABLE loads (id int PRIMARY KEY, trailer int)")
    clients = [cluster.open_connection(), cluster.open_connection()]
    for client in clients:
        client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        client.execute(template.format("SELECT * FROM loads WHERE trailer = 1 FOR UPDATE"))
    sqlstates = [
        try_execute(client, f"INSERT INTO loads VALUES ({index}, 1); COMMIT").sqlstate
        for index, client in enumerate(clients)
    ]
    assert sqlstates == [SUCCESS, "40001"]
