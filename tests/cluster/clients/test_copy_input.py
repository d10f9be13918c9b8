"""The hints for CSV files that COPY rejects, as PostgreSQL does."""

import psycopg
import pytest


def test_each_hint_names_the_cause(create_cluster):
    cases = [
        (b"1,a,2024-03-14\n\n", "line is blank"),
        (b"1,a,2024-03-14\n  \n", "line is blank"),
        (b"1;a, b;2024-03-14\n", "another delimiter"),
        (b"1\ta\t2024-03-14\n", "another delimiter"),
        (b"1,a,14/03/2024\n", "month/day/year"),
        (b"id,name,shipped\n", "HEADER option"),
        ("1,a,2024-03-14\n".encode("utf-8-sig"), "byte-order mark"),
        ("1,ü,2024-03-14\n".encode("latin-1"), "Save the input as UTF-8"),
    ]
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    with node.open_connection() as connection:
        cursor = connection.execute("CREATE TABLE t (id int, name text, shipped date)")
        for text, expected_hint in cases:
            with (
                pytest.raises(psycopg.DataError) as error,
                cursor.copy("COPY t FROM STDIN (FORMAT csv)") as copy,
            ):
                copy.write(text)
            assert expected_hint in error.value.diag.message_hint, text
