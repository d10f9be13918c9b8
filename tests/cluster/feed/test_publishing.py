"""Publications, replication slots and exported snapshots."""

import concurrent.futures
import contextlib
import shutil
import subprocess
from pathlib import Path

import psycopg
import pytest
from change_feed import FeedConsumer, PgoutputDecoder, format_lsn, get_current_lsn
from cluster import wait_until
from postgres_server import POSTGRES_BINARY_DIRECTORY


def create_slot(connection):
    name = connection.info.dbname
    connection.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [name])


def take_commits(connection, publications="feed", binary="false"):
    query = (
        "SELECT data FROM pg_logical_slot_get_binary_changes(current_database(), NULL, NULL, "
        f"'proto_version', '1', 'publication_names', '{publications}', 'binary', '{binary}')"
    )
    decoder = PgoutputDecoder()
    commits = (decoder.decode_message(data) for (data,) in connection.execute(query))
    return [commit for commit in commits if commit]


SCHEMA = """
CREATE TABLE parents (id numeric PRIMARY KEY, code varchar(9) NOT NULL UNIQUE, at timestamptz);
CREATE TABLE children (id int PRIMARY KEY, tags text[], twice int GENERATED ALWAYS AS (2 * id)
    STORED, parent numeric REFERENCES parents ON UPDATE CASCADE ON DELETE SET NULL);
CREATE TABLE audit (note text, detail jsonb);
CREATE TABLE filtered (id int PRIMARY KEY, shown text, hidden text);
CREATE UNLOGGED TABLE scratch (id int);
CREATE SCHEMA other;
CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql AS
    $$ BEGIN INSERT INTO audit VALUES (TG_OP, to_jsonb(NEW)); RETURN NEW; END $$;
CREATE TRIGGER audit AFTER INSERT ON children FOR EACH ROW EXECUTE FUNCTION write_audit();
CREATE PUBLICATION feed FOR TABLE parents, children, audit, TABLES IN SCHEMA other;
CREATE PUBLICATION part FOR TABLE filtered (id, shown) WHERE (id > 10);
CREATE PUBLICATION inserts FOR TABLE filtered (id, shown) WHERE (hidden = 'x')
    WITH (publish = 'insert');
"""
SCRIPT = """
INSERT INTO parents VALUES (2.50, 'b', '2020-01-01 12:00+02'), (1.0, 'a', NULL)
INSERT INTO children (id, tags, parent) VALUES (2, '{a,NULL}', 1), (1, '{}', 2.5)
UPDATE parents SET code = 'c' WHERE id = 2.5; UPDATE parents SET code = 'b' WHERE id = 1
UPDATE parents SET id = 3 WHERE id = 1
DELETE FROM parents WHERE id = 2.5
INSERT INTO parents VALUES (3, 'd'), (4, 'e') ON CONFLICT (id) DO UPDATE SET code = excluded.code
MERGE INTO parents USING (VALUES (4)) v (n) ON id = n WHEN MATCHED THEN DELETE
BEGIN; SAVEPOINT s; INSERT INTO audit VALUES ('undone'); ROLLBACK TO s
INSERT INTO audit VALUES ('kept'); COMMIT
DO $$ BEGIN INSERT INTO audit VALUES ('lost'); RAISE 'e'; EXCEPTION WHEN OTHERS THEN END $$
UPDATE audit SET note = '' WHERE false
ALTER TABLE audit REPLICA IDENTITY FULL; UPDATE audit SET note = 'new' WHERE note = 'kept'
DELETE FROM audit WHERE note = 'new'
ALTER TABLE parents REPLICA IDENTITY USING INDEX parents_code_key; UPDATE parents SET code = 'f'
ALTER TABLE parents ALTER code DROP NOT NULL
ALTER TABLE parents REPLICA IDENTITY USING INDEX children_pkey
ALTER TABLE parents REPLICA IDENTITY NOTHING; DELETE FROM parents
INSERT INTO audit VALUES ('1'); ALTER TABLE audit ADD n int DEFAULT 7; INSERT INTO audit SELECT '2'
ALTER TABLE audit DROP detail; ALTER TABLE audit ALTER n TYPE int8; INSERT INTO audit SELECT '3'
VACUUM FULL audit
INSERT INTO filtered VALUES (1, 'a', 'x'), (2, 'b', 'y'), (11, 'c', 'z')
UPDATE filtered SET id = 12 WHERE id = 2; UPDATE filtered SET id = 3 WHERE id = 11
UPDATE filtered SET shown = 'd'; DELETE FROM filtered
ALTER TABLE filtered DROP shown
ALTER PUBLICATION inserts SET (publish = 'update'); UPDATE filtered SET shown = ''
ALTER PUBLICATION part SET TABLE filtered (shown); DELETE FROM filtered
TRUNCATE parents CASCADE
BEGIN; TRUNCATE filtered; COMMIT
CREATE TABLE other.copy AS SELECT 1 AS n; INSERT INTO scratch VALUES (1)
CREATE TABLE other.days (n int PRIMARY KEY) PARTITION BY LIST (n)
CREATE TABLE other.one PARTITION OF other.days FOR VALUES IN (1); INSERT INTO other.days SELECT 1
CREATE TABLE other.rest PARTITION OF other.days DEFAULT; UPDATE other.days SET n = 2
CREATE MATERIALIZED VIEW other.totals AS TABLE other.days; TRUNCATE other.days
CREATE TABLE outside PARTITION OF other.days FOR VALUES IN (5); INSERT INTO outside SELECT 5
CREATE TABLE root (id int PRIMARY KEY, note text) PARTITION BY RANGE (id)
CREATE TABLE middle (note text, id int PRIMARY KEY) PARTITION BY RANGE (id)
CREATE TABLE low PARTITION OF middle FOR VALUES FROM (0) TO (20)
CREATE TABLE high PARTITION OF root DEFAULT; ALTER PUBLICATION feed ADD TABLE root
ALTER TABLE root ATTACH PARTITION middle FOR VALUES FROM (0) TO (20)
INSERT INTO root VALUES (1, 'a'), (30, 'b'); UPDATE root SET id = 31 WHERE id = 1
ALTER PUBLICATION part ADD TABLE root WHERE (id > 10)
ALTER PUBLICATION part SET (publish_via_partition_root); ALTER PUBLICATION part ADD TABLE root
INSERT INTO low VALUES ('c', 2), ('d', 12); UPDATE root SET note = 'e'; DELETE FROM high
SELECT * FROM pg_publication_tables WHERE attnames @> '{id,note}' ORDER BY 1, 2, 3
TRUNCATE low
TRUNCATE root
ALTER PUBLICATION feed DROP TABLE root; ALTER PUBLICATION part SET TABLE root (id) WHERE (id > 10)
INSERT INTO root VALUES (3, 'f'), (13, 'g'), (33, 'h'); UPDATE low SET id = 14 WHERE id = 3
ALTER PUBLICATION part SET (publish_via_partition_root = false)
ALTER TABLE root DETACH PARTITION middle; DELETE FROM low
CREATE TABLE logs (id int PRIMARY KEY, note text) PARTITION BY RANGE (id)
CREATE TABLE log_all PARTITION OF logs DEFAULT; ALTER TABLE log_all REPLICA IDENTITY FULL
CREATE TABLE lines (id int, note text) PARTITION BY LIST (id)
CREATE TABLE line_one PARTITION OF lines FOR VALUES IN (1)
CREATE TABLE line_two PARTITION OF lines FOR VALUES IN (2)
ALTER TABLE line_two REPLICA IDENTITY FULL; ALTER PUBLICATION part ADD TABLE logs, lines
UPDATE lines SET note = 'no row'
DELETE FROM lines WHERE id = 1
DELETE FROM lines WHERE id = 2
ALTER PUBLICATION part SET (publish_via_partition_root); INSERT INTO logs VALUES (1, 'a')
UPDATE logs SET note = 'b'; DELETE FROM logs
INSERT INTO lines VALUES (2, 'a'); UPDATE lines SET note = 'b' WHERE id = 2
DELETE FROM line_one
ALTER TABLE log_all REPLICA IDENTITY NOTHING; DELETE FROM logs
DROP TABLE logs, lines
COMMENT ON PUBLICATION part IS 'text'
SELECT pubviaroot, obj_description(oid, 'pg_publication') FROM pg_publication ORDER BY pubname
ALTER PUBLICATION feed ADD TABLE scratch
ALTER PUBLICATION feed ADD TABLE audit
ALTER TABLE audit SET UNLOGGED
CREATE PUBLICATION feed
SELECT * FROM pg_publication_tables WHERE tablename <> 'children' ORDER BY 1, 2, 3
ALTER PUBLICATION feed DROP TABLE audit; INSERT INTO audit VALUES ('unpublished')
DROP SCHEMA other CASCADE; ALTER TABLE filtered DROP hidden CASCADE
SELECT (SELECT count(*) FROM pg_publication_rel), count(*) FROM pg_publication_namespace
SELECT pg_create_logical_replication_slot(current_database(), 'pgoutput')
SELECT pg_create_logical_replication_slot('Invalid', 'pgoutput')
SELECT pg_drop_replication_slot('absent')
"""


