"""READ COMMITTED on lagging nodes, across a change of sequencer, and after an upgrade."""

from outcomes import fetch_value
from release_upgrades import LAST_TEXT_RELEASE, start_release, upgrade_with_full_stop

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
# A change through another node, a statement that must reflect it, and that statement's rows.
LAGGING_CASES = [
    ("INSERT INTO t VALUES (2, 0)", "UPDATE t SET v = 1 WHERE id = 2 RETURNING id", [(2,)]),
    ("INSERT INTO t VALUES (3, 0)", "UPDATE t SET v = 0 RETURNING id", [(1,), (2,), (3,)]),
    ("UPDATE t SET v = 5", "UPDATE t SET v = 10 / v WHERE id = 1 RETURNING v", [(2,)]),
    ("DELETE FROM t WHERE id = 3", "INSERT INTO t VALUES (3, 0) RETURNING v", [(0,)]),
    ("INSERT INTO t VALUES (4, 0)", "INSERT INTO children VALUES (4) RETURNING id", [(4,)]),
    ("INSERT INTO t VALUES (5, 0)", "INSERT INTO totals SELECT max(id) FROM t RETURNING *", [(5,)]),
    ("INSERT INTO t VALUES (6, 0)", "SELECT setval('ids', max(id)) FROM t", [(6,)]),
    ("INSERT INTO t VALUES (7, 0)", "SELECT id FROM t WHERE id > 5 FOR UPDATE", [(6,), (7,)]),
    ("CREATE TABLE added (id int)", "TABLE added", []),
    ("ALTER TABLE added ADD n int", "INSERT INTO added VALUES (1, 2) RETURNING n", [(2,)]),
]


def start_lagging_cluster(create_cluster):
    """Returns connections to a current node and to one that applies each commit later."""
    cluster = create_cluster(node_count=3, is_emulated=True).initialize_cluster()
    lagging_node = cluster.find_follower()
    writer = cluster.find_sequencer().open_connection()
    writer.execute(
        "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0);"
        "CREATE TABLE children (id int REFERENCES t INITIALLY DEFERRED);"
        "CREATE TABLE totals (n int); CREATE SEQUENCE ids"
    )
    client = lagging_node.open_connection()
    cluster.run_emulator("set", "--site", lagging_node.site, "--round-trip-ms", 60)
    return writer, client


def test_statement_on_lagging_node_reflects_acknowledged_commits(create_cluster):
    writer, client = start_lagging_cluster(create_cluster)
    for change, statement, expected_rows in LAGGING_CASES:
        client.execute(f"{BEGIN}; INSERT INTO totals VALUES (0)")
        writer.execute(change)
        assert client.execute(statement).fetchall() == expected_rows, statement
        client.execute("COMMIT")


def test_each_linearizable_query_sees_acknowledged_commits(create_cluster):
    writer, client = start_lagging_cluster(create_cluster)
    client.execute(f"{BEGIN}; SET LOCAL quorate.read_consistency = linearizable")
    for value in range(10):
        writer.execute(f"UPDATE t SET v = {value}")
        assert client.execute("SELECT v FROM t", prepare=value % 2 == 0).fetchall() == [(value,)]


def test_upgrade_converts_role_defaults(start_cluster):
    def read_default_level():
        return fetch_value(cluster.open_connection(), "SHOW default_transaction_isolation")

    set_default = "ALTER ROLE admin SET default_transaction_isolation = 'read committed'"
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE)
    cluster.execute_setup(set_default)
    assert read_default_level() == "read committed"
    upgrade_with_full_stop(cluster)
    assert read_default_level() == "repeatable read"
    cluster.execute_setup("ALTER ROLE admin SET lock_timeout = '1min'")
    assert read_default_level() == "repeatable read"
    cluster.execute_setup(set_default)
    assert fetch_value(cluster.open_connection(1), "SHOW transaction_isolation") == "read committed"
