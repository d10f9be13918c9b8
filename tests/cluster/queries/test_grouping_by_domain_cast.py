"""A cast of a domain to its base type matches the implicit one, as in PostgreSQL 15."""

import pytest
from outcomes import try_execute


@pytest.mark.known_bug("an operand of a domain does not match a grouping key that casts it")
def test_expression_uses_grouping_key_with_cast(sessions):
    sessions.create_schema(
        "CREATE DOMAIN weight AS int; CREATE TABLE parcels AS SELECT 1::weight AS w"
    )
    outcome = try_execute(sessions.open_connection(), "SELECT w + 1 FROM parcels GROUP BY w::int")
    assert outcome.rows == [(2,)], outcome