@pytest.mark.parametrize("postgres", [15], indirect=True)
@pytest.mark.parametrize("retry", ["off", "statement", "transaction", "replay", "refresh"])
def test_messages_match_postgres(shared_cluster, postgres, create_database, retry):
    def run_statement(connection, statement):
        try:
            cursor = connection.execute(statement)
        except psycopg.Error as error:
            return error.sqlstate
        if connection.info.transaction_status != psycopg.pq.TransactionStatus.IDLE:
            return None
        commits = take_commits(connection, "feed,part,inserts", str(retry == "refresh"))
        return cursor.description and cursor.fetchall(), [commit.changes for commit in commits]

    actual = create_database(shared_cluster.find_follower().get_connection_string())
    expected = create_database(postgres)
    for connection in (actual, expected):
        connection.execute(SCHEMA)
        create_slot(connection)
        if retry == "statement":
            # It adds a publication and the generated columns to the log records.
            connection.execute(
                "SELECT pg_create_logical_replication_slot('t', 'test_decoding', true)"
            )
        connection.execute(f"SET quorate.force_retry = {retry}")
    for statement in SCRIPT.strip().splitlines():
        assert run_statement(actual, statement) == run_statement(expected, statement), statement


@pytest.mark.parametrize("postgres", [15], indirect=True)
def test_text_output_matches_postgres(shared_cluster, postgres, create_database):
    query = (
        "SELECT data FROM pg_logical_slot_get_changes(current_database(), NULL, NULL, "
        "'include-xids', 'off', 'skip-empty-xacts', 'on')"
    )
    types = (
        """
        CREATE TYPE mood AS ENUM ('a b'); CREATE DOMAIN count AS int;
        CREATE TABLE "Types" ("A" bool, b bit(2), c mood, d count, e float8, f char(2), g bytea);
        INSERT INTO "Types" VALUES (true, '01', 'a b', 1, 1.5, """
        + "'''', 'x')"
    )
    # The next statement's order of rows depends on the storage.
    script = SCRIPT.partition("UPDATE filtered SET shown")[0]
    outputs = []
    for address in (shared_cluster.find_follower().get_connection_string(), postgres):
        connection = create_database(address)
        connection.execute(SCHEMA.partition("CREATE PUBLICATION")[0])
        connection.execute(
            "SELECT pg_create_logical_replication_slot(current_database(), 'test_decoding')"
        )
        for statement in [types, *script.strip().splitlines()]:
            with contextlib.suppress(psycopg.Error):
                connection.execute(statement)
        connection.execute("""
            CREATE TABLE days (n int) PARTITION BY LIST (n);
            CREATE TABLE one PARTITION OF days DEFAULT; INSERT INTO days VALUES (1)""")
        connection.execute("TRUNCATE days")
        connection.execute("TRUNCATE parents RESTART IDENTITY CASCADE; TRUNCATE audit")
        outputs.append(connection.execute(query).fetchall())
        assert connection.execute("TABLE pg_publication").fetchall() == []
        connection.execute("SELECT pg_drop_replication_slot(current_database())")
        connection.execute("ALTER TABLE filtered ADD weight float8 DEFAULT random()")
    assert outputs[0] == outputs[1] and len(outputs[0]) > 50


