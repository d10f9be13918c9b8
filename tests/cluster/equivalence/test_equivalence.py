"""Lag, reruns and interleaving must not change what a client observes.

QUORATE_EQUIVALENCE_SEED is the first seed, and QUORATE_EQUIVALENCE_SCALE multiplies their number.
"""

import collections

import pytest
from commit_order import WORKLOAD_NAMES, compare_commit_order
from comparisons import (
    compare_interleaving,
    compare_steps,
    generate_lagging_step,
    generate_parameter_step,
    generate_rerun_step,
)
from feature_cases import FEATURES, FeatureDatabase, choose_feature_case
from random_statements import TOPICS, choose_topic_case, list_seeds
from recorded_session import Database

PART_COUNT = 3


def count_outcomes(comparisons):
    cases = [case for comparison in comparisons for case in comparison]
    counts = collections.Counter(outcome for outcome, _ in cases)
    print(f"outcomes: {dict(counts)}")
    if counts["different"]:
        pytest.fail("\n".join(text for outcome, text in cases if outcome == "different"), False)
    return counts


@pytest.fixture
def reference(create_cluster):
    return Database(create_cluster(node_count=1).initialize_cluster().nodes[0])


@pytest.fixture
def feature_reference(create_cluster):
    return FeatureDatabase(create_cluster(node_count=1).initialize_cluster().nodes[0])


def start_lagging_cluster(create_cluster):
    """Its last node is distant from the others."""
    cluster = create_cluster(node_count=3, is_emulated=True).initialize_cluster()
    cluster.run_emulator("set", "--between", "east,central", "--round-trip-ms", 1)
    cluster.run_emulator("set", "--site", "west", "--round-trip-ms", 50)
    return cluster


def count_lagging_outcomes(create_cluster, reference, generate_step, seeds):
    east, _, west = start_lagging_cluster(create_cluster).nodes
    subject = Database(east)
    return count_outcomes(
        compare_steps(subject, reference, west, seed, choose_topic_case(seed), generate_step)
        for seed in seeds
    )


@pytest.mark.parametrize("part_index", range(PART_COUNT))
@pytest.mark.parametrize("generate_step", [generate_lagging_step, generate_rerun_step])
def test_lagging_node_answers_as_current_node(create_cluster, reference, generate_step, part_index):
    seeds = list_seeds(part_index, len(TOPICS))
    counts = count_lagging_outcomes(create_cluster, reference, generate_step, seeds)
    # Without requests that started on a stale snapshot, the comparison could not fail.
    assert counts["rerun"] + counts["retried"] > 0, counts


def test_lagging_node_types_parameters_as_current_node(create_cluster, reference):
    count_lagging_outcomes(create_cluster, reference, generate_parameter_step, list_seeds(0, 6))


@pytest.mark.parametrize("workload", WORKLOAD_NAMES)
def test_retried_transactions_equal_their_commit_order(cluster, reference, workload):
    subject = Database(cluster.nodes[0])
    counts = count_outcomes(
        compare_commit_order(subject, reference, cluster.nodes, workload, seed)
        for seed in list_seeds(0, 18)
    )
    assert counts["retried"] > 0, counts


@pytest.mark.parametrize("part_index", range(PART_COUNT))
def test_interleaved_transactions_equal_a_serial_order(cluster, reference, part_index):
    subject = Database(cluster.nodes[0])
    seeds = list_seeds(part_index, 9 * len(TOPICS))
    counts = count_outcomes(
        compare_interleaving(subject, reference, cluster.nodes, seed, choose_topic_case(seed))
        for seed in seeds
    )
    assert counts["one aborted"] > 0 and counts["none aborted"] > 0, counts
    assert counts["both aborted"] == 0, counts


def test_lagging_node_answers_as_current_node_with_features(create_cluster, feature_reference):
    cluster = start_lagging_cluster(create_cluster)
    east, _, west = cluster.nodes
    subject = FeatureDatabase(east)
    counts = count_outcomes(
        compare_steps(
            subject,
            feature_reference,
            west,
            seed,
            choose_feature_case(seed),
            generate_rerun_step if seed % 4 == 0 else generate_lagging_step,
        )
        for seed in list_seeds(0, len(FEATURES))
    )
    assert counts["rerun"] + counts["retried"] > 0, counts
    cluster.verify_data()


def test_interleaved_transactions_equal_a_serial_order_with_features(cluster, feature_reference):
    subject = FeatureDatabase(cluster.nodes[0])
    counts = count_outcomes(
        compare_interleaving(
            subject, feature_reference, cluster.nodes, seed, choose_feature_case(seed)
        )
        for seed in list_seeds(0, 4 * len(FEATURES))
    )
    assert counts["one aborted"] > 0 and counts["none aborted"] > 0, counts
