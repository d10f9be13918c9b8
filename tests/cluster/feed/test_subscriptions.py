"""Subscriptions from and to PostgreSQL, and between Quorate clusters."""

import concurrent.futures
import contextlib
import functools
import itertools
import random
import shutil
import signal
import threading
from pathlib import Path

import psycopg
import pytest
from cluster import ADMIN_PASSWORD, wait_until

SCHEMA = """
CREATE TYPE state AS ENUM ('new', 'sorted');
CREATE TABLE parcels (id int PRIMARY KEY, state state, note text, n int NOT NULL DEFAULT 0,
    twice int GENERATED ALWAYS AS (2 * n) STORED);
CREATE TABLE scans (parcel int REFERENCES parcels ON DELETE CASCADE, at timestamptz);
ALTER TABLE scans REPLICA IDENTITY FULL;
CREATE TABLE "Part" (id int PRIMARY KEY, hidden text DEFAULT 'local');
"""
DATA = """
INSERT INTO parcels SELECT i, 'new', repeat(md5(i::text), 6) || E'\\t\\n'
    FROM generate_series(1, 20000) i;
UPDATE parcels SET note = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) i)
    WHERE id = 1;
INSERT INTO "Part" SELECT generate_series(-3, 3), 'secret';
CREATE PUBLICATION feed FOR TABLE parcels, scans, "Part" (id) WHERE (id > 0);
"""
CHECKSUM = """
SELECT (SELECT md5(string_agg(p::text, '' ORDER BY id)) FROM parcels p),
    (SELECT md5(string_agg(s::text, '' ORDER BY parcel, at)) FROM scans s)
"""


def get_rows(connection, query):
    return connection.execute(query).fetchall()


def wait_for_rows(connection, query, expected):
    wait_until(lambda: get_rows(connection, query) == expected, f"{query} returns {expected}")


def subscribe_target(target, source, options=""):
    name = target.info.dbname
    target.execute(
        f"CREATE SUBSCRIPTION {name} CONNECTION $${source.address}$$ PUBLICATION feed {options}"
    )
    return name


@contextlib.contextmanager
def write_continuously(source):
    is_finished = threading.Event()

    def write_rows():
        with psycopg.connect(source.address, autocommit=True) as connection:
            for key in itertools.takewhile(lambda _: not is_finished.wait(0.01), range(2, 20000)):
                connection.execute(
                    f"UPDATE parcels SET n = n + 1, state = 'sorted' WHERE id IN (1, {key});"
                    f"INSERT INTO scans VALUES ({key}, now()), ({key}, now());"
                    f"DELETE FROM parcels WHERE id = {key} AND id % 3 = 0"
                )

    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(write_rows)
        try:
            yield
        finally:
            is_finished.set()
        writer.result()


def wait_for_progress(target):
    wait_for_rows(target, "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'r'", [(3,)])
    [(count,)] = get_rows(target, "SELECT n FROM parcels WHERE id = 1")
    wait_for_rows(target, f"SELECT n > {count} + 10 FROM parcels WHERE id = 1", [(True,)])


def check_migration(source, target, options=""):
    source.execute(SCHEMA + DATA)
    target.execute(SCHEMA)
    with write_continuously(source):
        name = subscribe_target(target, source, options)
        wait_for_progress(target)
    wait_for_rows(target, CHECKSUM, get_rows(source, CHECKSUM))
    source.execute('TRUNCATE scans; UPDATE "Part" SET id = -4 * id WHERE id IN (-1, 2)')
    wait_for_rows(target, 'TABLE "Part" ORDER BY 1', [(1, "local"), (3, "local"), (4, "local")])
    assert get_rows(target, "TABLE scans") == []

    for connection in (source, target):
        connection.execute("CREATE TABLE added (id int PRIMARY KEY)")
    target.execute("INSERT INTO added VALUES (0)")
    source.execute("INSERT INTO added VALUES (1); ALTER PUBLICATION feed ADD TABLE added")
    source.execute("INSERT INTO added VALUES (2)")
    target.execute(f"ALTER SUBSCRIPTION {name} REFRESH PUBLICATION")
    source.execute("INSERT INTO added VALUES (3)")
    wait_for_rows(target, "TABLE added ORDER BY 1", [(0,), (1,), (2,), (3,)])
    target.execute(f"DROP SUBSCRIPTION {name}")
    assert get_rows(source, f"SELECT 1 FROM pg_replication_slots WHERE slot_name = '{name}'") == []


