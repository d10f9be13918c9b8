"""Random joins of large tables give PostgreSQL's rows in every execution of their cached plan.

Some filters reject the first rows of a scan, so its workers start before the join has run.
"""

import random

import psycopg
from postgres_server import run_postgres

QUERY_COUNT = 25
EXECUTION_COUNT = 3
SETUP = """
CREATE TABLE dense (k int PRIMARY KEY, a int, v int);
INSERT INTO dense SELECT i, i / 700, nullif(i * 7919 % 1000, 3) FROM generate_series(1, 70000) i;
CREATE TABLE sparse (k int, a int, v int, PRIMARY KEY (k, a));
INSERT INTO sparse SELECT i / 3 * 2, i % 3, nullif(i % 501, 7) FROM generate_series(1, 90000) i
  WHERE i NOT BETWEEN 20000 AND 35000;
CREATE TABLE small AS SELECT i k, i % 7 a, nullif(i * 3, 9) v FROM generate_series(0, 300) i;
"""
LARGE_TABLES = ["dense", "sparse"]
TABLES = [*LARGE_TABLES, "small"]
FILTERS = ["{0}.k + 0 > 30000 + $1", "{0}.k > $1 * 100", "{0}.v % 3 = $1 % 3"]
JOIN_CONDITIONS = ["{0}.k = x.k", "{0}.k = x.v", "{0}.k = x.k + $1", "{0}.k + 0 = x.k % 400"]


def generate_query(generator):
    def choose_for_alias(templates, alias):
        return generator.choice(templates).format(alias)

    condition = choose_for_alias(FILTERS, "x")
    source = f"FROM {generator.choice(TABLES)} z WHERE {choose_for_alias(FILTERS, 'z')}"
    subquery_condition = generator.choice(
        [
            "true",
            f"NOT EXISTS (SELECT {source} AND {choose_for_alias(JOIN_CONDITIONS, 'z')})",
            f"x.v IN (SELECT z.v {source})",
            f"x.v > (SELECT avg(z.v) {source})",
        ]
    )
    return f"""
        SELECT y.a, count(*), sum(x.k), sum(y.v)
        FROM {generator.choice(LARGE_TABLES)} x
        {generator.choice(["INNER", "LEFT", "RIGHT", "FULL"])} JOIN {generator.choice(TABLES)} y
          ON {choose_for_alias(JOIN_CONDITIONS, "y")} AND {choose_for_alias(FILTERS, "y")}
        WHERE {condition} AND {subquery_condition}
        GROUP BY 1 ORDER BY 1"""


def test_repeated_executions_agree_with_postgres(create_cluster):
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    generator = random.Random(1)
    with (
        run_postgres(jit="off", max_parallel_workers_per_gather=0) as address,
        psycopg.connect(address, autocommit=True) as postgres,
        node.open_connection() as quorate,
    ):
        for connection in (quorate, postgres):
            connection.execute(SETUP)
        postgres.execute("ANALYZE")
        for index in range(QUERY_COUNT):
            query = generate_query(generator)
            for connection in (quorate, postgres):
                connection.execute(f"PREPARE query_{index} (int) AS {query}")
            for _ in range(EXECUTION_COUNT):
                statement = f"EXECUTE query_{index} ({generator.randrange(400)})"
                expected_rows = postgres.execute(statement).fetchall()
                assert quorate.execute(statement).fetchall() == expected_rows, (statement, query)
