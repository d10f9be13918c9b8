"""A consumer of the change feed: a replication connection and a decoder of pgoutput."""

import select
import struct
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import psycopg
from cluster import DEFAULT_TIMEOUT

# Values in text form.
Row = tuple[str | None, ...]


def parse_lsn(text: str) -> int:
    high_bits, low_bits = text.split("/")
    return int(high_bits, 16) << 32 | int(low_bits, 16)


def format_lsn(lsn: int) -> str:
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"


class Table(NamedTuple):
    schema_name: str
    name: str
    identity: str
    # For each column: whether the replica identity has it, its name, type OID and type modifier.
    columns: tuple[tuple[bool, str, int, int], ...]

    def get_key(self, row: Row) -> Row:
        return tuple(value for value, column in zip(row, self.columns, strict=True) if column[0])


class Change(NamedTuple):
    # I, U, D or T.
    kind: str
    table: Table
    old_row: Row | None = None
    new_row: Row | None = None


@dataclass
class Commit:
    changes: list[Change] = field(default_factory=list)
    end_lsn: int = 0

    def apply_changes(self, tables: dict[str, dict[Row, Row]]) -> None:
        """Updates the rows by table name and key. Asserts that inserts and updates fit them."""
        for kind, table, old_row, new_row in self.changes:
            rows = tables.setdefault(table.name, {})
            if kind == "T":
                rows.clear()
            elif kind != "I":
                removed_row = rows.pop(table.get_key(old_row or new_row or ()), None)
                assert removed_row or kind == "D", f"{table.name} lacks the updated row {new_row}"
            if new_row is not None:
                assert table.get_key(new_row) not in rows, f"{table.name} already has {new_row}"
                rows[table.get_key(new_row)] = new_row


class _FieldReader:
    def __init__(self, message: bytes) -> None:
        self.message = message
        self.offset = 0

    def read_fields(self, layout: str) -> tuple[Any, ...]:
        fields = struct.unpack_from("!" + layout, self.message, self.offset)
        self.offset += struct.calcsize("!" + layout)
        return fields

    def read_string(self) -> str:
        size = self.message.index(0, self.offset) - self.offset
        return str(self.read_fields(f"{size}sx")[0], "utf-8")

    def read_value(self) -> str | None:
        (value_format,) = self.read_fields("c")
        if value_format == b"n":
            return None
        assert value_format in b"tb", f"unexpected value_format={value_format}"
        value: bytes = self.read_fields(f"{self.read_fields('I')[0]}s")[0]
        return value.decode() if value_format == b"t" else value.hex()


class PgoutputDecoder:
    def __init__(self) -> None:
        self._tables: dict[int, Table] = {}
        self._commit: Commit | None = None

    def decode_message(self, message: bytes) -> Commit | None:
        """Returns the transaction that `message` ends, if any."""
        reader = _FieldReader(message)
        kind = reader.read_fields("c")[0].decode()
        assert (self._commit is None) == (kind == "B"), f"message kind={kind} is out of order"
        commit = self._commit = self._commit or Commit()
        if kind == "C":
            (commit.end_lsn,) = reader.read_fields("9xQ")
            self._commit = None
            return commit
        if kind == "R":
            (oid,) = reader.read_fields("I")
            names = reader.read_string(), reader.read_string()
            identity, column_count = reader.read_fields("cH")
            columns = tuple(
                (*reader.read_fields("?"), reader.read_string(), *reader.read_fields("Ii"))
                for _ in range(column_count)
            )
            self._tables[oid] = Table._make((*names, identity.decode(), columns))
        elif kind in "IUD":
            table = self._tables[reader.read_fields("I")[0]]
            rows = {}
            while reader.offset < len(message):
                row_kind, column_count = reader.read_fields("cH")
                rows[row_kind == b"N"] = tuple(reader.read_value() for _ in range(column_count))
            commit.changes.append(Change(kind, table, rows.get(False), rows.get(True)))
        elif kind == "T":
            oids = reader.read_fields(f"{reader.read_fields('Ix')[0]}I")
            commit.changes += [Change(kind, self._tables[oid]) for oid in oids]
        return None


class FeedConsumer:
    """Streams a slot. Methods raise psycopg.Error if the stream fails."""

    def __init__(
        self,
        connection_string: str,
        slot_name: str,
        publication_names: str,
        start_lsn: int = 0,
        is_binary: bool = False,
    ) -> None:
        self._connection = psycopg.connect(connection_string, replication="database")
        self._decoder = PgoutputDecoder()
        # Every transaction through this position has been returned.
        self.received_lsn = start_lsn
        self._connection.pgconn.send_query(
            f"START_REPLICATION SLOT {slot_name} LOGICAL {format_lsn(start_lsn)} (proto_version "
            f"'1', publication_names '{publication_names}', binary '{is_binary}')".encode()
        )
        self._require_stream()

    def __enter__(self) -> "FeedConsumer":
        return self

    def __exit__(self, *_: object) -> None:
        self._connection.close()

    def _require_stream(self) -> None:
        result = self._connection.pgconn.get_result()
        if result is None or result.status != psycopg.pq.ExecStatus.COPY_BOTH:
            self._connection.close()
            raise psycopg.errors.error_from_result(result) if result else psycopg.OperationalError()

    def read_commits(self, last_lsn: int, timeout: float = DEFAULT_TIMEOUT) -> Iterator[Commit]:
        """Yields transactions until received_lsn reaches `last_lsn`. Raises TimeoutError."""
        connection = self._connection.pgconn
        deadline = time.monotonic() + timeout
        while self.received_lsn < last_lsn:
            size, message = connection.get_copy_data(1)
            if size < 0:
                self._require_stream()
            elif size == 0:
                remaining_time = deadline - time.monotonic()
                if remaining_time <= 0:
                    raise TimeoutError(f"received_lsn={format_lsn(self.received_lsn)}")
                select.select([connection.socket], [], [], remaining_time)
                connection.consume_input()
            elif message[0] == ord("k"):
                self.received_lsn = max(self.received_lsn, *struct.unpack_from("!xQ", message))
                if message[-1]:
                    self.confirm_position(0)
            elif commit := self._decoder.decode_message(bytes(message[25:])):
                assert commit.end_lsn > self.received_lsn, f"{commit} is repeated or out of order"
                self.received_lsn = commit.end_lsn
                yield commit

    def confirm_position(self, lsn: int) -> None:
        self._connection.pgconn.put_copy_data(struct.pack("!cQQQ9x", b"r", lsn, lsn, lsn))
        self._connection.pgconn.flush()


def get_current_lsn(connection_string: str) -> int:
    with psycopg.connect(connection_string, autocommit=True) as connection:
        return parse_lsn(connection.execute("SELECT pg_current_wal_lsn()::text").fetchall()[0][0])