@pytest.fixture
def quorate(shared_cluster, create_database):
    return create_database(shared_cluster.nodes[1].get_connection_string())


def test_postgres_follows_quorate(quorate, postgres, create_database):
    check_migration(quorate, create_database(postgres))


def test_quorate_follows_postgres(quorate, postgres, create_database):
    check_migration(create_database(postgres), quorate)


@pytest.mark.sanitizer
def test_quorate_follows_quorate(quorate, create_database):
    check_migration(create_database(quorate.address), quorate, "WITH (binary)")


@pytest.mark.sanitizer
def test_parallel_batches_keep_the_order_and_local_writes(quorate, create_database):
    source = create_database(quorate.address)
    for connection in (source, quorate):
        connection.execute("CREATE TABLE items (id numeric PRIMARY KEY, code int UNIQUE, n int)")
    quorate.execute("ALTER TABLE items ADD local_count int NOT NULL DEFAULT 0")
    source.execute("INSERT INTO items SELECT i, i, 0 FROM generate_series(0, 999) i")
    source.execute("CREATE PUBLICATION feed FOR ALL TABLES")
    name = subscribe_target(quorate, source)
    checksum = "SELECT count(*), md5(string_agg((id, code, n)::text, '' ORDER BY id)) FROM items"
    wait_for_rows(quorate, checksum, get_rows(source, checksum))
    generator = random.Random(1)
    # The others make the changes of different keys depend on each other.
    for statement in [
        "UPDATE items SET n = n + 1",
        "UPDATE items SET id = round(id, {0} % 3) WHERE id < 500",
        "UPDATE items SET code = NULL; UPDATE items SET code = id::int + {0}",
        "UPDATE items SET id = -id WHERE id > 500; UPDATE items SET id = -id WHERE id < 0",
    ]:
        quorate.execute(f"ALTER SUBSCRIPTION {name} DISABLE")
        for _ in range(15):
            source.execute(
                "UPDATE items SET n = n + 1; " + statement.format(generator.randrange(1, 99))
            )
        quorate.execute(f"ALTER SUBSCRIPTION {name} ENABLE")
        wait_for_rows(quorate, checksum, get_rows(source, checksum))
    for _ in range(30):
        source.execute("UPDATE items SET n = n + 1")
        quorate.execute("UPDATE items SET local_count = local_count + 1 WHERE id = 0")
    wait_for_rows(quorate, checksum, get_rows(source, checksum))
    assert get_rows(quorate, "SELECT sum(local_count) FROM items") == [(30,)]
    errors = f"SELECT apply_error_count FROM pg_stat_subscription_stats WHERE subname = '{name}'"
    assert get_rows(quorate, errors) == [(0,)]
    quorate.execute(f"DROP SUBSCRIPTION {name}")


def test_schema_changes_of_the_target_meet_pipelined_batches(quorate, create_database):
    source = create_database(quorate.address)
    for connection in (source, quorate):
        connection.execute("CREATE TABLE items (id int PRIMARY KEY, n int) WITH (ttl = '1 day')")
    source.execute("INSERT INTO items SELECT generate_series(1, 600), 0")
    source.execute("CREATE PUBLICATION feed FOR ALL TABLES WITH (skip_expiry)")
    name = subscribe_target(quorate, source)
    wait_for_rows(quorate, "SELECT count(*) FROM items", [(600,)])

    def try_change_schema(statement):
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            return quorate.execute(statement)

    def change_schema():
        for statement in [
            "CREATE INDEX ON items (n)",
            "ALTER TABLE items ALTER n TYPE numeric",
            "ALTER TABLE items ADD weight float8 NOT NULL DEFAULT random()",
            "ALTER TABLE items SET (ttl = '2 days')",
            "CREATE UNIQUE INDEX ON items (n, id)",
        ]:
            wait_until(functools.partial(try_change_schema, statement), statement)
            [(count,)] = get_rows(quorate, "SELECT n FROM items WHERE id = 1")
            wait_for_rows(quorate, f"SELECT n > {count} + 3 FROM items WHERE id = 1", [(True,)])

    with concurrent.futures.ThreadPoolExecutor() as executor:
        changes = executor.submit(change_schema)
        update_count = 0
        while not concurrent.futures.wait([changes], 0.005).done:
            source.execute("UPDATE items SET n = n + 1")
            update_count += 1
        changes.result()
    wait_for_rows(quorate, "SELECT n, count(weight) FROM items GROUP BY n", [(update_count, 600)])
    # An outdated index entry would come first.
    for query in (f"SELECT n FROM items ORDER BY {keys} LIMIT 1" for keys in ("n", "n, id")):
        assert "Index" in str(get_rows(quorate, f"EXPLAIN {query}"))
        assert get_rows(quorate, query) == [(update_count,)]
    quorate.execute(f"DROP SUBSCRIPTION {name}")


