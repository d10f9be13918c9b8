"""A PostgreSQL client at the level of single messages."""

import socket
import struct
from collections.abc import Sequence

import psycopg


def make_message(message_type: str, body: bytes = b"") -> bytes:
    return message_type.encode() + struct.pack("!i", len(body) + 4) + body


def encode_string(text: str) -> bytes:
    return text.encode() + b"\0"


def _pack_list(code: str, values: Sequence[int]) -> bytes:
    return struct.pack(f"!h{len(values)}{code}", len(values), *values)


def make_query(text: str) -> bytes:
    return make_message("Q", encode_string(text))


def make_parse(text: str, name: str = "", type_oids: Sequence[int] = ()) -> bytes:
    return make_message("P", encode_string(name) + encode_string(text) + _pack_list("i", type_oids))


def make_bind(
    *parameters: bytes | None,
    statement: str = "",
    portal: str = "",
    formats: Sequence[int] = (),
    result_formats: Sequence[int] = (),
) -> bytes:
    body = encode_string(portal) + encode_string(statement) + _pack_list("h", formats)
    body += struct.pack("!h", len(parameters))
    for value in parameters:
        body += struct.pack("!i", -1) if value is None else struct.pack("!i", len(value)) + value
    return make_message("B", body + _pack_list("h", result_formats))


def make_describe(kind: str, name: str = "") -> bytes:
    return make_message("D", kind.encode() + encode_string(name))


def make_close(kind: str, name: str = "") -> bytes:
    return make_message("C", kind.encode() + encode_string(name))


def make_execute(portal: str = "", max_row_count: int = 0) -> bytes:
    return make_message("E", encode_string(portal) + struct.pack("!i", max_row_count))


def make_statement(text: str, *parameters: bytes | None) -> bytes:
    return make_parse(text) + make_bind(*parameters) + make_describe("P") + make_execute()


def make_startup(version: int = 0x30000, **parameters: str) -> bytes:
    pairs = b"".join(encode_string(key) + encode_string(value) for key, value in parameters.items())
    return make_message("", struct.pack("!i", version) + pairs + b"\0")


SYNC = make_message("S")
FLUSH = make_message("H")
COPY_DONE = make_message("c")


def _summarize_message(message_type: str, body: bytes) -> str:
    """Drops what differs between servers: table OIDs, and the wording of errors."""
    if message_type in "EN":
        fields = {field[:1]: field[1:].decode(errors="replace") for field in body.split(b"\0")}
        return f"{message_type} {fields[b'V']} {fields[b'C']}"
    if message_type == "T":
        columns, remaining = [], body[2:]
        while remaining:
            name, remaining = remaining.split(b"\0", 1)
            columns.append((name.decode(), *struct.unpack("!4xhihih", remaining[:18])))
            remaining = remaining[18:]
        return f"T {columns}"
    return f"{message_type} {body!r}"


class WireClient:
    """Sends raw messages on a socket, and returns summaries of the replies."""

    def __init__(self, connection: socket.socket) -> None:
        connection.settimeout(120)
        self.socket = connection
        self._file = connection.makefile("rb")

    @classmethod
    def open_authenticated(cls, connection_string: str) -> "WireClient":
        """Lets libpq log in, then takes over its socket."""
        connection = psycopg.connect(connection_string, sslmode="disable")
        client = cls(socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM))
        client._owner = connection
        return client

    def __enter__(self) -> "WireClient":
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()
        self.socket.close()
        if owner := getattr(self, "_owner", None):
            owner.close()

    def read_byte(self) -> bytes:
        return self._file.read(1)

    def read_message(self) -> str:
        """Returns "closed" at the end of the stream."""
        try:
            header = self._file.read(5)
        except ConnectionResetError:
            header = b""
        if not header:
            return "closed"
        (length,) = struct.unpack("!i", header[1:])
        return _summarize_message(chr(header[0]), self._file.read(length - 4))

    def exchange(self, request: bytes, last_types: str = "Z") -> list[str]:
        """Sends `request`, and reads through the first message of one of `last_types`."""
        self.socket.sendall(request)
        replies = [self.read_message()]
        while replies[-1] != "closed" and replies[-1][0] not in last_types:
            replies.append(self.read_message())
        return replies