def test_text_slot_needs_no_publication(shared_cluster, create_database):
    source = create_database(shared_cluster.nodes[0].get_connection_string())
    source.execute("CREATE TABLE events (id int PRIMARY KEY) WITH (ttl = '1 day')")
    command = [POSTGRES_BINARY_DIRECTORY / "pg_recvlogical", "-d", source.address, "-S", "text"]
    with psycopg.connect(source.address) as writer:
        writer.execute("INSERT INTO events VALUES (0)")
        subprocess.run([*command, "--create-slot"], check=True)
        with pytest.raises(psycopg.errors.SerializationFailure):
            writer.commit()
    source.execute("INSERT INTO events VALUES (1)")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        source.execute("SELECT pg_logical_slot_peek_changes('text', NULL, NULL)")
    options = ["--start", "-n", "-f-", "-oskip-expiry", "-oinclude-xids=0"]
    end = format_lsn(get_current_lsn(source.address))
    assert subprocess.check_output([*command, *options, "-E", end], text=True).splitlines() == [
        "BEGIN",
        "table public.events: DELETE: id[integer]:1",
        "table public.events: INSERT: id[integer]:1",
        "COMMIT",
    ]
    subprocess.run([*command, "--drop-slot"], check=True)

    def try_convert_column():
        with contextlib.suppress(psycopg.NotSupportedError, psycopg.errors.SerializationFailure):
            return source.execute("ALTER TABLE events ALTER id TYPE int USING id + 1")

    with psycopg.connect(source.address, autocommit=True) as owner:
        owner.execute("SELECT pg_create_logical_replication_slot('text', 'test_decoding', true)")
        assert not try_convert_column()
    wait_until(try_convert_column, "the table is no longer published")


