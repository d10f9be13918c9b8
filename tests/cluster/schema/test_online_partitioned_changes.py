"""Index builds and type changes of a partitioned table run beside writers, and end atomically."""

import contextlib
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until
from compared_databases import Database, describe_differences
from outcomes import SUCCESS, fetch_value, try_execute
from postgres_server import run_postgres

SCHEMA = """
CREATE TABLE scans (id int NOT NULL, day int NOT NULL, weight int CHECK (weight >= -1))
    PARTITION BY RANGE (day);
CREATE TABLE first PARTITION OF scans FOR VALUES FROM (0) TO (10);
CREATE TABLE nested PARTITION OF scans FOR VALUES FROM (10) TO (20) PARTITION BY HASH (id);
CREATE TABLE even PARTITION OF nested FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE odd PARTITION OF nested FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE TABLE reordered (weight int CONSTRAINT scans_weight_check CHECK (weight >= -1),
    day int NOT NULL, id int NOT NULL);
ALTER TABLE scans ATTACH PARTITION reordered FOR VALUES FROM (20) TO (30);
CREATE TABLE empty PARTITION OF scans FOR VALUES FROM (30) TO (40);
CREATE INDEX by_id ON scans (id);
INSERT INTO scans SELECT id, id % 30, id % 31 FROM generate_series(1, 20000) id;
"""
# Its scan does not end within a test.
SLOW_PARTITION = """
CREATE TABLE slow PARTITION OF scans FOR VALUES FROM (90) TO (100);
INSERT INTO slow SELECT -id, 90, -1 FROM generate_series(1, 100000) id;
"""
SLOW_WEIGHT = "(weight + 0 * length(md5(repeat('x', 20000000 * (weight < 0)::int))))"
SLOW_CHANGES = {
    "index": f"CREATE UNIQUE INDEX by_weight ON scans ({SLOW_WEIGHT}, id, day)",
    "type": f"ALTER TABLE scans ALTER weight TYPE numeric USING {SLOW_WEIGHT}",
}
CHANGES = [
    "CREATE INDEX ON scans (weight)",
    "ALTER TABLE scans ALTER weight TYPE numeric",
    "ALTER TABLE scans ADD UNIQUE (day, id)",
    "ALTER TABLE scans ADD PRIMARY KEY (id, day)",
    "CREATE INDEX ON nested ((weight * 2)) WHERE id > 5",
]
INDEX_QUERY = """SELECT indexrelid::regclass, indisvalid, inhparent::regclass
    FROM pg_index LEFT JOIN pg_inherits ON inhrelid = indexrelid
    WHERE indrelid IN (SELECT oid FROM pg_class WHERE relnamespace = 'public'::regnamespace)"""


@pytest.fixture
def postgres():
    with run_postgres() as address, contextlib.closing(Database(address)) as database:
        yield database


@pytest.fixture
def executor():
    """Does not wait for its statements, which end with the cluster."""
    pool = ThreadPoolExecutor()
    yield pool
    pool.shutdown(wait=False)


def open_database(node):
    database = Database(node.get_connection_string())
    database.connection.execute("SET quorate.read_consistency = 'linearizable'")
    return contextlib.closing(database)


def read_state(database):
    return database.read_contents() | {"indexes": database.execute_statement(INDEX_QUERY)}


def assert_equal_states(quorate, postgres):
    assert not describe_differences(read_state(quorate), read_state(postgres))


def write_rows(node, writer_index, is_finished, statements):
    """Appends its commits to `statements`. No other writer uses the same values of id."""
    generator = random.Random(writer_index)
    with node.open_connection() as connection:
        while not is_finished.is_set():
            row_id = 3 * generator.randrange(7000) + writer_index
            day, weight = generator.randrange(40), generator.randrange(31)
            statement = generator.choice(
                [
                    f"UPDATE scans SET weight = {weight} WHERE id = {row_id}",
                    f"UPDATE scans SET day = {day} WHERE id = {row_id}",
                    f"DELETE FROM scans WHERE id = {row_id}",
                    f"DELETE FROM scans WHERE id = {row_id};"
                    f" INSERT INTO scans VALUES ({row_id}, {day}, {weight})",
                ]
            )
            if writer_index == 0:
                statement = f"BEGIN ISOLATION LEVEL READ COMMITTED; {statement}; COMMIT"
            sqlstate = try_execute(connection, statement).sqlstate
            assert sqlstate in (SUCCESS, "40001"), statement
            if sqlstate == SUCCESS:
                statements.append(statement)
            else:
                connection.execute("ROLLBACK")


