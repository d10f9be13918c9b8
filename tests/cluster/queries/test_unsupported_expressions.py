"""An expression that PostgreSQL accepts gets its result or 0A000."""

from outcomes import SUCCESS, try_execute
from sql_workloads import FEATURE_NOT_SUPPORTED


def test_time_at_time_zone_succeeds_or_is_unsupported(start_cluster):
    connection = start_cluster(node_count=1).open_connection()
    outcome = try_execute(connection, "SELECT (time '12:00' AT TIME ZONE 'UTC')::text")
    assert outcome.sqlstate in (SUCCESS, FEATURE_NOT_SUPPORTED), outcome
