"""A sequencer replays for another release only the statements that mean the same in both."""

import datetime
import ipaddress

import pytest
from cluster import Cluster
from mixed_releases import start_sequencer_and_learner
from outcomes import SUCCESS, try_execute

SCHEMA = """
    CREATE TYPE stage AS ENUM ('open', 'closed');
    CREATE TABLE depots (
        id int PRIMARY KEY, total bigint CHECK (total >= 0), address text, day date, label name,
        stage stage, changed_at timestamptz, doubled bigint GENERATED ALWAYS AS (2 * total) STORED
    );
    CREATE VIEW all_depots AS TABLE depots"""
INCREMENT = "UPDATE depots SET total = total + 1"
PORTABLE_STATEMENTS = [
    (INCREMENT, None),
    ("UPDATE depots SET total = total + %s, changed_at = now() WHERE id = %s", [1, 1]),
    (f"{INCREMENT}, stage = 'closed' WHERE total < 100 AND id = ANY (%s) RETURNING day", [[1, 2]]),
    (
        "INSERT INTO depots AS d VALUES (1, 1) ON CONFLICT (id)"
        " DO UPDATE SET total = coalesce(d.total, 0) + excluded.total",
        None,
    ),
    (f"WITH changed AS ({INCREMENT} RETURNING id) SELECT count(*) FROM changed", None),
]
OTHER_STATEMENTS = [
    (f"{INCREMENT}, address = %s", [ipaddress.ip_address("10.1.2.3")]),
    (f"{INCREMENT} RETURNING NULLIF(day, timestamp '2021-01-01')", None),
    (f"{INCREMENT} RETURNING label", None),
    (f"{INCREMENT}, address = to_char(day, 'Day')", None),
    (f"{INCREMENT} WHERE EXISTS (SELECT FROM generate_series(1, 2))", None),
    ("UPDATE all_depots SET total = total + 1", None),
    (f"WITH changed AS ({INCREMENT}, address = md5('a') RETURNING id) TABLE changed", None),
    (
        "INSERT INTO depots AS d VALUES (1, 1) ON CONFLICT (id)"
        " DO UPDATE SET total = d.total + sign(1)",
        None,
    ),
]


@pytest.fixture(scope="module", params=[False, True], ids=["old_sequencer", "new_sequencer"])
def nodes(request, tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), node_count=2) as cluster:
        sequencer, learner = start_sequencer_and_learner(cluster, request.param)
        sequencer.execute_sql(SCHEMA)
        yield sequencer, learner
        cluster.verify_data()


def run_losing_block(origin, statement, parameters=None, setup="SELECT"):
    """Adds 10 between `statement` and its COMMIT. Returns the SQLSTATE and the depot's total."""
    origin.execute_sql("DELETE FROM depots; INSERT INTO depots VALUES (1, 0, NULL, '2020-01-01')")
    with origin.open_connection() as connection:
        connection.execute(f"SET quorate.replay_transactions = on; {setup}")
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        connection.execute(statement, parameters)
        origin.execute_sql("UPDATE depots SET total = total + 10")
        sqlstate = try_execute(connection, "COMMIT").sqlstate
    [(total,)] = origin.execute_sql("SELECT total FROM depots WHERE doubled = 2 * total")
    return sqlstate, total


@pytest.mark.parametrize(("statement", "parameters"), PORTABLE_STATEMENTS)
def test_portable_statement_is_replayed_for_either_release(nodes, statement, parameters):
    for origin in nodes:
        assert run_losing_block(origin, statement, parameters) == (SUCCESS, 11)


@pytest.mark.parametrize(("statement", "parameters"), OTHER_STATEMENTS)
def test_other_statement_is_replayed_only_for_the_same_release(nodes, statement, parameters):
    sequencer, learner = nodes
    assert run_losing_block(sequencer, statement, parameters) == (SUCCESS, 11)
    assert run_losing_block(learner, statement, parameters) == ("40001", 10)


def test_earlier_release_does_not_replay_under_a_setting_that_it_lacks(create_cluster):
    cluster = create_cluster(node_count=2)
    sequencer, learner = start_sequencer_and_learner(cluster, is_sequencer_upgraded=False)
    sequencer.execute_sql(SCHEMA)
    statement = f"{INCREMENT}, day = '01/02/2020'"

    assert run_losing_block(learner, statement) == (SUCCESS, 11)
    assert learner.execute_sql("SELECT day FROM depots") == [(datetime.date(2020, 1, 2),)]
    assert run_losing_block(learner, statement, setup="SET DateStyle = DMY") == ("40001", 10)
