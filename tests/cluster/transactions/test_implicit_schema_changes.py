"""Statements that change the catalog as a side effect behave as in PostgreSQL 15."""

from outcomes import SUCCESS, fetch_value, try_execute


def test_insert_with_new_time_zone_stays_read_committed(sessions):
    sessions.create_schema(
        """CREATE TABLE counters AS SELECT 0 AS n;
        CREATE TABLE scans (scanned_at timestamptz, zone text);
        CREATE INDEX ON scans ((scanned_at AT TIME ZONE zone))"""
    )
    block = sessions.begin_block(0, "INSERT INTO scans VALUES (now(), 'Asia/Tokyo')")
    sessions.open_connection(0, "UPDATE counters SET n = 1")
    sessions.open_connection(1, "INSERT INTO scans VALUES (now(), 'Asia/Tokyo')")
    block.execute("SAVEPOINT s; INSERT INTO scans VALUES (now(), 'Asia/Seoul'); ROLLBACK TO s")
    block.execute("INSERT INTO scans VALUES (now(), 'Asia/Seoul'), (now(), 'Asia/Tokyo')")
    value = fetch_value(block, "UPDATE counters SET n = n + 1 RETURNING n")
    assert (value, try_execute(block, "COMMIT").sqlstate) == (2, SUCCESS)


def test_concurrent_blocks_create_temporary_tables(start_cluster):
    cluster = start_cluster(node_count=1)
    blocks = [cluster.open_connection() for _ in range(2)]
    for block in blocks:
        block.execute("BEGIN; CREATE TEMP TABLE report (id int)")
    assert [try_execute(block, "COMMIT").sqlstate for block in blocks] == [SUCCESS, SUCCESS]


def test_discard_all_drops_temporary_objects_before_it_returns(start_cluster):
    connection = start_cluster(node_count=1).open_connection()
    for index in range(3):
        connection.execute(f"CREATE TABLE parcels_{index} (id int)")
        connection.execute(f"CREATE TEMP VIEW report AS TABLE parcels_{index}")
        connection.execute("DISCARD ALL")
        assert try_execute(connection, f"DROP TABLE parcels_{index}").sqlstate == SUCCESS
