"""The long run's workload and check for COPY FROM."""

from collections.abc import Iterator
from random import Random

from checks import check_writers
from client import Client
from history import Record
from workloads import ISOLATION_LEVELS

# A row has 1 kB. The loads are small, admitted as bulk, distributed before the commit, and staged.
ROW_COUNT_WEIGHTS = {10: 3, 100: 2, 400: 3, 2500: 2}
PAYLOAD_REPEAT_COUNT = 60

COPY_SCHEMA = """
CREATE TABLE copied_rows (operation bigint, line int CHECK (line >= 0), row_count int, payload text,
    PRIMARY KEY (operation, line));
CREATE INDEX ON copied_rows (row_count, operation);
"""

IS_INTACT = (
    "payload = repeat(lpad(operation::text, 10, '0') || lpad(line::text, 6, '0'), "
    f"{PAYLOAD_REPEAT_COUNT})"
)
COPY_FINAL_QUERIES = {
    "copied_rows": f"SELECT operation, count(*) FILTER (WHERE {IS_INTACT}) FROM copied_rows "
    "GROUP BY operation ORDER BY operation"
}


def format_row(identifier: int, line: int, row_count: int) -> str:
    payload = f"{identifier:010}{line:06}" * PAYLOAD_REPEAT_COUNT
    return f"{identifier},{line},{row_count},{payload}\n"


def load_rows(client: Client, other_client: Client, generator: Random) -> None:
    """Loads rows and counts them through another node. Deletes all but one, to bound the data."""
    [row_count] = generator.choices(list(ROW_COUNT_WEIGHTS), list(ROW_COUNT_WEIGHTS.values()))
    is_invalid = generator.random() < 0.1
    level = generator.choice([None, None, *ISOLATION_LEVELS])
    with client.record_operation("copy", "load") as load:
        identifier = load.identifier
        load.values |= {"row_count": row_count, "is_invalid": is_invalid}
        lines = [*range(row_count), *[-1] * is_invalid]
        text = "".join(format_row(identifier, line, row_count) for line in lines)
        if level:
            client.begin_block(level)
        client.copy_text("COPY copied_rows FROM STDIN (FORMAT csv)", text)
        if level:
            client.commit_block()
    settings = {"read_consistency": generator.choice(["prefix", "linearizable"])}
    with other_client.record_operation("copy", "read", False, **settings) as read:
        count_query = "(SELECT count(*) FROM copied_rows WHERE"
        [counts] = other_client.execute_sql(
            f"SELECT {count_query} operation = {identifier} AND {IS_INTACT}), "
            f"{count_query} row_count = {row_count} AND operation + 0 = {identifier})"
        )
        read.values |= {"load": identifier, "counts": list(counts)}
    with client.record_operation("copy", "trim") as trim:
        trim.values["load"] = identifier
        client.execute_sql(f"DELETE FROM copied_rows WHERE operation = {identifier} AND line > 0")


def check_bulk_loads(record: Record) -> Iterator[str]:
    """A COPY is durable once acknowledged, and all or none of its rows are visible."""
    yield from check_writers(record, {"copied_rows": ("copy", "load")})
    loads = {load.identifier: load for load in record.select_operations("copy", "load")}
    for read in record.select_operations("copy", "read", "ok"):
        load = loads[read.values["load"]]
        expected = [] if load.outcome == "ok" and read.is_linearizable else [[0, 0]]
        expected += [] if load.outcome == "failed" else [[load.values["row_count"]] * 2]
        if read.values["counts"] not in expected:
            yield f"expected one of the counts {expected} in {read} after {load}"
    final_counts = dict(record.get_rows("copied_rows"))
    for trim in record.select_operations("copy", "trim"):
        load = loads[trim.values["load"]]
        if load.identifier not in final_counts:
            continue
        # A load with an unknown outcome can commit after its trim.
        expected_counts = [] if load.outcome == trim.outcome == "ok" else [load.values["row_count"]]
        expected_counts += [] if trim.outcome == "failed" else [1]
        if load.values["is_invalid"] or final_counts[load.identifier] not in expected_counts:
            yield f"{final_counts[load.identifier]} intact rows remain of {load} after {trim}"
