"""A view of a random query keeps its rows: as a tree, as printed text and in an upgrade."""

import pytest
from definition_samples import fetch_sorted_rows
from outcomes import fetch_value
from query_generator import QueryGenerator
from release_upgrades import (
    LAST_TEXT_RELEASE,
    PREVIOUS_RELEASE,
    start_release,
    upgrade_nodes,
    upgrade_with_full_stop,
)
from sql_workloads import SET_LINEARIZABLE

VIEWS_PER_SEED = 60
# Afterwards, each former name denotes another column or table.
RENAMES = """
    ALTER TABLE t0 RENAME a TO d; ALTER TABLE t0 RENAME b TO a; ALTER TABLE t0 RENAME d TO b;
    ALTER TABLE t1 RENAME c TO d; ALTER TABLE t1 ADD c int DEFAULT 3; ALTER TABLE t2 ADD d int;
    ALTER TABLE t2 RENAME TO t4; ALTER TABLE t3 RENAME TO t2; ALTER TABLE t4 RENAME TO t3"""


def create_random_views(connection, generator, prefix):
    """Returns the query and its rows by the name of their view."""
    views = {}
    for index in range(VIEWS_PER_SEED):
        query, _ = generator.generate_query()
        connection.execute(f"CREATE VIEW {prefix}{index} (x, y, z) AS {query}")
        views[f"{prefix}{index}"] = (query, fetch_sorted_rows(connection, query))
    return views


def check_views(connection, views):
    for name, (query, expected_rows) in views.items():
        assert fetch_sorted_rows(connection, f"TABLE {name}") == expected_rows, query


@pytest.mark.parametrize("seed", range(3))
def test_printed_text_has_the_rows_of_the_query(start_cluster, seed):
    generator = QueryGenerator(seed)
    connection = start_cluster(node_count=1).execute_setup(*generator.generate_schema())
    views = create_random_views(connection, generator, "v")
    connection.execute(RENAMES)
    check_views(connection, views)
    for name, (query, expected_rows) in views.items():
        for is_pretty in (False, True):
            text = fetch_value(connection, f"SELECT pg_get_viewdef('{name}', {is_pretty})")
            assert fetch_sorted_rows(connection, text) == expected_rows, (query, text)


def test_views_keep_their_rows_in_a_rolling_upgrade(start_cluster):
    generator = QueryGenerator(100)
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    cluster.execute_setup(";".join(generator.generate_schema()))
    upgrade_nodes(cluster, [0])
    new, old = (cluster.open_connection(node).execute(SET_LINEARIZABLE) for node in (0, 1))
    views = create_random_views(new, generator, "new") | create_random_views(old, generator, "old")
    new.execute(RENAMES)
    check_views(new, views)
    check_views(old, views)
    upgrade_nodes(cluster, [1, 2])
    check_views(new, views)


def test_views_keep_their_rows_when_their_text_is_converted(start_cluster):
    generator = QueryGenerator(100)
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE, node_count=1)
    connection = cluster.execute_setup(";".join(generator.generate_schema()))
    views = create_random_views(connection, generator, "v")
    upgrade_with_full_stop(cluster)
    check_views(cluster.execute_setup(RENAMES), views)
