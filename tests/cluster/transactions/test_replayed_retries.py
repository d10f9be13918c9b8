"""A replayed block does not overwrite a concurrent update of a row that its client has read."""

import pytest
from outcomes import SUCCESS, fetch_value, try_execute
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes
from sql_workloads import SET_LINEARIZABLE

TABLE = """CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts SELECT generate_series(0, 9), 0"""


def check_third_attempt(cluster, node, level, replays):
    """The block adds 1 to account 3, and a concurrent statement adds 100."""
    client, other = cluster.open_connection(node), cluster.open_connection(node)
    client.execute(f"SET quorate.replay_transactions = {replays}")
    for attempt in range(3):
        client.execute(f"BEGIN ISOLATION LEVEL {level}")
        balances = dict(client.execute("TABLE accounts").fetchall())
        client.execute(f"UPDATE accounts SET balance = {balances[3] + 1} WHERE id = 3")
        if attempt < 2:
            # These attempts lose on a row that they have only read.
            client.execute(f"DELETE FROM accounts WHERE balance < -1 - {attempt}")
        other.execute(f"UPDATE accounts SET balance = balance + 100 WHERE id = {5 - attempt}")
        sqlstate = try_execute(client, "COMMIT").sqlstate
        assert attempt == 2 or sqlstate == "40001"
    expected_balance = 101 if sqlstate == SUCCESS else 100
    assert fetch_value(other, "SELECT balance FROM accounts WHERE id = 3") == expected_balance


@pytest.mark.parametrize(
    ("level", "replays"),
    [
        ("READ COMMITTED", "on"),
        ("REPEATABLE READ", "on"),
        pytest.param("REPEATABLE READ", "off", id="control"),
    ],
)
def test_no_lost_update_during_upgrade(start_cluster, level, replays):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup(TABLE)
    upgrade_nodes(cluster, [0, 1])
    for node in (0, 2):
        connection = cluster.open_connection(node)
        connection.execute(SET_LINEARIZABLE)
        connection.execute("UPDATE accounts SET balance = 0")
        check_third_attempt(cluster, node, level, replays)
