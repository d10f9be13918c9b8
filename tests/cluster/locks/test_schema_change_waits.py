"""Schema changes and READ COMMITTED blocks wait for each other, and nothing else waits for them."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import SUCCESS, fetch_value, poll_until, try_execute
from sql_workloads import SET_LINEARIZABLE

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY);
    CREATE TABLE parcels (id int PRIMARY KEY, weight int, depot int REFERENCES depots);
    CREATE TABLE events (note text);
    INSERT INTO depots VALUES (1);
    INSERT INTO parcels VALUES (1, 1), (2, 2)"""
UPDATE = "UPDATE parcels SET weight = weight + 1 WHERE id = {}"
LOCK_ROW = "SELECT weight FROM parcels WHERE id = 1 FOR UPDATE"
ADD_CHECK = "ALTER TABLE parcels ADD CONSTRAINT positive CHECK (weight > 0) NOT VALID"


@pytest.fixture
def connections(start_cluster):
    cluster = start_cluster()
    cluster.execute_setup(SCHEMA)
    connections = [cluster.open_connection(node) for node in range(3)]
    for connection in connections:
        connection.execute(f"{SET_LINEARIZABLE}; SET statement_timeout = '60s'")
    return connections


@pytest.fixture
def start_waiting(connections):
    """Calls a function in a thread, and returns its future once a lock request waits."""

    def submit_call(function, *arguments):
        future = executor.submit(function, *arguments)
        query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        assert poll_until(lambda: future.done() or fetch_value(connections[2], query), 30)
        assert not future.done(), future.result()
        return future

    with ThreadPoolExecutor(1) as executor:
        yield submit_call


@pytest.mark.parametrize(
    ("write", "change"),
    [
        (UPDATE.format(1), "ALTER TABLE parcels ADD note text"),
        (LOCK_ROW, "ALTER TABLE parcels ADD note text"),
        ("SELECT id FROM depots FOR SHARE SKIP LOCKED", "ALTER TABLE depots RENAME TO hubs"),
        (UPDATE.format(1), "CREATE INDEX ON parcels (weight)"),
        ("INSERT INTO events VALUES ('sorted')", "ALTER TABLE events ADD depot int"),
        ("INSERT INTO events VALUES ('sorted')", "TRUNCATE events"),
        ("INSERT INTO parcels VALUES (3, 3, 1)", "ALTER TABLE depots ADD name text"),
    ],
)
def test_change_waits_for_block(connections, start_waiting, write, change):
    writer, migrator, other = connections
    writer.execute(BEGIN)
    writer.execute(write)
    outcome = start_waiting(try_execute, migrator, change)

    other.execute(UPDATE.format(2))
    other.execute(f"BEGIN; {UPDATE.format(2)}; COMMIT")
    writer.execute(UPDATE.format(2))
    writer.execute("COMMIT")

    assert outcome.result().sqlstate == SUCCESS
    assert fetch_value(other, "SELECT weight FROM parcels WHERE id = 2") == 5


@pytest.mark.parametrize(
    "change",
    [
        "CREATE INDEX CONCURRENTLY ON parcels (weight)",
        "DROP INDEX CONCURRENTLY by_depot",
        "ALTER TABLE parcels VALIDATE CONSTRAINT positive",
        "BEGIN; ALTER TABLE parcels VALIDATE CONSTRAINT positive; COMMIT",
        "ALTER TABLE parcels ALTER weight SET NOT NULL",
        "ALTER TABLE parcels ALTER weight TYPE numeric",
    ],
)
def test_later_block_passes_waiting_online_change(connections, start_waiting, change):
    writer, migrator, other = connections
    migrator.execute(f"{ADD_CHECK}; CREATE INDEX by_depot ON parcels (depot)")
    writer.execute(BEGIN)
    writer.execute(UPDATE.format(1))
    outcome = start_waiting(try_execute, migrator, change)

    other.execute("SET lock_timeout = '10s'")
    later_outcome = try_execute(other, f"{BEGIN}; {UPDATE.format(2)}; COMMIT")
    writer.execute("COMMIT")

    assert (later_outcome.sqlstate, outcome.result().sqlstate) == (SUCCESS, SUCCESS)
    assert fetch_value(other, "SELECT sum(weight) FROM parcels") == 5


def test_validation_in_block_admits_only_valid_writes(connections):
    writer, migrator, _ = connections
    validation = "BEGIN; ALTER TABLE parcels VALIDATE CONSTRAINT positive"
    migrator.execute(f"INSERT INTO parcels VALUES (3, 0); {ADD_CHECK}")
    assert try_execute(migrator, validation).sqlstate == "23514"
    migrator.execute("ROLLBACK")
    writer.execute("SET lock_timeout = '10s'; DELETE FROM parcels WHERE id = 3")

    migrator.execute(validation)
    writer.execute(f"{BEGIN}; {UPDATE.format(1)}; COMMIT")
    writer.execute("INSERT INTO parcels VALUES (3, 3)")
    assert try_execute(writer, "INSERT INTO parcels VALUES (4, 0)").sqlstate == "23514"
    migrator.execute("COMMIT")

    assert fetch_value(writer, "SELECT convalidated FROM pg_constraint WHERE conname = 'positive'")


