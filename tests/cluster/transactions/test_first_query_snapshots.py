"""A block's snapshot is that of its first query, also after statements that read no rows."""

import signal

import pytest
from node_operations import delay_lagging_node
from outcomes import SUCCESS, fetch_value, poll_until, try_execute
from sql_workloads import LAGGING_NODE


@pytest.mark.parametrize("consistency", ["linearizable", "prefix"])
def test_first_query_sees_acknowledged_commit(start_cluster, consistency):
    cluster = start_cluster(node_count=3 if consistency == "linearizable" else 1)
    reader = cluster.execute_setup(
        "CREATE TABLE scans (id int); CREATE TABLE depots (id int)",
        f"SET quorate.read_consistency = '{consistency}'",
    )
    writer = cluster.open_connection(len(cluster.nodes) - 1)
    for index, statement in enumerate(
        ["SET CONSTRAINTS ALL DEFERRED", "LOCK depots IN ACCESS SHARE MODE", "LOCK depots"]
    ):
        reader.execute(f"BEGIN; {statement}")
        for _ in range(2):
            writer.execute("INSERT INTO scans VALUES (1)")
            assert fetch_value(reader, "SELECT count(*) FROM scans") == 2 * index + 1, statement
        reader.execute("ROLLBACK")


@pytest.mark.parametrize("altered_table", ["depots", pytest.param("docks", id="control")])
def test_first_query_sees_commit_after_locked_table_is_altered(start_cluster, altered_table):
    """In PostgreSQL, this ALTER TABLE does not wait for the lock, and the query sees the row."""
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup(
        "CREATE TABLE scans (id int)",
        "CREATE TABLE depots (id int); CREATE TABLE docks (id int)",
        f"ALTER TABLE {altered_table} ADD CONSTRAINT positive CHECK (id > 0) NOT VALID",
    )
    reader = cluster.execute_setup("BEGIN; LOCK depots IN ACCESS SHARE MODE")
    writer.execute(f"ALTER TABLE {altered_table} VALIDATE CONSTRAINT positive")
    writer.execute("INSERT INTO scans VALUES (1)")

    outcome = try_execute(reader, "SELECT count(*) FROM scans")

    assert outcome.rows == [(1,)] or outcome.sqlstate == "40001", outcome


@pytest.mark.parametrize("consistency", ["linearizable", "prefix"])
def test_first_query_follows_schema_change(start_cluster, consistency):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE docks (id int PRIMARY KEY)",
        "CREATE TABLE loads (dock_id int CONSTRAINT dock REFERENCES docks DEFERRABLE)",
        f"SET quorate.read_consistency = '{consistency}'",
    )
    writer = cluster.open_connection()
    for row_count, (statement, change) in enumerate(
        [
            ("SET CONSTRAINTS dock DEFERRED", "CREATE TABLE unrelated ()"),
            ("LOCK loads IN ACCESS SHARE MODE", "GRANT SELECT ON loads TO PUBLIC"),
        ],
        start=1,
    ):
        connection.execute(f"BEGIN READ ONLY; {statement}")
        writer.execute(f"{change}; INSERT INTO docks VALUES ({row_count})")
        assert fetch_value(connection, "SELECT count(*) FROM docks") == row_count
        connection.execute("COMMIT")

    # The constraint stays deferred, and the later look-ups of its table are certified.
    for index, (change, expected_sqlstate) in enumerate(
        [("SELECT 1", SUCCESS), ("ALTER TABLE loads ADD CHECK (dock_id < 11)", "40001")]
    ):
        connection.execute("BEGIN; SET CONSTRAINTS dock DEFERRED; LOCK loads IN ACCESS SHARE MODE")
        writer.execute(f"CREATE TABLE unrelated_{index} ()")
        connection.execute(f"INSERT INTO loads VALUES ({10 + index})")
        connection.execute(f"INSERT INTO docks VALUES ({10 + index})")
        writer.execute(change)
        assert try_execute(connection, "COMMIT").sqlstate == expected_sqlstate


def test_first_query_on_node_without_quorum_is_refused(start_cluster):
    cluster = start_cluster()
    cluster.execute_setup("CREATE TABLE scans (id int)")
    readers = [
        cluster.execute_setup(f"BEGIN; {statement}")
        for statement in [
            "SET CONSTRAINTS ALL DEFERRED",
            "LOCK scans IN ACCESS SHARE MODE",
            "SET LOCAL quorate.allow_stale_reads = on; SET CONSTRAINTS ALL DEFERRED",
        ]
    ]
    for peer in (1, 2):
        cluster.send_signal(peer, signal.SIGSTOP)
    assert poll_until(lambda: cluster.get_status(0)["state"] == "non_primary", 30)
    sqlstates = [try_execute(reader, "TABLE scans").sqlstate for reader in readers]
    for peer in (1, 2):
        cluster.send_signal(peer, signal.SIGCONT)
    assert sqlstates == ["57P03", "57P03", SUCCESS]