@pytest.mark.parametrize("postgres", [15], indirect=True)
def test_triggers_and_partitions_match_postgres(quorate, postgres, create_database):
    source = create_database(quorate.address)
    source.execute("""
        CREATE TABLE plain (id int PRIMARY KEY, note text);
        CREATE TABLE split (LIKE plain INCLUDING ALL) PARTITION BY HASH (id);
        CREATE TABLE whole PARTITION OF split FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        INSERT INTO plain VALUES (1, 'a');
        INSERT INTO split SELECT i, repeat('x', 500) FROM generate_series(1, 5000) i;
        CREATE PUBLICATION feed FOR ALL TABLES WITH (publish_via_partition_root)""")
    targets = [quorate, create_database(postgres)]
    for target in targets:
        target.execute("""
            CREATE TABLE plain (id int PRIMARY KEY, note text);
            CREATE TABLE split (LIKE plain INCLUDING ALL) PARTITION BY RANGE (id);
            CREATE TABLE low PARTITION OF split FOR VALUES FROM (MINVALUE) TO (100);
            CREATE TABLE high (note text, id int PRIMARY KEY);
            ALTER TABLE split ATTACH PARTITION high DEFAULT;
            CREATE TABLE audit (id serial, event text);
            CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO public.audit (event) VALUES (concat_ws(' ', TG_NAME, TG_OP, OLD, NEW));
                BEGIN INSERT INTO public.audit DEFAULT VALUES; RAISE 'undone';
                EXCEPTION WHEN raise_exception THEN END;
                RETURN coalesce(NEW, OLD); END $$""")
        for name, table, timing, level in [
            ("origin_row", "plain", "AFTER", "ROW"),
            ("origin_partition", "split", "BEFORE", "ROW"),
            ("replica_row", "plain", "BEFORE", "ROW"),
            ("always_row", "plain", "AFTER", "ROW"),
            ("always_statement", "plain", "AFTER", "STATEMENT"),
        ]:
            mode = name.partition("_")[0].replace("origin", "")
            target.execute(
                f"CREATE TRIGGER {name} {timing} INSERT OR UPDATE OR DELETE ON {table} "
                f"FOR EACH {level} EXECUTE FUNCTION write_audit();"
                f"ALTER TABLE {table} ENABLE {mode} TRIGGER {name}"
            )
        subscribe_target(target, source)
        wait_for_rows(target, "SELECT DISTINCT srsubstate FROM pg_subscription_rel", [("r",)])
    for table in ("split", "plain"):
        source.execute(f"""
            INSERT INTO {table} VALUES (0, 'b'); UPDATE {table} SET note = 'c' WHERE id < 200;
            UPDATE {table} SET id = 6000 WHERE id = 1; DELETE FROM {table} WHERE id % 7 = 0""")
    checksum = "SELECT sum(id), md5(string_agg(s::text, '' ORDER BY id)) FROM split s"
    for target in targets:
        wait_for_rows(target, "TABLE plain", [(6000, "c")])
        assert get_rows(target, checksum) == get_rows(source, checksum)
        target.execute(f"DROP SUBSCRIPTION {target.info.dbname}")
    for query in ("SELECT event FROM audit ORDER BY id", "TABLE low ORDER BY id"):
        assert get_rows(targets[0], query) == get_rows(targets[1], query)