def test_streams_are_listed(source):
    source.execute("INSERT INTO items VALUES (1)")
    query = "SELECT state, flush_lsn::text, sent_lsn >= flush_lsn FROM pg_stat_replication "
    query += "JOIN pg_replication_slots ON pid = active_pid WHERE slot_name = current_database()"
    with FeedConsumer(source.address, source.info.dbname, "feed") as consumer:
        [commit] = consumer.read_commits(get_current_lsn(source.address))
        consumer.confirm_position(commit.end_lsn)
        expected = [("streaming", format_lsn(commit.end_lsn), True)]
        wait_until(lambda: source.execute(query).fetchall() == expected, "the reply is listed")


def connect_to_node(source, node):
    return node.open_connection(
        dbname=source.info.dbname, options="-c quorate.read_consistency=linearizable"
    )


@pytest.fixture
def source(shared_cluster, create_database):
    connection = create_database(shared_cluster.nodes[0].get_connection_string())
    connection.execute("CREATE TABLE items (id int PRIMARY KEY, note text)")
    connection.execute("CREATE PUBLICATION feed FOR ALL TABLES")
    create_slot(connection)
    return connection


@pytest.mark.sanitizer
def test_replayed_and_retained_statements_keep_their_order(shared_cluster, source):
    source.execute(
        "CREATE TABLE totals (id int PRIMARY KEY, n int); INSERT INTO totals SELECT 1, 0"
    )
    take_commits(source)
    replay_count = shared_cluster.find_sequencer().get_metrics()["quorate_replays_total"]

    def write_blocks(index):
        with connect_to_node(source, shared_cluster.nodes[index % 3]) as connection:
            connection.execute("SET quorate.replay_transactions = on")
            for key in range(1000 * index, 1000 * index + 40):
                with (
                    contextlib.suppress(psycopg.errors.SerializationFailure),
                    connection.transaction(),
                ):
                    connection.execute("INSERT INTO items VALUES (%s)", [key])
                    connection.execute("UPDATE totals SET n = n + 1 WHERE id = 1")
                    if key % 2:
                        # The refresh after the grant replays the update on this node.
                        connection.execute("SELECT pg_advisory_xact_lock(%s)", [key])
                    connection.execute("INSERT INTO items VALUES (%s)", [-key - 1])

    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        list(executor.map(write_blocks, range(6)))
    assert shared_cluster.find_sequencer().get_metrics()["quorate_replays_total"] > replay_count
    commits = take_commits(source)
    assert [(len(commits),)] == source.execute("SELECT n FROM totals").fetchall()
    for total, commit in enumerate(commits, 1):
        first, update, last = (change.new_row for change in commit.changes)
        assert (update, -int(first[0]) - 1) == (("1", str(total)), int(last[0]))
        assert int(first[0]) >= 0


