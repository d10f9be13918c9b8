"""SET CONSTRAINTS in a trigger makes its block depend only on the constraints that it names."""

import pytest
from outcomes import SUCCESS, try_execute


def create_trigger(sessions, constraints):
    sessions.create_schema(
        f"""CREATE TABLE routes (id int PRIMARY KEY); INSERT INTO routes VALUES (1);
        CREATE TABLE parcels (route int CONSTRAINT known_route REFERENCES routes DEFERRABLE);
        CREATE FUNCTION defer_checks() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN SET CONSTRAINTS {constraints} DEFERRED; RETURN NEW; END';
        CREATE TRIGGER defer_checks BEFORE INSERT ON parcels
          FOR EACH ROW EXECUTE FUNCTION defer_checks()"""
    )


@pytest.mark.parametrize("constraints", ["ALL", "known_route", "public.known_route"])
def test_unrelated_schema_change_does_not_abort_block(sessions, constraints):
    create_trigger(sessions, constraints)
    block = sessions.begin_block(0, "INSERT INTO parcels VALUES (1)")
    sessions.open_connection(1, "CREATE TABLE unrelated (id int)")
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS


def test_deferred_constraint_is_checked_after_unrelated_schema_change(sessions):
    create_trigger(sessions, "known_route")
    block = sessions.begin_block(0, "INSERT INTO parcels VALUES (2)")
    sessions.open_connection(1, "CREATE TABLE unrelated (id int)")
    assert try_execute(block, "COMMIT").sqlstate == "23503"
