"""A sequencer does not replay the statements of a node that runs another release."""

import datetime
import ipaddress
import signal

import pytest
from outcomes import SUCCESS, fetch_value, poll_until, try_execute
from release_upgrades import COMPATIBLE_RELEASES, start_release, upgrade_nodes

UPDATE = """UPDATE scanners SET scan_count = scan_count + 1, address = %s WHERE id = 1
    RETURNING NULLIF(day, timestamp '2021-01-01')"""


def find_sequencer(cluster, nodes):
    return next((node for node in nodes if cluster.get_status(node).get("is_sequencer")), None)


@pytest.mark.parametrize("release", COMPATIBLE_RELEASES)
def test_hot_row_keeps_parameter_and_result_types(start_cluster, release):
    cluster = start_release(start_cluster, release)
    cluster.execute_setup(
        "CREATE TABLE scanners (id int PRIMARY KEY, scan_count int, address text, day date)",
        "INSERT INTO scanners VALUES (1, 0, NULL, '2020-01-01')",
    )
    upgrade_nodes(cluster, [0])
    if find_sequencer(cluster, [0]) is not None:
        cluster.send_signal(0, signal.SIGSTOP)
        assert poll_until(lambda: find_sequencer(cluster, [1, 2]) is not None, 30)
        cluster.send_signal(0, signal.SIGCONT)
        assert poll_until(
            lambda: cluster.try_execute(0, "DELETE FROM scanners WHERE id = 0").sqlstate == SUCCESS,
            30,
        )

    def update_scanner(connection):
        return try_execute(connection, UPDATE, [ipaddress.ip_address("10.1.2.3")])

    with cluster.run_loops(update_scanner, [0] * 5) as outcomes:
        assert poll_until(lambda: len(outcomes) >= 200, 60)

    assert {(each.sqlstate, *each.rows) for each in outcomes} == {
        (SUCCESS, (datetime.date(2020, 1, 1),))
    }
    connection = cluster.open_connection()
    assert (
        fetch_value(connection, "SELECT convert_to(address, 'UTF8') FROM scanners")
        == b"10.1.2.3/32"
    )
    assert fetch_value(connection, "SELECT scan_count FROM scanners") == len(outcomes)
