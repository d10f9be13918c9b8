"""Each function runs one random transaction. promise_checks.py has the matching checks."""

import threading
import time
from random import Random

from promise_record import Client

COUNTER_COUNT = 4
# Only the counters from this key on receive replayed increments, which return no value.
FIRST_REPLAYED_KEY = 2
ACCOUNT_COUNT = 12
INITIAL_BALANCE = 100
LEASE_SECONDS = 6
SNAPSHOT_LEVELS = ("SERIALIZABLE", "REPEATABLE READ")
ISOLATION_LEVELS = (*SNAPSHOT_LEVELS, "READ COMMITTED")
# Each protects ticket queues of its own, whose writers count at a weaker level.
TICKET_LOCKS = (
    "SELECT FROM counters WHERE key = 0 FOR UPDATE",
    "SELECT pg_advisory_xact_lock(1)",
)

# The column `operation` has no unique index, so a transaction that commits twice leaves two rows.
SCHEMA = f"""
CREATE TABLE counters (key int PRIMARY KEY, n bigint NOT NULL);
CREATE TABLE increments (id bigserial PRIMARY KEY, operation bigint, key int, n bigint);
CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0));
CREATE INDEX ON accounts (balance);
CREATE TABLE transfers (
    id bigserial PRIMARY KEY, operation bigint, source int, target int, amount int);
CREATE TABLE tickets (id bigserial PRIMARY KEY, operation bigint, queue int, ordinal bigint);
CREATE INDEX ON tickets (queue);
CREATE TABLE claims (id bigserial PRIMARY KEY, operation bigint, name bigint UNIQUE);
CREATE TABLE parents (id bigint PRIMARY KEY);
CREATE TABLE children (id bigserial PRIMARY KEY, parent bigint REFERENCES parents);
CREATE TABLE cascaded_children (
    id bigserial PRIMARY KEY, parent bigint REFERENCES parents ON DELETE CASCADE);
CREATE INDEX ON children (parent);
CREATE INDEX ON cascaded_children (parent);
CREATE TABLE items (id bigint PRIMARY KEY, operation bigint, is_updated bool);
CREATE TABLE item_references (id bigint PRIMARY KEY, item bigint REFERENCES items);
CREATE TABLE pairs (id bigint PRIMARY KEY, operation bigint);
CREATE TABLE leases (id bigint PRIMARY KEY, tag bigint UNIQUE) WITH (ttl = '{LEASE_SECONDS} s');
CREATE TABLE probes (id bigserial PRIMARY KEY, operation bigint);
CREATE TABLE padding (id int PRIMARY KEY, payload bytea);
CREATE SEQUENCE numbers;
INSERT INTO counters SELECT key, 0 FROM generate_series(0, {COUNTER_COUNT - 1}) key;
INSERT INTO accounts SELECT id, {INITIAL_BALANCE} FROM generate_series(0, {ACCOUNT_COUNT - 1}) id;
"""

FINAL_QUERIES = {
    "counters": "SELECT key, n FROM counters ORDER BY key",
    "increments": "SELECT operation, key, n FROM increments ORDER BY id",
    "accounts": "SELECT id, balance FROM accounts ORDER BY id",
    "transfers": "SELECT operation, source, target, amount FROM transfers ORDER BY id",
    "tickets": "SELECT operation, queue, ordinal FROM tickets ORDER BY id",
    "claims": "SELECT operation, name FROM claims ORDER BY id",
    "parents": "SELECT id FROM parents ORDER BY id",
    "children": "SELECT parent FROM children UNION SELECT parent FROM cascaded_children ORDER BY 1",
    "items": "SELECT operation FROM items ORDER BY id",
    "pairs": "SELECT operation, id FROM pairs ORDER BY id",
    "probes": "SELECT operation FROM probes ORDER BY id",
}


def get_shared_key(period: float) -> int:
    """Returns a key that all clients use for `period` seconds, so that they conflict on it."""
    return int(time.monotonic() / period)


