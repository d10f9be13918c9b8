"""The origin replays the changed rows of a statement that scans a range, or that is staged."""

import random

import pytest
from batch_database import INCREMENT, ROW_COUNT, SOURCE, BatchDatabase
from outcomes import SUCCESS, fetch_value, try_execute
from sql_workloads import SET_LINEARIZABLE

# ROW_COUNT rows are too large for a replay of the whole statement, and with the second are staged.
NOTES = {"direct": "repeat('n', 100)", "staged": "repeat('n', 800)"}
RANGES = {
    "primary_key": f"id <= {ROW_COUNT}",
    "secondary_index": f"code BETWEEN 1 AND {ROW_COUNT}",
    "whole_table": f"id + 0 <= {ROW_COUNT}",
}
TOTALS = "SELECT count(note), sum(total), max(total) FROM parcels"


@pytest.fixture
def database(shared_cluster):
    with BatchDatabase(shared_cluster) as database:
        yield database


@pytest.fixture(params=NOTES)
def update(request):
    return f"UPDATE parcels SET total = total + 1, note = {NOTES[request.param]}"


@pytest.mark.parametrize("condition", RANGES.values(), ids=RANGES)
def test_only_changed_row_of_range_runs_again(database, update, condition):
    outcome, *counts = database.run_beside_change(f"{update} WHERE {condition}")
    assert (outcome.message, counts) == (f"UPDATE {ROW_COUNT}", [1, 0])
    assert database.fetch_rows(TOTALS) == [(ROW_COUNT, ROW_COUNT + 10, 11)]


@pytest.mark.parametrize("level", ["serializable", "repeatable read", "read committed"])
@pytest.mark.parametrize("condition", RANGES.values(), ids=RANGES)
def test_rows_enter_and_leave_range(database, update, condition, level):
    database.client.execute(f"SET default_transaction_isolation = '{level}'")
    database.other.execute(
        "UPDATE parcels SET total = -1 WHERE id = 8; DELETE FROM parcels WHERE id = 9"
    )
    outcome, _, restart_count = database.run_beside_change(
        f"{update}, code = -code WHERE {condition} AND total >= 0",
        """UPDATE parcels SET total = -5 WHERE id = 7; UPDATE parcels SET total = 20 WHERE id = 8;
           INSERT INTO parcels VALUES (9, 30, 9); DELETE FROM parcels WHERE id IN (10, 11)""",
    )
    assert (outcome.message, restart_count) == (f"UPDATE {ROW_COUNT - 3}", 0)
    expected = [(6, 1, -6), (7, -5, 7), (8, 21, -8), (9, 31, -9), (12, 1, -12)]
    query = "SELECT id, total, code FROM parcels WHERE {} ORDER BY id"
    assert database.fetch_rows(query.format("id BETWEEN 6 AND 12")) == expected
    assert database.fetch_rows(query.format("code BETWEEN -12 AND -6 OR code = 7")) == expected
    database.cluster.verify_data()


def test_amended_commit_that_is_read_from_its_fragments_has_final_rows(database):
    """Above 8 MiB, the storage does not copy the rows when it applies the commit."""
    outcome, _, restart_count = database.run_beside_change(
        "UPDATE parcels SET total = total + 1, note = repeat('n', 900) WHERE total >= 0",
        """UPDATE parcels SET total = CASE id % 3 WHEN 1 THEN -5 ELSE 10 END WHERE id <= 1800;
           DELETE FROM parcels WHERE id = 8""",
    )
    assert (outcome.message, restart_count) == (f"UPDATE {4 * ROW_COUNT - 601}", 0)
    expected = [(6, 11), (7, -5), (9, 11)]
    query = "SELECT id, total FROM parcels WHERE {} ORDER BY id {}"
    assert database.fetch_rows(query.format("id IN (6, 7, 8, 9)", "")) == expected
    assert database.fetch_rows(query.format("id BETWEEN 6 AND 9", "DESC")) == expected[::-1]
    total = 1199 * 11 - 600 * 5 + 4 * ROW_COUNT - 1800
    assert database.fetch_rows(TOTALS) == [(4 * ROW_COUNT - 601, total, 11)]
    database.cluster.verify_data()


