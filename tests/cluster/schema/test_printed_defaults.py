"""Defaults are printed in the forms of PostgreSQL, which ORMs match with regular expressions."""

import psycopg
from postgres_server import run_postgres

DEFAULTS = [
    "timestamp DEFAULT CURRENT_TIMESTAMP",
    "timestamp DEFAULT current_timestamp(3)",
    "date DEFAULT current_date",
    "timestamp DEFAULT localtimestamp",
    "name DEFAULT current_user",
    "text DEFAULT 'current_date'",
    "text DEFAULT 'it''s \\ \"current_date'",
    "float8 DEFAULT 1e3",
    "float8 DEFAULT 1.0e+20",
    "bigint DEFAULT 5::bigint",
    "float8 DEFAULT 1.5::double precision",
]
QUERY = """SELECT pg_get_expr(adbin, adrelid), column_default FROM pg_attrdef
           JOIN information_schema.columns ON table_name = 'scans' AND ordinal_position = adnum
           ORDER BY adnum"""


def test_defaults_are_printed_as_in_postgres(start_cluster):
    columns = ", ".join(f"c{index} {default}" for index, default in enumerate(DEFAULTS))
    statement = f"CREATE TABLE scans ({columns})"
    with run_postgres() as address, psycopg.connect(address, autocommit=True) as postgres:
        expected_rows = postgres.execute(statement).execute(QUERY).fetchall()
    connection = start_cluster(node_count=1).execute_setup(statement)
    assert connection.execute(QUERY).fetchall() == expected_rows


def test_names_that_resemble_value_functions_keep_their_case(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        'CREATE TABLE scans ("current_date" date, current_date_1 date, "écurrent_date" date)',
        'CREATE VIEW days AS SELECT *, current_date AS today FROM scans s WHERE s."current_date"'
        ' = current_date_1 AND "écurrent_date" IS NULL',
    )
    (definition,) = connection.execute("SELECT pg_get_viewdef('days')").fetchone()
    assert definition.count("CURRENT_DATE") == 1
    connection.execute(definition)
