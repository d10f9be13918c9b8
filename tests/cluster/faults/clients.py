"""Clients that load a cluster and record what they see."""

import itertools
import random
import threading
import time
import traceback

import psycopg
from history import Append, History, Outcome, Read, Transaction
from history_checker import EXPECTED_SQLSTATES

SCHEMA = """
CREATE TABLE lists (key int PRIMARY KEY, elements text NOT NULL, length int NOT NULL);
CREATE INDEX lists_length ON lists (length);
CREATE TABLE parents (id int PRIMARY KEY, code int NOT NULL UNIQUE);
CREATE TABLE children (id bigserial PRIMARY KEY, parent_id int NOT NULL REFERENCES parents,
                       token bigint NOT NULL)
"""
APPEND_STATEMENT = """
INSERT INTO lists VALUES (%s, %s, 1) ON CONFLICT (key) DO UPDATE
SET elements = lists.elements || ' ' || excluded.elements, length = lists.length + 1
RETURNING elements
"""
ACTIVE_KEY_COUNT = 12
APPENDS_PER_KEY = 24
PARENT_COUNT = 8
# These report that nothing was written.
ABORT_SQLSTATES = {"40001", "25006", "57P03"}
CONSTRAINT_SQLSTATES = {"23503", "23505"}


def parse_elements(text):
    return tuple(map(int, text.split()))


class Clients:
    """Per node: `list_client_count` list-append clients, and one that races constraints and DDL."""

    def __init__(self, cluster, seed, list_client_count=3):
        self.cluster = cluster
        self.history = History()
        self.errors = []
        self._elements = itertools.count(1)
        self._connection_ids = itertools.count()
        self._first_key = 0
        self._stop_event = threading.Event()
        cluster.nodes[0].execute_sql(SCHEMA)
        for node in cluster.nodes:
            node.execute_sql("SELECT 1 FROM children")
        steps = [self._run_list_transaction] * list_client_count + [self._race_constraints]
        self._threads = [
            threading.Thread(
                target=self._run_client,
                args=(node, step, random.Random(f"{seed} {node.name} {index}")),
                daemon=True,
            )
            for node in cluster.nodes
            for index, step in enumerate(steps)
        ]
        for thread in self._threads:
            thread.start()

    def has_commit_since(self, node, start_time):
        return any(
            transaction.node == node.name
            and transaction.start_time > start_time
            and transaction.outcome is Outcome.COMMITTED
            and transaction.get_appends()
            for transaction in self.history.transactions[-3000:]
        )

    def stop_clients(self):
        self._stop_event.set()
        for thread in self._threads:
            thread.join(60)
        return not any(thread.is_alive() for thread in self._threads)

    def read_final_state(self):
        for node in self.cluster.nodes:
            rows = node.execute_sql("SELECT key, elements FROM lists")
            self.history.final_lists[node.name] = {key: parse_elements(text) for key, text in rows}
            parents = node.execute_sql("SELECT id, code FROM parents")
            if len({code for _, code in parents}) != len(parents):
                self.errors.append(f"{node.name} has duplicate unique keys: {parents}")
            referenced_ids = {row[0] for row in node.execute_sql("SELECT parent_id FROM children")}
            if orphans := referenced_ids - {parent_id for parent_id, _ in parents}:
                self.errors.append(f"{node.name} has children of missing parents {orphans}")

    def _run_client(self, node, run_step, generator):
        while not self._stop_event.is_set():
            # Read first, so that it is never later than the start of the process that answers.
            boot_time = getattr(node, "boot_time", 0.0)
            try:
                with node.open_connection(connect_timeout=3) as connection:
                    connection_id = next(self._connection_ids)
                    while not self._stop_event.is_set() and not connection.closed:
                        transaction = Transaction(
                            node.name, connection_id, time.monotonic(), boot_time
                        )
                        run_step(connection, transaction, generator)
            except psycopg.OperationalError:
                time.sleep(0.05)
            except Exception:
                self.errors.append(traceback.format_exc())
                return

    def _run_list_transaction(self, connection, transaction, generator):
        self.history.transactions.append(transaction)
        kind = generator.choice(["implicit", "implicit", "explicit", "explicit", "read", "read"])
        may_have_committed = kind == "implicit"
        try:
            if kind == "implicit":
                self._append_element(connection, transaction, generator)
            else:
                connection.execute("BEGIN")
                if generator.random() < 0.4:
                    connection.execute("SET LOCAL quorate.read_consistency = 'linearizable'")
                    transaction.is_linearizable = True
                for _ in range(generator.randint(1, 3)):
                    if kind == "explicit" and generator.random() < 0.5:
                        self._append_element(connection, transaction, generator)
                    else:
                        self._read_range(connection, transaction, generator)
                may_have_committed = True
                connection.execute("COMMIT")
            transaction.outcome = Outcome.COMMITTED
        except psycopg.Error as error:
            transaction.sqlstate = error.sqlstate
            if error.sqlstate in ABORT_SQLSTATES or not may_have_committed:
                transaction.outcome = Outcome.ABORTED
        transaction.end_time = time.monotonic()
        if transaction.outcome is not Outcome.COMMITTED and not connection.closed:
            connection.execute("ROLLBACK")
        time.sleep(0.002 if transaction.sqlstate in (None, "40001") else 0.05)

    def _choose_key(self, generator):
        return self._first_key + generator.randrange(ACTIVE_KEY_COUNT)

    def _append_element(self, connection, transaction, generator):
        append = Append(self._choose_key(generator), next(self._elements))
        self._first_key = append.element // APPENDS_PER_KEY
        transaction.operations.append(append)
        (text,) = connection.execute(APPEND_STATEMENT, (append.key, str(append.element))).fetchone()
        transaction.operations.append(Read(append.key, parse_elements(text)))

    def _read_range(self, connection, transaction, generator):
        first_key = self._choose_key(generator)
        keys = range(first_key, first_key + generator.choice([1, 1, 3]))
        query = "SELECT key, elements FROM lists WHERE key >= %s AND key < %s"
        rows = dict(connection.execute(query, (keys.start, keys.stop)).fetchall())
        transaction.operations += [Read(key, parse_elements(rows.get(key, ""))) for key in keys]

    def _race_constraints(self, connection, transaction, generator):
        parent_id, code = generator.randrange(PARENT_COUNT), generator.randrange(PARENT_COUNT)
        index_name = f'"children_{transaction.node}"'
        statement = generator.choices(
            [
                f"INSERT INTO parents VALUES ({parent_id}, {code})",
                f"UPDATE parents SET code = {code} WHERE id = {parent_id}",
                f"DELETE FROM parents WHERE id = {parent_id}",
                f"INSERT INTO children (parent_id, token) VALUES ({parent_id}, {code})",
                f"DELETE FROM children WHERE parent_id = {parent_id}",
                f"CREATE INDEX IF NOT EXISTS {index_name} ON children (token)",
                f"DROP INDEX IF EXISTS {index_name}",
            ],
            weights=[10, 5, 10, 15, 10, 1, 1],
        )[0]
        try:
            connection.execute(statement)
        except psycopg.Error as error:
            # A generated key must never collide, whatever happens to the membership.
            is_sequence_collision = error.sqlstate == "23505" and "INTO children" in statement
            if (
                error.sqlstate not in EXPECTED_SQLSTATES | CONSTRAINT_SQLSTATES
                or is_sequence_collision
            ):
                self.errors.append(f"{statement}: {error.sqlstate} {error}")
        time.sleep(0.02)
