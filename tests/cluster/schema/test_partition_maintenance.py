"""Adding or removing a partition concerns only the transactions that depend on it."""

import pytest
from outcomes import SUCCESS, try_execute

SCHEMA = """
CREATE TABLE parcels (id int PRIMARY KEY, scan_count int DEFAULT 0);
INSERT INTO parcels VALUES (1), (2), (3);
CREATE TABLE scans (id int, day int, parcel int REFERENCES parcels, note text,
    PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE TABLE first PARTITION OF scans FOR VALUES FROM (0) TO (10);
CREATE TABLE second PARTITION OF scans FOR VALUES FROM (10) TO (20);
CREATE TABLE nested PARTITION OF scans FOR VALUES FROM (20) TO (30) PARTITION BY LIST (id);
CREATE TABLE nested_1 PARTITION OF nested FOR VALUES IN (1);
CREATE TABLE staged (LIKE scans);
INSERT INTO scans VALUES (1, 1, 1), (1, 11, 1), (1, 21, 1);
INSERT INTO staged VALUES (1, 31, 3);
"""
CHANGES = {
    "create": "CREATE TABLE third PARTITION OF scans FOR VALUES FROM (30) TO (40)",
    "create_default": "CREATE TABLE other PARTITION OF scans DEFAULT",
    "create_nested": "CREATE TABLE nested_2 PARTITION OF nested FOR VALUES IN (2)",
    "attach": "ALTER TABLE scans ATTACH PARTITION staged FOR VALUES FROM (30) TO (40)",
    "detach": "ALTER TABLE scans DETACH PARTITION first",
    "detach_concurrently": "ALTER TABLE scans DETACH PARTITION first CONCURRENTLY",
    "detach_subtree": "ALTER TABLE scans DETACH PARTITION nested",
    "drop": "DROP TABLE first",
    "drop_subtree": "DROP TABLE nested",
}
SECOND_WRITES = """
    UPDATE parcels SET scan_count = scan_count + 1 WHERE id = 2;
    INSERT INTO scans VALUES ({0}, 12, 2);
    INSERT INTO second VALUES ({0}, 13, 2);
    SELECT FROM scans WHERE day = 11 FOR UPDATE;
    UPDATE scans SET note = 'seen' WHERE day >= 10 AND day < 20"""
LEVELS = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]


def begin_block(sessions, level, statements):
    return sessions.open_connection(0, f"BEGIN ISOLATION LEVEL {level}; {statements}")


def run_change(sessions, statement):
    """Fails if it waits for a block."""
    sessions.open_connection(1, "SET lock_timeout = '20s'").execute(statement)


@pytest.mark.parametrize("level", LEVELS)
@pytest.mark.parametrize("change_name", CHANGES)
def test_writer_of_another_partition_continues(sessions, level, change_name):
    sessions.create_schema(SCHEMA)
    writer = begin_block(sessions, level, SECOND_WRITES.format(2))
    run_change(sessions, CHANGES[change_name])
    sessions.nodes[0].execute_sql("SELECT FROM pg_class")
    writer.execute(SECOND_WRITES.format(3))
    assert try_execute(writer, "COMMIT").sqlstate == SUCCESS
    assert sessions.fetch_rows("SELECT count(*) FROM second WHERE note = 'seen'") == [(5,)]


@pytest.mark.parametrize("change_name", ["create", "attach", "detach", "drop"])
def test_uncommitted_change_does_not_block_another_partition(sessions, change_name):
    sessions.create_schema(SCHEMA)
    migration = sessions.begin_block(1, CHANGES[change_name])
    writer = sessions.begin_block(0, "SET lock_timeout = '20s';" + SECOND_WRITES.format(2))
    assert try_execute(migration, "COMMIT").sqlstate == SUCCESS
    assert try_execute(writer, "COMMIT").sqlstate == SUCCESS


@pytest.mark.parametrize("change_name", ["create", "attach", "detach", "drop"])
def test_load_of_another_partition_continues(sessions, change_name):
    sessions.create_schema(SCHEMA)
    with sessions.open_connection(0).cursor().copy("COPY scans FROM STDIN") as copy:
        copy.write_row([2, 12, 2, None])
        run_change(sessions, CHANGES[change_name])
    assert sessions.fetch_rows("SELECT count(*) FROM second") == [(2,)]


