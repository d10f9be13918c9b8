"""Output arguments and SET clauses of routines."""

import pytest
from outcomes import SUCCESS, try_execute


def test_record_field_can_be_output_argument(sessions):
    sessions.create_schema(
        "CREATE PROCEDURE increment_value(INOUT n int) LANGUAGE plpgsql AS 'BEGIN n := n + 1; END'"
    )
    block = """DO $$ DECLARE totals record; BEGIN
      SELECT 1 AS amount INTO totals;
      CALL increment_value(totals.amount);
      ASSERT totals.amount = 2;
    END $$"""
    outcome = try_execute(sessions.open_connection(), block)
    assert outcome.sqlstate == SUCCESS, outcome


@pytest.mark.parametrize(
    ("session_timeout", "routine_timeout", "expected_sqlstate"),
    [("300ms", "0", "57014"), ("0", "300ms", SUCCESS)],
    ids=["disabled", "enabled"],
)
def test_running_statement_keeps_its_timeout(
    sessions, session_timeout, routine_timeout, expected_sqlstate
):
    """PostgreSQL reads statement_timeout when the statement starts."""
    sessions.create_schema(
        f"""CREATE FUNCTION sleep_one_second() RETURNS void LANGUAGE sql
            SET statement_timeout = '{routine_timeout}' AS 'SELECT pg_sleep(1)'"""
    )
    connection = sessions.open_connection(0, f"SET statement_timeout = '{session_timeout}'")
    assert try_execute(connection, "SELECT sleep_one_second()").sqlstate == expected_sqlstate
