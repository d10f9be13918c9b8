"""The sequencer replays only the changed rows of a batch, and only where rows are independent."""

import pytest
from batch_database import CHANGE, INCREMENT, JOINED, ROW_COUNT, SOURCE, BatchDatabase
from outcomes import SUCCESS, fetch_value, try_execute


@pytest.fixture
def database(shared_cluster):
    with BatchDatabase(shared_cluster) as database:
        yield database


@pytest.mark.parametrize(
    "statement",
    [
        INCREMENT,
        f"UPDATE parcels SET total = total + 1 WHERE id IN (SELECT id FROM {SOURCE})",
        f"UPDATE parcels SET total = total + 1 WHERE code = ANY (ARRAY(SELECT id FROM {SOURCE}))",
        f"""INSERT INTO parcels SELECT id, 1 FROM {SOURCE}
            ON CONFLICT (id) DO UPDATE SET total = parcels.total + excluded.total""",
        f"""MERGE INTO parcels USING {SOURCE} ON parcels.id = batch.id
            WHEN MATCHED THEN UPDATE SET total = total + 1""",
        f"""WITH inserted AS (INSERT INTO history SELECT id, 1 FROM {SOURCE} RETURNING *)
            UPDATE parcels SET total = parcels.total + inserted.total
            FROM inserted WHERE parcels.id = inserted.id""",
    ],
    ids=["join", "subquery", "unique_keys", "upsert", "merge", "data_modifying_query"],
)
def test_only_changed_row_runs_again(database, statement):
    outcome, replayed_count, restart_count = database.run_beside_change(statement)
    assert (outcome.message.split()[-1], replayed_count, restart_count) == (str(ROW_COUNT), 1, 0)
    assert database.fetch_rows("SELECT sum(total), max(total) FROM parcels") == [
        (ROW_COUNT + 10, 11)
    ]


def test_rows_enter_and_leave_result(database):
    database.other.execute(
        "UPDATE parcels SET total = -1 WHERE id = 8; DELETE FROM parcels WHERE id = 9"
    )
    outcome, replayed_count, restart_count = database.run_beside_change(
        f"{INCREMENT} AND total >= 0 AND batch.id < 50 RETURNING parcels.id, total",
        """UPDATE parcels SET total = -1 WHERE id = 7; UPDATE parcels SET total = 20 WHERE id = 8;
           INSERT INTO parcels VALUES (9, 30); DELETE FROM parcels WHERE id = 10""",
    )
    totals = dict.fromkeys(set(range(1, 50)) - {7, 10}, 1) | {8: 21, 9: 31}
    assert (outcome.rows, outcome.message) == (sorted(totals.items()), "UPDATE 47")
    assert (replayed_count, restart_count) == (4, 0)


@pytest.mark.parametrize("timing", ["BEFORE", "AFTER"])
def test_effects_of_trigger_are_replaced_with_their_row(database, timing):
    database.create_trigger(
        f"{timing} UPDATE ON parcels", "INSERT INTO history VALUES (NEW.id, NEW.total)"
    )
    assert database.run_beside_change(INCREMENT)[1:] == (1, 0)
    assert database.fetch_rows("SELECT total FROM history WHERE id = 7") == [(11,)]
    assert database.fetch_rows("SELECT count(*) FROM history") == [(ROW_COUNT,)]


def test_rows_with_common_write_are_replayed_together(database):
    database.create_trigger(
        "BEFORE UPDATE ON parcels",
        "UPDATE rates SET rate = rate * 2 + NEW.total WHERE id = (NEW.id + 1) / 2",
    )
    assert database.run_beside_change(INCREMENT)[1:] == (2, 0)
    assert database.fetch_rows("SELECT rate FROM rates WHERE id = 4") == [((2 + 11) * 2 + 1,)]


def test_replayed_row_keeps_its_volatile_results(database):
    statement = f"UPDATE parcels SET total = total + nextval('runs') {JOINED}"
    assert database.run_beside_change(statement)[1:] == (1, 0)
    assert database.fetch_rows("SELECT id, total FROM parcels WHERE total NOT IN (0, id)") == [
        (7, 17)
    ]


def test_volatile_result_moves_to_no_other_row(database):
    """Each row with a total of 1 starts a group, and the others join that of their predecessor."""
    database.other.execute("UPDATE parcels SET total = 1 WHERE id IN (1, 7, 12)")
    database.other.execute("UPDATE parcels SET total = -1 WHERE id = 20")
    database.run_beside_change(
        f"""UPDATE parcels
            SET note = CASE total WHEN 1 THEN nextval('runs') ELSE currval('runs') END
            {JOINED} AND total >= 0""",
        "UPDATE parcels SET total = -total WHERE id IN (7, 20)",
    )
    assert database.fetch_rows(
        "SELECT min(id) FROM parcels WHERE note IS NOT NULL GROUP BY note ORDER BY 1"
    ) == [(1,), (12,), (20,)]


