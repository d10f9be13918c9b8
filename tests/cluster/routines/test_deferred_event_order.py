"""Deferred checks and triggers run in PostgreSQL's order."""

import random

import psycopg
import pytest
from outcomes import try_execute
from postgres_server import run_postgres

SCHEMA = """
    CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2);
    CREATE TABLE children (id int PRIMARY KEY, note int,
      parent int CONSTRAINT reference REFERENCES parents DEFERRABLE INITIALLY {timing});
    INSERT INTO children VALUES (1, 0, 1), (2, 0, 2);
    CREATE TABLE requests (parent int, adds boolean);
    CREATE FUNCTION add_parent() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
      INSERT INTO parents VALUES (NEW.parent) ON CONFLICT DO NOTHING; RETURN NULL; END';
    CREATE FUNCTION remove_parent() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
      DELETE FROM parents WHERE id = NEW.parent; RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER {trigger_name} AFTER INSERT OR UPDATE ON children INITIALLY DEFERRED
      FOR EACH ROW WHEN (NEW.note > 0) EXECUTE FUNCTION add_parent();
    CREATE CONSTRAINT TRIGGER add_parent AFTER INSERT ON requests INITIALLY DEFERRED
      FOR EACH ROW WHEN (NEW.adds) EXECUTE FUNCTION add_parent();
    CREATE CONSTRAINT TRIGGER remove_parent AFTER INSERT ON requests INITIALLY DEFERRED
      FOR EACH ROW WHEN (NOT NEW.adds) EXECUTE FUNCTION remove_parent()"""
UPDATE_CHILD = "UPDATE children SET parent = 2, note = 1 WHERE id = 1"
DELETE_PARENT = "DELETE FROM parents WHERE id = 2"
RESTORE_PARENT = "INSERT INTO requests VALUES (2, true)"
INSERT_CHILD = "INSERT INTO children VALUES (3, 0, 2)"
# Each {} becomes the key of a parent or a child.
STATEMENTS = [
    "INSERT INTO children VALUES ({} + 2, 0, 2) ON CONFLICT DO NOTHING",
    "INSERT INTO children VALUES (5, {} - 1, 2), (6, {} - 1, {}) ON CONFLICT DO NOTHING",
    "UPDATE children SET parent = {} WHERE id = {}",
    "UPDATE children SET parent = {}, note = 1 WHERE id = {}",
    "UPDATE children SET note = {} - 1 WHERE id = {}",
    "DELETE FROM children WHERE id = {} + 2",
    "UPDATE children SET id = id + 10 WHERE id >= {}",
    "UPDATE children SET id = id + 100, parent = {}",
    "INSERT INTO parents VALUES ({}) ON CONFLICT DO NOTHING",
    "INSERT INTO requests VALUES (2, {} = 1)",
    "SET CONSTRAINTS reference DEFERRED",
    "SET CONSTRAINTS reference IMMEDIATE; SET CONSTRAINTS ALL DEFERRED",
    "SAVEPOINT attempt; UPDATE children SET parent = {}; ROLLBACK TO attempt",
]


@pytest.fixture(scope="module")
def connections(shared_cluster):
    with (
        run_postgres() as connection_string,
        psycopg.connect(connection_string, autocommit=True) as postgres,
        shared_cluster.nodes[0].open_connection() as quorate,
    ):
        yield quorate, postgres


def create_tables(connections, timing="DEFERRED", trigger_name="add_parent"):
    for connection in connections:
        connection.execute(
            """DROP TABLE IF EXISTS parents, children, requests;
            DROP FUNCTION IF EXISTS add_parent, remove_parent"""
        )
        connection.execute(SCHEMA.format(timing=timing, trigger_name=trigger_name))


def get_sqlstate(connection, statements, level="SERIALIZABLE"):
    """Runs the deferred events as a commit does, and rolls the transaction back."""
    script = [f"BEGIN ISOLATION LEVEL {level}", *statements, "SET CONSTRAINTS ALL IMMEDIATE"]
    sqlstate = try_execute(connection, ";".join(script)).sqlstate
    connection.execute("ROLLBACK")
    return sqlstate


@pytest.mark.parametrize(
    ("statements", "expected_sqlstate"),
    [
        ([UPDATE_CHILD, DELETE_PARENT], "23503"),
        ([INSERT_CHILD, RESTORE_PARENT, DELETE_PARENT], "23503"),
        ([RESTORE_PARENT, INSERT_CHILD, DELETE_PARENT], "00000"),
        ([RESTORE_PARENT, DELETE_PARENT], "00000"),
        (["UPDATE children SET id = id + 10", RESTORE_PARENT, DELETE_PARENT], "00000"),
        pytest.param(
            ["DELETE FROM children", DELETE_PARENT, RESTORE_PARENT, INSERT_CHILD],
            "23503",
            marks=pytest.mark.known_bug("the removal of a parent without children queues no check"),
        ),
        pytest.param(
            [
                "INSERT INTO children VALUES (3, 0, 5)",
                RESTORE_PARENT,
                "UPDATE children SET parent = 2 WHERE id = 3",
                DELETE_PARENT,
            ],
            "00000",
            marks=pytest.mark.known_bug("a queued check reads a later version of its child"),
        ),
    ],
    ids=[
        "own_trigger",
        "later_trigger",
        "control_earlier_trigger",
        "control_committed_child",
        "moved_child",
        "child_after_removal",
        "child_updated_after_check",
    ],
)
def test_commit_checks_child_before_later_trigger(connections, statements, expected_sqlstate):
    create_tables(connections)
    for connection in connections:
        assert try_execute(connection, ";".join(statements)).sqlstate == expected_sqlstate


# PostgreSQL fires a row's triggers by name, and those of foreign keys start with "RI_".
@pytest.mark.parametrize("trigger_name", ["add_parent", '"AddParent"'])
@pytest.mark.parametrize("timing", ["DEFERRED", "IMMEDIATE"])
def test_random_transactions_match_postgres(connections, timing, trigger_name):
    create_tables(connections, timing, trigger_name)
    generator = random.Random(f"{timing} {trigger_name}")
    for _ in range(300):
        statements = [
            template.format(*generator.choices([1, 2], k=3))
            for template in generator.choices(STATEMENTS, k=generator.randint(1, 4))
        ]
        statements.insert(generator.randint(0, len(statements)), RESTORE_PARENT)
        statements += ["SET CONSTRAINTS reference DEFERRED", DELETE_PARENT]
        level = generator.choice(["SERIALIZABLE", "READ COMMITTED"])
        actual, expected = (get_sqlstate(client, statements, level) for client in connections)
        assert actual == expected, f"{level=} {statements=}"
