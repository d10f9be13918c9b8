"""Deferred checks and triggers run in PostgreSQL's order."""

import pytest
from outcomes import try_execute

SCHEMA = """
    CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2);
    CREATE TABLE children (parent int REFERENCES parents DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO children VALUES (1);
    CREATE FUNCTION add_parent() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN INSERT INTO parents VALUES (NEW.parent); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER add_parent AFTER UPDATE ON children INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION add_parent()"""


@pytest.mark.known_bug("a reference that holds at its statement queues no check")
@pytest.mark.parametrize(
    "statements",
    [
        pytest.param("UPDATE children SET parent = 3", id="control"),
        pytest.param(
            "UPDATE children SET parent = 2; DELETE FROM parents WHERE id = 2", id="deleted_parent"
        ),
    ],
)
def test_check_of_child_precedes_its_trigger(start_cluster, statements):
    connection = start_cluster(node_count=1).execute_setup(SCHEMA)
    assert try_execute(connection, statements).sqlstate == "23503"
