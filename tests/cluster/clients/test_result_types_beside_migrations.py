"""An unnamed write that its client has not described never fails for an outdated result type."""

import itertools

import pytest
from outcomes import execute_with_retry
from psycopg import pq

UPDATE = b"UPDATE items SET label = 'x' WHERE id = 1 RETURNING *"


@pytest.mark.parametrize("level", ["read committed", "serializable"])
def test_unnamed_write_follows_changed_result_type(start_cluster, level):
    cluster = start_cluster()
    migrator = cluster.execute_setup(
        "CREATE TABLE items (id int PRIMARY KEY, label text); INSERT INTO items VALUES (1, 'x')",
        f"ALTER ROLE admin SET default_transaction_isolation = '{level}'",
    )
    type_names = itertools.cycle(["varchar", "text"])

    def update_item(connection):
        result = connection.pgconn.prepare(b"", UPDATE)
        if result.status == pq.ExecStatus.COMMAND_OK:
            result = connection.pgconn.exec_prepared(b"", [])
        return result.error_field(pq.DiagnosticField.SQLSTATE), result.error_message

    with cluster.run_loops(update_item, [0, 1, 2]) as results:
        for _ in range(300):
            execute_with_retry(migrator, f"ALTER TABLE items ALTER label TYPE {next(type_names)}")

    assert (None, b"") in results
    assert not [message for sqlstate, message in results if sqlstate not in (None, b"40001")]
