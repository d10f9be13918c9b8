"""A parallel restore changes definitions beside its loads, which must not be aborted."""

import subprocess

import psycopg
import pytest
from outcomes import SUCCESS, fetch_value, try_execute
from postgres_server import run_postgres

SCHEMA = """
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TABLE depots (id int PRIMARY KEY, name text);
INSERT INTO depots VALUES (1);
CREATE TABLE events (id int NOT NULL, depot int REFERENCES depots) PARTITION BY RANGE (id);
CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (100) PARTITION BY RANGE (id);
CREATE TABLE first PARTITION OF early FOR VALUES FROM (0) TO (10);
CREATE TRIGGER audit AFTER UPDATE ON events FOR EACH ROW EXECUTE FUNCTION keep_row();
DROP PUBLICATION IF EXISTS earlier, later;
CREATE PUBLICATION earlier FOR ALL TABLES;
"""
# The statements of a worker before its COPY, and the target of that.
LOADS = {
    "new_table": ("BEGIN; TRUNCATE TABLE ONLY first", "first"),
    "existing_table": ("SELECT", "first"),
    "via_root": ("SELECT", "events"),
}
CHANGES = {
    "key_of_root": "ALTER TABLE ONLY events ADD PRIMARY KEY (id)",
    "index_of_parent": "CREATE INDEX ON ONLY early (depot)",
    "policy_of_root": "CREATE POLICY visible ON events USING (true)",
    "index_of_partition": "CREATE INDEX ON first (depot)",
    "index_of_referenced_table": "CREATE INDEX ON depots (name)",
    "comment_on_trigger": "COMMENT ON TRIGGER audit ON events IS 'keeps the row'",
    "comment_on_referenced_key": "COMMENT ON INDEX depots_pkey IS 'by number'",
    "new_publication": "CREATE PUBLICATION later FOR ALL TABLES",
}


@pytest.mark.parametrize("load_name", LOADS)
@pytest.mark.parametrize("change_name", CHANGES)
def test_change_waits_for_initial_load(sessions, load_name, change_name):
    sessions.create_schema(SCHEMA)
    statements, table = LOADS[load_name]
    loader = sessions.open_connection(0, statements)
    with loader.cursor().copy(f"COPY {table} FROM STDIN") as copy:
        copy.write_row([1, 1])
        change = sessions.start_blocked_statement(
            sessions.open_connection(1), CHANGES[change_name], loader
        )
    assert try_execute(loader, "COMMIT").sqlstate == SUCCESS
    assert change.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE events") == [(1, 1)]


@pytest.mark.parametrize("change_name", ["key_of_root", "new_publication"])
def test_load_passes_change_that_waits_for_its_truncation(sessions, change_name):
    sessions.create_schema(SCHEMA)
    loader = sessions.open_connection(0, LOADS["new_table"][0])
    change = sessions.start_blocked_statement(
        sessions.open_connection(1), CHANGES[change_name], loader
    )
    with loader.cursor().copy("COPY first FROM STDIN") as copy:
        copy.write_row([1, 1])
    assert try_execute(loader, "COMMIT").sqlstate == SUCCESS
    assert change.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("TABLE events") == [(1, 1)]


@pytest.mark.parametrize("load_name", LOADS)
@pytest.mark.parametrize("change_name", ["key_of_root", "new_publication"])
def test_load_follows_change_that_came_first(sessions, load_name, change_name):
    sessions.create_schema(SCHEMA)
    statements, table = LOADS[load_name]
    migration = sessions.open_connection(1, f"BEGIN; {CHANGES[change_name]}")
    loader = sessions.open_connection(0)

    def load_row():
        for statement in statements.split(";"):
            loader.execute(statement)
        with loader.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write_row([1, 1])
        loader.execute("COMMIT")

    load = sessions.submit_call(load_row)
    sessions.wait_until_blocked(load, loader, migration)
    migration.execute("COMMIT")
    load.result()
    assert sessions.fetch_rows("TABLE events") == [(1, 1)]