def test_statement_trigger_fires_once(database):
    database.other.execute("CREATE TABLE firings ()")
    database.create_trigger(
        "AFTER UPDATE ON parcels", "INSERT INTO firings DEFAULT VALUES", level="STATEMENT"
    )
    assert database.run_beside_change(INCREMENT)[0].sqlstate == SUCCESS
    assert database.fetch_rows("SELECT count(*) FROM firings") == [(1,)]


def test_feed_describes_table_although_first_row_is_replayed(database):
    name = database.name
    database.other.execute(f"SELECT pg_create_logical_replication_slot('{name}', 'test_decoding')")
    database.client.execute("SET quorate.force_retry = rows")
    database.client.execute("UPDATE parcels SET total = 1 WHERE id IN (1, 2)")
    changes = database.fetch_rows(
        f"SELECT data FROM pg_logical_slot_get_changes('{name}', NULL, NULL)"
    )
    database.other.execute(f"SELECT pg_drop_replication_slot('{name}')")
    assert sorted(data.split()[3] for (data,) in changes if data.startswith("table")) == [
        "id[integer]:1",
        "id[integer]:2",
    ]


@pytest.mark.parametrize(
    ("statement", "change", "query", "expected"),
    [
        pytest.param(
            f"""UPDATE parcels SET total = total + source.rate
                FROM (SELECT * FROM rates WHERE id <= {ROW_COUNT} OFFSET 0) AS source
                WHERE parcels.id = source.id""",
            "UPDATE rates SET rate = 5 WHERE id = 8",
            "SELECT total FROM parcels WHERE id = 8",
            5,
            id="changed_source",
        ),
        pytest.param(
            f"UPDATE parcels SET total = total + (SELECT rate FROM rates WHERE id = 1) {JOINED}",
            "UPDATE rates SET rate = 5 WHERE id = 1",
            "SELECT sum(total) FROM parcels",
            5 * ROW_COUNT,
            id="subquery",
        ),
        pytest.param(
            f"{INCREMENT}; INSERT INTO history SELECT id, total FROM parcels WHERE id = 7",
            CHANGE,
            "SELECT total FROM history",
            11,
            id="later_reader",
        ),
        pytest.param(
            f"{INCREMENT}; INSERT INTO history SELECT 1, sum(total) FROM parcels WHERE id < 9",
            CHANGE,
            "SELECT total FROM history",
            18,
            id="later_scan",
        ),
    ],
)
def test_batch_with_other_dependency_runs_again_whole(database, statement, change, query, expected):
    outcome, replayed_count, _ = database.run_beside_change(statement, change)
    assert (outcome.sqlstate, replayed_count) == (SUCCESS, 0)
    assert fetch_value(database.other, query) == expected


def test_replayed_row_that_meets_retained_row_is_declined(database):
    """Only with a total of 10 does row 7 take the code of row 8."""
    statement = f"UPDATE parcels SET code = CASE total WHEN 10 THEN -8 ELSE -code END {JOINED}"
    assert database.run_beside_change(statement)[0].sqlstate == "23505"


def test_transition_table_has_final_rows(database):
    database.create_trigger(
        "AFTER UPDATE ON parcels REFERENCING NEW TABLE AS changed",
        "INSERT INTO history SELECT 0, sum(total) FROM changed",
        level="STATEMENT",
    )
    assert database.run_beside_change(INCREMENT)[1] == 0
    assert database.fetch_rows("SELECT total FROM history") == [(ROW_COUNT + 10,)]


def test_cascade_follows_final_rows(database):
    database.other.execute(
        f"""CREATE TABLE labels (id int PRIMARY KEY REFERENCES parcels ON DELETE CASCADE);
            INSERT INTO labels SELECT id FROM {SOURCE}"""
    )
    database.create_trigger(
        "AFTER DELETE ON labels REFERENCING OLD TABLE AS removed",
        "INSERT INTO history SELECT 0, count(*) FROM removed",
        level="STATEMENT",
    )
    statement = f"DELETE FROM parcels USING {SOURCE} WHERE parcels.id = batch.id AND total = 0"
    assert database.run_beside_change(statement)[1] == 0
    assert database.fetch_rows("TABLE labels") == [(7,)]
    assert database.fetch_rows("SELECT total FROM history") == [(ROW_COUNT - 1,)]


def test_batch_behind_long_holder_obeys_lock_timeout(database):
    database.other.execute("BEGIN; SELECT FROM parcels WHERE id = 7 FOR UPDATE")
    database.client.execute("SET lock_timeout = '100ms'")
    assert try_execute(database.client, INCREMENT).sqlstate == "55P03"
    database.observer.execute("SELECT FROM parcels WHERE id = 8 FOR UPDATE NOWAIT")
