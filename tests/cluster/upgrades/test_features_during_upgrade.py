"""Nothing that release 0.5.0 would misread is stored or sent before every node is upgraded."""

import pytest
from cluster import get_release_directory
from node_operations import add_node, get_sequencer_and_followers, restart_until_synced, run_command
from outcomes import SUCCESS, fetch_value, try_execute
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes, wait_for_latest_version
from sql_workloads import SET_LINEARIZABLE, read_linearizable

SCHEMA = """
    CREATE USER clerk PASSWORD 'old';
    CREATE TABLE {0}items (id int PRIMARY KEY, label name, body text, tags text[], changes int);
    CREATE FUNCTION {0}count_change() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.changes = coalesce(OLD.changes + 1, 0); RETURN NEW; END';
    CREATE TRIGGER counter BEFORE INSERT OR UPDATE ON {0}items
        FOR EACH ROW EXECUTE FUNCTION {0}count_change();
    CREATE INDEX ON {0}items (label);
    CREATE INDEX ON {0}items (lower(label::text));
    CREATE VIEW {0}labels AS SELECT id, label::text, label || body AS both, changes FROM {0}items;
    CREATE VIEW {0}relations AS SELECT relname::text FROM pg_class;
    CREATE TABLE {0}copied_names AS SELECT relname::text, relname AS name FROM pg_class;
    INSERT INTO {0}items VALUES (1, 'a', 'b')"""
NEW_STATEMENTS = [
    "GRANT pg_read_all_data TO clerk",
    "GRANT CREATE ON SCHEMA public TO pg_monitor",
    "ALTER ROLE clerk SET quorate.second_password = 'new'",
    "ALTER ROLE clerk REPLICATION",
    "ALTER ROLE clerk CREATEDB",
    "ALTER ROLE clerk BYPASSRLS",
    "SHOW quorate.last_sequence_number",
    "CREATE DATABASE archive",
    "ALTER DATABASE quorate SET work_mem = '8MB'",
    "REVOKE CONNECT ON DATABASE quorate FROM clerk",
    "COMMENT ON DATABASE quorate IS 'parcels'",
    "CREATE TABLE parts (id int) PARTITION BY RANGE (id)",
    "CREATE POLICY own ON items USING (true)",
    "ALTER TABLE items ENABLE ROW LEVEL SECURITY",
    "CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM items",
    "CREATE AGGREGATE total (int) (sfunc = int4pl, stype = int)",
    "ALTER TABLE items ADD EXCLUDE (body WITH =)",
    "CREATE INDEX ON items (body) INCLUDE (tags)",
    "CREATE INDEX ON items USING gin (tags)",
    'CREATE INDEX ON items (body COLLATE "en-x-icu")',
    'CREATE TABLE sorted (body text COLLATE "en-x-icu")',
    "CREATE TABLE documents (words tsvector)",
    """CREATE VIEW ordered AS SELECT id FROM items ORDER BY body COLLATE "en-x-icu" """,
    "CREATE PUBLICATION feed FOR ALL TABLES",
    "CREATE SUBSCRIPTION standby CONNECTION 'host=127.0.0.1' PUBLICATION p WITH (connect = false)",
    "CREATE TABLE events (id int) WITH (ttl = '1 day', skip_expiry = feed)",
    "ALTER TABLE items REPLICA IDENTITY FULL",
    "SELECT pg_create_logical_replication_slot('slot', 'test_decoding')",
    "SELECT pg_current_xact_id()",
    "CREATE TABLE writers (id xid8)",
    "NOTIFY channel",
    "SELECT pg_notify('channel', 'payload')",
]


def start_previous_release(start_cluster):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup(SCHEMA.format(""))
    return cluster


