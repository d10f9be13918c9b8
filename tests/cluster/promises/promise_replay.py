"""The long run's workload and check for the results that the client of a replay has received."""

from collections import defaultdict
from collections.abc import Iterator
from random import Random

from promise_checks import check_writers
from promise_record import Client, Record
from promise_workloads import ISOLATION_LEVELS, get_shared_key

TRAILER_CAPACITY = 60

REPLAY_SCHEMA = """
CREATE TABLE trailers (id bigint PRIMARY KEY, weight int);
CREATE INDEX ON trailers (weight);
CREATE TABLE cargo (operation bigint, trailer bigint, weight int, total_weight int, token text);
"""

REPLAY_FINAL_QUERIES = {"cargo": "SELECT * FROM cargo ORDER BY trailer, total_weight, operation"}


def load_trailer(client: Client, generator: Random) -> None:
    """Adds to a hot row up to a limit. Its block branches on the result that it has received."""
    kind = generator.choice(["implicit", "block", "block", "block-with-total"])
    trailer, weight = get_shared_key(1), generator.randint(1, 9)
    with client.record_operation("replay", kind, True, replay_transactions="on") as operation:
        upsert = (
            f"INSERT INTO trailers VALUES ({trailer}, {weight}) ON CONFLICT (id) DO UPDATE "
            f"SET weight = trailers.weight + {weight} "
            f"WHERE trailers.weight + {weight} <= {TRAILER_CAPACITY} RETURNING id"
        )
        insert = (
            f"INSERT INTO cargo SELECT {operation.identifier}, id, {weight}, weight, "
            "concat_ws(' ', now(), random(), nextval('numbers')) FROM"
        )
        returning = "RETURNING token" if kind == "block" else "RETURNING token, total_weight"
        if kind == "implicit":
            rows = client.execute_sql(f"WITH t AS ({upsert}, weight) {insert} t {returning}")
        else:
            client.begin_block(generator.choice(ISOLATION_LEVELS))
            if rows := client.execute_sql(upsert):
                rows = client.execute_sql(f"{insert} trailers WHERE id = {trailer} {returning}")
            client.commit_block()
        operation.values |= {"trailer": trailer, "weight": weight, "is_empty": not rows}
        operation.values["returned"] = list(rows[0]) if rows else []


def check_replays(record: Record) -> Iterator[str]:
    """Loads form a serial order within the capacity, and stored what their clients received."""
    yield from check_writers(record, {"cargo": ("replay", "")})
    totals: dict[int, int] = defaultdict(int)
    stored = {}
    for identifier, trailer, weight, total_weight, token in record.get_rows("cargo"):
        if total_weight != totals[trailer] + weight or total_weight > TRAILER_CAPACITY:
            yield f"operation {identifier} added {weight} to {totals[trailer]}: {total_weight}"
        totals[trailer] = total_weight
        stored[identifier] = [token, total_weight]
    for operation in record.select_operations("replay", outcome="ok"):
        values = operation.values
        if values["returned"] != stored.get(operation.identifier, [])[: len(values["returned"])]:
            yield f"the stored values are {stored.get(operation.identifier)} for {operation}"
        if values["is_empty"] and totals[values["trailer"]] + values["weight"] <= TRAILER_CAPACITY:
            yield f"the trailer had capacity for {operation}"
