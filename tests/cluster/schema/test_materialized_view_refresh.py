"""A materialized view gets every acknowledged commit, and later writes do not abort its refresh."""

import psycopg
import pytest

SETUP = """
    DROP TABLE IF EXISTS scans CASCADE; CREATE TABLE scans (id serial PRIMARY KEY);
    CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans;
    CREATE UNIQUE INDEX ON total (count);
    CREATE OR REPLACE FUNCTION refresh_total() RETURNS void LANGUAGE plpgsql
        AS 'BEGIN REFRESH MATERIALIZED VIEW total; END'"""
INSERT = "INSERT INTO scans DEFAULT VALUES"


@pytest.mark.parametrize("level", ["SERIALIZABLE", "REPEATABLE READ", "READ COMMITTED"])
@pytest.mark.parametrize(
    "statement",
    [
        "REFRESH MATERIALIZED VIEW total",
        "REFRESH MATERIALIZED VIEW CONCURRENTLY total",
        "SELECT refresh_total()",
        "DROP MATERIALIZED VIEW total; "
        "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans",
    ],
)
def test_refresh_on_an_old_snapshot_includes_acknowledged_commits(shared_cluster, level, statement):
    writer, refresher = shared_cluster.nodes[:2]
    refresher.execute_sql(SETUP)
    with refresher.open_connection() as connection:
        connection.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT")
        writer.execute_sql(INSERT)
        connection.execute(statement)
        writer.execute_sql(INSERT)
        connection.execute("COMMIT")
    assert writer.execute_sql("TABLE total") == [(1,)]


def test_refresh_on_a_pinned_snapshot_is_certified(shared_cluster):
    writer, refresher = shared_cluster.nodes[:2]
    refresher.execute_sql(SETUP)
    with refresher.open_connection() as connection:
        connection.execute("BEGIN; DECLARE pin CURSOR FOR TABLE pg_class")
        writer.execute_sql(INSERT)
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("REFRESH MATERIALIZED VIEW total; COMMIT")
