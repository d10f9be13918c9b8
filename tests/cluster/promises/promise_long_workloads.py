"""Workloads that only the long run adds. promise_long_checks.py has the matching checks."""

import time
from random import Random

from promise_record import Client
from promise_workloads import ISOLATION_LEVELS, choose_read_settings, get_shared_key

# One partition is about 2.5 MiB, so a transaction that updates all of it is staged.
PARTITION_ROW_COUNT = 2500
REWRITTEN_ROW_COUNT = 5000
CELL_GROUP_COUNT = 8
CELL_POSITIONS = range(6)

LONG_SCHEMA = f"""
CREATE TABLE staged_rows (
    id int, part int, n int, unindexed_n int, payload text, PRIMARY KEY (id, part));
CREATE INDEX ON staged_rows (part, n);
CREATE TABLE staged_writes (operation bigint, part int, row_count int);
CREATE TABLE cancelled_counter (id int PRIMARY KEY, n bigint);
CREATE TABLE cancelled_writes (operation bigint);
CREATE TABLE scan_counts (id int PRIMARY KEY, scan_count bigint);
CREATE TABLE scans (id bigint PRIMARY KEY, operation bigint, parcel int);
CREATE TABLE cells (group_id bigint, position int, version bigint,
    PRIMARY KEY (group_id, position));
CREATE TABLE cell_groups (id bigint PRIMARY KEY, positions int[], version bigint);
CREATE TABLE rewritten_rows (id int PRIMARY KEY, n bigint NOT NULL CHECK (n >= 0));
CREATE INDEX ON rewritten_rows (n);
CREATE TABLE rewritten_writes (operation bigint, id int);
INSERT INTO staged_rows SELECT id, part, 0, 0, repeat('x', 1000)
    FROM generate_series(1, {PARTITION_ROW_COUNT}) id, generate_series(0, 1) part;
INSERT INTO cancelled_counter VALUES (0, 0);
INSERT INTO scan_counts SELECT id, 0 FROM generate_series(0, 99) id;
INSERT INTO rewritten_rows SELECT id, 0 FROM generate_series(1, {REWRITTEN_ROW_COUNT}) id;
"""

LONG_FINAL_QUERIES = {
    "staged_writes": "SELECT operation FROM staged_writes ORDER BY 1",
    "cancelled_writes": "SELECT operation FROM cancelled_writes ORDER BY 1",
    "scans": "SELECT operation, id FROM scans ORDER BY id",
    "rewritten_writes": "SELECT operation FROM rewritten_writes ORDER BY 1",
    # Each row has a name, a total that transactions incremented, and the total of their records.
    "totals": """
        SELECT 'staged', (SELECT sum(n + unindexed_n) FROM staged_rows),
            (SELECT coalesce(sum(row_count), 0) FROM staged_writes)
        UNION ALL SELECT 'cancel', (SELECT n FROM cancelled_counter),
            (SELECT count(*) FROM cancelled_writes)
        UNION ALL SELECT 'resend', (SELECT sum(scan_count)::bigint FROM scan_counts),
            (SELECT count(*) FROM scans)
        UNION ALL SELECT 'rewrite', (SELECT sum(n)::bigint FROM rewritten_rows),
            (SELECT count(*) FROM rewritten_writes)
        ORDER BY 1""",
}


def execute_transaction(client: Client, generator: Random, sql: str) -> None:
    """Runs `sql` as an implicit transaction, or in a block of a random isolation level."""
    if generator.random() < 0.5:
        client.execute_sql(sql)
        return
    client.begin_block(generator.choice(ISOLATION_LEVELS))
    client.execute_sql(sql)
    client.commit_block()


def read_equal_results(
    client: Client, generator: Random, workload: str, queries: list[str]
) -> None:
    """Records the results of `queries` in one snapshot, where they must all be equal."""
    settings = choose_read_settings(generator)
    with client.record_operation(workload, "compare", False, **settings) as operation:
        client.begin_block()
        results = [client.execute_sql(queries[0])]
        # Commits in this interval make the snapshot older than the cached rows.
        time.sleep(generator.choice([0, 0, 0.1, 0.5]))
        results += [client.execute_sql(query) for query in queries[1:]]
        client.commit_block()
        operation.values["results"] = results


def update_partition(client: Client, generator: Random) -> None:
    """Races staged updates of a partition against small ones. The partitions' keys interleave."""
    part = generator.randrange(2)
    kind = generator.choices(["large", "small", "hot", "replayed", "compare"], [1, 6, 10, 5, 20])[0]
    if kind == "compare":
        queries = [
            f"SELECT coalesce(sum(row_count), 0) FROM staged_writes WHERE part = {part}",
            f"SELECT sum(n + unindexed_n) FROM staged_rows WHERE part + 0 = {part}",
            f"SELECT sum(n + unindexed_n) FROM staged_rows WHERE part = {part} AND n >= 0",
        ]
        read_equal_results(client, generator, "staged", queries)
        return
    row_count = PARTITION_ROW_COUNT if kind == "large" else 1
    row_id = generator.randint(1, PARTITION_ROW_COUNT) if kind == "small" else 1
    condition = f"part = {part}" if kind == "large" else f"part = {part} AND id = {row_id}"
    column = "unindexed_n" if kind == "replayed" else "n"
    settings = {"replay_transactions": "on"} if kind == "replayed" else {}
    # A staged block needs an implicit lock to win against the hot row's writers.
    for _ in range(6 if kind == "large" else 1):
        with client.record_operation("staged", kind, True, **settings) as operation:
            sql = (
                f"UPDATE staged_rows SET {column} = {column} + 1 WHERE {condition};"
                f"INSERT INTO staged_writes VALUES ({operation.identifier}, {part}, {row_count})"
            )
            execute_transaction(client, generator, sql)
        if operation.sqlstate != "40001":
            break


