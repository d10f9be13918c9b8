"""Consumers of the change feed that move between nodes, and the check that replays their record."""

import contextlib
import hashlib
import math
import multiprocessing
import threading
import time
import traceback
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from random import Random

import psycopg
from change_feed import Change, FeedConsumer, parse_lsn
from cluster import Cluster, Node, wait_until
from promise_faults import execute_with_retry
from promise_record import FeedChange, FeedRow, Record
from promise_replicas import list_writable_nodes

# For each slot, whether its consumer names a start position or relies on the confirmed one.
NAMES_START_POSITION = {"positioned": True, "confirmed": False}
MAXIMUM_CONNECTION_SECONDS = 4
MAXIMUM_RECORDED_VALUE_LENGTH = 64
# 55000 comes from a node that lacks the position after a snapshot. None is a broken connection.
TRANSIENT_SQLSTATES = {None, "57P03", "57P01", "25006", "08007", "55006", "55000"}

FEED_SCHEMA = """
CREATE TABLE feed_end (id int PRIMARY KEY);
CREATE PUBLICATION promises;
DO $$
DECLARE
    name text;
BEGIN
    FOR name IN SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace
        AND relkind = 'r' AND reloptions IS NULL AND relname NOT IN ('padding', 'rewritten_rows')
        -- evening-sort writes these meanwhile.
        AND relname NOT IN ('parcels', 'scan_events', 'reroutes', 'depots', 'markers', 'loads')
    LOOP
        EXECUTE format('ALTER PUBLICATION promises ADD TABLE %I', name);
        IF name IN ('counters', 'accounts', 'cells', 'trailers') OR NOT EXISTS (
            SELECT FROM pg_index WHERE indrelid = name::regclass AND indisprimary)
        THEN
            EXECUTE format('ALTER TABLE %I REPLICA IDENTITY FULL', name);
        END IF;
    END LOOP;
END $$;
"""


def _shorten_row(row: FeedRow | None) -> FeedRow:
    return tuple(
        hashlib.md5(value.encode()).hexdigest()
        if value and len(value) > MAXIMUM_RECORDED_VALUE_LENGTH
        else value
        for value in row or ()
    )


@dataclass
class _Stream:
    """What one connection received."""

    transactions: dict[int, list[FeedChange]] = field(default_factory=dict)
    position: int = 0
    sqlstate: str | None = None
    error: str = ""


def _convert_change(change: Change) -> FeedChange:
    kind, table, old_row, new_row = change
    key_indexes = [index for index, (is_key, *_) in enumerate(table.columns) if is_key]
    return FeedChange(kind, table.name, key_indexes, _shorten_row(old_row), _shorten_row(new_row))


def _read_stream(connection_string: str, slot: str, start_lsn: int, duration: float) -> _Stream:
    stream = _Stream()
    deadline = time.monotonic() + duration
    try:
        with FeedConsumer(connection_string, slot, "promises", start_lsn) as consumer:
            while time.monotonic() < deadline:
                with contextlib.suppress(TimeoutError):
                    for commit in consumer.read_commits(consumer.received_lsn + 1, timeout=1):
                        changes = [_convert_change(change) for change in commit.changes]
                        stream.transactions[commit.end_lsn] = changes
                stream.position = consumer.received_lsn
                consumer.confirm_position(stream.position)
    except psycopg.Error as error:
        stream.sqlstate, stream.error = error.sqlstate, repr(error)
    return stream


class FeedRecorder:
    """Records a slot's transactions from random nodes, until it receives a row of feed_end."""

    def __init__(self, cluster: Cluster, record: Record, slot: str, seed: int) -> None:
        self._cluster = cluster
        self._record = record
        self._slot = slot
        self._generator = Random(f"{seed} {slot}")
        self._transactions = record.feeds.setdefault(slot, {})
        self._position = 0
        self._last_errors: dict[str, str] = {}
        self.is_finished = False
        cluster.nodes[0].execute_sql(
            "SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", [slot]
        )
        threading.Thread(target=self._consume_feed, daemon=True).start()

    def wait_for_position(self, position: float) -> None:
        try:
            wait_until(lambda: self.is_finished or self._position >= position, "the feed advances")
        except TimeoutError as error:
            error.add_note(f"slot={self._slot} position={self._position} {self._last_errors}")
            raise

    def _consume_feed(self) -> None:
        try:
            # In this process, each message would wait for the interpreter lock.
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
                while not self.is_finished:
                    nodes = list_writable_nodes(self._cluster)
                    self._record_connection(executor, self._generator.choice(nodes))
                    time.sleep(0.05)
        except Exception:
            self._record.violations.append(f"slot {self._slot} failed: {traceback.format_exc()}")
            self.is_finished = True

    def _record_connection(self, executor: ProcessPoolExecutor, node: Node) -> None:
        stream = executor.submit(
            _read_stream,
            node.get_connection_string(connect_timeout=2),
            self._slot,
            self._position if NAMES_START_POSITION[self._slot] else 0,
            self._generator.uniform(0, MAXIMUM_CONNECTION_SECONDS),
        ).result()
        for position, changes in stream.transactions.items():
            if position > self._position:
                self._transactions[position] = changes
                self.is_finished |= any(change.table == "feed_end" for change in changes)
            assert self._transactions.get(position) == changes, (
                f"position {position:X} was skipped before, or had other changes"
            )
        self._position = max(self._position, stream.position)
        if stream.error:
            assert stream.sqlstate in TRANSIENT_SQLSTATES, f"{stream.sqlstate}: {stream.error}"
            self._last_errors[node.name] = stream.error
            self._record.observations.append(f"feed error {stream.sqlstate}")


