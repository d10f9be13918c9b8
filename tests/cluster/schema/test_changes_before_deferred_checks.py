"""A deferred foreign key is checked at COMMIT, even if the block alters its other table."""

import pytest
from psycopg.errors import ForeignKeyViolation, ObjectInUse

# The write that violates the constraint, its table, the other table, and the repair.
CASES = [
    ("INSERT INTO child VALUES (2)", "child", "parent", "INSERT INTO parent VALUES (2)"),
    ("DELETE FROM parent WHERE id = 1", "parent", "child", "TRUNCATE child"),
]


def test_check_stays_pending_after_a_schema_change(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE parent (id int PRIMARY KEY, n int)",
        "CREATE TABLE child (id int REFERENCES parent INITIALLY DEFERRED, n int)",
        "INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)",
    )
    for write, table, other_table, repair in CASES:
        for change, expected_error in [
            (f"{table} ADD label text", ObjectInUse),
            (f"{other_table} ADD label text", ForeignKeyViolation),
            (f"{other_table} ALTER n TYPE text", ForeignKeyViolation),
            (f"{other_table} ALTER id TYPE bigint", ForeignKeyViolation),
        ]:
            connection.execute(f"BEGIN; {write}")
            failing_statement = f"ALTER TABLE {change}"
            if expected_error is ForeignKeyViolation:
                connection.execute(failing_statement)
                failing_statement = "COMMIT"
            with pytest.raises(expected_error):
                connection.execute(failing_statement)
            connection.execute("ROLLBACK")
        change = f"ALTER TABLE {other_table} ALTER n TYPE text"
        connection.execute(f"BEGIN; {write}; {change}; {repair}; COMMIT")
    assert connection.execute("SELECT id FROM parent").fetchall() == [(2,)]


@pytest.mark.parametrize("altered_table", ["parent", "unrelated"], ids=["parent", "control"])
def test_parent_can_be_inserted_after_a_schema_change(create_cluster, altered_table):
    node = create_cluster(node_count=1).initialize_cluster().nodes[0]
    node.execute_sql(
        "CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE unrelated ();"
        "CREATE TABLE child (id int REFERENCES parent INITIALLY DEFERRED)"
    )
    with node.open_connection() as connection, connection.transaction():
        connection.execute("INSERT INTO child VALUES (1)")
        connection.execute(f"ALTER TABLE {altered_table} ADD label text")
        connection.execute("INSERT INTO parent VALUES (1)")
    assert node.execute_sql("TABLE child") == [(1,)]