def check_objects(cluster, prefix=""):
    """Logs in to each node, and uses the objects of SCHEMA there."""
    for node in range(len(cluster.nodes)):
        connection = cluster.open_connection(node)
        connection.execute(SET_LINEARIZABLE)
        change_count = fetch_value(connection, f"SELECT changes FROM {prefix}items")
        connection.execute(f"UPDATE {prefix}items SET body = 'b' WHERE label = 'a'")
        rows = connection.execute(f"TABLE {prefix}labels").fetchall()
        assert rows == [(1, "a", "ab", change_count + 1)]
        for relation in ("relations", "copied_names"):
            query = f"SELECT count(*) FROM {prefix}{relation} WHERE relname = 'items'"
            assert fetch_value(connection, query) == 1


def test_objects_of_either_release_work_in_every_phase(start_cluster):
    cluster = start_previous_release(start_cluster)
    upgrade_nodes(cluster, [0])
    cluster.execute_setup("DROP USER clerk", SCHEMA.format("new_"))
    # Rewrites descriptors that the previous release has stored.
    cluster.execute_setup(
        "ALTER TABLE items ADD note name; CREATE OR REPLACE VIEW relations AS TABLE new_relations",
        "GRANT SELECT ON labels TO clerk; GRANT CONNECT ON DATABASE quorate TO clerk",
        "ALTER ROLE clerk IN DATABASE quorate SET work_mem = '8MB'",
        "REINDEX TABLE items",
        "VACUUM FULL",
        "ANALYZE",
    )

    for node in (1, 2, None):
        check_objects(cluster)
        check_objects(cluster, "new_")
        run_command(cluster, "verify")
        if node is not None:
            upgrade_nodes(cluster, [node])
    wait_for_latest_version(cluster)
    check_objects(cluster)


def test_new_features_wait_for_the_upgrade(start_cluster):
    cluster = start_previous_release(start_cluster)
    upgrade_nodes(cluster, [0, 1])
    connection = cluster.open_connection(0)

    def list_unexpected_outcomes(expected_sqlstate):
        outcomes = {sql: try_execute(connection, sql) for sql in NEW_STATEMENTS}
        return {sql: each for sql, each in outcomes.items() if each.sqlstate != expected_sqlstate}

    assert list_unexpected_outcomes("55000") == {}
    check_objects(cluster)
    warnings = []
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    assert fetch_value(connection, "SELECT count(DISTINCT node) FROM quorate.sessions") == 1
    assert ["until every node is upgraded" in text for text in warnings] == [True, True]
    assert fetch_value(connection, "SELECT count(*) FROM quorate.audit_events") == 0

    upgrade_nodes(cluster, [2])
    wait_for_latest_version(cluster)
    connection.execute("CREATE TABLE scans (id int)")
    assert fetch_value(connection, "SELECT count(*) FROM quorate.audit_events") == 1
    assert list_unexpected_outcomes(SUCCESS) == {}
    cluster.open_connection(1).execute("INSERT INTO scans VALUES (1)")
    changes = "SELECT count(*) FROM pg_logical_slot_get_changes('slot', NULL, NULL)"
    assert read_linearizable(cluster, 2, changes) == [(3,)]
    run_command(cluster, "verify")


@pytest.mark.parametrize("is_upgrade_complete", [False, True], ids=["mixed", "control"])
def test_node_change_has_an_audit_event_only_after_the_upgrade(start_cluster, is_upgrade_complete):
    cluster = start_previous_release(start_cluster)
    upgrade_nodes(cluster, range(2 + is_upgrade_complete))
    if not is_upgrade_complete and get_sequencer_and_followers(cluster)[0] == 2:
        restart_until_synced(cluster, 2, binary_directory=get_release_directory(PREVIOUS_RELEASE))

    add_node(cluster, "extra", 3)

    query = "SELECT count(*) > 0 FROM quorate.audit_events WHERE command_tag = 'NODE CHANGE'"
    assert read_linearizable(cluster, 0, query) == [(is_upgrade_complete,)]
    run_command(cluster, "verify")
