"""No child commits without its parent, and FOR KEY SHARE protects every key of a row."""

import psycopg
import pytest
from outcomes import SUCCESS, try_execute

SCHEMA = """
    CREATE TABLE routes (id int PRIMARY KEY, code int UNIQUE, n int DEFAULT 0);
    CREATE TABLE parcels (id int PRIMARY KEY, route int REFERENCES routes);
    INSERT INTO routes VALUES (1, 1), (2, 2);"""
FOR_KEY_SHARE = "SELECT FROM routes WHERE id = 1 FOR KEY SHARE"


def define_trigger_function(name, body):
    return f"""CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql
               AS $$ BEGIN {body}; RETURN NULL; END $$;"""


@pytest.mark.sanitizer
def test_retried_parent_delete_finds_child_behind_prefix_index(sessions):
    sessions.create_schema(
        """CREATE TABLE routes (depot int, id int, is_closed bool, PRIMARY KEY (depot, id));
        CREATE TABLE parcels (id int PRIMARY KEY, depot int, route int,
                              FOREIGN KEY (depot, route) REFERENCES routes);
        CREATE INDEX ON parcels (depot);
        INSERT INTO routes VALUES (1, 1, true), (1, 2, false), (1, 3, false);
        INSERT INTO parcels VALUES (1, 1, 2)"""
    )
    closer = sessions.begin_block(0, "UPDATE routes SET is_closed = true WHERE id IN (1, 3)")
    mover, deleter = (
        sessions.begin_block(1, "UPDATE parcels SET route = 3"),
        sessions.begin_block(2),
    )
    deletion = sessions.start_blocked_statement(
        deleter, "DELETE FROM routes WHERE is_closed", closer
    )
    closer.execute("COMMIT")
    sessions.wait_until_blocked(deletion, deleter, mover)
    mover.execute("COMMIT")
    assert deletion.result().sqlstate == "23503"


def test_unlocked_new_row_does_not_validate_search_for_children(sessions):
    sessions.create_schema(
        SCHEMA + "CREATE TABLE archive (id int); INSERT INTO parcels VALUES (1, 2)"
    )
    deleter = sessions.begin_block(
        0,
        """WITH deleted AS (DELETE FROM routes WHERE id = 1 RETURNING id)
           INSERT INTO archive SELECT id FROM deleted""",
    )
    sessions.open_connection(0, "UPDATE parcels SET id = 5")
    assert try_execute(deleter, "COMMIT").sqlstate == SUCCESS


@pytest.mark.parametrize("writer", ["copy", "deferred_trigger"])
def test_table_lock_in_trigger_keeps_lock_on_parent(sessions, writer):
    lock = "LOCK TABLE ledger IN EXCLUSIVE MODE"
    sessions.create_schema(
        SCHEMA
        + "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE ledger (number bigint);"
        + define_trigger_function("log_parcel", lock)
        + define_trigger_function(
            "create_parcel", f"INSERT INTO parcels VALUES (NEW.id, 1); {lock}"
        )
        + """CREATE TRIGGER log AFTER INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION log_parcel();
             CREATE CONSTRAINT TRIGGER create_parcel AFTER INSERT ON orders INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION create_parcel();
             INSERT INTO parcels VALUES (0, 2)"""
    )
    deleter = sessions.begin_block(1, "DELETE FROM routes WHERE id = 1")
    loader = sessions.begin_block(0)

    def insert_parcel():
        if writer == "copy":
            with loader.cursor().copy("COPY parcels FROM STDIN") as copy:
                copy.write_row((1, 1))
        else:
            loader.execute("INSERT INTO orders VALUES (1)")
        loader.execute("COMMIT")

    insertion = sessions.submit_call(insert_parcel)
    sessions.wait_until_blocked(insertion, loader, deleter)
    deleter.execute("COMMIT")
    with pytest.raises((psycopg.errors.ForeignKeyViolation, psycopg.errors.SerializationFailure)):
        insertion.result()
    assert sessions.fetch_rows("SELECT id FROM parcels") == [(0,)]


@pytest.mark.parametrize(
    "change",
    [
        "UPDATE routes SET code = 5 WHERE id = 1",
        "DELETE FROM routes WHERE id = 1; INSERT INTO routes VALUES (1, 1)",
        "DELETE FROM routes WHERE id = 1; UPDATE routes SET id = 1 WHERE id = 2",
        "UPDATE routes SET code = -code",
        "UPDATE routes SET code = -code, note = repeat('x', 200)",
    ],
    ids=["unique_key", "reinsertion", "reused_primary_key", "many_rows", "staged_commit"],
)
def test_key_share_lock_blocks_optimistic_change_of_key(sessions, change):
    row_count = 30_000 if "-code" in change else 0
    sessions.create_schema(
        f"""{SCHEMA} ALTER TABLE routes ADD note text;
        INSERT INTO routes SELECT i, i FROM generate_series(3, {row_count}) i"""
    )
    holder = sessions.begin_block(0, FOR_KEY_SHARE)
    commit = sessions.start_blocked_statement(sessions.open_connection(1), change, holder)
    holder.execute("COMMIT")
    assert commit.result().sqlstate == SUCCESS


@pytest.mark.parametrize("row_count", [2, 30_000])
def test_key_share_lock_permits_update_beside_change_of_other_keys(sessions, row_count):
    sessions.create_schema(
        f"{SCHEMA} INSERT INTO routes SELECT i, i FROM generate_series(3, {row_count}) i"
    )
    sessions.begin_block(0, FOR_KEY_SHARE)
    sessions.open_connection(
        1, "UPDATE routes SET n = 1, code = CASE id WHEN 1 THEN code ELSE -code END"
    )
