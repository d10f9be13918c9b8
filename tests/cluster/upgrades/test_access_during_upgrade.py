"""Nothing that release 0.3.0 would misread is stored or sent before every node is upgraded."""

from node_operations import run_command
from outcomes import SUCCESS, fetch_value, try_execute
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes, wait_until_converted

NEW_STATEMENTS = [
    "GRANT pg_read_all_data TO clerk",
    "GRANT CREATE ON SCHEMA public TO pg_monitor",
    "ALTER ROLE clerk SET quorate.second_password = 'new'",
    "SHOW quorate.last_sequence_number",
]
FEED_STATEMENTS = [
    "CREATE PUBLICATION feed FOR ALL TABLES",
    "CREATE SUBSCRIPTION standby CONNECTION 'host=127.0.0.1' PUBLICATION p WITH (connect = false)",
    "CREATE TABLE events (id int) WITH (ttl = '1 day', skip_expiry = feed)",
    "ALTER TABLE items REPLICA IDENTITY FULL",
    "ALTER ROLE clerk REPLICATION",
    "SELECT pg_create_logical_replication_slot('slot', 'test_decoding')",
    "NOTIFY channel",
]


def test_roles_events_and_repositories_wait_for_the_upgrade(start_cluster):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    upgrade_nodes(cluster, [0])
    connection = cluster.open_connection(0)
    connection.execute("CREATE USER clerk PASSWORD 'old'")
    assert {try_execute(connection, sql).sqlstate for sql in NEW_STATEMENTS} == {"55000"}
    connection.execute("CREATE TABLE items (id int)")
    for sql in FEED_STATEMENTS:
        assert try_execute(connection, sql).sqlstate == ("0A000" if "NOTIFY" in sql else "55000"), (
            sql
        )
    warnings = []
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    assert fetch_value(connection, "SELECT count(DISTINCT node) FROM quorate.sessions") == 1
    assert ["until every node is upgraded" in text for text in warnings] == [True, True]

    with (cluster.directory / "quorate.toml").open("a") as file:
        file.write('[[repositories]]\nname = "main"\ndirectory = "repository"\n')
    arguments = ["backup", "--repository", "main", "--node"]
    result = run_command(cluster, *arguments, cluster.nodes[1]["name"], check=False)
    assert "needs a node of release 0.4" in result.stderr
    run_command(cluster, *arguments, cluster.nodes[0]["name"])

    upgrade_nodes(cluster, [1, 2])
    wait_until_converted(cluster)
    assert {try_execute(connection, sql).sqlstate for sql in NEW_STATEMENTS} == {SUCCESS}
    assert fetch_value(connection, "SELECT count(*) FROM quorate.audit_events") == 3
    position = fetch_value(connection, "SHOW quorate.last_sequence_number")
    reader = cluster.open_connection(1)
    reader.execute(f"SET quorate.min_sequence_number = {position}")
    assert fetch_value(reader, "SELECT count(*) FROM quorate.audit_events") == 3
    assert {try_execute(connection, sql).sqlstate for sql in FEED_STATEMENTS} == {SUCCESS}
    cluster.open_connection(1).execute("INSERT INTO items VALUES (1)")
    changes = "SELECT count(*) FROM pg_logical_slot_get_changes('slot', NULL, NULL)"
    assert fetch_value(cluster.open_connection(2), changes) == 3
    run_command(cluster, "archive", "--repository", "main", "--once")
    run_command(cluster, "verify")