def test_large_copy_is_one_transaction_in_input_order(source):
    rows = [(str(key), "x" * (300_000 if key == 77 else 90)) for key in range(40_000, 0, -1)]
    with source.cursor().copy("COPY items FROM STDIN") as copy:
        for row in rows:
            copy.write_row(row)
    [commit] = take_commits(source)
    assert [change.new_row for change in commit.changes] == rows


@pytest.mark.parametrize("row_count", [31_990, 33_000, 100_000])
def test_every_change_has_its_own_position(shared_cluster, create_database, row_count):
    source = create_database(shared_cluster.nodes[0].get_connection_string())
    # Each insert into a table with a ttl takes two positions.
    source.execute("CREATE TABLE events (id int PRIMARY KEY) WITH (ttl = '1 day')")
    source.execute("SELECT pg_create_logical_replication_slot('positions', 'test_decoding', true)")
    for first_id in (1, row_count + 1):
        source.execute(f"INSERT INTO events SELECT {first_id} + generate_series(1, {row_count})")
    query = "SELECT count(*), count(DISTINCT lsn) "
    query += "FROM pg_logical_slot_peek_changes('positions', NULL, NULL, 'skip-expiry', 'on')"
    assert source.execute(query).fetchall() == [(4 * row_count + 4,) * 2]
    source.execute("SELECT pg_drop_replication_slot('positions')")


def test_text_slot_does_not_conflict_with_its_own_transaction(source):
    create = "SELECT pg_create_logical_replication_slot('own', 'test_decoding')"
    drop = "SELECT pg_drop_replication_slot('own')"
    source.execute(f"{create}; INSERT INTO items VALUES (1); CREATE PUBLICATION other")
    query = "SELECT count(*) FROM pg_logical_slot_get_changes('own', NULL, NULL)"
    assert source.execute(query).fetchall() == [(3,)]
    source.execute(f"{drop}; {create}")
    # The sleep outlasts the period at which the nodes look for unused slot publications.
    source.execute(f"{drop}; SELECT pg_sleep(0.6); DROP PUBLICATION other")
    source.execute(create)
    source.execute(f"DROP PUBLICATION feed; {drop}")
    source.execute("ALTER TABLE items ADD weight float8 DEFAULT random()")
    for statement in ("INSERT INTO items VALUES (2)", "LOCK items", "TABLE items FOR UPDATE"):
        with pytest.raises(psycopg.errors.ActiveSqlTransaction):
            source.execute(f"{statement}; {create}")
    source.execute(f"SELECT pg_advisory_xact_lock(1); {create}; {drop}")


@pytest.mark.parametrize("level", ["SERIALIZABLE", "READ COMMITTED"])
@pytest.mark.parametrize(
    "statement",
    [
        "DELETE FROM items WHERE id = -1",
        "SAVEPOINT a; INSERT INTO items VALUES (1); ROLLBACK TO a",
        "TABLE items FOR UPDATE",
        "CREATE TABLE IF NOT EXISTS items ()",
    ],
)
def test_text_slot_is_refused_after_a_write_without_effect(source, level, statement):
    source.execute(f"BEGIN ISOLATION LEVEL {level}; {statement}")
    name = f"text_{source.info.dbname}"
    with pytest.raises(psycopg.errors.ActiveSqlTransaction):
        source.execute(f"SELECT pg_create_logical_replication_slot('{name}', 'test_decoding')")
    source.execute("ROLLBACK")
    query = "SELECT 1 FROM pg_replication_slots WHERE slot_name = %s"
    assert source.execute(query, [name]).fetchall() == []


def test_text_slot_waits_for_read_committed_writers(source):
    with (
        concurrent.futures.ThreadPoolExecutor() as executor,
        psycopg.connect(source.address, autocommit=True) as writer,
    ):
        writer.execute("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO items VALUES (1)")
        statement = "SELECT pg_create_logical_replication_slot('waiting', 'test_decoding')"
        creation = executor.submit(source.execute, statement)
        query = f"SELECT cardinality(pg_blocking_pids({source.info.backend_pid})) > 0"
        wait_until(lambda: creation.done() or writer.execute(query).fetchone()[0], "it waits")
        writer.execute("COMMIT")
        creation.result()
    source.execute("SELECT pg_drop_replication_slot('waiting')")


