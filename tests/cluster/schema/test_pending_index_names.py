"""IF NOT EXISTS succeeds only once the index of its name is complete."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from outcomes import SUCCESS, try_execute

CREATE_INDEX = "CREATE UNIQUE INDEX IF NOT EXISTS barcodes ON parcels (barcode)"
# The expression makes the build last for seconds.
SLOW_BUILD = "CREATE UNIQUE INDEX barcodes ON parcels (barcode, md5(repeat(barcode, {})))"
PENDING_QUERY = "SELECT FROM pg_index WHERE NOT indisvalid"


def start_build(start_cluster, executor, repetition_count):
    """Returns the builder's connection and future, and a connection that sees the pending index."""
    cluster = start_cluster(node_count=1)
    builder = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, barcode text)",
        "INSERT INTO parcels SELECT id, md5(id::text) FROM generate_series(1, 20000) id",
    )
    second = cluster.open_connection()
    future = executor.submit(try_execute, builder, SLOW_BUILD.format(repetition_count))
    wait_until(lambda: second.execute(PENDING_QUERY).rowcount > 0, "the index is pending")
    return builder, future, second


@pytest.fixture
def executor():
    with ThreadPoolExecutor(2) as pool:
        yield pool


def test_skipped_statement_returns_after_build(start_cluster, executor):
    _, build, second = start_build(start_cluster, executor, 4000)
    assert try_execute(second, CREATE_INDEX).sqlstate == SUCCESS
    assert second.execute(PENDING_QUERY).rowcount == 0
    assert build.result().sqlstate == SUCCESS


def test_skipped_statement_fails_with_build(start_cluster, executor):
    builder, build, second = start_build(start_cluster, executor, 200_000)
    try:
        assert try_execute(second, f"BEGIN; {CREATE_INDEX}").sqlstate == "55P03"
        second.execute("ROLLBACK; SET statement_timeout = '200ms'")
        assert try_execute(second, CREATE_INDEX).sqlstate == "57014"
        second.execute("RESET statement_timeout")
        assert second.execute(PENDING_QUERY).rowcount == 1

        # The statement may find the index until its removal. After that, it builds its own.
        waiter = executor.submit(try_execute, second, CREATE_INDEX)
        with pytest.raises(TimeoutError):
            waiter.result(timeout=0.5)
    finally:
        builder.cancel()
    assert build.result().sqlstate == "57014"
    if waiter.result().sqlstate != SUCCESS:
        assert waiter.result().sqlstate == "40001"
        second.execute(CREATE_INDEX)
    assert try_execute(second, "INSERT INTO parcels VALUES (0, md5('1'))").sqlstate == "23505"
