"""Large searches end with a result, a refusal or a timeout."""

import psycopg
import pytest
from outcomes import try_execute


@pytest.mark.parametrize(
    ("expression", "sqlstate"),
    [
        ("(repeat('!', 100000) || 'a')::tsquery", "54001"),
        ("repeat('(', 100000)::tsquery", "54001"),
        ("plainto_tsquery(repeat('parcel ', 1001))", "54001"),
        ("websearch_to_tsquery(repeat('-', 100000) || 'parcel')", "54001"),
        ("repeat('a', 2047)::tsvector", "54000"),
        (
            "(SELECT to_tsvector(string_agg(md5(n::text), ' ')) FROM generate_series(1, 40000) n)",
            "54000",
        ),
        ("normalize(repeat(chr(776), 100000))", "54000"),
    ],
)
def test_limit_is_refused(shared_cluster, expression, sqlstate):
    with shared_cluster.nodes[0].open_connection() as connection:
        assert try_execute(connection, f"SELECT {expression}").sqlstate == sqlstate


@pytest.mark.parametrize(
    "expression",
    [
        "to_tsvector(repeat('a_', 500000))",
        "to_tsvector(repeat('<!--', 500000))",
        "ts_headline(repeat('x ', 100000), 'x & y', 'MaxWords=100000')",
        "word_similarity('ab cd', repeat('ab ', 500000))",
    ],
)
def test_quadratic_search_can_be_cancelled(shared_cluster, expression):
    with shared_cluster.nodes[0].open_connection() as connection:
        connection.execute("SET statement_timeout = 200")
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(f"SELECT {expression}")