def test_validation_of_partitions_follows_change_that_came_first(sessions):
    """It needs no new transaction, which would lack the locks of the earlier partitions."""
    sessions.create_schema(f"{SCHEMA}; INSERT INTO events VALUES (1, 1)")
    migration = sessions.open_connection(1, "BEGIN; ALTER TABLE first ADD CHECK (id > 0)")
    connection = sessions.open_connection(0, "SET quorate.retry_implicit_transactions = off")
    statement = "ALTER TABLE events ADD FOREIGN KEY (id) REFERENCES depots"
    validation = sessions.start_blocked_statement(connection, statement, migration)
    migration.execute("COMMIT")
    assert validation.result().sqlstate == SUCCESS
    assert try_execute(connection, "INSERT INTO events VALUES (2, 1)").sqlstate == "23503"


def test_change_outlasts_many_other_changes(sessions):
    """Each attempt waits for a block that changes its table, and then loses to it."""
    sessions.create_schema("CREATE TABLE parcels (id int)")
    connection = sessions.open_connection(0)
    holders = [sessions.open_connection(0) for _ in range(2)]
    holders[0].execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
    statements = "ALTER TABLE parcels ADD note text; SELECT pg_advisory_xact_lock(1)"
    change = sessions.start_blocked_statement(connection, statements, holders[0])
    for index in range(40):
        holder, successor = holders[index % 2], holders[1 - index % 2]
        sessions.wait_until_blocked(change, connection, holder)
        turn = sessions.start_blocked_statement(
            successor, "BEGIN; SELECT pg_advisory_xact_lock(1)", holder
        )
        holder.execute(f"COMMENT ON TABLE parcels IS 'version {index}'; COMMIT")
        assert turn.result().sqlstate == SUCCESS
    holders[0].execute("COMMIT")
    assert change.result().sqlstate == SUCCESS


ROW_COUNT = 30_000
PARTITIONS = "".join(
    f"CREATE TABLE week_{week} PARTITION OF events FOR VALUES IN ({week});" for week in range(8)
)
DUMPED_SCHEMA = f"""
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TABLE depots (id int PRIMARY KEY, name text UNIQUE);
CREATE TABLE events (id int, week int, depot int REFERENCES depots, PRIMARY KEY (id, week))
    PARTITION BY LIST (week);
{PARTITIONS}
CREATE INDEX ON events (depot);
CREATE TRIGGER audit AFTER UPDATE ON events FOR EACH ROW EXECUTE FUNCTION keep_row();
CREATE POLICY visible ON events USING (true);
COMMENT ON POLICY visible ON events IS 'for everyone';
COMMENT ON INDEX depots_name_key IS 'by name';
CREATE TABLE notes (id int PRIMARY KEY, depot int REFERENCES depots);
CREATE PUBLICATION everything FOR ALL TABLES;
CREATE PUBLICATION listed FOR TABLE events, notes;
INSERT INTO depots VALUES (1);
INSERT INTO events SELECT id, id % 8, 1 FROM generate_series(1, {ROW_COUNT}) id;
INSERT INTO notes SELECT id, 1 FROM generate_series(1, {ROW_COUNT}) id;
"""


@pytest.mark.parametrize(
    ("dump_options", "restore_steps"),
    [
        ([], [[]]),
        (["--load-via-partition-root"], [[]]),
        ([], [["--section=pre-data"], ["--section=data", "--section=post-data"]]),
    ],
    ids=["default", "via_root", "sections"],
)
def test_parallel_restore_loads_partitioned_and_published_tables(
    create_cluster, tmp_path, dump_options, restore_steps
):
    dump_path = tmp_path / "dump"
    with run_postgres() as address, psycopg.connect(address, autocommit=True) as source:
        source.execute(DUMPED_SCHEMA)
        subprocess.run(["pg_dump", "-Fc", "-f", dump_path, *dump_options, address], check=True)
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    for options in restore_steps:
        command = ["pg_restore", "--jobs=5", "-d", node.get_connection_string(), *options]
        restore = subprocess.run([*command, dump_path], capture_output=True, text=True)
        assert (restore.returncode, restore.stderr) == (0, "")
    with node.open_connection() as connection:
        for table in ("events", "notes"):
            assert fetch_value(connection, f"SELECT count(*) FROM {table}") == ROW_COUNT
