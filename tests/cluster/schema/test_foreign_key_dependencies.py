"""A foreign key depends on the index that it references."""

import pytest
from outcomes import try_execute


@pytest.mark.parametrize(
    "primary_key",
    [
        pytest.param("USING INDEX depots_new_key", id="adopted_index"),
        pytest.param("(id)", id="control"),
    ],
)
def test_foreign_key_depends_on_referenced_primary_key(start_cluster, primary_key):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE depots (id int CONSTRAINT old_key UNIQUE)",
        "CREATE UNIQUE INDEX depots_new_key ON depots (id)",
        f"ALTER TABLE depots ADD PRIMARY KEY {primary_key}",
        "CREATE TABLE parcels (depot_id int REFERENCES depots)",
        "ALTER TABLE depots DROP CONSTRAINT old_key CASCADE",
    )
    assert try_execute(connection, "INSERT INTO parcels VALUES (5)").sqlstate == "23503"
