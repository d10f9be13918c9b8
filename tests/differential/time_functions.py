"""Times expressions over one table on Quorate and on PostgreSQL 15, alternately.

PYTHONPATH=tests/integration python3 tests/differential/time_functions.py --row-count 1000000
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import psycopg
from cluster import Cluster
from postgres_server import run_postgres

BATCH_SIZE = 50_000
TABLE = "CREATE TABLE t (id int PRIMARY KEY, n numeric, s text, ts timestamptz, j jsonb)"
INSERT = """
    INSERT INTO t SELECT i, (i % 99991) / 100.0::numeric(4, 1) + 0.01, md5(i::text),
        timestamptz '2024-01-01Z' + i * interval '7.3 s',
        jsonb_build_object('depot', i % 300, 'status', 'sorted', 'tags', ARRAY[i, i + 1], 'z', i)
    FROM generate_series({first}, {last}) i
"""
AGGREGATES = [
    "count(id)",
    "sum(id % 7 * 3)",
    "sum(n * 1.19)",
    "sum(n / 7)",
    "count(n::text)",
    "count(DISTINCT n)",
    "sum(sqrt(n)) FILTER (WHERE id % 20 = 0)",
    "sum(ln(n)) FILTER (WHERE id % 20 = 0)",
    "sum(n ^ 1.5) FILTER (WHERE id % 20 = 0)",
    "count((id / 7.0::float8)::text)",
    "max(upper(s) || id)",
    "count(md5(s))",
    "count(*) FILTER (WHERE s LIKE '%abc%')",
    "count(*) FILTER (WHERE s ~ '^[0-9]+a.*f$')",
    "count(regexp_replace(s, '[a-f]+', '', 'g'))",
    "count(ts::text)",
    "count(ts::text::timestamptz)",
    "max(date_trunc('day', ts))",
    "sum(extract(hour FROM ts))",
    "max(ts AT TIME ZONE 'Europe/Berlin')",
    "count(to_char(ts, 'YYYY-MM-DD HH24:MI:SS'))",
    "max(j ->> 'z')",
    "count(*) FILTER (WHERE j @> '{\"depot\": 7}')",
    "max((SELECT jsonb_object_agg(k, k) FROM generate_series(1, 1000) k) ->> id::text)"
    " FILTER (WHERE id % 20 = 0)",
    "count(j::text::jsonb)",
    "count(jsonb_set(j, '{z}', '1'))",
    "count(string_to_array(s, 'a')::text)",
]


def compare_timings(addresses: list[str], row_count: int) -> None:
    connections = [psycopg.connect(address, autocommit=True) for address in addresses]
    connections[0].execute("SET max_parallel_workers_per_gather = 0")
    connections[0].execute("SET default_transaction_isolation = 'read committed'")
    for connection in connections:
        connection.execute(TABLE)
        for first in range(1, row_count + 1, BATCH_SIZE):
            connection.execute(
                INSERT.format(first=first, last=min(first + BATCH_SIZE - 1, row_count))
            )
    print("| Aggregate | PostgreSQL ms | Quorate ms | Ratio |\n|---|---|---|---|")
    for aggregate in AGGREGATES:
        samples: list[list[float]] = [[], []]
        results = set()
        for _ in range(3):
            for connection, durations in zip(connections, samples, strict=True):
                start_time = time.perf_counter()
                results.add(connection.execute(f"SELECT {aggregate} FROM t").fetchone())
                durations.append(1000 * (time.perf_counter() - start_time))
        assert len(results) == 1, f"{aggregate}: {results}"
        expected, actual = map(statistics.median, samples)
        name = aggregate.replace("|", "\\|")
        print(f"| `{name}` | {expected:.0f} | {actual:.0f} | {actual / expected:.1f} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=1_000_000)
    row_count = parser.parse_args().row_count
    with (
        tempfile.TemporaryDirectory() as directory,
        run_postgres() as postgres_address,
        Cluster(Path(directory), node_count=1, settings={"memory_budget": "2GiB"}) as cluster,
    ):
        quorate_address = cluster.initialize_cluster().nodes[0].get_connection_string()
        compare_timings([postgres_address, quorate_address], row_count)


if __name__ == "__main__":
    main()
