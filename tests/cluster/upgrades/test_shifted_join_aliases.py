"""Views whose join aliases release 0.2.0 left shifted when it dropped a column."""

import pytest
from outcomes import SUCCESS, try_execute
from release_upgrades import start_release, upgrade_with_full_stop
from sql_workloads import dump_and_restore, fetch_rows


def start_with_wide_view(start_cluster, alias_count, drop_count):
    """Returns an upgraded cluster, in which depot.holders should return `alias_count` - 1."""
    columns = ", ".join(f"{index} c{index}" for index in range(alias_count + 5))
    aliases = [f"a{index}" for index in range(alias_count)]
    cluster = start_release(start_cluster, 2, node_count=1)
    cluster.execute_setup(
        "CREATE SCHEMA depot; SET search_path = depot",
        f"CREATE TABLE cards AS SELECT {columns}; CREATE TABLE depots AS SELECT 1 id",
        f"CREATE VIEW holders AS SELECT {aliases[-1]}"
        f" FROM (cards CROSS JOIN depots) j({', '.join(aliases)})",
        *(f"ALTER TABLE cards DROP c{index}" for index in range(drop_count)),
    )
    upgrade_with_full_stop(cluster)
    return cluster


@pytest.mark.known_bug("each read of the view searches for the repair again", cases=["shifted"])
@pytest.mark.parametrize("drop_count", [3, 0], ids=["shifted", "control"])
def test_repair_is_not_repeated(start_cluster, drop_count):
    connection = start_with_wide_view(start_cluster, 18, drop_count).open_connection()
    assert fetch_rows(connection, "TABLE depot.holders") == [(17,)]
    # Distinct texts bypass the plan cache.
    outcomes = [try_execute(connection, f"SELECT *, {n} FROM depot.holders") for n in range(5)]
    assert all(outcome.sqlstate == SUCCESS for outcome in outcomes), outcomes
    assert min(outcome.duration_s for outcome in outcomes) < 0.15, outcomes


@pytest.mark.known_bug(
    "a view that was created after the drop has the same text and dependencies", cases=["same_type"]
)
@pytest.mark.parametrize(
    ("pin", "condition"),
    [
        ("6", "depots.id = cards.id AND pin IS NOT NULL"),
        ("'x'::text", "depots.id = cards.id AND pin IS NOT NULL"),
        ("6", "true"),
    ],
    ids=["same_type", "other_type", "control"],
)
def test_alias_that_shifts_between_read_columns_is_repaired_or_refused(
    start_cluster, pin, condition
):
    cluster = start_release(start_cluster, 2, node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE depots AS SELECT 1 id, 2 unused",
        f"CREATE TABLE cards AS SELECT 1 id, {pin} pin",
        f"CREATE VIEW card_ids AS SELECT c FROM (depots JOIN cards ON {condition}) j(a, b, c)",
    )
    assert fetch_rows(connection, "TABLE card_ids") == [(1,)]
    connection.execute("ALTER TABLE depots DROP unused")
    upgrade_with_full_stop(cluster)
    outcome = cluster.try_execute(0, "TABLE card_ids")
    assert outcome.sqlstate == "42P17" or outcome.rows == [(1,)], outcome


def test_view_created_after_drop_keeps_its_columns(start_cluster):
    """Refusing the view of the case same_type would refuse this one too."""
    cluster = start_release(start_cluster, 2, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE depots AS SELECT 1 id, 2 unused; CREATE TABLE cards AS SELECT 1 id, 6 pin",
        "ALTER TABLE depots DROP unused",
        "CREATE VIEW pins AS SELECT c"
        " FROM (depots JOIN cards ON depots.id = cards.id AND pin IS NOT NULL) j(a, b, c)",
    )
    upgrade_with_full_stop(cluster)
    assert cluster.try_execute(0, "TABLE pins").rows == [(6,)]


def test_dump_of_refused_view_restores_everything_else(start_cluster, tmp_path):
    cluster = start_with_wide_view(start_cluster, 25, drop_count=4)
    assert cluster.try_execute(0, "TABLE depot.holders").sqlstate == "42P17"

    restore = dump_and_restore(cluster, tmp_path / "dump")

    assert restore.returncode != 0
    assert "remove the join aliases of dropped columns" in restore.stderr
    assert cluster.try_execute(0, "TABLE depot.holders").sqlstate == "42P01"
    assert cluster.try_execute(0, "TABLE depot.depots").rows == [(1,)]
