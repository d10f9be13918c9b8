"""The part of a procedure after its last COMMIT shares the transaction of its pipeline."""

import contextlib

import psycopg
import pytest


@pytest.mark.parametrize(("next_id", "expected"), [("NULL", [(1,)]), ("3", [(1,), (2,), (3,)])])
def test_last_part_of_procedure_ends_with_its_pipeline(create_cluster, next_id, expected):
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    with node.open_connection() as connection:
        connection.execute(
            """CREATE TABLE scans (id int PRIMARY KEY);
               CREATE PROCEDURE add_scans() LANGUAGE plpgsql AS $$
               BEGIN INSERT INTO scans VALUES (1); COMMIT; INSERT INTO scans VALUES (2); END $$"""
        )
        # A repetition of the pipeline would violate the key.
        connection.execute("SET quorate.force_retry = transaction")
        with contextlib.suppress(psycopg.errors.NotNullViolation), connection.pipeline():
            connection.execute("CALL add_scans()")
            connection.execute(f"INSERT INTO scans VALUES ({next_id})")
    assert node.execute_sql("TABLE scans ORDER BY id") == expected
