"""A sequence that becomes cyclic repeats no value before it wraps."""

import pytest
from outcomes import SUCCESS, fetch_value, try_execute

NEXT_VALUE = "SELECT nextval('labels')"


@pytest.mark.known_bug("the copy of a counter that the block has used is not certified")
@pytest.mark.parametrize("first_statement", [NEXT_VALUE, "SELECT 1"], ids=["used", "control"])
def test_cyclic_sequence_skips_concurrently_reserved_values(start_cluster, first_statement):
    cluster = start_cluster(node_count=1)
    migrator = cluster.execute_setup(
        "CREATE SEQUENCE labels", "BEGIN", first_statement, "ALTER SEQUENCE labels CYCLE"
    )
    client = cluster.open_connection()
    values = [fetch_value(client, NEXT_VALUE) for _ in range(10)]
    assert try_execute(migrator, "COMMIT").sqlstate in (SUCCESS, "40001")
    values += [fetch_value(client, NEXT_VALUE) for _ in range(10)]

    assert len(set(values)) == len(values), f"{values=}"
