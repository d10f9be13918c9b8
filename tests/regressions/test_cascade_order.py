"""A statement's cascade does not remove the rows that it inserts."""

import pytest
from outcomes import try_execute


@pytest.mark.parametrize("action", ["CASCADE", "SET NULL", pytest.param("NO ACTION", id="control")])
def test_merge_fails_if_it_inserts_a_child_and_deletes_its_parent(start_cluster, action):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE units (id int PRIMARY KEY,"
        f" parent_id int REFERENCES units ON DELETE {action})",
        "INSERT INTO units VALUES (2, NULL)",
    )
    outcome = try_execute(
        connection,
        "MERGE INTO units USING (VALUES (1, 2), (2, NULL)) change (id, parent_id)"
        " ON units.id = change.id WHEN MATCHED THEN DELETE"
        " WHEN NOT MATCHED THEN INSERT VALUES (change.id, change.parent_id)",
    )
    rows = connection.execute("SELECT * FROM units").fetchall()
    assert (outcome.sqlstate, rows) == ("23503", [(2, None)]), outcome.message