@pytest.mark.parametrize("change_name", CHANGES)
def test_read_committed_query_of_all_partitions_is_no_dependency(sessions, change_name):
    sessions.create_schema(SCHEMA)
    writer = sessions.begin_block(0, "INSERT INTO scans VALUES (2, 12, 2); SELECT FROM scans")
    run_change(sessions, CHANGES[change_name])
    assert try_execute(writer, "COMMIT").sqlstate == SUCCESS


WITH_DEFAULT = CHANGES["create_default"]
# The preparation, the statement of a block, and a change that invalidates that statement.
DEPENDENCIES = {
    "insert_into_detached": ("", "INSERT INTO scans VALUES (2, 2, 2)", "detach"),
    "insert_into_dropped": ("", "INSERT INTO scans VALUES (2, 2, 2)", "drop"),
    "insert_into_subtree": ("", "INSERT INTO scans VALUES (1, 22, 2)", "detach_subtree"),
    "routed_to_default": (WITH_DEFAULT, "INSERT INTO scans VALUES (2, 32, 2)", "create"),
    "insert_into_default": (WITH_DEFAULT, "INSERT INTO other VALUES (2, 32, 2)", "create"),
    "insert_below_default": (
        WITH_DEFAULT + " PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF other DEFAULT",
        "INSERT INTO leaf VALUES (2, 32, 2)",
        "create",
    ),
    "search_of_all": ("", "UPDATE scans SET note = 'x' WHERE parcel = 3", "attach"),
    "search_of_gap": ("", "DELETE FROM scans WHERE day = 31", "attach"),
    "search_of_open_range": ("", "DELETE FROM scans WHERE day > 25 AND id = 1", "attach"),
    "search_of_default": (WITH_DEFAULT, "DELETE FROM scans WHERE day = 31", "attach"),
    "search_of_detached": ("", "DELETE FROM scans WHERE day = 2", "detach"),
    "locked_row": ("", "SELECT FROM scans WHERE day = 1 FOR UPDATE", "detach"),
    "table_lock": ("", "LOCK scans IN SHARE MODE", "create"),
    "removed_parent": ("", "DELETE FROM parcels WHERE id = 3", "attach"),
    "changed_parent_key": ("", "UPDATE parcels SET id = 4 WHERE id = 3", "attach"),
    "parent_of_first_partition": (
        "DROP TABLE first, second, nested_1",
        "DELETE FROM parcels WHERE id = 3",
        "attach",
    ),
}


def begin_dependent_block(sessions, level, name):
    """Returns the connection and the change."""
    preparation, statement, change_name = DEPENDENCIES[name]
    sessions.create_schema(SCHEMA + preparation)
    block = begin_block(sessions, level, f"INSERT INTO parcels VALUES (9); {statement}")
    return block, CHANGES[change_name]


@pytest.mark.parametrize("name", [name for name in DEPENDENCIES if name != "table_lock"])
def test_dependent_serializable_block_is_aborted(sessions, name):
    block, change = begin_dependent_block(sessions, "SERIALIZABLE", name)
    run_change(sessions, change)
    assert try_execute(block, "COMMIT").sqlstate == "40001"


@pytest.mark.parametrize("name", DEPENDENCIES)
def test_change_waits_for_dependent_read_committed_block(sessions, name):
    block, change = begin_dependent_block(sessions, "READ COMMITTED", name)
    future = sessions.start_blocked_statement(sessions.open_connection(1), change, block)
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS
    statement = DEPENDENCIES[name][1]
    expected = "23514" if ", 32," in statement else "23503" if "parcels" in statement else SUCCESS
    assert future.result().sqlstate == expected


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE scans ADD CHECK (id < 2)",
        "REVOKE INSERT ON scans FROM PUBLIC",
        "ALTER TABLE parcels ADD CHECK (scan_count = 0)",
        "DROP TABLE scans",
        "BEGIN; DROP TABLE first; ALTER TABLE scans RENAME TO events; COMMIT",
    ],
)
def test_other_changes_still_abort_writers(sessions, change):
    sessions.create_schema(SCHEMA)
    writes = "UPDATE parcels SET scan_count = 1 WHERE id = 2; INSERT INTO scans VALUES (2, 12, 2)"
    writer = begin_block(sessions, "SERIALIZABLE", writes)
    run_change(sessions, change)
    assert try_execute(writer, "COMMIT").sqlstate == "40001"
