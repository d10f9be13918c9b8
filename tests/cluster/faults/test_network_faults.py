import time

from cluster import SITES, wait_until
from list_append import SCALE


def test_an_isolated_site_refuses_writes_while_the_others_commit(cluster, faults, clients):
    for flags in [[], ["--one-way"]] * SCALE:
        site = cluster.find_sequencer().site
        with faults.cut_site(site, *flags):
            time.sleep(6)
            clients.wait_for_commits(cluster.list_other_nodes(*cluster.list_site_nodes(site)))
            for node in cluster.list_site_nodes(site):
                assert node.fetch_http("/ready")[0] == 503
        clients.wait_for_commits()
    clients.check_history()


def test_no_site_commits_when_all_are_separated(cluster, faults, clients):
    with faults.cut_links([]), faults.record_quorum_loss("all links cut", cluster.nodes):
        time.sleep(6)
    clients.check_history()


def test_all_nodes_commit_while_one_link_is_down(faults, clients):
    links = [("east", "central"), ("west", "central", "--one-way"), ("east", "west")]
    for link in links * SCALE:
        with faults.cut_link(*link):
            time.sleep(3)
            clients.wait_for_commits()
    clients.check_history()


def test_flapping_sites_neither_freeze_nor_fork(cluster, faults, clients):
    generator = faults.generator
    for _ in range(10 * SCALE):
        site = generator.choice([*SITES, cluster.find_sequencer().site])
        with faults.cut_site(site):
            time.sleep(generator.uniform(0.2, 2.5))
        time.sleep(generator.uniform(0, 1))
    clients.check_history()


def test_heavy_loss_around_the_sequencer_keeps_one_order(cluster, faults, clients):
    for _ in range(SCALE):
        site = cluster.find_sequencer().site
        faults.set_links("--site", site, "--loss-percent", 30)
        for _ in range(3):
            time.sleep(2)
            with faults.cut_site(site):
                time.sleep(0.7)
        clients.wait_for_commits(cluster.list_other_nodes(*cluster.list_site_nodes(site)))
        faults.set_links("--loss-percent", 0.1)
    clients.check_history()


def test_a_paused_sequencer_is_replaced_and_answers_nothing_stale(cluster, faults, clients):
    for _ in range(3 * SCALE):
        sequencer = cluster.find_sequencer()
        with faults.pause_nodes([sequencer]):
            clients.wait_for_commits(cluster.list_other_nodes(sequencer))
            time.sleep(faults.generator.uniform(0, 2))
        clients.wait_for_commits()
    clients.check_history()


def test_the_sequencer_moves_to_the_best_connected_site(cluster, clients):
    wait_until(lambda: cluster.find_sequencer().site == "central", "the sequencer is in central")
    clients.check_history()