@pytest.mark.parametrize("postgres", [15], indirect=True)
def test_failed_creation_leaves_no_slot(quorate, postgres, create_database):
    source = create_database(postgres)
    source.execute("CREATE PUBLICATION feed")
    slots = "SELECT slot_name FROM pg_replication_slots WHERE database = current_database()"
    with (
        concurrent.futures.ThreadPoolExecutor() as executor,
        psycopg.connect(source.address) as writer,
        psycopg.connect(quorate.address, autocommit=True) as other,
    ):
        # PostgreSQL completes a slot only after the transactions that are running.
        writer.execute("SELECT pg_current_xact_id()")
        creation = executor.submit(subscribe_target, quorate, source)
        wait_until(lambda: get_rows(source, slots), "the slot is being created")
        other.execute("CREATE PUBLICATION conflicting")
        writer.commit()
        with pytest.raises(psycopg.errors.SerializationFailure):
            creation.result()
    assert get_rows(source, slots) == []
    name = subscribe_target(quorate, source)
    assert get_rows(source, slots) == [(name,)]
    quorate.execute(f"DROP SUBSCRIPTION {name}")


@pytest.mark.parametrize("postgres", [15], indirect=True)
def test_slow_large_transaction_outlasts_wal_sender_timeout(quorate, postgres, create_database):
    source = create_database(postgres)
    source.execute(f"ALTER DATABASE {source.info.dbname} SET wal_sender_timeout = '4s'")
    for connection in (source, quorate):
        connection.execute("CREATE TABLE labels (id int PRIMARY KEY, image text)")
    source.execute("CREATE PUBLICATION feed FOR TABLE labels")
    quorate.execute("""
        CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS
            $$ BEGIN PERFORM pg_sleep(6); RETURN NEW; END $$;
        CREATE TRIGGER delay BEFORE INSERT ON labels FOR EACH ROW WHEN (NEW.id = 1)
            EXECUTE FUNCTION delay_row();
        ALTER TABLE labels ENABLE ALWAYS TRIGGER delay""")
    name = subscribe_target(quorate, source, "WITH (copy_data = false)")
    source.execute("INSERT INTO labels SELECT generate_series(1, 800), repeat('x', 50000)")
    wait_for_rows(quorate, "SELECT count(*) FROM labels", [(800,)])
    errors = f"SELECT apply_error_count FROM pg_stat_subscription_stats WHERE subname = '{name}'"
    assert get_rows(quorate, errors) == [(0,)]
    quorate.execute(f"DROP SUBSCRIPTION {name}")


def test_full_identity_is_searched_in_an_index_that_is_not_unique(quorate, create_database):
    """With a scan of the table for each change, this would read a billion rows."""
    source = create_database(quorate.address)
    for connection in (source, quorate):
        connection.execute("CREATE TABLE scans (parcel int, n int); CREATE INDEX ON scans (parcel)")
    source.execute("""
        ALTER TABLE scans REPLICA IDENTITY FULL; CREATE PUBLICATION feed FOR TABLE scans;
        INSERT INTO scans SELECT nullif(i / 3, 0), i % 2 FROM generate_series(0, 79999) i""")
    name = subscribe_target(quorate, source)
    wait_for_rows(quorate, "SELECT count(*) FROM scans", [(80000,)])
    source.execute("UPDATE scans SET n = 2 WHERE n = 1; DELETE FROM scans WHERE parcel IS NULL")
    checksum = "SELECT md5(string_agg(s::text, '' ORDER BY parcel, n)) FROM scans s"
    wait_for_rows(quorate, checksum, get_rows(source, checksum))
    quorate.execute(f"DROP SUBSCRIPTION {name}")


def test_copy_ignores_the_timeouts_of_the_source(quorate, postgres, create_database):
    source = create_database(postgres)
    for connection in (source, quorate):
        connection.execute("CREATE TABLE items (id int)")
    source.execute("INSERT INTO items VALUES (1); CREATE PUBLICATION feed FOR TABLE items")
    name = subscribe_target(quorate, source, "WITH (enabled = false)")
    source.execute(f"ALTER DATABASE {source.info.dbname} SET lock_timeout = '10ms'")
    if source.info.server_version >= 170000:
        source.execute(f"ALTER DATABASE {source.info.dbname} SET transaction_timeout = '1s'")
    # PostgreSQL creates the copy's slot only after the running transactions.
    with source.transaction():
        source.execute("SELECT pg_current_xact_id()")
        quorate.execute(f"ALTER SUBSCRIPTION {name} ENABLE")
        source.execute("SELECT pg_sleep(2)")
    wait_for_rows(quorate, "TABLE items", [(1,)])
    errors = f"SELECT sync_error_count FROM pg_stat_subscription_stats WHERE subname = '{name}'"
    assert get_rows(quorate, errors) == [(0,)]
    quorate.execute(f"DROP SUBSCRIPTION {name}")


