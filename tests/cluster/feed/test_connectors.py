"""What Debezium and Airbyte send, according to their source code. Neither program is run."""

import concurrent.futures
import socket
import struct
import subprocess
import threading
from pathlib import Path

import psycopg
import pytest
from change_feed import FeedConsumer, get_current_lsn, parse_lsn
from cluster import ADMIN_PASSWORD, wait_until

LARGE_ROW_COUNT = 70_000
SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, note text);
    CREATE PUBLICATION feed FOR ALL TABLES"""


def test_jdbc_consumer_resumes_within_a_large_transaction_across_failovers(cluster):
    writer = cluster.nodes[0]
    writer.execute_sql(SCHEMA)
    for slot_name in ("slot", "reference"):
        writer.execute_sql("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [slot_name])
    is_finished = threading.Event()

    def insert_single_rows():
        with cluster.nodes[1].open_connection() as connection:
            for key in range(-1, -5000, -1):
                connection.execute("INSERT INTO items VALUES (%s)", [key])
                if is_finished.is_set() and key <= -10:
                    return

    # Their commits fall between the fragments of the large one, whose LSNs thus precede theirs.
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(insert_single_rows)
        writer.execute_sql(f"INSERT INTO items SELECT generate_series(1, {LARGE_ROW_COUNT}), 'x'")
        is_finished.set()
        future.result()
    writer.execute_sql("INSERT INTO items VALUES (0)")
    address = writer.get_connection_string()
    with FeedConsumer(address, "reference", "feed") as reference:
        commits = list(reference.read_commits(get_current_lsn(address)))
    expected_keys = [change.new_row[0] for commit in commits for change in commit.changes]
    assert writer.execute_sql("SELECT count(*) FROM items") == [(len(expected_keys),)]

    first_index = expected_keys.index("1")
    end_indexes = [first_index + count for count in (1, 66_000, LARGE_ROW_COUNT)]
    program = Path(__file__).with_name("ResumingConsumer.java")
    command = ["java", "-cp", "/usr/share/java/postgresql.jar", program]
    keys = []
    with subprocess.Popen(command, stdin=-1, stdout=-1, text=True, bufsize=1) as consumer:
        for end_index in [*end_indexes, len(expected_keys)]:
            node = cluster.find_sequencer()
            wait_until(
                lambda: not node.execute_sql("SELECT 1 FROM pg_replication_slots WHERE active"),  # noqa: B023
                "the slot is free",
            )
            url = f"jdbc:postgresql://{node.host}:{node.sql_port}/quorate"
            consumer.stdin.write(
                f"{url}?user=admin&password={ADMIN_PASSWORD}&socketTimeout=60 "
                f"{end_index - len(keys)}\n"
            )
            stored_lsn, *new_keys = consumer.stdout.readline().split()
            keys += new_keys
            assert keys == expected_keys[:end_index]
            # Otherwise Debezium takes its position as lost.
            query = """SELECT restart_lsn <= %s::pg_lsn FROM pg_replication_slots
                       WHERE slot_name = 'slot'"""
            assert node.execute_sql(query, [stored_lsn]) == [(True,)]
            node.kill_process()
            cluster.find_sequencer()
            cluster.start_nodes()


def test_blocked_stream_reads_statuses_and_ends_without_them(cluster):
    """pgJDBC reads nothing while it sends a status. The test takes wal_sender_timeout, 60 s."""
    node = cluster.nodes[0]
    node.execute_sql(SCHEMA)
    node.execute_sql("SELECT pg_create_logical_replication_slot('slot', 'pgoutput')")
    node.execute_sql("INSERT INTO items SELECT generate_series(1, 30000), repeat('x', 1000)")
    address = node.get_connection_string(sslmode="disable")
    with psycopg.connect(address, replication="database") as consumer:
        consumer.pgconn.send_query(
            b"START_REPLICATION SLOT slot LOGICAL 0/0 (proto_version '1', publication_names 'feed')"
        )
        assert consumer.pgconn.get_result().status == psycopg.pq.ExecStatus.COPY_BOTH
        query = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'ClientWrite'"
        wait_until(lambda: node.execute_sql(query), "the stream waits for its consumer")
        with socket.fromfd(consumer.fileno(), socket.AF_INET, socket.SOCK_STREAM) as client:
            client.settimeout(50)
            client.sendall(struct.pack("!cIc33x", b"d", 38, b"r") * 600_000)
        query = "SELECT 1 FROM pg_replication_slots WHERE active"
        assert node.execute_sql(query)
        wait_until(lambda: not node.execute_sql(query), "the slot is free", timeout=180)
        consumer.close()


@pytest.mark.parametrize("imports_snapshot", [False, True])
def test_snapshot_with_a_transaction_id_commits_beside_writers(
    shared_cluster, create_database, imports_snapshot
):
    writer = create_database(shared_cluster.nodes[0].get_connection_string())
    writer.execute(f"{SCHEMA}; INSERT INTO items VALUES (1)")
    slot_name = writer.info.dbname
    with (
        psycopg.connect(writer.address, replication="database", autocommit=True) as replication,
        psycopg.connect(writer.address) as reader,
    ):
        assert replication.execute("IDENTIFY_SYSTEM").fetchone()
        slot = replication.execute(f'CREATE_REPLICATION_SLOT "{slot_name}"  LOGICAL pgoutput ')
        reader.execute(
            "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; "
            f"SET TRANSACTION SNAPSHOT '{slot.fetchone()[2]}'"
            if imports_snapshot
            else "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY, DEFERRABLE"
        )
        reader.execute("SET lock_timeout = 10000; LOCK TABLE items IN ACCESS SHARE MODE")
        transaction_id, lsn = reader.execute(
            """SELECT CASE pg_is_in_recovery() WHEN 't' THEN '0'::xid8
                           ELSE pg_current_xact_id() END,
                      CASE pg_is_in_recovery() WHEN 't' THEN pg_last_wal_receive_lsn()
                           ELSE pg_current_wal_lsn() END"""
        ).fetchone()
        assert 0 < int(transaction_id) < 2**53 and lsn
        writer.execute("UPDATE items SET note = 'new'")
        assert reader.execute("TABLE items").fetchall() == [(1, None)]
        reader.commit()


CATALOG_QUERIES = [
    "SHOW wal_level",
    "SELECT puballtables FROM pg_publication WHERE pubname = 'feed'",
    "SELECT schemaname, tablename FROM pg_publication_tables WHERE pubname = 'feed'",
    """SELECT relreplident FROM pg_class c LEFT JOIN pg_namespace n ON c.relnamespace = n.oid
       WHERE n.nspname = 'public' AND c.relname = 'items'""",
    """SELECT t.typname, n.nspname, t.typelem, t.typbasetype, t.typtypmod, t.typcategory, e.labels
       FROM pg_type t JOIN pg_namespace n ON t.typnamespace = n.oid
       LEFT JOIN (SELECT enumtypid AS id, array_agg(enumlabel ORDER BY enumsortorder) AS labels
                  FROM pg_enum GROUP BY id) e ON t.oid = e.id
       WHERE t.typname IN ('mood', 'int4', '_text', 'xid8') ORDER BY 1""",
    """SELECT DISTINCT ON (typname) typname, typinput = 'array_in'::regproc, typtype, path.rank
       FROM pg_type LEFT JOIN (
           SELECT n.oid, rank FROM pg_namespace n
           JOIN generate_series(1, array_upper(current_schemas(false), 1)) rank
           ON n.nspname = (current_schemas(false))[rank]) path ON path.oid = typnamespace
       WHERE typname IN ('mood', '_mood', 'int4') ORDER BY typname, path.rank""",
    """SELECT array_position(ARRAY(SELECT b.rolname FROM pg_auth_members m
           JOIN pg_roles b ON m.roleid = b.oid WHERE m.member = r.oid), 'rds_superuser')::bool
       FROM pg_roles r WHERE r.rolname = current_user""",
    "SELECT split_part(indexrelid::regclass::text, '.', 1) FROM pg_index WHERE indisreplident",
]


def test_catalog_queries_match_postgres(shared_cluster, postgres, create_database):
    results = []
    for address in (shared_cluster.nodes[0].get_connection_string(), postgres):
        connection = create_database(address)
        connection.execute(f"{SCHEMA}; CREATE TYPE mood AS ENUM ('low', 'high')")
        connection.execute("ALTER TABLE items REPLICA IDENTITY USING INDEX items_pkey")
        results.append([connection.execute(query).fetchall() for query in CATALOG_QUERIES])
    assert results[0] == results[1]


def test_airbyte_copies_without_ctid_and_advances_its_slot(shared_cluster, create_database):
    connection = create_database(shared_cluster.nodes[0].get_connection_string())
    connection.execute(f"{SCHEMA}; INSERT INTO items VALUES (1)")
    slot_name = connection.info.dbname
    connection.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [slot_name])
    connection.execute("INSERT INTO items VALUES (2)")
    transaction_id, lsn = connection.execute(
        """SELECT CASE WHEN pg_is_in_recovery() THEN txid_snapshot_xmin(txid_current_snapshot())
                       ELSE txid_current() END,
                  CASE WHEN pg_is_in_recovery() THEN pg_last_wal_receive_lsn()
                       ELSE pg_current_wal_lsn() END"""
    ).fetchone()
    assert 0 < transaction_id < 2**63
    # As for a view, it then reads the table with one plain query.
    filenode = connection.execute("""SELECT pg_relation_filenode('"public"."items"')""")
    assert filenode.fetchall() == [(None,)]
    with FeedConsumer(connection.address, slot_name, "feed", parse_lsn(lsn)) as consumer:
        consumer.confirm_position(0)
        consumer.confirm_position(parse_lsn(lsn))
    query = """SELECT xmin, catalog_xmin, restart_lsn IS NOT NULL, confirmed_flush_lsn::text
               FROM pg_replication_slots WHERE plugin = 'pgoutput' AND slot_name = database
               AND database = current_database() AND NOT active"""
    expected = [(None, None, True, lsn)]
    wait_until(lambda: connection.execute(query).fetchall() == expected, "the slot has advanced")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute("SELECT txid_snapshot_xmin(txid_current_snapshot())")


MESSAGE_SCRIPT = [
    "SELECT pg_logical_emit_message(false, 'heartbeat', 'alone')",
    "SELECT pg_logical_emit_message(true, 'outbox', 'without rows')",
    "BEGIN; INSERT INTO items VALUES (1); SELECT pg_logical_emit_message(true, 'a', 'é'::bytea)",
    "SAVEPOINT s; SELECT pg_logical_emit_message(true, 'a', 'undone'); ROLLBACK TO s",
    "SELECT pg_logical_emit_message(false, 'a', 'first'); INSERT INTO items VALUES (2); COMMIT",
    "BEGIN; SELECT pg_logical_emit_message(true, 'a', 'undone')",
    "SELECT pg_logical_emit_message(false, 'a', 'kept'); ROLLBACK",
    "BEGIN READ ONLY; SELECT pg_logical_emit_message(true, '', ''); COMMIT",
    "INSERT INTO items SELECT 3, (pg_logical_emit_message(true, 'a', 'once') IS NULL)::text",
]


def read_logical_messages(connection):
    name = connection.info.dbname
    connection.execute(SCHEMA)
    for slot_name, plugin in ((name, "pgoutput"), (f"{name}_text", "test_decoding")):
        connection.execute("SELECT pg_create_logical_replication_slot(%s, %s)", [slot_name, plugin])
    for statement in MESSAGE_SCRIPT:
        connection.execute(statement)
    lines = connection.execute(
        f"""SELECT data FROM pg_logical_slot_get_changes('{name}_text', NULL, NULL,
            'include-xids', 'off', 'skip-empty-xacts', 'on')
            WHERE data NOT IN ('BEGIN', 'COMMIT')"""
    ).fetchall()
    streams = []
    for option in ("false", "true"):
        rows = connection.execute(
            f"""SELECT data FROM pg_logical_slot_peek_binary_changes('{name}', NULL, NULL,
                'proto_version', '1', 'publication_names', 'feed', 'messages', '{option}')"""
        )
        # Without the positions, times and OIDs.
        streams.append([data[:2] + data[10:] if data[0] == 77 else data[:1] for (data,) in rows])
    for slot_name in (name, f"{name}_text"):
        connection.execute("SELECT pg_drop_replication_slot(%s)", [slot_name])
    return lines, streams


@pytest.mark.parametrize("retry", ["off", "transaction"])
def test_logical_messages_match_postgres(shared_cluster, postgres, create_database, retry):
    connection = create_database(shared_cluster.nodes[0].get_connection_string())
    connection.execute(f"SET quorate.force_retry = '{retry}'")
    assert read_logical_messages(connection) == read_logical_messages(create_database(postgres))
