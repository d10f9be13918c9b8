"""A deferred foreign key is checked at COMMIT, even if the block alters the referenced table."""

import pytest


@pytest.mark.known_bug("a change of either table runs the pending checks")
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