@pytest.mark.parametrize("tables", ["TABLE late", "ALL TABLES", "TABLES IN SCHEMA public"])
def test_writer_cannot_pass_a_new_publication(shared_cluster, source, tables):
    source.execute("DROP PUBLICATION feed; CREATE TABLE late (id int)")
    with connect_to_node(source, shared_cluster.nodes[1]) as writer:
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO late VALUES (1)")
        source.execute(f"CREATE PUBLICATION feed FOR {tables}")
        with pytest.raises(psycopg.errors.SerializationFailure):
            writer.execute("COMMIT")


def test_changes_without_records_are_refused(source):
    for statement, sqlstate in {
        "ALTER TABLE items ALTER note TYPE text USING upper(note)": "0A000",
        "ALTER TABLE items ADD weight float8 DEFAULT random()": "0A000",
        "ALTER TABLE items ADD number serial": "0A000",
        "ALTER TABLE items SET (ttl = '1 day')": "55000",
        "CREATE TABLE events (id int) WITH (ttl = '1 day')": "55000",
    }.items():
        with pytest.raises(psycopg.errors.lookup(sqlstate)):
            source.execute(statement)


def test_moved_parent_cannot_publish_expiring_partitions(shared_cluster, create_database):
    source = create_database(shared_cluster.nodes[0].get_connection_string())
    source.execute("""
        CREATE SCHEMA other; CREATE PUBLICATION feed FOR TABLES IN SCHEMA other;
        CREATE TABLE days (n int) PARTITION BY LIST (n);
        CREATE TABLE one PARTITION OF days DEFAULT WITH (ttl = '1 day')""")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        source.execute("ALTER TABLE days SET SCHEMA other")


def test_expired_key_is_deleted_before_its_reuse(source):
    source.execute("ALTER PUBLICATION feed SET (skip_expiry = true)")
    source.execute(
        "CREATE TABLE events (id int PRIMARY KEY, at timestamp) WITH (ttl = '1d', ttl_column = at)"
    )
    source.execute("INSERT INTO events SELECT generate_series(1, 3), '2001-01-01'")
    source.execute("INSERT INTO events VALUES (1), (4); UPDATE events SET id = 2 WHERE id = 4")
    source.execute("ALTER TABLE events RESET (ttl, ttl_column)")
    source.execute("INSERT INTO events VALUES (3)")
    tables = {}
    for commit in take_commits(source):
        commit.apply_changes(tables)
    assert sorted(tables["events"].values()) == [(key, None) for key in "123"]


def test_partial_key_gets_no_delete_for_expiry(source):
    source.execute("DROP PUBLICATION feed")
    source.execute("CREATE TABLE events (id int, n int, PRIMARY KEY (id, n)) WITH (ttl = '1d')")
    source.execute("CREATE PUBLICATION feed FOR TABLE events (id) WITH (skip_expiry)")
    source.execute("INSERT INTO events VALUES (1, 1), (1, 2)")
    assert [change.kind for change in take_commits(source)[0].changes] == ["I", "I"]


def test_user_types_keep_the_text_of_their_time(source):
    source.execute("CREATE TYPE state AS ENUM ('new'); CREATE TABLE states (a state, b state[])")
    source.execute("INSERT INTO states VALUES ('new', '{new}')")
    source.execute("DROP TYPE state CASCADE; ALTER PUBLICATION feed RENAME TO renamed")
    assert take_commits(source, "renamed")[0].changes[0].new_row == ("new", "{new}")


def test_slot_has_one_user_and_needs_the_attribute(shared_cluster, source):
    name = source.info.dbname
    address = shared_cluster.nodes[1].get_connection_string(dbname=name, user=name, password="p")
    source.execute(f"CREATE USER {name} PASSWORD 'p'")
    with pytest.raises(psycopg.OperationalError, match="replication role"):
        FeedConsumer(address, name, "feed")
    with psycopg.connect(address) as user, pytest.raises(psycopg.errors.InsufficientPrivilege):
        take_commits(user)
    source.execute(f"ALTER ROLE {name} REPLICATION")
    with FeedConsumer(address, name, "feed") as consumer:
        with pytest.raises(psycopg.errors.ObjectInUse):
            take_commits(source)
        source.execute(f"ALTER ROLE {name} NOREPLICATION")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            list(consumer.read_commits(2**63))