def choose_read_settings(generator: Random) -> dict[str, str]:
    return generator.choice([{}, {"read_consistency": "linearizable"}, {"allow_stale_reads": "on"}])


def choose_replay_settings(generator: Random) -> dict[str, str]:
    return generator.choice([{}, {}, {"replay_transactions": "on"}])


def increment_counter(client: Client, generator: Random) -> None:
    key = generator.randrange(COUNTER_COUNT)
    kinds = ["implicit", "implicit", "unretried", "block"]
    kind = generator.choice(
        kinds + ["replayed", "replayed-block"] * 3 * (key >= FIRST_REPLAYED_KEY)
    )
    settings = {"retry_implicit_transactions": "off"} if kind == "unretried" else {}
    settings |= {"replay_transactions": "on"} if kind.startswith("replayed") else {}
    update = f"UPDATE counters SET n = n + 1 WHERE key = {key}"
    # Blocks are retried on one connection, which triggers implicit locks.
    for _ in range(8 if kind == "block" else 1):
        with client.record_operation("counter", kind, True, **settings) as operation:
            operation.values["key"] = key
            insert = f"INSERT INTO increments (operation, key, n) SELECT {operation.identifier}, "
            if kind == "replayed":
                client.execute_sql(f"{update}; {insert} {key}, NULL")
            elif kind == "replayed-block":
                client.begin_block()
                client.execute_sql(update)
                client.execute_sql(f"{insert} {key}, NULL")
                client.commit_block()
            elif kind == "block":
                level = generator.choice(ISOLATION_LEVELS)
                client.begin_block(level)
                if level in SNAPSHOT_LEVELS:
                    query = "SELECT n + 1 FROM counters WHERE key = %s"
                    value = client.execute_sql(query, [key])[0][0]
                    client.execute_sql("UPDATE counters SET n = %s WHERE key = %s", [value, key])
                else:
                    value = client.execute_sql(f"{update} RETURNING n")[0][0]
                client.execute_sql(f"{insert} {key}, {value}")
                client.commit_block()
                operation.values["n"] = value
            else:
                operation.values["n"] = client.execute_sql(
                    "WITH updated AS (UPDATE counters SET n = n + 1 WHERE key = %s RETURNING *) "
                    "INSERT INTO increments (operation, key, n) SELECT %s, key, n FROM updated "
                    "RETURNING n",
                    [key, operation.identifier],
                )[0][0]
        if operation.sqlstate != "40001":
            break


def read_counters(client: Client, generator: Random, **settings: str) -> None:
    settings = settings or choose_read_settings(generator)
    with client.record_operation("snapshot", "read", False, **settings) as operation:
        client.begin_block()
        operation.values["counters"] = [n for _, n in client.execute_sql(FINAL_QUERIES["counters"])]
        if generator.random() < 0.1:
            operation.values["count"] = client.execute_sql("SELECT count(*) FROM increments")[0][0]
        client.commit_block()


