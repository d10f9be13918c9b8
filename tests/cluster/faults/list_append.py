"""The list-append workload, with a client per node that races constraints and DDL beside it."""

import itertools
import os
import random
import time
from collections import Counter

import psycopg
from cluster import wait_until
from list_append_checker import EXPECTED_SQLSTATES, Append, Read, find_violations, get_appends
from recording_client import ClientThreads, RecordingClient

# Multiplies the number of rounds of every test.
SCALE = int(os.environ.get("QUORATE_FAULT_SCALE", "1"))
SEED = int(os.environ.get("QUORATE_FAULT_SEED", "1"))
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
LIST_CLIENT_COUNT_PER_NODE = 3
CONSTRAINT_SQLSTATES = {"23503", "23505"}


def parse_elements(text):
    return tuple(map(int, text.split()))


class ListAppendClients(ClientThreads):
    def __init__(self, cluster, record):
        super().__init__(record)
        self.cluster = cluster
        self._elements = itertools.count(1)
        self._first_key = 0
        cluster.nodes[0].execute_sql(SCHEMA)
        for node in cluster.nodes:
            node.execute_sql("SELECT 1 FROM children")
        steps = [self._run_list_transaction] * LIST_CLIENT_COUNT_PER_NODE + [self._race_constraints]
        for node in cluster.nodes:
            for index, step in enumerate(steps):
                generator = random.Random(f"{SEED} {node.name} {index}")
                self.start_client(self._run_client, node, step, generator)

    def wait_for_commits(self, nodes=None):
        """Waits until a client of each node has committed a write that it sent after this call."""
        start_time = time.monotonic()
        for node in nodes or self.cluster.nodes:

            def has_committed(node=node):
                node.require_running()
                assert not self.record.violations, self.record.violations
                return any(
                    operation.node == node.name
                    and operation.start_time > start_time
                    and operation.outcome == "ok"
                    and get_appends(operation)
                    for operation in self.record.operations[-3000:]
                )

            wait_until(has_committed, f"a write commits through {node.name}")

    def check_history(self):
        """Requires progress everywhere, then checks all that the clients recorded."""
        self.wait_for_commits()
        self.stop_clients(timeout=60)
        self._read_final_state()
        violations = self.record.violations + find_violations(self.record)[:10]
        assert not violations, "\n".join(violations)
        self.cluster.verify_data()
        print(dict(Counter(each.outcome for each in self.record.select_operations("list"))))

    def _read_final_state(self):
        violations = self.record.violations
        for node in self.cluster.nodes:
            rows = node.execute_sql("SELECT key, elements FROM lists")
            lists = [(key, parse_elements(text)) for key, text in rows]
            self.record.final_rows[node.name] = {"lists": lists}
            parents = node.execute_sql("SELECT id, code FROM parents")
            if len({code for _, code in parents}) != len(parents):
                violations.append(f"{node.name} has duplicate unique keys: {parents}")
            referenced_ids = {row[0] for row in node.execute_sql("SELECT parent_id FROM children")}
            if orphans := referenced_ids - {parent_id for parent_id, _ in parents}:
                violations.append(f"{node.name} has children of missing parents {orphans}")

    def _run_client(self, node, run_step, generator):
        client = RecordingClient(self.record, node, connect_timeout=3)
        while not self.stop_event.is_set():
            try:
                client.prepare_connection({})
            except psycopg.OperationalError:
                time.sleep(0.05)
            else:
                run_step(client, generator)
        client.close_connection()

    def _run_list_transaction(self, client, generator):
        kind = generator.choice(["implicit", "implicit", "explicit", "explicit", "read", "read"])
        with client.record_operation("list", kind, kind != "read") as operation:
            accesses = operation.values["accesses"] = []
            if kind == "implicit":
                self._append_element(client, accesses, generator)
            else:
                client.begin_block()
                if generator.random() < 0.4:
                    client.execute_sql("SET LOCAL quorate.read_consistency = 'linearizable'")
                    operation.settings["read_consistency"] = "linearizable"
                for _ in range(generator.randint(1, 3)):
                    if kind == "explicit" and generator.random() < 0.5:
                        self._append_element(client, accesses, generator)
                    else:
                        self._read_range(client, accesses, generator)
                client.commit_block()
        time.sleep(0.002 if operation.sqlstate in (None, "40001") else 0.05)

    def _choose_key(self, generator):
        return self._first_key + generator.randrange(ACTIVE_KEY_COUNT)

    def _append_element(self, client, accesses, generator):
        append = Append(self._choose_key(generator), next(self._elements))
        self._first_key = append.element // APPENDS_PER_KEY
        accesses.append(append)
        [(text,)] = client.execute_sql(APPEND_STATEMENT, (append.key, str(append.element)))
        accesses.append(Read(append.key, parse_elements(text)))

    def _read_range(self, client, accesses, generator):
        first_key = self._choose_key(generator)
        keys = range(first_key, first_key + generator.choice([1, 1, 3]))
        query = "SELECT key, elements FROM lists WHERE key >= %s AND key < %s"
        rows = dict(client.execute_sql(query, (keys.start, keys.stop)))
        accesses += [Read(key, parse_elements(rows.get(key, ""))) for key in keys]

    def _race_constraints(self, client, generator):
        parent_id, code = generator.randrange(PARENT_COUNT), generator.randrange(PARENT_COUNT)
        index_name = f'"children_{client.node.name}"'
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
        with client.record_operation("constraints", "race") as operation:
            client.execute_sql(statement)
        # A generated key must never collide, whatever happens to the membership.
        is_sequence_collision = operation.sqlstate == "23505" and "INTO children" in statement
        is_expected = operation.sqlstate in EXPECTED_SQLSTATES | CONSTRAINT_SQLSTATES
        if is_sequence_collision or not is_expected:
            self.record.violations.append(f"{statement}: {operation}")
        time.sleep(0.02)
