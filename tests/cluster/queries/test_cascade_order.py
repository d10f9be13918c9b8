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


@pytest.mark.parametrize("action", ["CASCADE", "SET NULL", pytest.param("NO ACTION", id="control")])
@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(
            "WITH deleted AS (DELETE FROM trailers RETURNING id)"
            " INSERT INTO scans SELECT 1, id FROM deleted RETURNING *",
            id="grandparent",
        ),
        pytest.param(
            "WITH inserted AS (INSERT INTO scans VALUES (1, 1) RETURNING parcel_id)"
            " DELETE FROM parcels WHERE id IN (SELECT parcel_id FROM inserted)",
            id="insert_in_with",
        ),
    ],
)
def test_statement_fails_if_it_removes_parent_of_its_row(start_cluster, statement, action):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE trailers (id int PRIMARY KEY)",
        "CREATE TABLE parcels (id int PRIMARY KEY,"
        " trailer_id int REFERENCES trailers ON DELETE CASCADE)",
        f"CREATE TABLE scans (id int, parcel_id int REFERENCES parcels ON DELETE {action})",
        "INSERT INTO trailers VALUES (1); INSERT INTO parcels VALUES (1, 1)",
    )
    outcome = try_execute(connection, statement)
    assert outcome.sqlstate == "23503", f"scans={connection.execute('TABLE scans').fetchall()}"


@pytest.mark.parametrize(
    ("child_id", "parent_id"),
    [pytest.param(1, 2, id="child_first"), pytest.param(2, 1, id="control_parent_first")],
)
@pytest.mark.parametrize("action", ["CASCADE", "SET NULL"])
def test_update_of_all_keys_cascades(start_cluster, action, child_id, parent_id):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY,"
        f" hub_id int REFERENCES depots ON UPDATE {action})",
        f"INSERT INTO depots VALUES ({parent_id}, NULL)",
        f"INSERT INTO depots VALUES ({child_id}, {parent_id})",
    )
    connection.execute("UPDATE depots SET id = id + 1000")
    expected_hub_id = parent_id + 1000 if action == "CASCADE" else None
    rows = connection.execute("SELECT hub_id FROM depots WHERE id = %s", [child_id + 1000])
    assert rows.fetchall() == [(expected_hub_id,)]


@pytest.mark.parametrize(
    "change",
    [
        "UPDATE parcels SET code = 5 FROM inserted",
        "UPDATE parcels SET base = 5 FROM inserted",
        "INSERT INTO parcels (id) SELECT 1 FROM inserted ON CONFLICT (id) DO UPDATE SET code = 5",
    ],
    ids=["assigned_key", "generated_key", "upsert"],
)
def test_statement_fails_if_it_changes_parent_key_of_its_row(start_cluster, change):
    key = "doubled" if "base" in change else "code"
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, code int UNIQUE, base int,"
        " doubled int UNIQUE GENERATED ALWAYS AS (base * 2) STORED)",
        f"CREATE TABLE scans (code int REFERENCES parcels ({key}) ON UPDATE SET NULL)",
        "INSERT INTO parcels VALUES (1, 2, 1)",
    )
    outcome = try_execute(
        connection, f"WITH inserted AS (INSERT INTO scans VALUES (2) RETURNING 1) {change}"
    )
    assert outcome.sqlstate == "23503", f"scans={connection.execute('TABLE scans').fetchall()}"
