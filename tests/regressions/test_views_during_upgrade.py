"""Views and defaults have the same results on upgraded nodes and those of the previous release."""

import pytest
from node_operations import restart_until_synced
from outcomes import SUCCESS, try_execute
from second_release import start_second_release
from sql_workloads import PARCEL_TABLES, read_linearizable

DEPOT_NAME = "(SELECT name FROM depots d WHERE d.depot_id = p.depot_id)"


@pytest.mark.parametrize("group_key", [DEPOT_NAME, "1"], ids=["repeated_subquery", "control"])
def test_accepted_view_is_readable_on_second_release(start_cluster, group_key):
    cluster = start_second_release(start_cluster)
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
    cluster = start_second_release(start_cluster)
    cluster.execute_setup(
        SCANS_TABLE,
        "CREATE TABLE visits (at timestamp DEFAULT"
        " (nullif(timestamp '2020-01-01', now()) AT TIME ZONE 'Asia/Tokyo'))",
        *(f"CREATE VIEW v{index} AS SELECT {query}" for index, query in enumerate(EARLIER_VIEWS)),
    )
    restart_until_synced(cluster, 0)

    statements = [f"TABLE v{index}" for index in range(len(EARLIER_VIEWS))]
    for statement in [*statements, "INSERT INTO visits DEFAULT VALUES RETURNING at"]:
        actual, expected = (cluster.try_execute(node, statement) for node in (0, 1))
        assert (actual.sqlstate, expected.sqlstate) == (SUCCESS, SUCCESS), (statement, actual)
        assert sorted(actual.rows, key=str) == sorted(expected.rows, key=str), statement


def test_view_with_keys_that_differ_by_cast_is_refused_during_upgrade(start_cluster):
    cluster = start_second_release(start_cluster)
    restart_until_synced(cluster, 0)
    connection = cluster.execute_setup(SCANS_TABLE)
    view = "CREATE VIEW totals AS SELECT count(*) FROM scans GROUP BY id, ROLLUP ({}::bigint)"
    assert try_execute(connection, view.format("id")).sqlstate == "55000"
    assert try_execute(connection, view.format("n")).sqlstate == SUCCESS


@pytest.mark.known_bug("grouping sets no longer take a cast for its operand in these clauses")
@pytest.mark.parametrize(
    "query",
    [
        "DISTINCT code FROM labels GROUP BY ROLLUP (code) ORDER BY code::varchar",
        "count(*) FROM labels GROUP BY ROLLUP (note::varchar::text, note)",
    ],
    ids=["distinct_order", "round_trip_key"],
)
def test_view_of_second_release_with_redundant_cast_stays_readable(start_cluster, query):
    cluster = start_second_release(start_cluster, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE labels (code varchar(9), note text)",
        f"CREATE VIEW codes AS SELECT {query}",
    )
    restart_until_synced(cluster, 0)
    outcome = cluster.try_execute(0, "TABLE codes")
    assert outcome.sqlstate == SUCCESS, outcome
