"""A stored definition returns the same rows after an upgrade, whatever names the upgrade adds."""

import pytest
from release_upgrades import (
    PREVIOUS_RELEASE,
    start_release,
    upgrade_with_full_stop,
    wait_until_converted,
)
from sql_workloads import fetch_rows


def assert_upgrade_keeps_rows(cluster, setup, query):
    expected_rows = fetch_rows(cluster.execute_setup(setup), query)
    upgrade_with_full_stop(cluster)
    wait_until_converted(cluster)
    assert fetch_rows(cluster.open_connection(), query) == expected_rows


@pytest.mark.known_bug("an untyped literal resolves to an overload that release 0.4.0 added")
@pytest.mark.parametrize(
    "function_call", ["get_bit('1100', day)", "trunc('1.5') + day"], ids=["get_bit", "trunc"]
)
def test_generated_column_with_untyped_literal_keeps_its_values(start_cluster, function_call):
    assert_upgrade_keeps_rows(
        start_release(start_cluster, PREVIOUS_RELEASE, node_count=1),
        f"CREATE TABLE t (day int, flag int GENERATED ALWAYS AS ({function_call}) STORED)",
        "INSERT INTO t SELECT generate_series(0, 3) RETURNING flag",
    )


@pytest.mark.known_bug("the built-in type citext hides a user's type of that name")
def test_user_type_named_like_later_builtin_keeps_its_meaning(start_cluster):
    assert_upgrade_keeps_rows(
        start_release(start_cluster, PREVIOUS_RELEASE, node_count=1),
        """CREATE TYPE citext AS ENUM ('low', 'medium', 'high');
        CREATE TABLE labels (label text);
        INSERT INTO labels VALUES ('high'), ('medium');
        CREATE VIEW highest AS SELECT max(label::citext)::text FROM labels""",
        "TABLE highest",
    )


@pytest.mark.known_bug("release 0.1.0 stored a regtype constant without its schema")
def test_regtype_constant_of_first_release_keeps_its_meaning(start_cluster):
    assert_upgrade_keeps_rows(
        start_release(start_cluster, 1, node_count=1),
        """CREATE TYPE status AS ENUM ('new');
        CREATE VIEW labels AS SELECT enumlabel FROM pg_enum WHERE enumtypid = 'status'::regtype""",
        "TABLE labels",
    )
