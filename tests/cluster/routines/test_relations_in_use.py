"""A routine may change any table except those that the running statements use."""

import psycopg
import pytest
from maintenance_tables import create_owner, run_single_node
from outcomes import fetch_value, try_execute

pytestmark = pytest.mark.sanitizer


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    yield from run_single_node(tmp_path_factory)


def create_tables(node, action):
    """Returns a connection. Every trigger on `sale` runs `action`."""
    connection = create_owner(node)[1]
    connection.execute(
        f"""CREATE TABLE shop (id int PRIMARY KEY); INSERT INTO shop VALUES (1);
            CREATE TABLE sale (shop_id int REFERENCES shop);
            CREATE TABLE summary AS SELECT 1 AS total;
            CREATE FUNCTION run_action() RETURNS trigger LANGUAGE plpgsql
              AS 'BEGIN {action}; RETURN NULL; END';
            CREATE TRIGGER run_action BEFORE INSERT OR TRUNCATE ON sale
              EXECUTE FUNCTION run_action()"""
    )
    return connection


def copy_sale(connection):
    with connection.cursor().copy("COPY sale FROM STDIN") as copy:
        copy.write("1\n")


@pytest.mark.parametrize(
    "statement", ["TRUNCATE sale, summary", "DO 'BEGIN TRUNCATE sale, summary; END'"]
)
def test_trigger_cannot_drop_other_target_of_truncate(node, statement):
    assert try_execute(create_tables(node, "DROP TABLE summary"), statement).sqlstate == "55006"


@pytest.mark.parametrize("action", ["ALTER TABLE shop ADD name text", "DROP TABLE shop CASCADE"])
def test_trigger_cannot_change_parent_of_copied_table(node, action):
    with pytest.raises(psycopg.errors.ObjectInUse):
        copy_sale(create_tables(node, action))


def test_function_cannot_drop_source_of_copy(node):
    connection = create_tables(node, "NULL")
    connection.execute(
        """CREATE FUNCTION drop_shop() RETURNS int LANGUAGE plpgsql
           AS 'BEGIN DROP TABLE shop CASCADE; RETURN 1; END'"""
    )
    statement = "COPY (SELECT drop_shop() FROM shop) TO STDOUT"
    with pytest.raises(psycopg.errors.ObjectInUse), connection.cursor().copy(statement) as copy:
        list(copy)


@pytest.mark.parametrize("command", ["copy", "truncate", "set_constraints"])
def test_trigger_changes_unrelated_table(node, command):
    connection = create_tables(node, "TRUNCATE summary; CREATE INDEX ON summary (total)")
    if command == "copy":
        copy_sale(connection)
    elif command == "truncate":
        connection.execute("TRUNCATE sale")
    else:
        connection.execute(
            """CREATE CONSTRAINT TRIGGER run_later AFTER INSERT ON shop INITIALLY DEFERRED
               FOR EACH ROW EXECUTE FUNCTION run_action()"""
        )
        connection.execute("BEGIN; INSERT INTO shop VALUES (2); SET CONSTRAINTS ALL IMMEDIATE")
    assert fetch_value(connection, "SELECT count(*) FROM summary") == 0