@pytest.mark.parametrize(
    ("setting", "sqlstate"), [("lock_timeout", "55P03"), ("statement_timeout", "57014")]
)
def test_timeout_ends_change_and_keeps_block(connections, setting, sqlstate):
    writer, migrator, _ = connections
    writer.execute(BEGIN)
    writer.execute(UPDATE.format(1))
    migrator.execute(f"SET {setting} = '200ms'")
    for change in ("ALTER TABLE parcels ADD note text", "CREATE INDEX ON parcels (weight)"):
        assert try_execute(migrator, change).sqlstate == sqlstate, change
    writer.execute("COMMIT")


def test_lock_timeout_at_end_of_online_change_removes_it(connections):
    writer, migrator, other = connections
    migrator.execute("""
        CREATE FUNCTION wait_for_writer() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
            WHILE NOT EXISTS (SELECT FROM pg_locks WHERE cause = 'write' AND granted) LOOP
                PERFORM pg_sleep(0.01);
            END LOOP;
            RETURN true;
        END $$;
        SET lock_timeout = '200ms'""")
    change = "ALTER TABLE parcels ADD CONSTRAINT delayed CHECK (wait_for_writer())"
    query = "SELECT count(*) FROM pg_constraint WHERE conname = 'delayed'"
    with ThreadPoolExecutor(1) as executor:
        outcome = executor.submit(try_execute, migrator, change)
        assert poll_until(lambda: outcome.done() or fetch_value(other, query), 30)
        writer.execute(BEGIN)
        writer.execute("DELETE FROM parcels WHERE id = 1")
    assert outcome.result().sqlstate == "55P03", outcome.result()
    assert fetch_value(other, query) == 0


def test_row_lock_waits_for_change(connections, start_waiting):
    locker, migrator, _ = connections
    migrator.execute("BEGIN; ALTER TABLE parcels ADD note text")
    locker.execute(BEGIN)
    outcome = start_waiting(try_execute, locker, LOCK_ROW)
    migrator.execute("COMMIT")
    assert outcome.result().rows == [(1,)], outcome.result()
    locker.execute("UPDATE parcels SET note = 'sorted' WHERE id = 1; COMMIT")


def test_block_waits_for_change_and_uses_its_definition(connections, start_waiting):
    writer, migrator, _ = connections
    migrator.execute("BEGIN; ALTER TABLE parcels ALTER weight SET DEFAULT 7")
    writer.execute(BEGIN)
    outcome = start_waiting(try_execute, writer, "INSERT INTO parcels VALUES (3) RETURNING weight")
    migrator.execute("COMMIT")
    assert outcome.result().rows == [(7,)], outcome.result()
    writer.execute("COMMIT")


@pytest.mark.parametrize(
    ("change", "statement", "parameters"),
    [
        ("ALTER weight TYPE text", "INSERT INTO parcels VALUES (3, '007')", None),
        ("ALTER weight TYPE text", "INSERT INTO parcels VALUES (3, %s)", ["007"]),
        ("ADD note text", "INSERT INTO parcels VALUES (3) RETURNING *", None),
    ],
)
def test_waiting_statement_keeps_no_outdated_type(
    connections, start_waiting, change, statement, parameters
):
    writer, migrator, _ = connections
    # From its third run, a simple query uses a cached plan, with its literals as parameters.
    for _ in range(3):
        writer.execute(BEGIN)
        writer.execute(statement, parameters)
        writer.execute("ROLLBACK")
    migrator.execute(f"BEGIN; ALTER TABLE parcels {change}")
    writer.execute(BEGIN)
    outcome = start_waiting(writer.execute, statement, parameters)
    migrator.execute("COMMIT")
    if error := outcome.exception():
        assert error.sqlstate == "40001", error
    else:
        assert fetch_value(writer, "SELECT weight FROM parcels WHERE id = 3") == "007"


def test_no_block_fails_beside_schema_changes(connections):
    def run_blocks(connection, row_id):
        block_count = 0
        while not changes.done():
            for statement in (BEGIN, UPDATE.format(row_id), UPDATE.format(row_id), "COMMIT"):
                connection.execute(statement)
            block_count += 1
        return block_count

    def run_changes():
        for _ in range(10):
            for change in (
                "ALTER TABLE parcels ADD note text",
                "CREATE INDEX ON parcels (note)",
                "ALTER TABLE parcels ADD CHECK (note <> '')",
                "ALTER TABLE parcels DROP note",
            ):
                connections[0].execute(change)

    with ThreadPoolExecutor(3) as executor:
        changes = executor.submit(run_changes)
        block_count = sum(executor.map(run_blocks, connections[1:], [1, 2]))
    changes.result()
    assert fetch_value(connections[0], "SELECT sum(weight) FROM parcels") == 3 + 2 * block_count


def test_copy_reports_key_that_another_block_commits(connections, start_waiting):
    def copy_row():
        with loader.cursor().copy("COPY depots FROM STDIN") as copy:
            copy.write("2\n")

    writer, loader, _ = connections
    writer.execute(BEGIN)
    writer.execute("INSERT INTO depots VALUES (2)")
    loader.execute(f"{BEGIN}; SAVEPOINT before_copy")
    outcome = start_waiting(copy_row)
    writer.execute("COMMIT")
    diagnostics = outcome.exception().diag
    assert (diagnostics.sqlstate, diagnostics.constraint_name) == ("23505", "depots_pkey")
    loader.execute("ROLLBACK TO before_copy; INSERT INTO depots VALUES (3); COMMIT")
