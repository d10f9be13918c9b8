"""Definitions over row types and domains that release 0.4.0 stored, some of them wrongly."""

from outcomes import try_execute
from release_upgrades import start_release, upgrade_with_full_stop

CASES = [
    (
        "CREATE DOMAIN positive AS int CHECK (VALUE > 0);"
        " CREATE TABLE joined (id int, balance int DEFAULT 0);"
        " ALTER TABLE joined ALTER balance TYPE positive",
        "INSERT INTO joined (id) VALUES (1)",
        "23514",
    ),
    (
        "CREATE DOMAIN former AS int CHECK (VALUE > 0);"
        " CREATE TABLE totals (id int, total former GENERATED ALWAYS AS (id * 10) STORED);"
        " ALTER TABLE totals ALTER total TYPE int",
        "DROP DOMAIN former CASCADE; INSERT INTO totals VALUES (-1) RETURNING *",
        [(-1, -10)],
    ),
    (
        "CREATE DOMAIN big_id AS bigint; CREATE TABLE ids (id int GENERATED ALWAYS AS IDENTITY);"
        " ALTER TABLE ids ALTER id TYPE big_id",
        "ALTER TABLE ids ALTER id RESTART WITH 10; INSERT INTO ids DEFAULT VALUES RETURNING id",
        [(10,)],
    ),
    (
        "CREATE TYPE status AS ENUM ('open'); CREATE TYPE state AS (status status, revision int);"
        " CREATE VIEW labels AS SELECT '(open,1)'::state AS state",
        "ALTER TYPE status RENAME VALUE 'open' TO 'new'; SELECT state::text FROM labels",
        [("(new,1)",)],
    ),
    (
        "CREATE FUNCTION is_allowed() RETURNS bool LANGUAGE sql AS 'SELECT true';"
        " CREATE DOMAIN checked AS int CHECK (is_allowed()); CREATE TYPE holder AS (a checked);"
        " CREATE VIEW unused AS SELECT '(1)'::holder",
        # The change must not call the function, which may belong to another role.
        "CREATE OR REPLACE FUNCTION is_allowed() RETURNS bool LANGUAGE sql AS 'SELECT false';"
        " ALTER TYPE holder ADD ATTRIBUTE b int; SELECT holder::text FROM unused",
        [("(1,)",)],
    ),
    (
        "CREATE TYPE size AS (width int, height int);"
        " CREATE VIEW heights AS SELECT ('(30,80)'::size).height",
        "ALTER TYPE size DROP ATTRIBUTE width, ADD ATTRIBUTE depth int; TABLE heights",
        [(80,)],
    ),
    (
        "CREATE TABLE items (a int, b int); INSERT INTO items VALUES (1, 2);"
        " CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'TABLE items';"
        " CREATE VIEW documents AS SELECT to_jsonb(x), ROW(1, 2)::items::text FROM list_items() x;"
        " ALTER TABLE items ADD c int DEFAULT 3",
        "TABLE documents",
        [({"a": 1, "b": 2, "c": 3}, "(1,2,)")],
    ),
    ("SELECT", "ALTER TABLE items DROP a; TABLE documents", [({"b": 2, "c": 3}, "(2,)")]),
    (
        "CREATE TYPE pair AS (a int, b int); CREATE TABLE aliased (pair pair);"
        " INSERT INTO aliased SELECT x FROM unnest(ARRAY[ROW(1, 2)::pair]) x (b, c)",
        "UPDATE aliased SET pair.a = (pair).a RETURNING to_jsonb(pair)",
        [({"a": 1, "b": 2},)],
    ),
]


def test_definitions_follow_their_types_after_the_upgrade(start_cluster):
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(*(setup for setup, _, _ in CASES)).close()
    upgrade_with_full_stop(cluster)
    connection = cluster.open_connection()
    outcomes = [try_execute(connection, statement) for _, statement, _ in CASES]
    results = [outcome.rows or outcome.sqlstate for outcome in outcomes]
    assert results == [expected for _, _, expected in CASES], outcomes