def start_consumers(cluster: Cluster, record: Record, seed: int) -> list[FeedRecorder]:
    """Publishes the existing tables, and records their rows. No client may be writing."""
    cluster.nodes[0].execute_sql(FEED_SCHEMA)
    record.initial_published_rows = read_published_rows(cluster.nodes[0])
    return [FeedRecorder(cluster, record, slot, seed) for slot in NAMES_START_POSITION]


def wait_for_consumers(cluster: Cluster, consumers: list[FeedRecorder]) -> None:
    for consumer in consumers:
        ((lsn,),) = execute_with_retry(cluster.nodes[0], "SELECT pg_current_wal_lsn()::text")
        consumer.wait_for_position(parse_lsn(lsn))


def finish_consumers(cluster: Cluster, record: Record, consumers: list[FeedRecorder]) -> None:
    execute_with_retry(cluster.nodes[0], "INSERT INTO feed_end VALUES (1) ON CONFLICT DO NOTHING")
    record.final_published_rows = read_published_rows(cluster.nodes[0])
    for consumer in consumers:
        consumer.wait_for_position(math.inf)


def read_published_rows(node: Node, names: Sequence[str] = ()) -> dict[str, list[FeedRow]]:
    """Reads the tables in `names`, or else those that the node publishes."""
    tables = {}
    with node.open_connection(options="-c quorate.read_consistency=linearizable") as connection:
        published = connection.execute("SELECT tablename FROM pg_publication_tables")
        for table in names or [name for (name,) in published]:
            with connection.cursor().copy(f"COPY {table} TO STDOUT") as copy:
                tables[table] = [_shorten_row(row) for row in copy.rows()]
    return tables


def _replay_table(rows: list[FeedRow], changes: list[FeedChange]) -> Counter[FeedRow]:
    """Raises LookupError if a change refers to a row that does not exist."""

    def get_key(row: FeedRow) -> FeedRow:
        return tuple(row[index] for index in changes[0].key_indexes) if changes else row

    rows_by_key = defaultdict(list)
    for row in rows:
        rows_by_key[get_key(row)].append(row)
    for change in changes:
        if change.kind == "T":
            rows_by_key.clear()
        if change.kind in "UD":
            if not (matches := rows_by_key[get_key(change.old_row or change.new_row)]):
                raise LookupError(f"no row matches {change}")
            matches.pop()
        if change.new_row:
            rows_by_key[get_key(change.new_row)].append(change.new_row)
    return Counter(row for matches in rows_by_key.values() for row in matches)


def check_feeds(record: Record) -> Iterator[str]:
    """All slots get the same whole transactions, and replaying them gives the tables' rows."""
    first_transactions = next(iter(record.feeds.values()))
    for slot, transactions in record.feeds.items():
        if transactions != first_transactions:
            yield f"the transactions or positions of slot {slot} differ from the first slot's"
        changes_by_table = defaultdict(list)
        for position, changes in transactions.items():
            counts = Counter(change.table for change in changes)
            if counts["counters"] != counts["increments"]:
                yield f"slot {slot} has a partial transaction at {position:X}: {changes}"
            for change in changes:
                changes_by_table[change.table].append(change)
        for table, final_rows in record.final_published_rows.items():
            try:
                rows = _replay_table(record.initial_published_rows[table], changes_by_table[table])
            except LookupError as error:
                yield f"slot {slot}: {error}"
                continue
            if rows != (expected := Counter(final_rows)):
                yield (
                    f"slot {slot} gives {table} the extra rows {list(rows - expected)[:3]}, "
                    f"and lacks {list(expected - rows)[:3]}"
                )
