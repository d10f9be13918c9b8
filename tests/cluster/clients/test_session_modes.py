"""SET TIME ZONE and ROLLBACK AND CHAIN act as in PostgreSQL."""

import pytest
from outcomes import fetch_value, try_execute


@pytest.mark.parametrize(
    "interval", ["'2' HOUR", "'02:00' HOUR TO MINUTE"], ids=["hour", "control_hour_to_minute"]
)
def test_time_zone_interval_uses_its_field(start_cluster, interval):
    connection = start_cluster(node_count=1).open_connection()
    connection.execute(f"SET TIME ZONE INTERVAL {interval}")
    query = "SELECT (timestamptz '2026-07-01 12:00' AT TIME ZONE 'UTC')::text"
    assert fetch_value(connection, query) == "2026-07-01 10:00:00"


@pytest.mark.parametrize(
    "statement", [pytest.param("SELECT 1 / 0", id="error"), pytest.param("SELECT 1", id="control")]
)
def test_rollback_and_chain_keeps_transaction_modes(start_cluster, statement):
    connection = start_cluster(node_count=1).execute_setup(
        "SET default_transaction_isolation = 'read committed'",
        "BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY",
        "COMMIT AND CHAIN",
    )
    try_execute(connection, statement)
    connection.execute("ROLLBACK AND CHAIN")
    assert fetch_value(connection, "SHOW transaction_isolation") == "serializable"
    assert fetch_value(connection, "SHOW transaction_read_only") == "on"
