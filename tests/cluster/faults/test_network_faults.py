import time

import pytest
from cluster import SITES, wait_until
from fault_cluster import SCALE


def test_an_isolated_site_refuses_writes_while_the_others_commit(cluster):
    for flags in [[], ["--one-way"]] * SCALE:
        site = cluster.find_sequencer().site
        with cluster.cut_site(site, *flags):
            time.sleep(6)
            cluster.wait_for_commits(cluster.list_others(*cluster.list_site_nodes(site)))
            for node in cluster.list_site_nodes(site):
                assert node.fetch_http("/ready")[0] == 503
        cluster.wait_for_commits()
    cluster.check_history()


def test_no_site_commits_when_all_are_separated(cluster):
    cluster.run_emulator("set", "--cut")
    with cluster.record_isolation(cluster.nodes):
        time.sleep(6)
        cluster.wait_until_not_ready(cluster.nodes)
    cluster.run_emulator("set", "--heal")
    cluster.check_history()


def test_all_nodes_commit_while_one_link_is_down(cluster):
    links = [("east", "central"), ("west", "central", "--one-way"), ("east", "west")]
    for link in links * SCALE:
        with cluster.cut_link(*link):
            time.sleep(3)
            cluster.wait_for_commits()
    cluster.check_history()


def test_flapping_sites_neither_freeze_nor_fork(cluster):
    generator = cluster.generator
    for _ in range(10 * SCALE):
        site = generator.choice([*SITES, cluster.find_sequencer().site])
        with cluster.cut_site(site):
            time.sleep(generator.uniform(0.2, 2.5))
        time.sleep(generator.uniform(0, 1))
    cluster.check_history()


def test_heavy_loss_around_the_sequencer_keeps_one_order(cluster):
    for _ in range(SCALE):
        site = cluster.find_sequencer().site
        cluster.run_emulator("set", "--site", site, "--loss-percent", 30)
        for _ in range(3):
            time.sleep(2)
            with cluster.cut_site(site):
                time.sleep(0.7)
        cluster.wait_for_commits(cluster.list_others(*cluster.list_site_nodes(site)))
        cluster.run_emulator("set", "--loss-percent", 0.1)
    cluster.check_history()


@pytest.mark.sanitizer
def test_a_paused_sequencer_is_replaced_and_answers_nothing_stale(cluster):
    for _ in range(3 * SCALE):
        sequencer = cluster.find_sequencer()
        with cluster.pause_node(sequencer):
            cluster.wait_for_commits(cluster.list_others(sequencer))
            time.sleep(cluster.generator.uniform(0, 2))
        cluster.wait_for_commits()
    cluster.check_history()


def test_the_sequencer_moves_to_the_best_connected_site(cluster):
    wait_until(lambda: cluster.find_sequencer().site == "central", "the sequencer is in central")
    cluster.check_history()
