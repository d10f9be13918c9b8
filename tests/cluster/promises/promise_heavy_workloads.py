"""Workloads of --heavy: a log that is compressed and relayed, and transactions that spill."""

from collections.abc import Callable
from random import Random

from promise_long_workloads import read_equal_results
from promise_record import Client
from promise_workloads import ISOLATION_LEVELS

# A joiner's transfer must last long enough to be interrupted, and still outpace the log.
HEAVY_SETTINGS = {
    "memory_budget": "256MiB",
    "log_retention_size": "256MiB",
    "transfer_rate_limit": "100MiB",
}
DOCUMENT_COUNT = 200
# Template N has N * 32 KiB of hexadecimal digits, which compress to a half.
TEMPLATE_COUNT = 30
SPILLED_PARTITION_COUNT = 3
# An update of one partition needs more than an eighth of memory_budget, mostly for its keys.
SPILLED_ROW_COUNT = 120_000

HEAVY_SCHEMA = f"""
CREATE TABLE templates (id int PRIMARY KEY, payload text, digest text);
CREATE TABLE documents (id int PRIMARY KEY, payload text, digest text);
CREATE TABLE document_writes (operation bigint);
CREATE TABLE spilled_rows (part int, id int, n int, PRIMARY KEY (part, id));
CREATE INDEX ON spilled_rows (n, id);
CREATE TABLE spilled_writes (operation bigint, part int);
INSERT INTO templates SELECT id, payload, md5(payload) FROM (
    SELECT id, string_agg(md5(id || ' ' || line), '') AS payload
    FROM generate_series(1, {TEMPLATE_COUNT}) id, generate_series(1, {TEMPLATE_COUNT} * 1024) line
    WHERE line <= id * 1024 GROUP BY id) generated;
-- It never changes, so the snapshots of outdated nodes are incremental.
CREATE TABLE archived_documents AS SELECT payload FROM templates, generate_series(1, 6);
INSERT INTO spilled_rows SELECT part, id, 0
    FROM generate_series(0, {SPILLED_PARTITION_COUNT - 1}) part,
        generate_series(1, {SPILLED_ROW_COUNT}) id;
"""

HEAVY_FINAL_QUERIES = {
    "document_writes": "SELECT operation FROM document_writes ORDER BY 1",
    "spilled_writes": "SELECT operation FROM spilled_writes ORDER BY 1",
    "heavy_totals": f"""
        SELECT 'document', (SELECT count(*) FROM documents WHERE md5(payload) = digest),
            (SELECT count(*) FROM documents)
        UNION ALL SELECT 'spill', (SELECT sum(n) FROM spilled_rows),
            (SELECT count(*) * {SPILLED_ROW_COUNT} FROM spilled_writes)
        ORDER BY 1""",
}


def replace_document(client: Client, generator: Random) -> None:
    """Copies a template in the server, because this process cannot send 18 MiB/s."""
    document = generator.randrange(DOCUMENT_COUNT)
    if generator.random() < 0.02:
        queries = [
            f"SELECT {column} FROM documents WHERE id = {document}"
            for column in ("md5(payload)", "digest")
        ]
        read_equal_results(client, generator, "document", queries)
        return
    with client.record_operation("document", "write") as operation:
        client.execute_sql(
            "WITH inserted AS (INSERT INTO document_writes VALUES (%s)) "
            "INSERT INTO documents SELECT %s, payload, digest FROM templates WHERE id = %s "
            "ON CONFLICT (id) DO UPDATE SET payload = excluded.payload, digest = excluded.digest",
            [operation.identifier, document, generator.randint(1, TEMPLATE_COUNT)],
        )


def get_partition_queries(part: int) -> list[str]:
    return [
        f"SELECT count(*) * {SPILLED_ROW_COUNT} FROM spilled_writes WHERE part = {part}",
        f"SELECT sum(n) FROM spilled_rows WHERE part = {part}",
        f"SELECT sum(n) FROM spilled_rows WHERE n BETWEEN 0 AND 9999 AND part + 0 = {part}",
    ]


def write_spilled_partition(
    client: Client, generator: Random, before_commit: Callable[[], None] = lambda: None
) -> None:
    """Updates a partition, rolls back a deletion in it, and reads its own writes."""
    part = generator.randrange(SPILLED_PARTITION_COUNT)
    with client.record_operation("spill", "write") as operation:
        client.begin_block(generator.choice(ISOLATION_LEVELS))
        client.execute_sql(
            f"UPDATE spilled_rows SET n = n + 1 WHERE part = {part};"
            f"INSERT INTO spilled_writes VALUES ({operation.identifier}, {part});"
            f"SAVEPOINT s; DELETE FROM spilled_rows WHERE part = {part} AND id % 2 = 0;"
            "ROLLBACK TO s"
        )
        operation.values["results"] = list(map(client.execute_sql, get_partition_queries(part)))
        before_commit()
        client.commit_block()


def use_spilled_partition(client: Client, generator: Random) -> None:
    if generator.random() < 0.4:
        write_spilled_partition(client, generator)
    else:
        part = generator.randrange(SPILLED_PARTITION_COUNT)
        read_equal_results(client, generator, "spill", get_partition_queries(part))


HEAVY_WORKLOADS = {"document": replace_document, "spill": use_spilled_partition}
