"""A replay omits the statements that ROLLBACK TO has undone."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import (
    SUCCESS,
    fetch_value,
    try_execute,
)
from sql_workloads import (
    execute_all,
    wait_for_blocked_statement,
)


@pytest.mark.parametrize(
    "replays", [pytest.param("on", id="replay"), pytest.param("off", id="control_no_replay")]
)
def test_statement_rolled_back_to_savepoint_writes_nothing(start_cluster, replays):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, state text, fee int)",
        "INSERT INTO parcels VALUES (1, 'new', 0), (2, 'new', 0)",
        f"SET quorate.replay_transactions = {replays}",
    )
    execute_all(
        connection,
        "BEGIN",
        "SAVEPOINT s",
        "WITH u AS (UPDATE parcels SET fee = 100 WHERE id = 1 AND state = 'ready') SELECT 1",
        "ROLLBACK TO s",
        "UPDATE parcels SET fee = 1 WHERE id = 2",
    )
    cluster.open_connection().execute("UPDATE parcels SET state = 'ready' WHERE id = 1")
    assert try_execute(connection, "COMMIT").sqlstate in {SUCCESS, "40001"}
    assert fetch_value(connection, "SELECT fee FROM parcels WHERE id = 1") == 0


@pytest.mark.parametrize("is_pipelined", [True, False], ids=["one_message", "separate_messages"])
@pytest.mark.parametrize("replay_setting", [pytest.param("on"), pytest.param("off", id="control")])
def test_replay_does_not_apply_statement_rolled_back_to_savepoint(
    start_cluster, replay_setting, is_pipelined
):
    cluster = start_cluster()
    writer = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY)", "CREATE TABLE audit (id int PRIMARY KEY)"
    )
    connection, observer = cluster.open_connection(1), cluster.open_connection(1)
    connection.execute(f"SET quorate.replay_transactions = {replay_setting}")
    # DELETE finds no row. In a message of its own, its result must not depend on the row count.
    delete = "DELETE FROM parcels WHERE id = 1"
    statements = [
        "BEGIN",
        "INSERT INTO audit VALUES (1)",
        "SAVEPOINT attempt",
        delete if is_pipelined else f"WITH deleted AS ({delete}) SELECT 1",
        "ROLLBACK TO SAVEPOINT attempt",
        "SELECT pg_sleep(2)",
        "COMMIT",
    ]
    messages = ["; ".join(statements)] if is_pipelined else statements
    with ThreadPoolExecutor(1) as executor:
        outcomes = executor.submit(lambda: [try_execute(connection, text) for text in messages])
        wait_for_blocked_statement(observer)
        writer.execute("INSERT INTO parcels VALUES (1)")

    assert outcomes.result()[-1].sqlstate in (SUCCESS, "40001")
    writer.execute("SET quorate.read_consistency = linearizable")
    row_count = fetch_value(writer, "SELECT count(*) FROM parcels")
    assert row_count == 1, "the DELETE that was rolled back removed an acknowledged row"
