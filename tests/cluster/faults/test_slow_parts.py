"""A slow link, site or host does not keep the other nodes slow.

The simulator's scenarios slow-parts and slow-hosts bound the latency. These tests check the same
decisions on real processes, where a busy machine makes times meaningless.
"""

import itertools
import signal
import time

import pytest
from cluster import wait_until

pytestmark = pytest.mark.resource_intensive


def wait_for_sequencer(cluster, *sites):
    wait_until(lambda: cluster.find_sequencer().site in sites, f"the sequencer is in {sites}")


def get_relay(node, peer_name):
    return next(link["relay"] for link in node.get_status()["links"] if link["peer"] == peer_name)


def test_a_delayed_link_is_bypassed_until_it_recovers(cluster):
    wait_for_sequencer(cluster, "central")
    node = cluster.get_node("east-1")

    def commits_on_one_route():
        route_change_count = node.read_log().count("route changed: peer=central-1")
        if get_relay(node, "central-1") != "west-1":
            return False
        # A link that is merely up again is used within 0.5 s.
        end_time = time.monotonic() + 2
        while time.monotonic() < end_time:
            cluster.wait_for_commits([node])
        return node.read_log().count("route changed: peer=central-1") == route_change_count

    cluster.run_emulator("set", "--between", "east,central", "--round-trip-ms", 800)
    wait_until(commits_on_one_route, "east-1 keeps relaying through west-1")
    cluster.run_emulator("set", "--between", "east,central", "--round-trip-ms", 12)
    wait_until(lambda: get_relay(node, "central-1") is None, "the route is direct")
    cluster.check_history()


def test_the_role_leaves_a_site_whose_round_trips_have_grown(cluster):
    wait_for_sequencer(cluster, "central")
    # One large step would pause the packets, and so cause an election.
    for round_trip_ms in range(40, 201, 20):
        cluster.run_emulator("set", "--site", "central", "--round-trip-ms", round_trip_ms)
        cluster.wait_for_commits([cluster.get_node("west-1")])
    wait_for_sequencer(cluster, "east", "west")
    cluster.check_history()


def test_the_role_leaves_a_site_whose_links_cannot_carry_the_log(create_cluster):
    cluster = create_cluster(node_count=5, is_emulated=True).initialize_cluster()
    wait_for_sequencer(cluster, "central")
    benchmark = cluster.start_benchmark(rate=2000, connections=200, duration=15)
    cluster.run_emulator("set", "--site", "central", "--rate-mbit", 6)
    wait_for_sequencer(cluster, "east", "west")
    cluster.run_emulator("set", "--rate-mbit", 0)
    benchmark.collect_report()


def test_the_role_leaves_a_host_that_pauses_every_second(cluster):
    wait_for_sequencer(cluster, "central")
    sequencer = cluster.find_sequencer()
    # The pauses grow until they exceed those of a busy machine. The silence timeout grows ahead of
    # them, so they need not cause an election.
    pause_durations = (min(0.03 + 0.005 * index, 0.2) for index in itertools.count())

    def loses_role_after_pause():
        pause_seconds = next(pause_durations)
        sequencer.send_signal(signal.SIGSTOP)
        time.sleep(pause_seconds)
        sequencer.send_signal(signal.SIGCONT)
        time.sleep(0.9 - pause_seconds)
        return cluster.find_sequencer() is not sequencer

    wait_until(loses_role_after_pause, "another node is the sequencer")
    cluster.check_history()