def test_copy_reports_its_progress(shared_cluster, quorate, create_database):
    source = create_database(quorate.address)
    source.execute("CREATE TABLE items AS SELECT 1 AS id; CREATE PUBLICATION feed FOR ALL TABLES")
    quorate.execute("""
        CREATE TABLE items (id int);
        CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS
            $$ BEGIN PERFORM pg_sleep(600); RETURN NEW; END $$;
        CREATE TRIGGER delay BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION delay_row();
        ALTER TABLE items ENABLE ALWAYS TRIGGER delay""")
    name = subscribe_target(quorate, source)
    query = "SELECT datname, tuples_processed FROM pg_stat_progress_copy"
    wait_until(
        lambda: any(node.execute_sql(query) == [(name, 1)] for node in shared_cluster.nodes),
        "the worker's node lists the copy",
    )
    quorate.execute(f"DROP SUBSCRIPTION {name}")


@pytest.mark.parametrize("hosts", ["", "host=''", "host={},"])
def test_connection_string_must_name_its_hosts(quorate, hosts):
    # If libpq connected, it would refuse this port before it opens a socket.
    address = f"{hosts.format(quorate.info.host)} port=invalid"
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="hosts"):
        quorate.execute(f"CREATE SUBSCRIPTION s CONNECTION $${address}$$ PUBLICATION feed")


def test_log_omits_value_that_fails_the_subscription(quorate, create_database, shared_cluster):
    source = create_database(quorate.address)
    source.execute("CREATE TABLE items (n text); INSERT INTO items VALUES ('Harbour Street')")
    source.execute("CREATE PUBLICATION feed FOR ALL TABLES")
    quorate.execute("CREATE TABLE items (n int)")
    name = subscribe_target(quorate, source)
    status = f"FROM quorate.subscriptions WHERE name = '{name}'"
    wait_for_rows(quorate, f"SELECT error_message ~ 'Harbour' {status}", [(True,)])
    quorate.execute(f"DROP SUBSCRIPTION {name}")
    logs = "".join(node.read_log() for node in shared_cluster.nodes)
    assert "SQLSTATE 22P02" in logs and "Harbour" not in logs


def test_conflict_stops_the_subscription_until_it_is_resolved(quorate, create_database):
    source = create_database(quorate.address)
    for connection in (source, quorate):
        connection.execute("CREATE TABLE items (id int PRIMARY KEY, n int)")
    source.execute("CREATE PUBLICATION feed FOR ALL TABLES")
    quorate.execute("INSERT INTO items VALUES (2)")
    name = subscribe_target(quorate, source, "WITH (enabled = false, copy_data = false)")
    for key in (1, 2, 3):
        source.execute("INSERT INTO items VALUES (%s, 0)", [key])
    quorate.execute(f"ALTER SUBSCRIPTION {name} ENABLE")
    status = f"FROM quorate.subscriptions WHERE name = '{name}'"
    wait_for_rows(quorate, f"SELECT state, error_code {status}", [("failed", "23505")])
    wait_for_rows(quorate, "TABLE items", [(1, 0), (2, None)])
    [(lsn,)] = get_rows(quorate, f"SELECT error_lsn::text {status}")
    quorate.execute(f"ALTER SUBSCRIPTION {name} SKIP (lsn = '{lsn}')")
    wait_for_rows(quorate, "TABLE items", [(1, 0), (2, None), (3, 0)])

    quorate.execute("DELETE FROM items WHERE id = 3")
    source.execute("UPDATE items SET n = 1")
    wait_for_rows(quorate, f"SELECT error_code {status}", [("P0002",)])
    quorate.execute("INSERT INTO items VALUES (3)")
    wait_for_rows(quorate, "TABLE items", [(1, 1), (2, 1), (3, 1)])
    assert get_rows(quorate, f"SELECT state {status}") == [("streaming",)]

    for view in ("pg_subscription", "pg_stat_statements", "pg_stat_activity"):
        assert ADMIN_PASSWORD not in str(get_rows(quorate, f"TABLE {view}"))
    quorate.execute(f"CREATE ROLE {name}; SET ROLE {name}")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        subscribe_target(quorate, source)
    quorate.execute(f"RESET ROLE; ALTER SUBSCRIPTION {name} DISABLE")

    slot = f"FROM pg_replication_slots WHERE slot_name = '{name}'"
    wait_for_rows(source, f"SELECT active {slot}", [(False,)])
    source.execute("INSERT INTO items VALUES (4)")
    source.execute("SELECT pg_replication_slot_advance(%s, pg_current_wal_lsn())", [name])
    quorate.execute(f"ALTER SUBSCRIPTION {name} ENABLE")
    wait_for_rows(quorate, f"SELECT error_message ~ 'beyond the applied' {status}", [(True,)])
    quorate.execute(f"DROP SUBSCRIPTION {name}")