def test_pg_recvlogical_confirms_what_it_has_written(source):
    command = [POSTGRES_BINARY_DIRECTORY / "pg_recvlogical", "-d", source.address, "-S", "tool"]
    subprocess.run([*command, "--create-slot", "-P", "pgoutput"], check=True)
    for key, note in enumerate(["first", "second"]):
        source.execute("INSERT INTO items VALUES (%s, %s)", [key, note])
        options = ["--start", "-n", "-f-", "-oproto_version=1", "-opublication_names=feed"]
        end = format_lsn(get_current_lsn(source.address))
        output = subprocess.check_output([*command, *options, "-E", end])
        assert (b"first" in output, b"second" in output) == (key == 0, key == 1)
    subprocess.run([*command, "--drop-slot"], check=True)


def test_jdbc_resumes_after_its_confirmation(source):
    info = source.info
    url = f"jdbc:postgresql://{info.host}:{info.port}/{info.dbname}?user=admin"
    program = Path(__file__).with_name("FeedCheck.java")
    command = ["java", "-cp", "/usr/share/java/postgresql.jar", program]
    assert subprocess.check_output([*command, f"{url}&password={info.password}"]) == b"BRICBRDC"


def test_exported_snapshot_and_parallel_dump(source, postgres, create_database, tmp_path):
    source.execute("INSERT INTO items VALUES (1); ALTER TABLE items REPLICA IDENTITY FULL")
    source.execute("CREATE PUBLICATION part FOR TABLE items (id) WHERE (id > 0)")
    with psycopg.connect(source.address) as exporter:
        [(snapshot,)] = exporter.execute("SELECT pg_export_snapshot()")
        source.execute("INSERT INTO items VALUES (2)")
        with source.transaction():
            source.execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'")
            source.execute("SET LOCAL quorate.force_retry = refresh")
            assert source.execute("SELECT id FROM items").fetchall() == [(1,)]
    with pytest.raises(psycopg.errors.InvalidParameterValue), source.transaction():
        source.execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'")
    dump = [POSTGRES_BINARY_DIRECTORY / "pg_dump", "-j2", "-Fd", "-f", tmp_path / "dump"]
    subprocess.run([*dump, source.address], check=True)
    query = "SELECT t.*, relreplident, (SELECT sum(id) FROM items) FROM pg_publication_tables t "
    query += "JOIN pg_class ON relname = tablename ORDER BY 1"
    for target in map(create_database, (postgres, source.address)):
        restore = [POSTGRES_BINARY_DIRECTORY / "pg_restore", "-e", "-d", target.address]
        subprocess.run([*restore, tmp_path / "dump"], check=True)
        assert target.execute(query).fetchall() == source.execute(query).fetchall()


def test_dump_restores_a_publication_of_expiring_rows(source, create_database):
    source.execute("ALTER PUBLICATION feed SET (skip_expiry = true)")
    source.execute("CREATE TABLE events (id int) WITH (ttl = '1 day')")
    source.execute('CREATE PUBLICATION "A, b" FOR TABLE events WITH (skip_expiry)')
    dump = subprocess.check_output([POSTGRES_BINARY_DIRECTORY / "pg_dump", "-Fc", source.address])
    target = create_database(source.address)
    restore = [POSTGRES_BINARY_DIRECTORY / "pg_restore", "-e", "-d", target.address]
    subprocess.run(restore, input=dump, check=True)
    target.execute('ALTER PUBLICATION "A, b" RENAME TO renamed')
    query = "SELECT reloptions FROM pg_class WHERE relname = 'events'"
    assert target.execute(query).fetchall() == [(["ttl=1 day", "skip_expiry=feed,renamed"],)]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        target.execute('CREATE PUBLICATION "A, b" FOR TABLE events')


