"""A writer depends on the routines of its search path, and not on their namesakes elsewhere."""

import pytest
from cluster import wait_until
from outcomes import SUCCESS, try_execute


def define_function(schema, parameter_type="bigint"):
    return f"""CREATE OR REPLACE FUNCTION {schema}.rate({parameter_type}) RETURNS int
               LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';"""


CHANGES = {
    "create_elsewhere": (define_function("tenant"), SUCCESS),
    "replace_elsewhere": (define_function("tenant", "int"), SUCCESS),
    "drop_elsewhere": ("DROP FUNCTION tenant.rate", SUCCESS),
    "replace": (define_function("public"), "40001"),
    "overload": (define_function("public", "int"), "40001"),
    "shadow": (define_function("shared"), "40001"),
    "move_into_path": ("ALTER FUNCTION tenant.rate SET SCHEMA shared", "40001"),
    "rename_schema_into_path": ("ALTER SCHEMA tenant RENAME TO absent", "40001"),
}


@pytest.mark.parametrize("level", ["READ COMMITTED", "SERIALIZABLE"])
@pytest.mark.parametrize("change", CHANGES)
def test_change_of_namesake_aborts_only_its_possible_callers(sessions, change, level):
    wait_until(
        lambda: "follows the rules of cluster version 5" in sessions.cluster.nodes[0].read_log(),
        "the catalog has the rules of cluster version 5",
    )
    statement, expected_sqlstate = CHANGES[change]
    sessions.create_schema(
        f"""DROP SCHEMA IF EXISTS tenant, shared, absent CASCADE;
        CREATE SCHEMA tenant; CREATE SCHEMA shared; CREATE TABLE fares (n int);
        {define_function("public")} {define_function("tenant", "int")}"""
    )
    writer = sessions.open_connection(
        0,
        f"""SET search_path = absent, shared, public;
        BEGIN ISOLATION LEVEL {level}; INSERT INTO fares VALUES (rate(1))""",
    )
    sessions.open_connection(1, statement)
    assert try_execute(writer, "COMMIT").sqlstate == expected_sqlstate
