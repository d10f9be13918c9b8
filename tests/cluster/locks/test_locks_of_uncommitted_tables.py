"""A lock of a table that is not committed delays no other session."""

import pytest
from outcomes import SUCCESS, try_execute


@pytest.mark.known_bug("the other session's new table gets the same identifiers, and so the lock")
@pytest.mark.parametrize("statement", ["TRUNCATE", "TABLE"], ids=["truncated", "control"])
def test_new_table_accepts_writes(sessions, statement):
    sessions.create_schema("SELECT")
    sessions.begin_block(0, f"CREATE TEMP TABLE staged (id int); {statement} staged")
    writer = sessions.open_connection(0, "CREATE TABLE scans (id int); SET lock_timeout = '2s'")
    assert try_execute(writer, "INSERT INTO scans VALUES (1)").sqlstate == SUCCESS
