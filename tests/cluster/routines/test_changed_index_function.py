"""As in PostgreSQL, a deleted row stays deleted even if its indexed function has changed."""

import pytest
from outcomes import SUCCESS, try_execute

BODY = "RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN {}; END'"
SETUP = f"""
CREATE TYPE status AS ENUM ('lost', 'sorted');
CREATE TABLE t (id int PRIMARY KEY, status status);
INSERT INTO t SELECT generate_series(1, 2000), 'sorted';
INSERT INTO t VALUES (0, 'lost');
CREATE SCHEMA active;
CREATE SCHEMA staged;
CREATE FUNCTION active.format_status(x status) {BODY.format("x")};
CREATE FUNCTION staged.format_status(x status) {BODY.format("upper(x::text)")};
CREATE FUNCTION make_key(x status) {BODY.format("active.format_status(x)")};
CREATE INDEX ON t (make_key(status));
"""
CHANGES = {
    "renamed_label": "ALTER TYPE status RENAME VALUE 'lost' TO 'missing'",
    "renamed_schema": "ALTER SCHEMA active RENAME TO retired; ALTER SCHEMA staged RENAME TO active",
    "control": "SELECT 1",
}


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
def test_index_returns_no_deleted_row(create_cluster, change):
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    node.execute_sql(SETUP)
    with node.open_connection() as connection:
        assert try_execute(connection, change).sqlstate in (SUCCESS, "2BP01")
        connection.execute("DELETE FROM t WHERE id = 0")
    assert node.execute_sql("SELECT id FROM t WHERE make_key(status) = 'lost'") == []
    assert node.execute_sql("SELECT * FROM t WHERE make_key(status) = 'lost'") == []