@pytest.mark.parametrize("postgres", [15], indirect=True)
def test_failovers_during_the_copy_and_the_stream(cluster, postgres, create_database):
    source = create_database(postgres)
    target = create_database(cluster.nodes[0].get_connection_string())
    source.execute(SCHEMA + DATA)
    target.execute(SCHEMA + "ALTER TABLE parcels ADD CONSTRAINT interruption CHECK (id <> 19000)")

    def restart_each_node():
        for node in cluster.nodes:
            node.kill_process()
            cluster.find_sequencer()
            cluster.start_nodes()
            cluster.wait_until_synced()
        return psycopg.connect(target.address, autocommit=True)

    with write_continuously(source):
        subscribe_target(target, source)
        wait_for_rows(target, "SELECT error_code FROM quorate.subscriptions", [("23514",)])
        with pytest.raises(psycopg.errors.ObjectInUse):
            target.execute("INSERT INTO parcels VALUES (0)")
        with restart_each_node() as connection:
            connection.execute("ALTER TABLE parcels DROP CONSTRAINT interruption")
            wait_for_progress(connection)
        connection = restart_each_node()
        wait_for_progress(connection)
    with connection:
        wait_for_rows(connection, CHECKSUM, get_rows(source, CHECKSUM))


def has_subscription_thread(node):
    paths = Path(f"/proc/{node.process.pid}/task").glob("*/comm")
    return any(path.read_text() == "feed-status\n" for path in paths)


def check_takeover_from_paused_worker(cluster, source, create_database):
    target = create_database(cluster.nodes[0].get_connection_string())
    for connection in (source, target):
        connection.execute("CREATE TABLE items (id int)")
    source.execute("CREATE PUBLICATION feed FOR TABLE items")
    subscribe_target(target, source, "WITH (copy_data = false)")
    source.execute("INSERT INTO items VALUES (1)")
    wait_for_rows(target, "TABLE items", [(1,)])
    [worker_node] = (node for node in cluster.nodes if has_subscription_thread(node))
    other_node = next(node for node in cluster.nodes if node is not worker_node)

    worker_node.send_signal(signal.SIGSTOP)
    source.execute("INSERT INTO items VALUES (2)")

    with other_node.open_connection(dbname=target.info.dbname) as connection:
        # The source's default wal_sender_timeout is 60 s.
        wait_until(
            lambda: get_rows(connection, "SELECT count(*) FROM items") == [(2,)],
            "another node continues the subscription",
            timeout=50,
        )
    worker_node.send_signal(signal.SIGCONT)


def test_subscription_continues_while_its_node_is_paused(cluster, postgres, create_database):
    check_takeover_from_paused_worker(cluster, create_database(postgres), create_database)


def test_quorate_source_frees_the_slot_of_a_paused_worker(cluster, quorate, create_database):
    check_takeover_from_paused_worker(cluster, quorate, create_database)