def transfer_balance(client: Client, generator: Random) -> None:
    kind = generator.choice(["read", "implicit", "block"])
    if kind == "read":
        settings = choose_read_settings(generator)
        with client.record_operation("bank", kind, False, **settings) as operation:
            client.begin_block(generator.choice(SNAPSHOT_LEVELS))
            operation.values["rows"] = client.execute_sql(FINAL_QUERIES["accounts"])
            time.sleep(0.05)
            operation.values["index_rows"] = client.execute_sql(
                "SELECT id, balance FROM accounts WHERE balance BETWEEN 0 AND 9999 ORDER BY balance"
            )
            client.commit_block()
        return
    source, target = generator.sample(range(ACCOUNT_COUNT), 2)
    amount = generator.randint(1, 60)
    settings = choose_replay_settings(generator)
    with client.record_operation("bank", kind, True, **settings) as operation:
        statements = [
            f"UPDATE accounts SET balance = balance - {amount} WHERE id = {source}",
            f"UPDATE accounts SET balance = balance + {amount} WHERE id = {target}",
            "INSERT INTO transfers (operation, source, target, amount) "
            f"VALUES ({operation.identifier}, {source}, {target}, {amount})",
        ]
        if kind == "implicit":
            client.execute_sql(";".join(statements))
            return
        level = generator.choice(ISOLATION_LEVELS)
        client.begin_block(level)
        client.execute_sql(f"SAVEPOINT s; {statements[1]}; {statements[2]}; ROLLBACK TO s")
        if level not in SNAPSHOT_LEVELS and target < source:
            # Each UPDATE locks its row, and ascending keys rule out a deadlock.
            statements[:2] = statements[1], statements[0]
        for statement in statements:
            client.execute_sql(statement)
        client.commit_block()


def append_ticket(client: Client, generator: Random) -> None:
    """Inserts a row that holds the size of its index range. No two writers share a key."""
    queue = get_shared_key(2)
    kind = generator.choice(["implicit", "block", "block", "long-block", "lock", "lock"])
    lock_index = generator.randrange(len(TICKET_LOCKS))
    if kind == "lock":
        queue = -queue * len(TICKET_LOCKS) - lock_index
    count_query = "SELECT count(*) FROM tickets WHERE queue = %s"
    insert = "INSERT INTO tickets (operation, queue, ordinal) VALUES (%s, %s, "
    settings = choose_replay_settings(generator)
    with client.record_operation("phantom", kind, True, **settings) as operation:
        prefix = [operation.identifier, queue]
        if kind == "implicit":
            client.execute_sql(f"{insert} ({count_query}))", [*prefix, queue])
            return
        weak_level = generator.choice(["REPEATABLE READ", "READ COMMITTED"])
        client.begin_block(weak_level if kind == "lock" else "SERIALIZABLE")
        if kind == "lock":
            client.execute_sql(TICKET_LOCKS[lock_index])
        ordinal = client.execute_sql(count_query, [queue])[0][0]
        # A long block often spans a change of sequencer.
        time.sleep(generator.random() if kind == "long-block" else 0)
        client.execute_sql(f"{insert} %s)", [*prefix, ordinal])
        client.commit_block()


def claim_name(client: Client, generator: Random) -> None:
    kind = generator.choice(["implicit", "on-conflict", "block"])
    settings = choose_replay_settings(generator)
    with client.record_operation("unique", kind, True, **settings) as operation:
        name = operation.values["name"] = get_shared_key(0.25)
        if kind == "block":
            client.begin_block(generator.choice(ISOLATION_LEVELS))
        clause = "ON CONFLICT (name) DO NOTHING" if kind == "on-conflict" else ""
        operation.values["is_empty"] = not client.execute_sql(
            f"INSERT INTO claims (operation, name) VALUES (%s, %s) {clause} RETURNING id",
            [operation.identifier, name],
        )
        if kind == "block":
            client.commit_block()


def change_family(client: Client, generator: Random) -> None:
    """Races inserts of children against the deletion of their parent, which is never recreated."""
    parent = get_shared_key(0.3)
    statements = {
        "parent": f"INSERT INTO parents VALUES ({parent + 2}), ({parent + 3}) "
        "ON CONFLICT DO NOTHING",
        "child": f"INSERT INTO children (parent) VALUES ({parent})",
        "cascaded-child": f"INSERT INTO cascaded_children (parent) VALUES ({parent})",
        "delete": f"DELETE FROM parents WHERE id = {parent}",
    }
    kind = generator.choice(list(statements))
    settings = choose_replay_settings(generator)
    with client.record_operation("foreign-key", kind, True, **settings) as operation:
        operation.values["parent"] = parent
        if generator.random() < 0.5:
            client.execute_sql(statements[kind])
            return
        client.begin_block(generator.choice(ISOLATION_LEVELS))
        client.execute_sql(statements[kind])
        time.sleep(0.1 * generator.random())
        client.commit_block()


