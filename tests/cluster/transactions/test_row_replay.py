"""The sequencer replays only the changed rows of a batch, and only where rows are independent."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from outcomes import SUCCESS, fetch_value, try_execute
from sql_workloads import SET_LINEARIZABLE

ROW_COUNT = 3000
SCHEMA = f"""
    CREATE TABLE parcels (id int PRIMARY KEY, total int, code int UNIQUE, note text);
    INSERT INTO parcels SELECT i, 0, i FROM generate_series(1, {4 * ROW_COUNT}) i;
    CREATE TABLE rates (id int PRIMARY KEY, rate int);
    INSERT INTO rates SELECT i, 1 FROM generate_series(1, {4 * ROW_COUNT}) i;
    CREATE TABLE history (id int, total int, PRIMARY KEY (id, total));
    CREATE SEQUENCE runs"""
SOURCE = f"generate_series(1, {ROW_COUNT}) AS batch (id)"
JOINED = f"FROM {SOURCE} WHERE parcels.id = batch.id"
INCREMENT = f"UPDATE parcels SET total = total + 1 {JOINED}"
CHANGE = "UPDATE parcels SET total = 10 WHERE id = 7"
_database_numbers = itertools.count()


class BatchDatabase:
    """A new database that has SCHEMA."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.name = f"batches_{next(_database_numbers)}"
        cluster.nodes[0].execute_sql(f"CREATE DATABASE {self.name}")
        self.client, self.other, self.observer = (
            cluster.nodes[0].open_connection(dbname=self.name) for _ in range(3)
        )
        self.other.execute(f"{SET_LINEARIZABLE}; {SCHEMA}")

    def sum_metric(self, name):
        return sum(node.get_metrics()[f"quorate_{name}_total"] for node in self.cluster.nodes)

    def run_beside_change(self, statement, change=CHANGE):
        """Returns the outcome, the rows replayed and the restarts of the transaction.

        `change` holds its locks while `statement` runs, and commits while the commit of that waits.
        """
        names = ["replayed_rows", "transaction_retries", "forwarded_transactions"]
        initial = {name: self.sum_metric(name) for name in names}
        self.other.execute(f"BEGIN; SELECT FROM parcels WHERE id = 7 FOR UPDATE; {change}")
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(try_execute, self.client, statement)
            wait_until(
                lambda: (
                    self.sum_metric(names[2]) > initial[names[2]]
                    or self.observer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount
                ),
                "the commit waits for the lock",
            )
            self.other.execute("COMMIT")
            outcome = future.result()
        return outcome, *(self.sum_metric(name) - initial[name] for name in names[:2])

    def create_trigger(self, timing, body, level="ROW"):
        self.other.execute(
            f"""CREATE FUNCTION run_body() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  IF current_setting('application_name') = 'batch' THEN {body}; END IF;
                  RETURN NEW;
                END $$;
                CREATE TRIGGER changed {timing} FOR EACH {level} EXECUTE FUNCTION run_body()"""
        )
        self.client.execute("SET application_name = batch")

    def fetch_rows(self, query):
        return self.other.execute(query).fetchall()


@pytest.fixture
def database(shared_cluster):
    database = BatchDatabase(shared_cluster)
    yield database
    for connection in (database.client, database.other, database.observer):
        connection.close()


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
