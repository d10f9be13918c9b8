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
