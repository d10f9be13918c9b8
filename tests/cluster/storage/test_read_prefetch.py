"""A statement that waits for the disk prefetches its other keys, and those of its pipeline."""

import contextlib
import os
import shutil
from collections.abc import Iterator

import pytest
from cluster import ADMIN_PASSWORD, Cluster, Node
from wire_client import SYNC, WireClient, make_bind, make_execute, make_message, make_parse

# A table's first block may be cached with the catalog.
KEYS = range(1000, 20_000, 1000)
KEY_LIST = ",".join(map(str, KEYS))
POINT_QUERY = "SELECT code FROM parcels WHERE id = $1"


@pytest.fixture(scope="module")
def node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    with Cluster(tmp_path_factory.mktemp("cluster"), 1, {"memory_budget": "256MiB"}) as cluster:
        create_tables(cluster.initialize_cluster().nodes[0])
        yield cluster.nodes[0]
    shutil.rmtree(cluster.directory / "data")


def create_tables(node: Node) -> None:
    """They exceed the row cache, which would otherwise load them at the start."""
    node.execute_sql(f"""
        CREATE TABLE parcels (id bigint PRIMARY KEY, code varchar(32) UNIQUE, depot int, note text);
        CREATE TABLE events (LIKE parcels, PRIMARY KEY (id, depot));
        CREATE TABLE secrets (id int PRIMARY KEY);
        CREATE ROLE clerk LOGIN PASSWORD '{ADMIN_PASSWORD}';
        GRANT ALL ON parcels, events TO clerk;
        INSERT INTO parcels SELECT i, md5(i::text), i, sha512(i::text::bytea)::text
            FROM generate_series(1, 20000) i;
        INSERT INTO events TABLE parcels""")
    node.execute_sql("CREATE TABLE filler (content bytea)")
    for _ in range(24):
        node.execute_sql("INSERT INTO filler VALUES (%b)", [os.urandom(4 << 20)])


def make_pipeline(parameters, statement: str = "") -> bytes:
    return b"".join(
        make_bind(str(value).encode(), statement=statement) + make_execute() for value in parameters
    )


def count_predicted_reads(node: Node, request: bytes) -> tuple[int, int, list[str]]:
    """Runs `request` with empty caches, and requires the same replies with full ones.

    Returns the number of predicted reads, the number of all reads, and the replies.
    """
    node.stop_process()
    node.cluster.start_nodes([node])
    with WireClient.open_authenticated(node.get_connection_string(user="clerk")) as client:
        for path in node.data_directory.rglob("*.table"):
            # A merge may have removed the file.
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        first_count = node.get_metrics()["quorate_storage_reads_total"]
        replies = client.exchange(request + SYNC)
        total_count = node.get_metrics()["quorate_storage_reads_total"] - first_count
        read_count = node.get_metrics()["quorate_predicted_reads_total"]
        client.exchange(make_message("Q", b"DEALLOCATE ALL\0"))
        assert client.exchange(request + SYNC) == replies
    return int(read_count), int(total_count), replies


def require_predicted_reads(node: Node, request: bytes, expected_count: int) -> list[str]:
    """Returns the replies. A background read changes both counts, so a few attempts may miss."""
    counts = []
    for _ in range(20):
        read_count, total_count, replies = count_predicted_reads(node, request)
        assert read_count <= expected_count
        # No block is read a second time.
        if read_count == expected_count and total_count < 2 * len(KEYS) - 5:
            return replies
        counts.append((read_count, total_count))
    pytest.fail(f"{expected_count=}, predicted and total reads: {counts}")


REQUESTS = {
    "pipeline": make_parse(POINT_QUERY) + make_pipeline(KEYS),
    "ranges": make_parse("SELECT code FROM events WHERE id = $1") + make_pipeline(KEYS),
    "array": make_parse("SELECT code FROM parcels WHERE id = ANY($1)")
    + make_pipeline([f"{{{KEY_LIST}}}"]),
    "list": make_parse(f"SELECT code FROM parcels WHERE id IN ($1,{KEY_LIST.split(',', 1)[1]})")
    + make_pipeline(KEYS[:1]),
    "insert": make_parse(
        "INSERT INTO parcels (id, depot) VALUES "
        + ",".join(f"({key}, $1)" for key in KEYS)
        + " ON CONFLICT DO NOTHING"
    )
    + make_pipeline([1]),
}


@pytest.mark.parametrize("name", REQUESTS)
def test_first_disk_read_predicts_the_other_keys(node: Node, name: str) -> None:
    replies = require_predicted_reads(node, REQUESTS[name], len(KEYS) - 1)
    assert not any(reply.startswith("E") for reply in replies)


@pytest.mark.parametrize(
    ("message", "sqlstate"),
    [
        (make_pipeline(["x"]), "22P02"),
        (make_bind(b"1", b"2"), "08P01"),
        (make_message("B", b"\0\0\0"), "08P01"),
        (make_pipeline([1], "missing"), "26000"),
        (make_pipeline([1], "forbidden"), "42501"),
    ],
    ids=["value", "count", "truncated", "name", "privilege"],
)
def test_invalid_bind_is_not_prefetched_and_fails_in_order(node, message, sqlstate) -> None:
    request = make_parse("SELECT FROM secrets WHERE id = $1", "forbidden")
    request += make_parse(POINT_QUERY) + make_pipeline(KEYS[:3]) + message
    replies = require_predicted_reads(node, request, 2)
    assert "".join(reply[0] for reply in replies) == "11" + 3 * "2DC" + "EZ"
    assert replies[-2] == f"E ERROR {sqlstate}"


def test_disk_read_waits_are_timed(node):
    count_predicted_reads(node, REQUESTS["pipeline"])
    metrics = node.get_metrics()
    assert metrics["quorate_disk_read_wait_seconds_count"] > 0
    assert metrics["quorate_disk_read_wait_seconds_sum"] > 0