def test_dump_restores_skip_expiry_of_an_empty_publication(source, create_database):
    source.execute("DROP PUBLICATION feed; CREATE PUBLICATION plain")
    source.execute('CREATE PUBLICATION "A, b" WITH (skip_expiry)')
    dump = subprocess.check_output([POSTGRES_BINARY_DIRECTORY / "pg_dump", "-Fc", source.address])
    target = create_database(source.address)
    restore = [POSTGRES_BINARY_DIRECTORY / "pg_restore", "-e", "-d", target.address]
    subprocess.run(restore, input=dump, check=True)
    target.execute("CREATE TABLE events (id int) WITH (ttl = '1 day')")
    target.execute('ALTER PUBLICATION "A, b" ADD TABLE events')
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        target.execute("ALTER PUBLICATION plain ADD TABLE events")


def test_security_label_of_a_publication_is_its_skip_expiry(source):
    query = "SELECT objtype, objname, provider, label FROM pg_seclabels"
    source.execute("SECURITY LABEL FOR quorate ON PUBLICATION feed IS 'skip_expiry'")
    assert source.execute(query).fetchall() == [("publication", "feed", "quorate", "skip_expiry")]
    source.execute("CREATE TABLE events (id int) WITH (ttl = '1 day')")
    source.execute(f"CREATE ROLE {source.info.dbname}")
    for statement, sqlstate in [
        ("SECURITY LABEL ON PUBLICATION feed IS NULL", "55000"),
        ("SECURITY LABEL ON PUBLICATION feed IS 'other'", "42602"),
        ("SECURITY LABEL FOR selinux ON PUBLICATION feed IS 'skip_expiry'", "22023"),
        ("SECURITY LABEL ON TABLE items IS 'skip_expiry'", "0A000"),
        (f"SET ROLE {source.info.dbname}; SECURITY LABEL ON PUBLICATION feed IS NULL", "42501"),
    ]:
        with pytest.raises(psycopg.errors.lookup(sqlstate)):
            source.execute(statement)
    source.execute("DROP TABLE events; SECURITY LABEL ON PUBLICATION feed IS NULL")
    assert source.execute(query).fetchall() == []


def publish_items(node):
    node.execute_sql("CREATE TABLE items (id int PRIMARY KEY, note text)")
    node.execute_sql("CREATE PUBLICATION feed FOR ALL TABLES")
    node.execute_sql("SELECT pg_create_logical_replication_slot('slot', 'pgoutput')")


def test_consumer_resumes_elsewhere_until_copies_elect(cluster):
    first = cluster.find_sequencer()
    second = cluster.find_follower()
    publish_items(first)
    for key in range(6):
        first.execute_sql("INSERT INTO items VALUES (%s)", [key])
    last_lsn = get_current_lsn(first.get_connection_string())
    query = "SELECT confirmed_flush_lsn::text, active FROM pg_replication_slots"
    with FeedConsumer(first.get_connection_string(), "slot", "feed") as consumer:
        commits = list(consumer.read_commits(last_lsn))
        consumer.confirm_position(commits[2].end_lsn)
        confirmed = format_lsn(commits[2].end_lsn)
        wait_until(lambda: second.execute_sql(query) == [(confirmed, True)], "the slot advances")
        first.kill_process()
    cluster.find_sequencer()
    cluster.wait_until_synced()
    wait_until(lambda: second.execute_sql(query) == [(confirmed, False)], "the slot is free")
    with FeedConsumer(second.get_connection_string(), "slot", "feed") as consumer:
        assert list(consumer.read_commits(last_lsn)) == commits[3:]

    cluster.start_nodes()
    for is_copied in (False, True):
        for node in cluster.nodes:
            node.kill_process()
            if is_copied:
                original = node.data_directory.rename(node.data_directory.with_suffix(".original"))
                shutil.copytree(original, node.data_directory)
        cluster.start_nodes()
        status = second.execute_sql("SELECT wal_status FROM pg_replication_slots")
        assert status == [("lost" if is_copied else "reserved",)]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="restored"):
        FeedConsumer(second.get_connection_string(), "slot", "feed")


def test_recovery_invalidates_slots(create_cluster):
    cluster = create_cluster(node_count=1).initialize_cluster()
    [node] = cluster.nodes
    publish_items(node)
    node.stop_process()
    cluster.run_command("recover", "--node", node.name, "--confirm", "test")
    cluster.start_nodes()
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="recovered"):
        FeedConsumer(node.get_connection_string(), "slot", "feed")
