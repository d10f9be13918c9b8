"""A lock of a table that is not committed delays no other session."""

import pytest
from outcomes import SUCCESS, try_execute

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)"
CREATE_STAGED = "CREATE TEMP TABLE staged (id int PRIMARY KEY)"
INSERT_STAGED = "INSERT INTO staged VALUES (1)"
STATEMENTS = {
    "control": "TABLE staged",
    "truncate": "TRUNCATE staged",
    "lock_table": "LOCK staged",
    "alter_table": f"{INSERT_STAGED}; ALTER TABLE staged ADD CHECK (id > 0)",
    "row_lock": f"{INSERT_STAGED}; SELECT FROM staged FOR UPDATE",
    "skip_locked": f"{INSERT_STAGED}; SELECT FROM staged FOR UPDATE SKIP LOCKED",
    "write_before_lock": f"{INSERT_STAGED}; SELECT FROM jobs FOR UPDATE",
    "write_before_search": f"{INSERT_STAGED}; SELECT FROM jobs FOR UPDATE SKIP LOCKED",
}


def create_scans(sessions):
    """The table gets the identifiers of an uncommitted one."""
    statements = "CREATE TABLE scans (id int PRIMARY KEY); SET lock_timeout = '2s'"
    return sessions.open_connection(0, statements)


def try_write_scans(writer):
    statements = "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO scans VALUES (1); LOCK scans"
    return try_execute(writer, statements).sqlstate


@pytest.mark.parametrize("statement", STATEMENTS.values(), ids=STATEMENTS)
def test_new_table_accepts_writes(sessions, statement):
    sessions.create_schema(SCHEMA)
    sessions.begin_block(0, f"{CREATE_STAGED}; {statement}")
    assert try_write_scans(create_scans(sessions)) == SUCCESS


def test_later_lock_leaves_new_table_unlocked(sessions):
    sessions.create_schema(SCHEMA)
    block = sessions.begin_block(0, CREATE_STAGED)
    writer = create_scans(sessions)
    assert try_execute(block, "LOCK staged").sqlstate == SUCCESS
    assert try_write_scans(writer) == SUCCESS


def test_new_storage_of_truncated_table_is_not_locked(sessions):
    sessions.create_schema(SCHEMA)
    sessions.begin_block(0, "TRUNCATE jobs; TRUNCATE jobs")
    assert try_write_scans(create_scans(sessions)) == SUCCESS


def test_join_skips_locked_rows_of_committed_table(sessions):
    sessions.create_schema(SCHEMA)
    holder = sessions.begin_block(0, "SELECT FROM jobs WHERE id = 1 FOR UPDATE")
    block = sessions.begin_block(1, f"{CREATE_STAGED}; INSERT INTO staged VALUES (1), (2)")
    query = "SELECT id FROM staged JOIN jobs USING (id) FOR UPDATE SKIP LOCKED"
    assert block.execute(query).fetchall() == [(2,)]
    assert try_execute(holder, "SELECT FROM jobs FOR UPDATE NOWAIT").sqlstate == "55P03"


def test_truncated_table_stays_locked(sessions):
    sessions.create_schema(SCHEMA)
    sessions.begin_block(0, "TRUNCATE jobs; LOCK jobs")
    writer = sessions.open_connection(0, "SET lock_timeout = '100ms'")
    assert try_execute(writer, "INSERT INTO jobs VALUES (3)").sqlstate == "55P03"


def test_own_table_is_locked_after_its_commit(sessions):
    sessions.create_schema(SCHEMA)
    creator = sessions.begin_block(0, "CREATE TABLE scans (id int); LOCK scans; COMMIT AND CHAIN")
    creator.execute("LOCK scans")
    writer = sessions.open_connection(0, "SET lock_timeout = '100ms'")
    assert try_execute(writer, "INSERT INTO scans VALUES (1)").sqlstate == "55P03"
