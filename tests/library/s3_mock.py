"""An object store in memory, on a loopback address, whose replies a test can replace."""

import contextlib
import dataclasses
import threading
from collections.abc import Callable, Iterator
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

Reply = tuple[int, bytes]


@dataclasses.dataclass
class Request:
    method: str
    # Without the bucket. That of a listing is its prefix.
    key: str
    query: dict[str, str]
    headers: Message
    body: bytes

    @property
    def is_listing(self) -> bool:
        return "list-type" in self.query


def make_error(status: int, code: str, message: str = "") -> Reply:
    return status, f"<Error><Code>{code}</Code><Message>{message}</Message></Error>".encode()


class MockStore:
    def __init__(self) -> None:
        self.url = ""
        self.objects: dict[str, bytes] = {}
        self.requests: list[Request] = []
        self.listed_keys: list[str] = []
        # Returns None for the normal reply.
        self.inject_reply: Callable[[Request], Reply | None] = lambda _: None

    def answer_request(self, request: Request) -> Reply:
        self.requests.append(request)
        if reply := self.inject_reply(request):
            return reply
        if request.is_listing:
            return 200, self._format_listing(request)
        if request.method == "PUT":
            self.objects[request.key] = request.body
        elif request.method == "DELETE":
            self.objects.pop(request.key, None)
        elif request.key in self.objects:
            return 200, self.objects[request.key]
        else:
            return make_error(404, "NoSuchKey")
        return 200, b""

    def _format_listing(self, request: Request) -> bytes:
        entries = ""
        for key, body in sorted(self.objects.copy().items()):
            if key.startswith(request.key) and key > request.query.get("start-after", ""):
                self.listed_keys.append(key)
                entries += f"<Contents><Key>{key}</Key><Size>{len(body)}</Size></Contents>"
        return f"<ListBucketResult>{entries}</ListBucketResult>".encode()


@contextlib.contextmanager
def run_mock_store(host: str) -> Iterator[MockStore]:
    store = MockStore()

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def log_message(self, *_: object) -> None:
            pass

        def handle_request(self) -> None:
            url = urlsplit(self.path)
            query = dict(parse_qsl(url.query))
            key = query.get("prefix", url.path.removeprefix("/bucket/"))
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request = Request(self.command, key, query, self.headers, body)
            status, reply = store.answer_request(request)
            self.send_response(status)
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

        do_GET = do_PUT = do_DELETE = handle_request  # noqa: N815

    with ThreadingHTTPServer((host, 0), Handler) as server:
        store.url = f"http://{host}:{server.server_port}/bucket"
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield store
        finally:
            server.shutdown()
