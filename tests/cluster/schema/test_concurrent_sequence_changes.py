"""A sequence that becomes cyclic repeats no value before it wraps."""

import pytest
from outcomes import SUCCESS, fetch_value, try_execute

NEXT_VALUE = "SELECT nextval('labels')"
FIRST_STATEMENTS = {
    "used": NEXT_VALUE,
    "set": "SELECT setval('labels', 50)",
    "set_unused": "SELECT setval('labels', 50, false)",
    "control": "SELECT 1",
}


@pytest.mark.parametrize("first_statement", FIRST_STATEMENTS.values(), ids=FIRST_STATEMENTS)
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


def test_sequence_change_commits_after_own_use(start_cluster):
    cluster = start_cluster(node_count=1)
    for name, statement in FIRST_STATEMENTS.items():
        connection = cluster.execute_setup("CREATE SEQUENCE labels", NEXT_VALUE, "BEGIN", statement)
        connection.execute("ALTER SEQUENCE labels CYCLE")
        last_value = fetch_value(connection, NEXT_VALUE)
        connection.execute("ALTER SEQUENCE labels MAXVALUE 1000")
        assert try_execute(connection, "COMMIT").sqlstate == SUCCESS, name
        assert fetch_value(connection, NEXT_VALUE) > last_value, name
        connection.execute("DROP SEQUENCE labels")
