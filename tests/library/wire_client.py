"""A PostgreSQL client at the level of single messages."""

import base64
import hashlib
import hmac
import secrets
import socket
import ssl
import struct
from collections.abc import Sequence

import psycopg
from async_client import derive_client_key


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

    @classmethod
    def open_encrypted(cls, connection_string: str) -> "WireClient":
        """Logs in with TLS and SCRAM, as another host must. Verifies nothing about the server."""
        fields = psycopg.conninfo.conninfo_to_dict(connection_string)
        connection = socket.create_connection((fields["host"], int(fields["port"])))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.sendall(make_message("", struct.pack("!hh", 1234, 5679)))
        assert connection.recv(1) == b"S"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        client = cls(context.wrap_socket(connection))
        client.exchange(make_startup(user=fields["user"], database=fields["dbname"]), "R")
        client._authenticate_password(fields["password"])
        return client

    def _authenticate_password(self, password: str) -> None:
        first = f"n=,r={secrets.token_hex(12)}"
        body = encode_string("SCRAM-SHA-256") + struct.pack("!i", len(first) + 3)
        self.socket.sendall(make_message("p", body + f"n,,{first}".encode()))
        (length,) = struct.unpack("!xi4x", self._file.read(9))
        challenge = self._file.read(length - 8).decode()
        nonce, salt, count = (field[2:] for field in challenge.split(","))
        key = derive_client_key(password, salt, int(count))
        final = f"c=biws,r={nonce}"
        transcript = f"{first},{challenge},{final}".encode()
        signature = hmac.digest(hashlib.sha256(key).digest(), transcript, "sha256")
        proof = base64.b64encode(bytes(a ^ b for a, b in zip(key, signature, strict=True)))
        replies = self.exchange(make_message("p", f"{final},p=".encode() + proof))
        assert replies[-1][0] == "Z", replies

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
