"""A replayed block does not overwrite a concurrent update of a row that its client has read."""

import signal

import pytest
from outcomes import SUCCESS, fetch_value, poll_until, try_execute
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_nodes

TABLE = """CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts SELECT generate_series(0, 9), 0"""


def check_third_attempt(cluster, node, replays):
    """The block adds 1 to account 3, and a concurrent statement adds 100."""
    client, other = cluster.open_connection(node), cluster.open_connection(node)
    client.execute(f"SET quorate.replay_transactions = {replays}")
    for attempt in range(3):
        client.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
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


@pytest.mark.parametrize("replays", ["on", pytest.param("off", id="control")])
def test_no_lost_update_during_upgrade(start_cluster, replays):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup(TABLE)
    upgrade_nodes(cluster, [0, 1])
    # Only an upgraded sequencer replays a block.
    cluster.send_signal(2, signal.SIGSTOP)
    assert poll_until(lambda: any(cluster.get_status(n)["is_sequencer"] for n in (0, 1)), 10)
    cluster.send_signal(2, signal.SIGCONT)
    check_third_attempt(cluster, 0, replays)
