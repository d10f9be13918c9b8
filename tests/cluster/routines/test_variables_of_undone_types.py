"""A routine's variable never keeps a type whose OID a rollback has freed."""

import pytest
from outcomes import SUCCESS, try_execute

CREATE_TYPE = "CREATE TYPE pair AS (a text, b int);"
REUSE_OID = "CREATE TYPE mood AS ENUM ('calm'); r.f := 'calm'::mood; RAISE NOTICE '%', r;"
UNDO_FORMS = {
    "handler": "BEGIN {} RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;",
    "rollback": "{} ROLLBACK;",
}


def run_block(start_cluster, body):
    connection = start_cluster(node_count=1).open_connection()
    return try_execute(connection, f"DO $$DECLARE r record; BEGIN {body} END$$").sqlstate


@pytest.mark.parametrize("form", UNDO_FORMS)
@pytest.mark.parametrize("value", ["ROW('abc', 1)::pair", "NULL::pair", "'{}'::pair[]"])
def test_field_of_undone_type_is_refused(start_cluster, form, value):
    undone = UNDO_FORMS[form].format(f"{CREATE_TYPE} SELECT {value} AS f INTO r;")
    assert run_block(start_cluster, f"{undone} {REUSE_OID}") == "55P04"


@pytest.mark.parametrize("form", UNDO_FORMS)
def test_row_of_undone_table_stays_usable(start_cluster, form):
    undone = UNDO_FORMS[form].format("CREATE TABLE t AS SELECT 1 AS f; SELECT * FROM t INTO r;")
    assert run_block(start_cluster, f"{undone} ASSERT r.f = 1;") == SUCCESS


@pytest.mark.parametrize("drop", ["", "DROP TYPE pair;"], ids=["kept", "dropped"])
def test_field_of_earlier_type_survives_rollback(start_cluster, drop):
    undone = UNDO_FORMS["handler"].format("CREATE TABLE t ();")
    body = f"{CREATE_TYPE} SELECT ROW('abc', 1)::pair AS f INTO r; {drop} {undone}"
    assert run_block(start_cluster, body) == SUCCESS


@pytest.mark.parametrize(
    ("own_type", "value", "other_type"),
    [
        ("TYPE a AS ENUM ('p')", "'p'::a", "TYPE b AS ENUM ('x')"),
        ("DOMAIN a AS int", "(-1)::a", "DOMAIN b AS int CHECK (VALUE > 0)"),
    ],
    ids=["enum", "domain"],
)
def test_type_of_other_session_does_not_replace_undone_type(sessions, own_type, value, other_type):
    """The routine waits for an advisory lock while another type takes the OID of its own."""
    sessions.create_schema("CREATE TABLE results (value text)")
    other = sessions.open_connection(0, "SELECT pg_advisory_lock(1)")
    block = f"""DO $$DECLARE r record; BEGIN
                  CREATE {own_type}; SELECT {value} AS f INTO r; PERFORM pg_advisory_xact_lock(1);
                  ROLLBACK; INSERT INTO results VALUES (r.f::text);
                END$$"""
    call = sessions.start_blocked_statement(sessions.open_connection(0), block, other)
    other.execute(f"CREATE {other_type}")
    other.execute("SELECT pg_advisory_unlock(1)")
    assert call.result().sqlstate == "55P04"