def insert_item(client: Client, other_client: Client, generator: Random) -> None:
    """Inserts a row, and uses it through another node as soon as it is acknowledged."""
    with client.record_operation("set", "insert") as insertion:
        item = insertion.identifier
        client.execute_sql("INSERT INTO items VALUES (%s, %s, false)", [item, item])
    if insertion.outcome != "ok":
        return
    statements = {
        "use-update": f"UPDATE items SET is_updated = true WHERE id = {item} RETURNING id",
        "use-reference": f"INSERT INTO item_references VALUES ({item}, {item}) RETURNING id",
        "use-read": f"SELECT id FROM items WHERE id = {item}",
    }
    kind = generator.choice(list(statements))
    settings = {"read_consistency": "linearizable"} if kind == "use-read" else {}
    with other_client.record_operation("set", kind, not settings, **settings) as operation:
        operation.values["row_count"] = len(other_client.execute_sql(statements[kind]))


def commit_pair(client: Client, other_client: Client, generator: Random) -> None:
    """Two blocks write one new row before either commits. Nothing else conflicts with them."""
    key = generator.getrandbits(62)
    barrier = threading.Barrier(2)

    def run_block(block_client: Client, isolation_level: str, delay: float) -> None:
        with block_client.record_operation("pair", "block") as operation:
            try:
                block_client.begin_block(isolation_level)
                block_client.execute_sql(
                    "INSERT INTO pairs VALUES (%s, %s) "
                    "ON CONFLICT (id) DO UPDATE SET operation = excluded.operation",
                    [key, operation.identifier],
                )
            finally:
                barrier.wait()
            operation.values["key"] = key
            time.sleep(delay)
            block_client.commit_block()

    arguments = (other_client, generator.choice(SNAPSHOT_LEVELS), 0)
    thread = threading.Thread(target=run_block, args=arguments, daemon=True)
    thread.start()
    run_block(client, generator.choice(SNAPSHOT_LEVELS), generator.choice([0, 0.01]))
    thread.join()


def draw_numbers(client: Client, generator: Random) -> None:
    # nextval() is not transactional, and a node may serve it from a range that it has reserved.
    with client.record_operation("sequence", "draw", False) as operation:
        rows = client.execute_sql(
            "SELECT nextval('numbers') FROM generate_series(1, %s::int)",
            [generator.choice([1, 1, 5, 100])],
        )
        operation.values["numbers"] = [number for (number,) in rows]


def use_lease(client: Client, generator: Random) -> None:
    if generator.random() < 0.4:
        with client.record_operation("expiry", "insert") as operation:
            client.execute_sql("INSERT INTO leases VALUES (%s, %s)", [operation.identifier] * 2)
        return
    settings = {"read_consistency": "linearizable"}
    with client.record_operation("expiry", "read", False, **settings) as operation:
        client.begin_block()
        operation.values["rows"] = [row[0] for row in client.execute_sql("SELECT id FROM leases")]
        time.sleep(0.1)
        rows = client.execute_sql("SELECT tag FROM leases WHERE tag > 0 ORDER BY tag")
        operation.values["index_rows"] = [row[0] for row in rows]
        client.commit_block()


SINGLE_CLIENT_WORKLOADS = {
    "counter": increment_counter,
    "snapshot": read_counters,
    "bank": transfer_balance,
    "phantom": append_ticket,
    "unique": claim_name,
    "foreign-key": change_family,
    "sequence": draw_numbers,
    "expiry": use_lease,
}
TWO_CLIENT_WORKLOADS = {"set": insert_item, "pair": commit_pair}
WORKLOAD_NAMES = [*SINGLE_CLIENT_WORKLOADS, *TWO_CLIENT_WORKLOADS]
