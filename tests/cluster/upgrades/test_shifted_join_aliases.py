"""Views whose join aliases release 0.2.0 left shifted when it dropped a column."""

import pytest
from outcomes import try_execute
from release_upgrades import (
    start_release,
    upgrade_with_full_stop,
    wait_for_log_message,
    wait_until_converted,
)
from sql_workloads import dump_and_restore, fetch_rows

CARD_TABLES = """CREATE SCHEMA depot; SET search_path = depot;
    CREATE TABLE depots AS SELECT 1 id, 2 unused; CREATE TABLE cards AS SELECT 1 id, 6 pin"""
AMBIGUOUS_VIEW = """CREATE VIEW pins AS
    SELECT c FROM (depots JOIN cards ON depots.id = cards.id AND pin IS NOT NULL) j(a, b, c)"""
DROP_COLUMN = "ALTER TABLE depots DROP unused"
# The alias list is longer than the join, and may have meant cards.id or cards.pin.
DAMAGED_VIEW_HISTORY = (
    """CREATE SCHEMA depot; SET search_path = depot;
    CREATE TABLE depots AS SELECT 0 unused, 1 id, 2 spare;
    CREATE TABLE cards AS SELECT 1 id, 6 pin""",
    """CREATE VIEW pins AS
    SELECT d FROM (depots JOIN cards ON depots.id = cards.id AND pin > 0) j(a, b, c, d)""",
    DROP_COLUMN,
    "ALTER TABLE depots DROP spare",
)


def test_long_alias_list_is_repaired(start_cluster):
    columns = ", ".join(f"{index} c{index}" for index in range(30))
    aliases = ", ".join(f"a{index}" for index in range(25))
    cluster = start_release(start_cluster, 2, node_count=1)
    cluster.execute_setup(
        f"CREATE TABLE cards AS SELECT {columns}; CREATE TABLE depots AS SELECT 1 id",
        f"CREATE VIEW holders AS SELECT a24 FROM (cards CROSS JOIN depots) j({aliases})",
        *(f"ALTER TABLE cards DROP c{index}" for index in range(4)),
    )
    upgrade_with_full_stop(cluster)
    assert cluster.try_execute(0, "TABLE holders").rows == [(24,)]
    wait_until_converted(cluster)
    assert cluster.try_execute(0, "TABLE holders").rows == [(24,)]


@pytest.mark.parametrize(
    ("pin", "condition"),
    [
        pytest.param(
            "6",
            "depots.id = cards.id AND pin IS NOT NULL",
            marks=pytest.mark.known_bug(
                "release 0.2.0 stored it like a view created after the drop"
            ),
        ),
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


@pytest.mark.parametrize(
    ("release", "history"),
    [
        (2, (AMBIGUOUS_VIEW, DROP_COLUMN)),
        (2, (DROP_COLUMN, AMBIGUOUS_VIEW)),
        (3, (DROP_COLUMN, AMBIGUOUS_VIEW)),
    ],
    ids=["shifted", "created_after_drop", "created_by_release_3"],
)
def test_view_with_two_meanings_keeps_its_rows(start_cluster, release, history):
    """Both histories leave the same text and dependencies."""
    cluster = start_release(start_cluster, release, node_count=1)
    expected_rows = fetch_rows(cluster.execute_setup(CARD_TABLES, *history), "TABLE pins")
    upgrade_with_full_stop(cluster)
    wait_until_converted(cluster)
    assert cluster.try_execute(0, "TABLE depot.pins").rows == expected_rows
    if release == 2:
        wait_for_log_message(cluster, 0, 'with its source: view="pins"')


def test_damaged_view_with_two_repairs_is_refused_until_it_is_replaced(start_cluster):
    cluster = start_release(start_cluster, 2, node_count=1)
    cluster.execute_setup(*DAMAGED_VIEW_HISTORY)
    upgrade_with_full_stop(cluster)
    wait_until_converted(cluster)
    connection = cluster.execute_setup("SET search_path = depot")

    outcome = try_execute(connection, "TABLE pins")

    assert outcome.sqlstate == "42P17"
    assert 'view "pins"' in outcome.message
    assert try_execute(connection, "DROP TABLE cards").sqlstate == "2BP01"
    connection.execute("CREATE OR REPLACE VIEW pins AS SELECT pin AS d FROM cards")
    assert fetch_rows(connection, "TABLE pins") == [(6,)]


def test_dump_of_refused_view_restores_everything_else(start_cluster, tmp_path):
    cluster = start_release(start_cluster, 2, node_count=1)
    cluster.execute_setup(*DAMAGED_VIEW_HISTORY)
    upgrade_with_full_stop(cluster)

    restore = dump_and_restore(cluster, tmp_path / "dump")

    assert restore.returncode != 0
    assert "correct this invalid view" in restore.stderr
    assert cluster.try_execute(0, "TABLE depot.pins").sqlstate == "42P01"
    assert cluster.try_execute(0, "TABLE depot.depots").rows == [(1,)]
