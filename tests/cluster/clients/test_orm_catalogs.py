"""The catalogs that schema tools read describe tables and views as PostgreSQL's do."""

import psycopg
import pytest
from postgres_server import run_postgres

SCHEMA = """
    CREATE TABLE parcels (id int, unused int, weight int); ALTER TABLE parcels DROP unused;
    COMMENT ON COLUMN parcels.weight IS 'grams'; CREATE SEQUENCE labels;
    CREATE VIEW heavy AS SELECT id, weight * 2 AS doubled FROM parcels WHERE weight > 5;
    CREATE VIEW nested (a, b) AS TABLE heavy;
    CREATE VIEW computed AS SELECT doubled FROM heavy;
    CREATE VIEW totals AS SELECT count(*) FROM parcels;
    CREATE VIEW pairs AS SELECT a FROM nested, totals;
    CREATE VIEW names AS SELECT tablename FROM pg_tables"""
QUERIES = {
    # Sequelize 6 reads a column's comment in this way.
    "comments": """SELECT column_name, (
            SELECT description FROM pg_statio_all_tables JOIN pg_description ON objoid = relid
            WHERE ordinal_position = objsubid AND table_name = relname)
        FROM information_schema.columns""",
    "tables": "SELECT table_name, is_insertable_into FROM information_schema.tables",
    "views": "SELECT table_name, is_updatable, is_insertable_into FROM information_schema.views",
    "columns": "SELECT table_name, column_name, is_updatable FROM information_schema.columns",
}


@pytest.mark.parametrize("name", QUERIES)
def test_catalog_matches_postgres(start_cluster, name):
    query = f"{QUERIES[name]} WHERE table_schema = 'public' ORDER BY 1, 2"
    with run_postgres() as address, psycopg.connect(address, autocommit=True) as postgres:
        expected_rows = postgres.execute(SCHEMA).execute(query).fetchall()
    connection = start_cluster(node_count=1).execute_setup(SCHEMA)
    assert connection.execute(query).fetchall() == expected_rows


@pytest.mark.parametrize("name", ["tables", "columns"])
def test_complex_view_does_not_fail_queries_about_other_tables(start_cluster, name):
    """An UPDATE of the last view exceeds the limit on a statement's columns."""
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE parcels (a int, b text, c text, d int, e int)",
        "CREATE SCHEMA layers",
        "CREATE VIEW layers.v0 AS SELECT a FROM parcels",
        *(
            f"CREATE VIEW layers.v{layer + 1} AS "
            f"SELECT a, (SELECT max(a) FROM layers.v{layer}) m FROM layers.v{layer}"
            for layer in range(13)
        ),
    )
    query = f"SELECT DISTINCT table_name FROM information_schema.{name} WHERE table_schema = %s"
    assert connection.execute(query, ["public"]).fetchall() == [("parcels",)]
