"""Workloads and checks for partitions, GIN indexes, exclusion constraints and audit events."""

import itertools
from collections.abc import Iterator
from random import Random

from promise_checks import check_writers
from promise_long_workloads import read_equal_results
from promise_record import Client, Record
from promise_workloads import ISOLATION_LEVELS, choose_replay_settings, get_shared_key

SHIPMENT_COUNT = 12
STAGE_COUNT = 3

TABLE_SCHEMA = f"""
CREATE TABLE shipments (id int, stage int, move_count int, tags int[], PRIMARY KEY (id, stage))
    PARTITION BY LIST (stage);
CREATE TABLE shipments_0 PARTITION OF shipments FOR VALUES IN (0);
CREATE TABLE shipments_1 PARTITION OF shipments FOR VALUES IN (1);
CREATE TABLE shipments_2 PARTITION OF shipments FOR VALUES IN (2);
CREATE INDEX ON shipments USING gin (tags);
CREATE TABLE shipment_moves (operation bigint);
CREATE TABLE bookings (operation bigint, dock bigint, period int4range,
    EXCLUDE USING gist (dock WITH =, period WITH &&));
CREATE TABLE comment_writes (operation bigint);
CREATE TABLE commented (id int);
INSERT INTO shipments SELECT id, 0, 0, '{{0}}' FROM generate_series(1, {SHIPMENT_COUNT}) id;
"""

TABLE_FINAL_QUERIES = {
    "shipment_moves": "SELECT operation FROM shipment_moves ORDER BY 1",
    "shipments": "SELECT id, move_count FROM shipments ORDER BY 1",
    "bookings": "SELECT operation, dock, lower(period), upper(period) FROM bookings ORDER BY 2, 3",
    "comment_writes": "SELECT operation FROM comment_writes ORDER BY 1",
    "comment_events": r"""SELECT substring(statement FROM '\d+')::bigint FROM quorate.audit_events
        WHERE command_tag = 'COMMENT' ORDER BY 1""",
}
TABLE_WRITERS = {
    "shipment_moves": ("partition", "move"),
    "bookings": ("exclusion", ""),
    "comment_events": ("audit", "comment"),
}


def execute_statements(client: Client, generator: Random, statements: list[str]) -> None:
    """Runs `statements` as an implicit transaction, or in a block of any isolation level."""
    if generator.random() < 0.4:
        client.execute_sql(";".join(statements))
        return
    client.begin_block(generator.choice(ISOLATION_LEVELS))
    for statement in statements:
        client.execute_sql(statement)
    client.commit_block()


def move_shipment(client: Client, generator: Random) -> None:
    """Moves rows between partitions, while a partition is detached and attached again."""
    kind = generator.choices(["move", "reattach", "totals", "tags"], [60, 1, 20, 20])[0]
    stage = generator.randrange(STAGE_COUNT)
    if kind in ("totals", "tags"):
        select = "SELECT id FROM shipments WHERE"
        queries = {
            "totals": [
                "SELECT count(*), sum(move_count) FROM shipments",
                f"SELECT {SHIPMENT_COUNT}, count(*) FROM shipment_moves",
            ],
            "tags": [
                f"{select} tags @> '{{{stage}}}' ORDER BY id",
                f"{select} stage = {stage} ORDER BY id",
                f"{select} move_count % {STAGE_COUNT} = {stage} ORDER BY id",
            ],
        }
        read_equal_results(client, generator, "partition", queries[kind])
        return
    settings = choose_replay_settings(generator)
    with client.record_operation("partition", kind, True, **settings) as operation:
        if kind == "reattach":
            client.execute_sql(
                f"ALTER TABLE shipments DETACH PARTITION shipments_{stage};"
                f"ALTER TABLE shipments ATTACH PARTITION shipments_{stage} FOR VALUES IN ({stage})"
            )
            return
        next_stage = f"(stage + 1) % {STAGE_COUNT}"
        statements = [
            f"UPDATE shipments SET stage = {next_stage}, tags = ARRAY[{next_stage}], "
            f"move_count = move_count + 1 WHERE id = {generator.randint(1, SHIPMENT_COUNT)}",
            f"INSERT INTO shipment_moves VALUES ({operation.identifier})",
        ]
        execute_statements(client, generator, statements)


def book_dock(client: Client, generator: Random) -> None:
    """Nodes race to book overlapping periods of one dock."""
    dock, start = get_shared_key(0.5), generator.randrange(20)
    end = start + generator.randint(1, 6)
    settings = choose_replay_settings(generator)
    with client.record_operation("exclusion", "book", True, **settings) as operation:
        operation.values["booking"] = dock, start, end
        insert = f"INSERT INTO bookings VALUES ({operation.identifier}, {dock}, '[{start},{end})')"
        execute_statements(client, generator, [insert])


def change_comment(client: Client, generator: Random) -> None:
    """Each transaction has one audited statement that remains, and one that is rolled back."""
    with client.record_operation("audit", "comment") as operation:
        client.begin_block(generator.choice(ISOLATION_LEVELS))
        client.execute_sql("SAVEPOINT s; COMMENT ON TABLE commented IS '0'; ROLLBACK TO s")
        client.execute_sql(f"COMMENT ON TABLE commented IS '{operation.identifier}'")
        client.execute_sql(f"INSERT INTO comment_writes VALUES ({operation.identifier})")
        client.commit_block()


def check_tables(record: Record) -> Iterator[str]:
    """P1 for these writes. No moved row is lost or repeated, and no two periods overlap."""
    yield from check_writers(record, TABLE_WRITERS)
    shipments = record.get_rows("shipments")
    if [row[0] for row in shipments] != list(range(1, SHIPMENT_COUNT + 1)):
        yield f"shipments has the rows {shipments}, expected {SHIPMENT_COUNT} distinct ones"
    move_count = len(record.get_rows("shipment_moves"))
    if sum(row[1] for row in shipments) != move_count:
        yield f"shipments has the rows {shipments} after {move_count} moves"
    if record.get_rows("comment_events") != record.get_rows("comment_writes"):
        yield "the audit events differ from the committed transactions"
    bookings = [row[1:] for row in record.get_rows("bookings")]
    for earlier, later in itertools.pairwise(bookings):
        if earlier[0] == later[0] and later[1] < earlier[2]:
            yield f"the bookings {earlier} and {later} overlap"
    for operation in record.select_operations("exclusion"):
        if operation.sqlstate == "23P01":
            dock, start, end = operation.values["booking"]
            if not any(row[0] == dock and row[1] < end and start < row[2] for row in bookings):
                yield f"no booking overlaps {operation}"


TABLE_WORKLOADS = {"partition": move_shipment, "exclusion": book_dock, "audit": change_comment}
