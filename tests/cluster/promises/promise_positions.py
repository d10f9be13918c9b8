"""The long run's workload and check for quorate.min_sequence_number."""

from collections.abc import Iterator
from random import Random

from promise_record import Client, Record
from promise_workloads import ISOLATION_LEVELS, choose_replay_settings

POSITION_SCHEMA = """
CREATE TABLE position_counter (id int PRIMARY KEY, n bigint);
INSERT INTO position_counter VALUES (0, 0);
"""

SELECT = "SELECT n FROM position_counter WHERE id = 0"
UPDATE = "UPDATE position_counter SET n = n + 1 WHERE id = 0 RETURNING n"


def pass_position(client: Client, other_client: Client, generator: Random) -> None:
    """Writes or reads a hot counter, and reads it through another node at that position."""
    kind = generator.choice(["write", "write", "read", "linearizable", "lock"])
    settings = choose_replay_settings(generator)
    settings |= {"read_consistency": "linearizable"} if kind == "linearizable" else {}
    with client.record_operation("position", kind, kind in ("write", "lock"), **settings) as first:
        if is_block := generator.random() < 0.5:
            client.begin_block(generator.choice(ISOLATION_LEVELS))
        sql = {"write": UPDATE, "lock": f"{SELECT} FOR UPDATE"}.get(kind, SELECT)
        ((value,),) = client.execute_sql(sql)
        if is_block:
            client.commit_block()
        ((position,),) = client.execute_sql("SHOW quorate.last_sequence_number")
    if first.outcome != "ok":
        return
    settings = generator.choice([{}, {"allow_stale_reads": "on"}])
    with other_client.record_operation("position", "follow", False, **settings) as operation:
        operation.values |= {"position": position, "minimum": value}
        other_client.begin_block(generator.choice(ISOLATION_LEVELS))
        other_client.execute_sql(f"SET LOCAL quorate.min_sequence_number = {position}")
        ((operation.values["n"],),) = other_client.execute_sql(SELECT)
        other_client.commit_block()


def check_positions(record: Record) -> Iterator[str]:
    """A read at a session's position includes all that the session wrote or read."""
    for operation in record.select_operations("position", "follow", "ok"):
        if operation.values["n"] < operation.values["minimum"]:
            yield f"the read is older than its position: {operation}"