def test_few_rows_found_by_table_scan_run_once(database):
    outcome, *counts = database.run_beside_change(
        "DELETE FROM parcels WHERE id % 5000 = 7 OR total = 5 RETURNING id, total",
        "UPDATE parcels SET total = id - 3 WHERE id IN (7, 8, 9)",
    )
    assert (sorted(outcome.rows), counts) == ([(7, 4), (8, 5), (5007, 0), (10007, 0)], [3, 0])


@pytest.mark.parametrize(
    "statement",
    [f"UPDATE parcels SET total = total + 1 WHERE id <= {ROW_COUNT}", INCREMENT],
    ids=["range", "keys"],
)
def test_recently_written_row_does_not_replay_whole_batch(database, statement):
    """A conflict after many entries lets the node predict conflicts of recently written rows."""
    with BatchDatabase(database.cluster) as unrelated:
        for index in range(100):
            unrelated.other.execute(f"INSERT INTO history VALUES ({index}, 0)")
        unrelated.run_beside_change("UPDATE parcels SET total = total + 1 WHERE id = 7")
    database.other.execute("UPDATE parcels SET total = 0 WHERE id <= 50")
    outcome, *counts = database.run_beside_change(statement)
    assert (outcome.message, counts) == (f"UPDATE {ROW_COUNT}", [1, 0])


def test_upload_with_large_parameters_runs_once(database):
    ids = list(range(1, 4 * ROW_COUNT + 1))
    outcome, *counts = database.run_beside_change(
        """WITH inserted AS (
              INSERT INTO history SELECT * FROM unnest(%s::int[], %s::int[]) RETURNING *)
            UPDATE parcels SET total = parcels.total + inserted.total, note = repeat('n', 200)
            FROM inserted WHERE parcels.id = inserted.id""",
        parameters=[ids, [1] * len(ids)],
    )
    assert (outcome.message, counts) == (f"UPDATE {len(ids)}", [1, 0])
    assert database.fetch_rows(TOTALS) == [(len(ids), len(ids) + 10, 11)]


def test_changed_joined_row_runs_its_row_again(database, update):
    outcome, *counts = database.run_beside_change(
        f"""{update.replace("+ 1", "+ rate")} FROM {SOURCE}, rates
            WHERE parcels.id = batch.id AND rates.id = batch.id""",
        "UPDATE rates SET rate = 100 WHERE id = 8",
    )
    assert (outcome.sqlstate, counts[1]) == (SUCCESS, 0)
    assert database.fetch_rows(TOTALS) == [(ROW_COUNT, ROW_COUNT + 99, 100)]


def test_row_that_begins_to_share_key_runs_with_its_other_writers(database, update):
    body = "UPDATE rates SET rate = rate + NEW.total WHERE id = 1"
    database.create_trigger(
        "AFTER UPDATE ON parcels", f"IF NEW.id IN (20, 30) OR NEW.total > 1 THEN {body}; END IF"
    )
    outcome, _, restart_count = database.run_beside_change(f"{update} WHERE id <= {ROW_COUNT}")
    assert (outcome.sqlstate, restart_count) == (SUCCESS, 0)
    assert database.fetch_rows("SELECT rate FROM rates WHERE id = 1") == [(14,)]


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("INSERT INTO history SELECT id, total FROM parcels WHERE id = 7", 11),
        ("INSERT INTO history SELECT 7, max(total) FROM parcels WHERE id < 9", 11),
    ],
    ids=["key", "range"],
)
def test_row_that_later_statement_has_read_runs_whole_transaction_again(
    database, update, statement, expected
):
    outcome, _, restart_count = database.run_beside_change(
        f"{update} WHERE id <= {ROW_COUNT}; {statement}"
    )
    assert database.fetch_rows("TABLE history") == [(7, expected)]
    assert (outcome.sqlstate, restart_count) == (SUCCESS, 1)