def test_changes_beside_writers_match_postgres_and_restore(sessions, postgres):
    sessions.create_schema(SCHEMA)
    is_finished, statements = threading.Event(), []
    writers = [
        sessions.submit_call(write_rows, node, index, is_finished, statements)
        for index, node in enumerate(sessions.nodes)
    ]
    try:
        wait_until(lambda: len(statements) > 10, "the writers run")
        for change in CHANGES:
            sessions.nodes[0].execute_sql(change)
    finally:
        is_finished.set()
    for writer in writers:
        writer.result()
    for statement in [SCHEMA, *statements, *CHANGES]:
        postgres.connection.execute(statement)
    sessions.cluster.verify_data()
    with open_database(sessions.nodes[0]) as quorate:
        assert_equal_states(quorate, postgres)
        query = "SELECT id FROM scans WHERE weight = 7"
        assert quorate.execute_statement(query) == postgres.execute_statement(query)
        dump = quorate.create_dump()
        for database in (quorate, postgres):
            errors = database.restore_dump(dump)
            assert [error for error in errors if 'role "admin"' not in error] == []
        assert_equal_states(quorate, postgres)


@pytest.mark.parametrize(
    ("change", "sqlstate"),
    [
        ("CREATE UNIQUE INDEX CONCURRENTLY ON scans (day, id)", "23505"),
        ("ALTER TABLE scans ADD PRIMARY KEY (id, day)", "23505"),
        ("ALTER TABLE scans ADD PRIMARY KEY (id, day, weight)", "23502"),
        ("ALTER TABLE scans ALTER weight TYPE numeric USING 1 / (29 - day)", "22012"),
        ("ALTER TABLE scans ALTER weight TYPE numeric USING 27 - day", "23514"),
    ],
)
def test_failure_in_one_partition_undoes_all(sessions, change, sqlstate):
    sessions.create_schema(
        f"""{SCHEMA} INSERT INTO scans VALUES (29, 29, NULL);
        CREATE UNIQUE INDEX adopted ON first (day, id);
        ALTER TABLE even ADD PRIMARY KEY (id, day);
        ALTER TABLE reordered ADD UNIQUE (id, day, weight)"""
        + ("; ALTER TABLE even DROP CONSTRAINT even_pkey" if sqlstate == "23502" else "")
    )
    with open_database(sessions.nodes[0]) as quorate:
        state = read_state(quorate)
        assert quorate.execute_statement(change).sqlstate == sqlstate
        assert not describe_differences(read_state(quorate), state)
        quorate.connection.execute("INSERT INTO scans VALUES (21, 21, 0), (21, 21, 1)")


def start_slow_change(executor, cluster, change_name):
    """Returns the change's connection and future, once it scans the last partition."""
    cluster.nodes[0].execute_sql(SCHEMA + SLOW_PARTITION)
    connection = cluster.nodes[1].open_connection()
    future = executor.submit(try_execute, connection, SLOW_CHANGES[change_name])
    query = """SELECT FROM pg_stat_progress_create_index WHERE relid = 'slow'::regclass
        UNION ALL SELECT FROM pg_stat_progress_cluster WHERE relid = 'slow'::regclass"""

    def has_reached_slow_partition():
        assert not future.done(), future.result()
        return len(cluster.nodes[1].execute_sql(f"SELECT 1 FROM ({query}) scans")) > 0

    wait_until(has_reached_slow_partition, "the change scans the slow partition")
    return connection, future


