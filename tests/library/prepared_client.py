"""A client whose requests consist of prepared statements, so that the server may compile them."""

import re
from collections.abc import Sequence

from wire_client import (
    SYNC,
    WireClient,
    make_bind,
    make_describe,
    make_execute,
    make_parse,
    make_query,
    make_statement,
)

# A statement's text, followed by its parameters.
Call = Sequence[object]

COMPILED_METRIC = "quorate_compiled_requests_total"
ABANDONED_METRIC = "quorate_abandoned_compiled_requests_total"


def list_sqlstates(replies: Sequence[str]) -> list[str]:
    return [reply.split()[-1] for reply in replies if reply[0] == "E"]


def encode_values(values: Sequence[object]) -> list[bytes | None]:
    return [None if value is None else str(value).encode() for value in values]


class PreparedClient:
    def __init__(
        self, connection_string: str, compilation: str | None = None, is_encrypted: bool = False
    ) -> None:
        """`compilation` is the value of quorate.request_compilation."""
        open_client = WireClient.open_encrypted if is_encrypted else WireClient.open_authenticated
        self.wire = open_client(connection_string)
        self._names: dict[object, str] = {}
        if compilation is not None:
            self.require_success(f"SET quorate.request_compilation = '{compilation}'")

    def __enter__(self) -> "PreparedClient":
        return self

    def __exit__(self, *_: object) -> None:
        self.wire.__exit__()

    def run_query(self, text: str) -> list[str]:
        return self.wire.exchange(make_query(text))

    def require_success(self, text: str) -> list[str]:
        replies = self.run_query(text)
        assert not list_sqlstates(replies), (text, replies)
        return replies

    def prepare_call(self, call: Call, is_binary: bool = False, describes: bool = True) -> bytes:
        """Returns the messages that run `call`. Only a statement's second Bind can be compiled."""
        text, *parameters = call
        name = self._names.get(text, f"compiled_{len(self._names)}")
        values = encode_values(parameters)
        bind = make_bind(*values, statement=name, result_formats=[1] * is_binary)
        if text not in self._names:
            if self.wire.exchange(make_parse(str(text), name) + bind + SYNC)[0][0] != "1":
                return make_parse(str(text))
            self._names[text] = name
        return bind + make_describe("P") * describes + make_execute()

    def run_unnamed(self, call: Call) -> list[str]:
        text, *parameters = call
        return self.wire.exchange(make_statement(str(text), *encode_values(parameters)) + SYNC)

    def run_with_literals(self, call: Call) -> list[str]:
        def format_literal(match: re.Match[str]) -> str:
            value = call[int(match[1])]
            return "NULL" if value is None else repr(value)

        return self.run_query(re.sub(r"\$(\d)", format_literal, str(call[0])))

    def prepare_request(self, *calls: Call, **options: bool) -> bytes:
        return b"".join(self.prepare_call(call, **options) for call in calls) + SYNC

    def run_request(self, *calls: Call, **options: bool) -> list[str]:
        return self.wire.exchange(self.prepare_request(*calls, **options))
