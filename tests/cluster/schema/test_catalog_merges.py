"""Independent schema changes commit beside each other, and dependent ones still conflict."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until

LOCK_WAIT_QUERY = "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
SETUP = """
    DROP PUBLICATION IF EXISTS a;
    DROP SCHEMA IF EXISTS app, spare CASCADE; DROP ROLE IF EXISTS clerk;
    CREATE SCHEMA app; CREATE SCHEMA spare; CREATE ROLE clerk;
    CREATE TYPE state AS ENUM ('new');
    CREATE DOMAIN weight AS int;
    CREATE TYPE inner_pair AS (first int);
    CREATE TYPE outer_pair AS (pair inner_pair);
    CREATE SEQUENCE serials;
    CREATE FUNCTION get_limit() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 5';
    CREATE FUNCTION return_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE FUNCTION add_limit(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN IF n < 0 THEN RETURN n + app.get_limit(); END IF; RETURN n; END';
    CREATE TABLE parcels (id int PRIMARY KEY, weight int, depot int);
    CREATE TABLE depots (id int PRIMARY KEY, scan_count int);
    INSERT INTO parcels VALUES (1, 10, 1); INSERT INTO depots VALUES (1, 0)"""
TEMPORARY_TABLE = "CREATE TEMP TABLE own (id serial PRIMARY KEY); INSERT INTO own DEFAULT VALUES"


def connect_to(node):
    return node.open_connection(
        dbname="postgres", options="-c search_path=app -c quorate.read_consistency=linearizable"
    )


@pytest.fixture
def sessions(shared_cluster):
    """Two connections to different nodes, with the objects of SETUP."""
    first_node, second_node, _ = shared_cluster.nodes
    with connect_to(first_node) as first, connect_to(second_node) as second:
        first.execute(SETUP)
        # The nodes derive their next catalogs from that of a change in another database.
        for node in (first_node, second_node):
            node.execute_sql("COMMENT ON SCHEMA public IS 'another database'")
        yield first, second


def list_relations(connection):
    query = "SELECT relname FROM pg_class WHERE relnamespace = 'app'::regnamespace"
    return {name for (name,) in connection.execute(query)}


INDEPENDENT_CHANGES = {
    "temporary_tables": (TEMPORARY_TABLE, TEMPORARY_TABLE),
    "dropped_at_commit": ("CREATE TEMP TABLE own ON COMMIT DROP AS TABLE parcels",) * 2,
    "migration": (
        "SELECT count(*) FROM pg_class; ALTER TABLE parcels ADD note text; DROP TYPE state;"
        "CREATE INDEX ON parcels (weight); UPDATE parcels SET note = 'x'",
        TEMPORARY_TABLE,
    ),
    "catalog_reader": (
        "UPDATE parcels SET weight = (SELECT count(*) FROM pg_class)",
        TEMPORARY_TABLE,
    ),
    "tables": ("CREATE TABLE a AS SELECT 1 AS id", "CREATE TABLE b AS SELECT 2 AS id"),
    "indexes": ("CREATE INDEX ON parcels (weight)", "CREATE INDEX ON depots (scan_count)"),
}


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("name", INDEPENDENT_CHANGES)
def test_independent_blocks_commit(shared_cluster, sessions, name, is_reversed):
    first, second = sessions
    first.execute("BEGIN;" + INDEPENDENT_CHANGES[name][0])
    second.execute("BEGIN;" + INDEPENDENT_CHANGES[name][1])
    expected_relations = list_relations(first) if name == "migration" else None
    for connection in reversed(sessions) if is_reversed else sessions:
        connection.execute("COMMIT")
    assert list_relations(first) == list_relations(second) >= (expected_relations or set())
    if name == "tables":
        assert first.execute("SELECT * FROM a, b").fetchall() == [(1, 2)]
    if INDEPENDENT_CHANGES[name][1] == TEMPORARY_TABLE:
        assert second.execute("TABLE own").fetchall() == [(1,)]


DEPENDENT_CHANGES = {
    "name": ("CREATE TABLE a ()", "CREATE VIEW a AS SELECT 1"),
    "type_name": ("CREATE TABLE a ()", "CREATE TYPE a AS ENUM ()"),
    "type": ("DROP TYPE state", "CREATE TEMP TABLE a (states state[])"),
    "nested_type": ("ALTER TYPE inner_pair ADD ATTRIBUTE b int", "CREATE TABLE a (b outer_pair)"),
    "domain": ("ALTER DOMAIN weight SET NOT NULL", "CREATE TABLE a AS SELECT NULL::weight"),
    "schema": ("DROP SCHEMA spare", "CREATE TABLE spare.a ()"),
    "role": ("DROP ROLE clerk", "GRANT SELECT ON parcels TO clerk"),
    "sequence": ("DROP SEQUENCE serials", "CREATE TABLE a (id int DEFAULT nextval('serials'))"),
    "function": ("DROP FUNCTION get_limit", "CREATE TABLE a (id int CHECK (id < get_limit()))"),
    "column": ("ALTER TABLE parcels DROP depot", "CREATE TEMP VIEW a AS SELECT depot FROM parcels"),
    "table": ("ALTER TABLE parcels ADD a int", "COMMENT ON TABLE parcels IS 'b'"),
    "listings": tuple(f"SELECT count(*) FROM pg_class; CREATE TABLE {name} ()" for name in "ab"),
    "copied_listings": tuple(
        f"CREATE TABLE {name} AS SELECT relname FROM pg_class" for name in "ab"
    ),
    "row_type": (
        "DROP TABLE depots",
        "CREATE FUNCTION a(depots) RETURNS int LANGUAGE sql AS 'SELECT 1'",
    ),
    "domain_base": ("DROP TYPE inner_pair CASCADE", "CREATE DOMAIN a AS inner_pair[]"),
    "trigger": (
        "DROP FUNCTION return_row",
        "CREATE TRIGGER a BEFORE INSERT ON depots EXECUTE FUNCTION return_row()",
    ),
    "all_tables": ("CREATE PUBLICATION a FOR ALL TABLES", "CREATE TABLE a () WITH (ttl = '1d')"),
    "callee": (
        "CREATE OR REPLACE FUNCTION get_limit() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 6'",
        "CREATE INDEX ON parcels (add_limit(weight))",
    ),
    "view": ("DROP TABLE depots CASCADE", "CREATE VIEW a AS TABLE depots"),
    "constant": ("DROP DOMAIN weight CASCADE", "CREATE VIEW a AS SELECT 1::weight::text"),
    "policy": ("DROP ROLE clerk", "CREATE POLICY a ON depots TO clerk USING (true)"),
    "publication": ("CREATE PUBLICATION a FOR TABLES IN SCHEMA spare", "DROP SCHEMA spare"),
}


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("name", DEPENDENT_CHANGES)
def test_dependent_block_aborts(sessions, name, is_reversed):
    for connection, statement in zip(sessions, DEPENDENT_CHANGES[name], strict=True):
        connection.execute("BEGIN;" + statement)
    winner, loser = reversed(sessions) if is_reversed else sessions
    winner.execute("COMMIT")
    with pytest.raises(psycopg.errors.SerializationFailure):
        loser.execute("COMMIT")


TEMPORARY_CHANGES = """
    DROP TABLE IF EXISTS own; CREATE TEMP TABLE own AS TABLE depots; CREATE INDEX ON own (id);
    ALTER TABLE own ADD number serial; TRUNCATE own; INSERT INTO own TABLE depots"""


@pytest.mark.parametrize("template", ["{}", "DO $$ BEGIN {}; END $$"], ids=["plain", "routine"])
def test_temporary_table_keeps_read_committed(sessions, template):
    first, second = sessions
    first.execute("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE depots")
    first.execute(template.format(TEMPORARY_CHANGES))
    second.execute("UPDATE depots SET scan_count = 1; CREATE TABLE a AS SELECT 2 AS id")
    first.execute("UPDATE depots SET scan_count = scan_count + (TABLE a)")
    second.execute("CREATE TEMP TABLE own ()")
    first.execute("COMMIT")
    assert first.execute(
        "SELECT scan_count FROM own UNION ALL SELECT scan_count FROM depots"
    ).fetchall() == [(0,), (3,)]


def test_read_committed_block_loses_to_removal_of_its_type(sessions):
    first, second = sessions
    first.execute("BEGIN ISOLATION LEVEL READ COMMITTED; CREATE TEMP TABLE own (pair outer_pair)")
    second.execute("ALTER TYPE inner_pair ADD ATTRIBUTE second int")
    with pytest.raises(psycopg.errors.SerializationFailure):
        first.execute("TABLE own")


def test_queries_of_temporary_block_are_not_certified(sessions):
    first, second = sessions
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE depots; CREATE TEMP TABLE own ()")
    second.execute("UPDATE depots SET scan_count = 1")
    first.execute("COMMIT")


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT oid::regclass::text FROM pg_class; CREATE TABLE a ()",
        "UPDATE parcels SET weight = (SELECT count(*) FROM pg_class)",
    ],
    ids=["migration", "write"],
)
def test_block_passes_removal_of_listed_temporary_table(sessions, statement):
    first, second = sessions
    second.execute(TEMPORARY_TABLE)
    first.execute("BEGIN;" + statement)
    second.execute("DISCARD TEMP")
    first.execute("COMMIT")


@pytest.mark.parametrize("template", ["{}", "DO $$ BEGIN {}; END $$"], ids=["plain", "routine"])
def test_merging_block_cannot_write_temporary_table_of_other_session(sessions, template):
    first, second = sessions
    second.execute(TEMPORARY_TABLE)
    (schema_name,) = second.execute("SELECT pg_my_temp_schema()::regnamespace::text").fetchone()
    first.execute("BEGIN; CREATE TABLE a ()")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        first.execute(template.format(f"INSERT INTO {schema_name}.own VALUES (7)"))


def test_grant_on_all_tables_misses_no_earlier_commit(sessions):
    first, second = sessions
    first.execute("BEGIN; GRANT SELECT ON ALL TABLES IN SCHEMA app TO clerk")
    second.execute("CREATE TABLE a ()")
    with pytest.raises(psycopg.errors.SerializationFailure):
        first.execute("COMMIT")


def test_single_statement_passes_temporary_table(shared_cluster, sessions):
    first, second = sessions
    first.execute("SET quorate.retry_implicit_transactions = off")
    second.execute("CREATE TEMP TABLE earlier (); SELECT pg_advisory_lock(1)")
    with ThreadPoolExecutor() as executor, connect_to(shared_cluster.nodes[0]) as observer:
        statement = "CREATE TABLE a AS SELECT pg_advisory_xact_lock(1)::text"
        creation = executor.submit(first.execute, statement)
        wait_until(lambda: observer.execute(LOCK_WAIT_QUERY).fetchall(), "the lock wait")
        second.execute("CREATE TEMP TABLE later ()")
        second.execute("SELECT pg_advisory_unlock(1)")
        assert creation.result().rowcount == 1


def test_block_sees_changes_that_it_has_passed(sessions):
    first, second = sessions
    first.execute("BEGIN; CREATE TABLE a (id int); SAVEPOINT early; CREATE TABLE b (id int)")
    second.execute("CREATE UNIQUE INDEX by_weight ON parcels (weight)")
    # A lock moves the snapshot.
    first.execute("LOCK TABLE depots")
    first.execute("CREATE TABLE c (id int); ROLLBACK TO early")
    with pytest.raises(psycopg.errors.UniqueViolation):
        first.execute("INSERT INTO parcels VALUES (2, 10)")
    first.execute("ROLLBACK TO early; INSERT INTO parcels VALUES (2, 20); CREATE TABLE d (id int)")
    second.execute("CREATE TABLE e (id int)")
    first.execute("COMMIT")
    assert list_relations(second) & {*"abcde", "by_weight"} == {*"ade", "by_weight"}
    with pytest.raises(psycopg.errors.UniqueViolation):
        second.execute("INSERT INTO parcels VALUES (3, 20)")


@pytest.mark.parametrize("row_count", [0, 1, 30_000], ids=["empty", "small", "online"])
def test_blocks_create_indexes_on_one_table(shared_cluster, sessions, row_count):
    first, second = sessions
    first.execute("TRUNCATE parcels")
    first.execute("INSERT INTO parcels SELECT n, n, n FROM generate_series(1, %s) n", [row_count])
    with ThreadPoolExecutor() as executor, connect_to(shared_cluster.nodes[1]) as observer:
        first.execute("BEGIN; CREATE INDEX by_weight ON parcels (weight)")
        second.execute("BEGIN")
        index_creation = executor.submit(second.execute, "CREATE INDEX by_depot ON parcels (depot)")
        wait_until(
            lambda: index_creation.done() or observer.execute(LOCK_WAIT_QUERY).fetchall(),
            "the completion or lock wait of the second CREATE INDEX",
        )
        first.execute("COMMIT")
        index_creation.result()
    second.execute("COMMIT")
    assert list_relations(first) >= {"by_weight", "by_depot"}
    for column in ("weight", "depot"):
        query = f"SELECT count(*) FROM parcels WHERE {column} BETWEEN 1 AND 10"
        assert first.execute(query).fetchone() == (min(row_count, 10),)


@pytest.mark.sanitizer
def test_migrations_commit_beside_temporary_tables(shared_cluster, sessions):
    """Equal identifiers or a lost header would mix up the tables' rows."""
    block_count = 15
    has_ended = threading.Event()
    conflicts = []

    def run_block(connection, statements):
        """Returns the cursor of the last statement."""
        while True:
            try:
                with connection.transaction():
                    return [connection.execute(statement) for statement in statements][-1]
            except psycopg.errors.SerializationFailure as error:
                conflicts.append(error)
                # Names share 65,536 keys, which costs about one retry in ten runs.
                assert len(conflicts) <= 4, conflicts

    def use_temporary_tables(node):
        while not has_ended.is_set():
            with connect_to(node) as connection:
                for _ in range(3):
                    value = random.randrange(1 << 30)
                    statements = [
                        "CREATE TEMP TABLE own (id int UNIQUE) ON COMMIT DROP",
                        f"INSERT INTO own VALUES ({value})",
                        "SELECT FROM depots FOR SHARE",
                        "TABLE own",
                    ]
                    assert run_block(connection, statements).fetchall() == [(value,)]

    def change_table_online():
        with connect_to(shared_cluster.nodes[1]) as connection:
            connection.execute("SET statement_timeout = '60s'")
            connection.execute("INSERT INTO parcels SELECT generate_series(2, 20000)")
            connection.execute("ALTER TABLE parcels ALTER weight TYPE numeric")

    def create_tables(node):
        with connect_to(node) as connection:
            for index in range(block_count):
                name = f"{node.name}_{index}".replace("-", "_")
                run_block(connection, [f"CREATE TABLE {name} AS SELECT '{name}' AS name"])
                changes = [
                    f"CREATE UNIQUE INDEX ON {name} (name)",
                    f"ALTER TABLE {name} ADD id serial",
                ]
                run_block(connection, changes)

    nodes = shared_cluster.nodes
    old_relations = list_relations(sessions[0])
    with ThreadPoolExecutor(2 * len(nodes)) as executor:
        temporary_users = [executor.submit(use_temporary_tables, node) for node in nodes]
        try:
            list(executor.map(create_tables, nodes))
            change_table_online()
        finally:
            has_ended.set()
        for user in temporary_users:
            user.result()
    for node in nodes:
        with connect_to(node) as connection:
            new_relations = list_relations(connection) - old_relations
            assert len(new_relations) == 3 * len(nodes) * block_count
            for name in (name for name in new_relations if name[-1].isdigit()):
                assert connection.execute(f"TABLE {name}").fetchall() == [(name, 1)]
    shared_cluster.verify_data()