def test_row_that_round_leaves_unchanged_waits_for_its_holder(database):
    skip = "IF NEW.id = 8 THEN IF (SELECT rate FROM rates WHERE id = 8) > 1 THEN RETURN NULL"
    database.create_trigger("BEFORE UPDATE ON parcels", f"{skip}; END IF; END IF")
    database.client.execute("SET lock_timeout = '2s'")
    with database.cluster.nodes[0].open_connection(dbname=database.name) as holder:
        holder.execute("BEGIN; SELECT FROM parcels WHERE id = 8 FOR UPDATE")
        outcome, *_ = database.run_beside_change(
            f"UPDATE parcels SET note = {NOTES['direct']} WHERE id <= {ROW_COUNT}",
            "UPDATE rates SET rate = 2 WHERE id = 8",
        )
    assert outcome.sqlstate == "55P03"


def test_error_of_replayed_row_is_reported(database, update):
    statement = f"{update}, code = 100000 + id + 0 / (total - 10) WHERE id <= {ROW_COUNT}"
    assert database.run_beside_change(statement)[0].sqlstate == "22012"
    assert database.fetch_rows(TOTALS) == [(0, 10, 10)]


def test_rows_of_concurrent_staged_commit_run_again(database, update):
    outcome, *counts = database.run_beside_change(
        f"{update} WHERE id <= {ROW_COUNT}",
        f"UPDATE parcels SET total = 10, note = repeat('o', 800) WHERE id < {2 * ROW_COUNT}",
    )
    assert (outcome.sqlstate, counts) == (SUCCESS, [ROW_COUNT, 0])
    assert database.fetch_rows(TOTALS) == [(2 * ROW_COUNT - 1, 21 * ROW_COUNT - 10, 11)]


def test_batch_beyond_its_memory_commits_without_rounds(start_cluster):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    connection = cluster.execute_setup(
        "CREATE TABLE wide (id text PRIMARY KEY, total int);"
        "INSERT INTO wide SELECT lpad(i::text, 900, 'k'), 0 FROM generate_series(1, 20000) i"
    )
    connection.execute("SET quorate.force_retry = rounds")
    replayed_counts = []
    for condition in ["true", "id LIKE '%k9___'"]:
        connection.execute(f"UPDATE wide SET total = total + 1 WHERE {condition}")
        replayed_counts.append(cluster.get_metric(0, "quorate_replayed_rows_total"))
    assert replayed_counts[0] == 0 < replayed_counts[1]
    assert fetch_value(connection, "SELECT sum(total) FROM wide") == 21000


@pytest.mark.resource_intensive
def test_update_of_busy_table_runs_once(start_cluster):
    cluster = start_cluster()
    writer = cluster.execute_setup(
        """CREATE TABLE parcels (id int PRIMARY KEY, total int, note text); CREATE SEQUENCE runs;
           INSERT INTO parcels SELECT i, 0, repeat('n', 200) FROM generate_series(1, 60000) i"""
    )

    def update_parcel(connection):
        key = random.randint(1, 60000)
        return try_execute(connection, f"UPDATE parcels SET total = total + 1 WHERE id = {key}")

    with cluster.run_loops(update_parcel, [0, 1, 2] * 3, interval_s=0.001) as outcomes:
        writer.execute("SELECT nextval('runs'); UPDATE parcels SET total = total + 1000")
    assert {outcome.sqlstate for outcome in outcomes} == {SUCCESS}
    assert fetch_value(writer, "SELECT currval('runs')") == 1
    writer.execute(SET_LINEARIZABLE)
    assert fetch_value(writer, "SELECT sum(total) FROM parcels") == 60000 * 1000 + len(outcomes)