@pytest.mark.parametrize("protocol", ["extended", "control_simple"])
@pytest.mark.parametrize(
    ("first_statement", "change"),
    [
        ("LOCK depots", "GRANT SELECT ON scans TO PUBLIC"),
        ("SET CONSTRAINTS ALL DEFERRED", "ALTER TABLE scans RENAME other TO id"),
    ],
    ids=["missed_row", "missing_column"],
)
def test_parsed_first_query_follows_schema_change(start_cluster, first_statement, change, protocol):
    cluster = start_cluster(node_count=1)
    column = "other" if "RENAME" in change else "id"
    writer = cluster.execute_setup(
        f"CREATE TABLE depots (id int); CREATE TABLE scans ({column} int)"
    )
    reader = cluster.execute_setup(f"BEGIN; {first_statement}")
    writer.execute(change)
    writer.execute("INSERT INTO scans VALUES (1)")

    if protocol == "extended":
        outcome = try_execute(reader, "SELECT id FROM scans WHERE id = %s", [1])
    else:
        outcome = try_execute(reader, "SELECT id FROM scans WHERE id = 1")

    assert outcome.rows == [(1,)], outcome


FIRST_STATEMENTS = [
    "LOCK depots",
    "LOCK depots IN ACCESS SHARE MODE",
    "SET CONSTRAINTS ALL DEFERRED",
]


@pytest.mark.parametrize("consistency", ["linearizable", "prefix"])
def test_statement_prepared_before_first_query_takes_no_snapshot(start_cluster, consistency):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup("CREATE TABLE depots (id int)")
    client = cluster.execute_setup(f"SET quorate.read_consistency = '{consistency}'")
    for index, first_statement in enumerate(FIRST_STATEMENTS):
        table = f"scans_{index}"
        client.execute(f"BEGIN; {first_statement}")
        writer.execute(f"CREATE TABLE {table} (id int)")
        for name, text in [
            (f"query_{index}", f"SELECT id FROM {table} WHERE id = $1"),
            (f"columns_{index}", f"SELECT id FROM {table}"),
            (f"write_{index}", f"INSERT INTO {table} VALUES ($1)"),
        ]:
            assert not client.pgconn.prepare(name.encode(), text.encode()).error_message
            assert not client.pgconn.describe_prepared(name.encode()).error_message
        writer.execute(f"GRANT SELECT ON {table} TO PUBLIC; INSERT INTO {table} VALUES (1)")
        client.execute(f"EXECUTE write_{index} (2)")
        assert client.execute(f"EXECUTE query_{index} (1)").fetchall() == [(1,)]
        client.execute("COMMIT")
        assert fetch_value(writer, f"SELECT count(*) FROM {table}") == 2


@pytest.mark.parametrize("first_statement", FIRST_STATEMENTS)
def test_first_query_on_lagging_node_sees_other_nodes_commits(start_cluster, first_statement):
    cluster = start_cluster(emulate_network=True)
    writer = cluster.execute_setup("CREATE TABLE depots (id int)")
    reader = cluster.open_connection(LAGGING_NODE)
    delay_lagging_node(cluster)
    reader.execute(f"BEGIN; {first_statement}")
    writer.execute("CREATE TABLE scans (id int)")
    outcome = try_execute(reader, "TABLE scans")
    # The failed look-up conflicts with the new table, and a new attempt would lose the lock.
    assert outcome.sqlstate in (SUCCESS, "40001" if first_statement == "LOCK depots" else None)
    reader.execute("ROLLBACK")

    reader.execute(f"BEGIN; {first_statement}; SET LOCAL quorate.read_consistency = linearizable")
    writer.execute("INSERT INTO scans VALUES (1)")
    assert reader.execute("TABLE scans").fetchall() == [(1,)]
    reader.execute("COMMIT")


@pytest.mark.parametrize("consistency", ["linearizable", "prefix"])
def test_change_of_locked_table_gives_no_earlier_snapshot(start_cluster, consistency):
    cluster = start_cluster(node_count=1)
    writer = cluster.execute_setup("CREATE TABLE depots (id int); CREATE TABLE scans (id int)")
    reader = cluster.execute_setup(
        f"SET quorate.read_consistency = '{consistency}'", "BEGIN; LOCK depots"
    )
    writer.execute("GRANT SELECT ON depots TO PUBLIC; INSERT INTO scans VALUES (1)")
    assert try_execute(reader, "TABLE scans").sqlstate == "40001"
