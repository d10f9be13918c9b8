"""The long run's workloads and check for LISTEN and NOTIFY."""

import time
from collections.abc import Iterator
from random import Random

from promise_checks import check_writers
from promise_record import Client, Record
from promise_tables import execute_statements

MAXIMUM_LISTEN_SECONDS = 3

NOTIFICATION_SCHEMA = """
CREATE TABLE notification_counter (id int PRIMARY KEY, n bigint);
CREATE TABLE notification_writes (operation bigint);
INSERT INTO notification_counter VALUES (0, 0);
"""

NOTIFICATION_FINAL_QUERIES = {
    "notification_writes": "SELECT operation FROM notification_writes ORDER BY 1"
}


def send_notification(client: Client, generator: Random) -> None:
    """The payloads of the committed transactions are 1, 2, 3 and so on, in commit order."""
    with client.record_operation("notify", "send") as operation:
        statements = [
            "UPDATE notification_counter SET n = n + 1 WHERE id = 0",
            "SELECT pg_notify('numbers', n::text) FROM notification_counter WHERE id = 0",
            f"INSERT INTO notification_writes VALUES ({operation.identifier})",
        ]
        execute_statements(client, generator, statements)


def receive_notifications(client: Client, generator: Random) -> None:
    """Listens on a new connection, and polls the counter with linearizable reads."""
    settings = {"read_consistency": "linearizable"}
    with client.record_operation("listen", "read", False, **settings) as operation:
        payloads = operation.values["payloads"] = []
        # Each has the counter, and the last payload that had arrived before its query was sent.
        reads = operation.values["reads"] = []
        client.execute_sql("LISTEN numbers")
        client.add_notification_handler(lambda each: payloads.append(int(each.payload)))
        deadline = time.monotonic() + generator.uniform(0, MAXIMUM_LISTEN_SECONDS)
        while time.monotonic() < deadline:
            last_payload = max(payloads, default=0)
            ((value,),) = client.execute_sql("SELECT n FROM notification_counter")
            reads.append((value, last_payload))
            time.sleep(generator.uniform(0, 0.3))
        # A listener that stays connected receives the rest before long.
        deadline = time.monotonic() + 30
        while reads and reads[0][0] < reads[-1][0] > max(payloads, default=0):
            assert time.monotonic() < deadline, f"notifications are missing in {operation}"
            client.execute_sql("SELECT")
            time.sleep(0.05)
    client.close_connection()


def check_notifications(record: Record) -> Iterator[str]:
    """A listener receives each later commit's notification once, in order, and then sees it."""
    yield from check_writers(record, {"notification_writes": ("notify", "")})
    commit_count = len(record.get_rows("notification_writes"))
    for operation in record.select_operations("listen"):
        payloads, reads = operation.values["payloads"], operation.values["reads"]
        if not payloads:
            continue
        if payloads != list(range(payloads[0], payloads[0] + len(payloads))):
            yield f"the payloads are not consecutive in {operation}"
        if reads and payloads[0] > reads[0][0] + 1:
            yield f"the first notifications are missing in {operation}"
        if payloads[-1] > commit_count:
            yield f"only {commit_count} transactions committed, but {operation}"
        if any(value < last_payload for value, last_payload in reads):
            yield f"a notification preceded its commit in {operation}"


NOTIFICATION_WORKLOADS = {"notify": send_notification, "listen": receive_notifications}
