"""Stored definitions are printed as PostgreSQL prints them, and the text keeps their meaning."""

import psycopg
import pytest
from definition_samples import (
    SAMPLE_EXPRESSIONS,
    SAMPLE_QUERIES,
    SAMPLE_RENAMES,
    SAMPLE_SCHEMA,
    create_sample_views,
    fetch_sorted_rows,
)
from outcomes import fetch_value
from postgres_server import run_postgres

VIEW_TEXTS = """SELECT pg_get_viewdef('v'), pg_get_viewdef('v', true), pg_get_ruledef(oid)
                FROM pg_rewrite WHERE ev_class = 'v'::regclass"""
EXPRESSION_TEXTS = """
    SELECT pg_get_constraintdef(c.oid), pg_get_constraintdef(c.oid, true),
           pg_get_expr(conbin, conrelid), pg_get_indexdef(indexrelid),
           pg_get_indexdef(indexrelid, 1, true), pg_get_expr(indexprs, indrelid),
           pg_get_expr(indpred, indrelid, true)
    FROM pg_constraint c, pg_index WHERE conname = 'c' AND indexrelid = 'i'::regclass"""


@pytest.fixture
def connections(start_cluster):
    with run_postgres() as address, psycopg.connect(address, autocommit=True) as postgres:
        postgres.execute(SAMPLE_SCHEMA)
        yield start_cluster(node_count=1).execute_setup(SAMPLE_SCHEMA), postgres


def add_key_parentheses(row):
    """PostgreSQL 15.18 omits the parentheses that 15.20 puts around a key with AT TIME ZONE."""
    key = row[4]
    if not key.startswith("(at AT TIME ZONE"):
        return row
    return (*row[:3], row[3].replace(key, f"({key})", 1), f"({key})", *row[5:])


def list_different_texts(connections, definitions, text_query, correct_expected_row=tuple):
    differences = []
    for definition in definitions:
        rows = []
        for connection in connections:
            with connection.transaction(force_rollback=True):
                rows.append(connection.execute(definition).execute(text_query).fetchone())
        rows[1] = correct_expected_row(rows[1])
        differences += [f"{a}\n{b}" for a, b in zip(*rows, strict=True) if a != b][:1]
    return differences


def test_views_are_printed_as_in_postgres(connections):
    definitions = [f"CREATE VIEW v AS {query}" for query in SAMPLE_QUERIES]
    definitions.append("CREATE VIEW v (a, b) AS VALUES (1, 2)")
    definitions.append("CREATE VIEW v AS SELECT * FROM CAST(1 + 1 AS bigint) c")
    differences = list_different_texts(connections, definitions, VIEW_TEXTS)
    assert not differences, "\n\n".join(differences)


def test_table_expressions_are_printed_as_in_postgres(connections):
    definitions = [
        f"""ALTER TABLE parcels ADD CONSTRAINT c CHECK (({expression}) IS NULL) NOT VALID;
            CREATE INDEX i ON parcels (({expression}) DESC, id, abs(id))
              WHERE ({expression}) IS NULL"""
        for expression in SAMPLE_EXPRESSIONS
    ]
    differences = list_different_texts(
        connections, definitions, EXPRESSION_TEXTS, add_key_parentheses
    )
    assert not differences, "\n\n".join(differences)


def test_views_and_their_text_keep_their_rows_through_renames(connections):
    quorate, postgres = connections
    views = create_sample_views(quorate, "v")
    expected_rows = {name: fetch_sorted_rows(postgres, query) for name, query in views.items()}
    for changes in ([], SAMPLE_RENAMES):
        for connection in connections:
            connection.execute(";".join(changes))
        for name, expected in expected_rows.items():
            assert fetch_sorted_rows(quorate, f"TABLE {name}") == expected, views[name]
            for is_pretty in (False, True):
                text = fetch_value(quorate, f"SELECT pg_get_viewdef('{name}', {is_pretty})")
                for connection in connections:
                    assert fetch_sorted_rows(connection, text) == expected, text


def test_pg_get_expr_prints_only_stored_expressions(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE scans (n int DEFAULT 1 + 2); CREATE TABLE saved AS TABLE pg_attrdef"
    )
    query = "SELECT pg_get_expr(adbin, 0) FROM saved"
    assert fetch_value(connection, query) == "(1 + 2)"
    connection.execute("DROP TABLE scans")
    assert fetch_value(connection, query) is None
