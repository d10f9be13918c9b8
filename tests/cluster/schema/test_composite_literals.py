"""A literal of a composite type is read during analysis, but its domains are checked per use."""

import pytest
from outcomes import SUCCESS, try_execute


@pytest.mark.parametrize(
    ("assignment", "expected_sqlstate"),
    [
        ("size = '{2}'", "22P02"),
        ("size = '(1,wide)'", "22P02"),
        ("sizes = '2'", "22P02"),
        ("size = '(1,2)', sizes = '{\"(1,2)\"}'", SUCCESS),
        ("size = '(0,2)'", SUCCESS),
    ],
    ids=["row", "field", "array", "valid", "violated_domain"],
)
def test_malformed_literal_fails_without_matching_row(sessions, assignment, expected_sqlstate):
    sessions.create_schema(
        """CREATE DOMAIN length AS int CHECK (VALUE > 0);
        CREATE TYPE size AS (height length, width int);
        CREATE TABLE parcels (size size, sizes size[])"""
    )
    outcome = try_execute(sessions.open_connection(), f"UPDATE parcels SET {assignment}")
    assert outcome.sqlstate == expected_sqlstate
