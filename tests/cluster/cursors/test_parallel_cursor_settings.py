"""A cursor evaluates its filter with the settings of each FETCH, also on background threads."""

import pytest


@pytest.mark.parametrize(
    "source",
    [
        "events WHERE extract(hour FROM at) = 0",
        "events WHERE at = '2020-01-01'::text::timestamptz",
        "events, LATERAL unnest(ARRAY[at::text]) t WHERE t LIKE '%+00'",
    ],
)
def test_parallel_cursor_uses_time_zone_of_its_fetch(start_cluster, source):
    cluster = start_cluster(node_count=1, memory_budget_mib=1024, background_thread_count=3)
    connection = cluster.execute_setup(
        "CREATE TABLE events (id int PRIMARY KEY, at timestamptz)",
        "INSERT INTO events SELECT g, '2020-01-01 00:00+00' FROM generate_series(1, 400000) g",
        "SET max_parallel_workers_per_gather = 4",
        "SET TimeZone = 'UTC'",
        "BEGIN READ ONLY",
        f"DECLARE c NO SCROLL CURSOR FOR SELECT id FROM {source}",
        "MOVE 150000 IN c",
        "SET TimeZone = 'Asia/Tokyo'",
    )
    assert connection.execute("FETCH ALL FROM c").rowcount == 0