def write_with_timeout(client: Client, generator: Random) -> None:
    """Updates a hot row with a statement_timeout that often expires while it waits."""
    settings = {"read_consistency": generator.choice(["prefix", "linearizable"])}
    with client.record_operation("cancel", "write", True, **settings) as operation:
        timeout = operation.values["timeout_ms"] = generator.choice([2, 10, 25, 100, 400])
        client.execute_sql(f"SET statement_timeout = {timeout}")
        sql = (
            "UPDATE cancelled_counter SET n = n + 1 WHERE id = 0;"
            f"INSERT INTO cancelled_writes VALUES ({operation.identifier})"
        )
        execute_transaction(client, generator, sql)


def resend_scan(client: Client, other_client: Client, generator: Random) -> None:
    """Sends a scan that other nodes also send. Any success implies that the scan is committed."""
    scan = get_shared_key(0.1) - generator.randrange(2)
    with client.record_operation("resend", "send") as operation:
        operation.values["scan"] = scan
        operation.values["is_empty"] = not client.execute_sql(
            "WITH inserted AS (INSERT INTO scans VALUES (%s, %s, %s) ON CONFLICT DO NOTHING "
            "RETURNING parcel) UPDATE scan_counts SET scan_count = scan_count + 1 "
            "WHERE id = (SELECT parcel FROM inserted) RETURNING id",
            [scan, operation.identifier, scan % 100],
        )
    if operation.outcome != "ok":
        return
    settings = {"read_consistency": "linearizable"}
    with other_client.record_operation("resend", "read", False, **settings) as read:
        rows = other_client.execute_sql("SELECT id FROM scans WHERE id = %s", [scan])
        read.values["row_count"] = len(rows)


def replace_cells(client: Client, generator: Random) -> None:
    """Replaces the rows of one key prefix, and reads them by key, by prefix and by a full scan."""
    group = generator.randrange(CELL_GROUP_COUNT)
    kind = generator.choices(["truncate", "replace", "compare"], [1, 100, 200])[0]
    if kind == "compare":
        select = "SELECT position, version FROM cells WHERE group_id"
        queries = [
            f"SELECT unnest(positions), version FROM cell_groups WHERE id = {group} ORDER BY 1",
            " UNION ALL ".join(f"{select} = {group} AND position = {p}" for p in CELL_POSITIONS),
            f"{select} = {group} ORDER BY position",
            f"SELECT * FROM ({select} = {group} ORDER BY position DESC LIMIT 9) c ORDER BY 1",
            f"{select} + 0 = {group} ORDER BY position",
        ]
        read_equal_results(client, generator, "cells", queries)
        return
    with client.record_operation("cells", kind) as operation:
        if kind == "truncate":
            client.execute_sql("TRUNCATE cells, cell_groups")
            return
        positions = f"ARRAY{[p for p in CELL_POSITIONS if generator.random() < 0.4]}::int[]"
        client.execute_sql(
            f"DELETE FROM cells WHERE group_id = {group};"
            f"INSERT INTO cells SELECT {group}, unnest({positions}), {operation.identifier};"
            f"INSERT INTO cell_groups VALUES ({group}, {positions}, {operation.identifier}) "
            "ON CONFLICT (id) DO UPDATE "
            "SET positions = excluded.positions, version = excluded.version"
        )


def rewrite_column(client: Client, generator: Random) -> None:
    """Increments a column while its type and its indexes change online."""
    kind = generator.choices(["alter", "increment", "compare"], [1, 40, 20])[0]
    if kind == "compare":
        queries = [
            "SELECT id, count(*) FROM rewritten_writes WHERE id % 50 = 0 GROUP BY id ORDER BY id",
            "SELECT id, n::bigint FROM rewritten_rows WHERE id % 50 = 0 AND n + 0 > 0 ORDER BY id",
            "SELECT id, n::bigint FROM rewritten_rows WHERE id % 50 = 0 AND n > 0 ORDER BY id + 0",
        ]
        read_equal_results(client, generator, "rewrite", queries)
        return
    with client.record_operation("rewrite", kind) as operation:
        if kind == "alter":
            statements = [
                "ALTER TABLE rewritten_rows ALTER n TYPE numeric USING n + 0",
                "ALTER TABLE rewritten_rows ALTER n TYPE bigint USING n + 0",
                "CREATE INDEX IF NOT EXISTS rewritten_index ON rewritten_rows (n, id)",
                "DROP INDEX IF EXISTS rewritten_index",
            ]
            operation.values["sql"] = generator.choices(statements, [2, 2, 1, 1])[0]
            client.execute_sql(operation.values["sql"])
            return
        row_id = generator.randrange(50, REWRITTEN_ROW_COUNT + 1, 50)
        sql = (
            f"UPDATE rewritten_rows SET n = n + 1 WHERE id = {row_id};"
            f"INSERT INTO rewritten_writes VALUES ({operation.identifier}, {row_id})"
        )
        execute_transaction(client, generator, sql)


LONG_SINGLE_CLIENT_WORKLOADS = {
    "staged": update_partition,
    "cancel": write_with_timeout,
    "cells": replace_cells,
    "rewrite": rewrite_column,
}
LONG_TWO_CLIENT_WORKLOADS = {"resend": resend_scan}
