"""Views and defaults have the same results on upgraded nodes and those of the previous release."""

import pytest
from node_operations import restart_until_synced
from outcomes import SUCCESS, try_execute
from release_upgrades import PREVIOUS_RELEASE, start_release, upgrade_with_full_stop
from sql_workloads import PARCEL_TABLES, dump_and_restore, fetch_rows, read_linearizable

DEPOT_NAME = "(SELECT name FROM depots d WHERE d.depot_id = p.depot_id)"


@pytest.mark.parametrize("group_key", [DEPOT_NAME, "1"], ids=["repeated_subquery", "control"])
def test_accepted_view_is_readable_on_previous_release(start_cluster, group_key):
    cluster = start_release(start_cluster, PREVIOUS_RELEASE)
    restart_until_synced(cluster, 0)
    connection = cluster.execute_setup(*PARCEL_TABLES)

    view = f"CREATE VIEW depot_names AS SELECT {DEPOT_NAME} FROM parcels p GROUP BY {group_key}"
    outcome = try_execute(connection, view)

    if outcome.sqlstate != "55000":
        assert outcome.sqlstate == SUCCESS, outcome
        assert sorted(read_linearizable(cluster, 1, "TABLE depot_names")) == [
            ("north",),
            ("south",),
        ]


SCANS_TABLE = """CREATE TABLE scans (id int PRIMARY KEY, day date, at timestamp, n int);
                 INSERT INTO scans VALUES (1, '2020-01-01', '2020-01-02 10:00', 2),
                                          (2, '2020-01-05', '2020-01-03 10:00', 2)"""
EARLIER_VIEWS = [
    "nullif(day, at) - day FROM scans",
    "nullif(at, now()) AT TIME ZONE 'Asia/Tokyo' FROM scans",
    "extract(hour FROM nullif(day, at)) FROM scans",
    "day < at FROM scans GROUP BY ROLLUP (day::timestamp, at)",
    "day::text FROM scans GROUP BY id::bigint, ROLLUP (at)",
    *(
        "(SELECT max(day) FROM scans o WHERE o.id = s.n::bigint), count(*), grouping(s.n::bigint)"
        f" FROM scans s GROUP BY {keys}"
        for keys in ("ROLLUP (n::bigint)", "CUBE (n::bigint, at)", "GROUPING SETS ((n::bigint))")
    ),
]


def test_definitions_of_second_release_keep_their_results(start_cluster):
    cluster = start_release(start_cluster, 2)
    cluster.execute_setup(
        SCANS_TABLE,
        "CREATE TABLE visits (at timestamp DEFAULT"
        " (nullif(timestamp '2020-01-01', now()) AT TIME ZONE 'Asia/Tokyo'))",
        *(f"CREATE VIEW v{index} AS SELECT {query}" for index, query in enumerate(EARLIER_VIEWS)),
    )
    statements = [f"TABLE v{index}" for index in range(len(EARLIER_VIEWS))]
    statements.append("INSERT INTO visits DEFAULT VALUES RETURNING at")
    expected_outcomes = {statement: cluster.try_execute(0, statement) for statement in statements}

    upgrade_with_full_stop(cluster)

    for statement, expected in expected_outcomes.items():
        actual = cluster.try_execute(0, statement)
        assert (actual.sqlstate, expected.sqlstate) == (SUCCESS, SUCCESS), (statement, actual)
        assert sorted(actual.rows, key=str) == sorted(expected.rows, key=str), statement


@pytest.mark.parametrize(
    "query",
    [
        "DISTINCT code FROM labels GROUP BY ROLLUP (code) ORDER BY code::varchar",
        "count(*) FROM labels GROUP BY ROLLUP (note::varchar::text, note)",
        "DISTINCT ON (code::varchar) code FROM labels GROUP BY CUBE (code) ORDER BY code",
        "DISTINCT ON (code, code::varchar) code FROM labels GROUP BY CUBE (code) ORDER BY 1, 1 + 1",
        "count(*) FROM (SELECT n AS x, n::bigint AS x FROM labels GROUP BY ROLLUP (x)) s",
        "nullif(n, 1::bigint) FROM labels GROUP BY ROLLUP (nullif(n::bigint, 1::bigint))",
        "CASE n WHEN 1::bigint THEN 1 END FROM labels"
        " GROUP BY ROLLUP (CASE n::bigint WHEN 1::bigint THEN 1 END)",
        "array_agg(DISTINCT day < now() ORDER BY day::timestamptz < now()) FROM labels"
        " GROUP BY ROLLUP (n)",
    ],
    ids=[
        "distinct_order",
        "round_trip_key",
        "distinct_on_order",
        "distinct_on_two_keys",
        "output_name",
        "nullif",
        "simple_case",
        "aggregate_order",
    ],
)
def test_view_of_second_release_with_redundant_cast_stays_readable(start_cluster, query, tmp_path):
    cluster = start_release(start_cluster, 2, node_count=1)
    connection = cluster.execute_setup(
        "CREATE SCHEMA depot; SET search_path = depot",
        "CREATE TABLE labels (code varchar(9), note text, n int, day date)",
        "INSERT INTO labels VALUES ('a', 'x', 1, '2020-01-01'), ('b', 'x', 2, '2020-01-02')",
        f"CREATE VIEW codes AS SELECT {query}",
    )
    statement = "TABLE depot.codes ORDER BY 1"
    expected_rows = fetch_rows(connection, statement)

    upgrade_with_full_stop(cluster)

    outcome = cluster.try_execute(0, statement)
    assert (outcome.sqlstate, outcome.rows) == (SUCCESS, expected_rows), outcome
    restore = dump_and_restore(cluster, tmp_path / "dump")
    assert restore.returncode == 0, restore.stderr
    assert cluster.try_execute(0, statement).rows == expected_rows


def test_stored_view_tells_round_trip_cast_from_its_operand(start_cluster):
    """The expected rows are PostgreSQL's. The second release took both keys for one."""
    cluster = start_release(start_cluster, 2, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE labels AS SELECT 'x'::text AS note",
        "CREATE VIEW notes AS SELECT note, grouping(note) FROM labels"
        " GROUP BY ROLLUP (note::varchar::text, note)",
    )
    upgrade_with_full_stop(cluster)
    assert cluster.try_execute(0, "TABLE notes ORDER BY 2").rows == [("x", 0), (None, 1), (None, 1)]
