"""Compares with PostgreSQL how often a volatile subquery in FROM runs, where no plan decides it."""

import psycopg
import pytest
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
    "SELECT (SELECT max(n) FROM {} LEFT JOIN ids other ON other.id > ids.id) FROM ids",
    "SELECT (SELECT max(n) FROM ids other RIGHT JOIN {} ON other.id > ids.id) FROM ids",
    "SELECT (SELECT n FROM (SELECT ids.id) single JOIN {} ON single.id > 0) FROM ids",
    "SELECT (SELECT n FROM {} JOIN (VALUES (ids.id)) single (k) ON k > 0) FROM ids",
    "SELECT (SELECT n FROM {} CROSS JOIN (SELECT 1 k) single WHERE id > 0) FROM ids",
    "SELECT id, EXISTS (SELECT FROM {} WHERE n >= id) FROM ids",
    "SELECT id FROM ids WHERE id < 0 OR EXISTS (SELECT FROM {} WHERE n >= id)",
    "SELECT id FROM ids WHERE EXISTS (SELECT FROM {} WHERE n = id OFFSET 0)",
    "SELECT id FROM ids WHERE NOT EXISTS (SELECT FROM {} HAVING max(n) >= id)",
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


@pytest.mark.parametrize(
    "query",
    [
        "SELECT n FROM ids LEFT JOIN (SELECT nextval('labels') n) s ON true",
        "SELECT id FROM ids WHERE EXISTS (SELECT FROM next_label WHERE n >= id)",
        "SELECT n FROM ids, LATERAL (SELECT * FROM next_label WHERE id > 0) l",
        "SELECT (SELECT max(n) FROM ids other, (VALUES (nextval('labels')), (nextval('labels')))"
        " s (n) WHERE other.id <> ids.id) FROM ids",
        "SELECT (SELECT n FROM ids other JOIN next_label ON other.id = n"
        " WHERE other.id + ids.id > 0) FROM ids",
    ],
    ids=["join", "exists", "lateral", "comma", "inner_join"],
)
def test_plan_decides_how_often_postgres_runs_joined_input(query):
    """The manual calls these results unspecified."""
    results = set()
    with run_postgres() as address, psycopg.connect(address, autocommit=True) as postgres:
        postgres.execute(SCHEMA)
        for change in (
            "SELECT",
            "SET enable_material = off; SET enable_hashjoin = off",
            "ANALYZE; SET enable_nestloop = off",
        ):
            postgres.execute(f"{change}; ALTER SEQUENCE labels RESTART")
            results.add(tuple(sorted(postgres.execute(query).fetchall())))
    assert len(results) > 1
