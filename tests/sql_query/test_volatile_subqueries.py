"""Compares with PostgreSQL how often a volatile subquery in FROM runs, where no plan decides it."""

import psycopg
from postgres_server import run_postgres

SCHEMA = """CREATE SEQUENCE labels; CREATE VIEW next_label AS SELECT nextval('labels') n;
            CREATE TABLE ids AS SELECT generate_series(1, 5) id"""
INPUTS = [
    "(SELECT nextval('labels') n) s",
    "next_label",
    "nextval('labels') n",
    "unnest(ARRAY[nextval('labels')]) n",
    "(SELECT n FROM nextval('labels') n LIMIT 1) s",
    "(SELECT nextval('labels') n ORDER BY 1) s",
    "(SELECT max(nextval('labels')) n FROM generate_series(1, 3)) s",
    "(SELECT * FROM (SELECT n FROM next_label LIMIT 1) t) s",
]
QUERIES = [
    "SELECT (SELECT n FROM {} WHERE id > 0) FROM ids",
    "SELECT (SELECT id || '-' || n FROM {}) FROM ids",
    "SELECT (SELECT max(n) FROM {} WHERE id > 0) FROM ids",
    "SELECT ARRAY(SELECT n FROM {} WHERE id > 0 UNION ALL SELECT 0) FROM ids",
    "SELECT id FROM ids WHERE id IN (SELECT n FROM {} WHERE id > 0)",
    "SELECT (SELECT n FROM {}) FROM ids",
    "SELECT n FROM ids, LATERAL (SELECT n FROM {} WHERE id > 0 LIMIT 1) l",
    "SELECT n FROM ids, LATERAL (SELECT n FROM {} WHERE id > 0 OFFSET 0) l",
    "SELECT m FROM ids, LATERAL (SELECT max(n + id) m FROM {}) l",
]


def test_only_input_of_correlated_query_runs_as_in_postgres(shared_cluster):
    with (
        run_postgres() as address,
        psycopg.connect(address, autocommit=True) as postgres,
        shared_cluster.nodes[0].open_connection() as quorate,
    ):
        results = [{}, {}]
        for connection, rows in zip((quorate, postgres), results, strict=True):
            connection.execute(SCHEMA)
            for query in (form.format(source) for form in QUERIES for source in INPUTS):
                connection.execute("ALTER SEQUENCE labels RESTART")
                rows[query] = sorted(connection.execute(query).fetchall())
    assert results[0] == results[1]