@pytest.mark.parametrize("change_name", SLOW_CHANGES)
def test_cancelled_change_leaves_nothing(executor, cluster, postgres, change_name):
    connection, future = start_slow_change(executor, cluster, change_name)
    postgres.connection.execute(SCHEMA + SLOW_PARTITION)
    with open_database(cluster.nodes[0]) as quorate:
        for database in (quorate, postgres):
            database.connection.execute("UPDATE scans SET day = 35 WHERE id < 9 AND day < 9")
        assert "by_weight" not in quorate.create_dump()
        connection.cancel()
        assert future.result(60).sqlstate == "57014"
        for database in (quorate, postgres):
            database.connection.execute("ALTER TABLE scans ADD note text")
        assert_equal_states(quorate, postgres)


@pytest.mark.parametrize("change_name", SLOW_CHANGES)
def test_another_node_completes_the_change(executor, cluster, postgres, change_name):
    start_slow_change(executor, cluster, change_name)
    postgres.connection.execute(SCHEMA + SLOW_PARTITION)
    attachment = """CREATE TABLE late AS SELECT 1 AS id, 41 AS day, 5 AS weight;
        ALTER TABLE late ALTER id SET NOT NULL, ALTER day SET NOT NULL,
            ADD CONSTRAINT scans_weight_check CHECK (weight >= -1);
        ALTER TABLE scans ATTACH PARTITION late FOR VALUES FROM (40) TO (50)"""
    statements = [
        "UPDATE scans SET day = 35 WHERE id < 9 AND day < 9",
        "ALTER TABLE scans DETACH PARTITION nested",
    ]
    with open_database(cluster.nodes[0]) as quorate:
        if change_name == "type":
            assert quorate.execute_statement(attachment).sqlstate == "55P03"
        else:
            statements.append(attachment)
        for statement in statements:
            for database in (quorate, postgres):
                database.connection.execute(statement)
        cluster.nodes[1].send_signal(signal.SIGKILL)
        cluster.nodes[1].wait_for_exit()
        removal = "DROP TABLE IF EXISTS slow"
        wait_until(
            lambda: try_execute(quorate.connection, removal).sqlstate == SUCCESS,
            "the slow partition is dropped",
        )
        postgres.connection.execute(f"DROP TABLE slow; {SLOW_CHANGES[change_name]}")
        wait_until(
            lambda: (
                quorate.read_catalog() == postgres.read_catalog()
                and fetch_value(quorate.connection, "SELECT bool_and(indisvalid) FROM pg_index")
            ),
            "the change is complete",
        )
        assert not describe_differences(quorate.read_contents(), postgres.read_contents())
    cluster.start_nodes([cluster.nodes[1]])
    cluster.verify_data()


def test_partition_created_during_primary_key_build_gets_the_key(sessions):
    sessions.create_schema(SCHEMA)
    future = sessions.submit_call(sessions.nodes[1].execute_sql, CHANGES[3])
    day = 40
    while not future.done() or day == 40:
        sessions.nodes[0].execute_sql(
            f"CREATE TABLE day_{day} PARTITION OF scans FOR VALUES FROM ({day}) TO ({day + 1});"
            f" INSERT INTO scans VALUES (1, {day})"
        )
        day += 1
    future.result()
    for new_day in range(40, day):
        with pytest.raises(psycopg.errors.UniqueViolation):
            sessions.nodes[0].execute_sql(f"INSERT INTO scans VALUES (1, {new_day})")
    assert sessions.fetch_rows("SELECT bool_and(indisvalid) FROM pg_index") == [(True,)]


def test_primary_key_needs_the_partitions_whose_columns_become_not_null(shared_cluster):
    with shared_cluster.nodes[0].open_connection() as connection:
        connection.execute(
            """CREATE ROLE parent_owner; CREATE TABLE owned (id int) PARTITION BY LIST (id);
               CREATE TABLE unowned PARTITION OF owned DEFAULT; INSERT INTO owned VALUES (1);
               GRANT ALL ON SCHEMA public TO parent_owner;
               ALTER TABLE owned OWNER TO parent_owner; SET ROLE parent_owner"""
        )
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="owner of table unowned"):
            connection.execute("ALTER TABLE owned ADD PRIMARY KEY (id)")