def test_subscription_leaves_a_paused_source_node(cluster, quorate, create_database):
    first_node, second_node, _ = cluster.nodes
    source = create_database(second_node.get_connection_string())
    for connection in (source, quorate):
        connection.execute("CREATE TABLE items (id int)")
    source.execute("CREATE PUBLICATION feed FOR TABLE items")
    source.address = psycopg.conninfo.make_conninfo(
        source.address,
        host=f"{first_node.host},{second_node.host}",
        port=f"{first_node.sql_port},{second_node.sql_port}",
        connect_timeout=2,
    )
    name = subscribe_target(quorate, source, "WITH (copy_data = false)")
    source.execute("INSERT INTO items VALUES (1)")
    wait_for_rows(quorate, "TABLE items", [(1,)])

    first_node.send_signal(signal.SIGSTOP)
    source.execute("INSERT INTO items VALUES (2)")

    wait_until(
        lambda: get_rows(quorate, "SELECT count(*) FROM items") == [(2,)],
        "the subscription continues before the longest source timeout of 60 s",
        timeout=50,
    )
    first_node.send_signal(signal.SIGCONT)
    quorate.execute(f"DROP SUBSCRIPTION {name}")


@pytest.mark.known_bug("the feed has no delete for the expired holder of a second unique key")
def test_standby_accepts_the_reused_unique_key_of_an_expired_row(quorate, create_database):
    source = create_database(quorate.address)
    # The longer ttl stands for the later deadline of a row that the standby has applied late.
    for connection, ttl in ((source, "1 s"), (quorate, "1 h")):
        connection.execute(
            f"CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE) WITH (ttl = '{ttl}')"
        )
    source.execute("CREATE PUBLICATION feed FOR TABLE items WITH (skip_expiry)")
    name = subscribe_target(quorate, source, "WITH (copy_data = false)")
    errors = f"SELECT apply_error_count FROM pg_stat_subscription_stats WHERE subname = '{name}'"
    try:
        source.execute("INSERT INTO items VALUES (1, 7)")
        wait_for_rows(source, "TABLE items", [])
        source.execute("INSERT INTO items VALUES (2, 7)")
        wait_until(
            lambda: (2, 7) in get_rows(quorate, "TABLE items") or get_rows(quorate, errors)[0][0],
            "the standby has applied or refused the second row",
        )
        assert get_rows(quorate, "TABLE items") == [(2, 7)]
    finally:
        quorate.execute(f"DROP SUBSCRIPTION {name}")


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_recovered_cluster_leaves_the_slot_alone(quorate, create_cluster, command):
    cluster = create_cluster(node_count=1).initialize_cluster()
    [node] = cluster.nodes
    quorate.execute("CREATE TABLE items AS SELECT 1 AS id; CREATE PUBLICATION feed FOR ALL TABLES")
    with node.open_connection() as target:
        target.execute("CREATE TABLE items (id int)")
        target.execute(
            f"CREATE SUBSCRIPTION unused CONNECTION $${quorate.address}$$ PUBLICATION feed "
            "WITH (enabled = false)"
        )
        name = subscribe_target(target, quorate)
        # Usually before the subscription's worker has started.
        if command == "restore":
            cluster.run_command("backup", "--directory", cluster.directory / "backup")
        node.kill_process()
    quorate.execute("INSERT INTO items VALUES (2)")
    if command == "restore":
        shutil.rmtree(node.data_directory)
        cluster.run_command(
            command, "--node", node.name, "--directory", cluster.directory / "backup"
        )
    else:
        cluster.run_command(command, "--node", node.name, "--confirm", "test")
    cluster.start_nodes()
    with node.open_connection() as target:
        wait_for_rows(target, "SELECT DISTINCT state FROM quorate.subscriptions", [("disabled",)])
        target.execute("DROP SUBSCRIPTION unused")
        quorate.execute("SELECT pg_drop_replication_slot('unused')")
        assert (2,) not in get_rows(target, "TABLE items")
        target.execute(f"ALTER SUBSCRIPTION {name} ENABLE")
        # A worker may have advanced the slot after the backup.
        is_refused = "SELECT error_message ~ 'beyond the applied' FROM quorate.subscriptions"
        wait_until(
            lambda: (
                get_rows(target, "TABLE items") == [(1,), (2,)]
                or (command == "restore" and get_rows(target, is_refused) == [(True,)])
            ),
            "the subscription continues or refuses the slot",
        )
        target.execute(f"DROP SUBSCRIPTION {name}")
