"""Measures the server CPU time of queries and functions on one Quorate node and on PostgreSQL 15.

PYTHONPATH=tests/library python3 tests/benchmarks/compare_queries.py --row-count 10000000

It starts both servers and prints Markdown tables. Each statement runs on both at the same time, so
other load on the machine affects them alike.
"""

import argparse
import contextlib
import re
import statistics
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import psycopg
from cluster import Cluster
from postgres_server import run_postgres

LOAD_BATCH_SIZE = 50_000
MIN_SAMPLE_SECONDS = 0.05
# The parcels `p` and the depots `d`.
SCHEMA = """
CREATE {persistence} TABLE p (id int PRIMARY KEY, depot_id int, route_id int, weight numeric,
                              label text, seen_at timestamptz, j jsonb);
CREATE INDEX ON p (route_id);
CREATE TABLE d (id int PRIMARY KEY, code int, name text);
INSERT INTO d SELECT x, x, 'depot ' || x FROM generate_series(0, 299) x;
CREATE TABLE documents AS SELECT jsonb_object_agg(k, k) flat,
    jsonb_object_agg(k, jsonb_build_object('k', k)) nested FROM generate_series(1, 1000) k
"""
LOAD = """
INSERT INTO p
SELECT x, x * 7919 % 300, x * 104729 % {route_count}, (x % 99991 + 1) * 0.01, md5(x::text),
       timestamptz '2025-01-01 00:00+00' + x * interval '7.3 s',
       jsonb_build_object('depot', x % 300, 'z', x)
FROM generate_series({first}::bigint, {last}) x
"""
SESSION_SETTINGS = "SET max_parallel_workers_per_gather = 0; SET jit = off"
QUERIES = {
    "point read": "SELECT * FROM p WHERE id = 77",
    "100-row range": "SELECT * FROM p WHERE id BETWEEN 101 AND 200",
    "100-key IN list": f"SELECT * FROM p WHERE id IN ({', '.join(map(str, range(1, 1000, 10)))})",
    "secondary index, 100 rows": "SELECT * FROM p WHERE route_id = 3",
    "ORDER BY index, LIMIT 10": "SELECT * FROM p ORDER BY route_id DESC, id DESC LIMIT 10",
    "min and max by index": "SELECT min(route_id), max(route_id) FROM p",
    "index join, 100 rows": "SELECT p.id, name FROM p JOIN d ON d.id = depot_id WHERE p.id <= 100",
    "count(*)": "SELECT count(*) FROM p",
    "filter": "SELECT count(*) FROM p WHERE depot_id % 7 = 1 AND label LIKE '%ab%'",
    "numeric aggregates": "SELECT sum(weight), avg(weight * 2) FROM p",
    "GROUP BY, 300 groups": "SELECT depot_id, count(*), max(seen_at) FROM p GROUP BY 1",
    "GROUP BY, all distinct": "SELECT max(n) FROM (SELECT count(*) n FROM p GROUP BY label) s",
    "count(DISTINCT)": "SELECT count(DISTINCT depot_id) FROM p",
    "top 10": "SELECT * FROM p ORDER BY label LIMIT 10",
    "full sort": "SELECT max(id) FROM (SELECT id FROM p ORDER BY label OFFSET 1) s",
    "join to a small table": "SELECT name, count(*) FROM p JOIN d ON d.id = depot_id GROUP BY 1",
    "join without index": "SELECT count(name) FROM p JOIN d ON d.code = depot_id",
    "self-join by key": "SELECT count(b.depot_id) FROM p JOIN p b ON b.id = p.id + 1",
    "NOT EXISTS": "SELECT count(*) FROM p WHERE NOT EXISTS (SELECT FROM d WHERE code = route_id)",
    "IN subquery": "SELECT count(*) FROM p WHERE depot_id IN (SELECT code FROM d WHERE id < 99)",
    "rank()": "SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY depot_id ORDER BY weight) r "
    "FROM p) s",
    "moving sum, 100 rows": "SELECT max(m) FROM (SELECT sum(depot_id) OVER (ORDER BY id ROWS 99 "
    "PRECEDING) m FROM p) s",
    "EXCEPT": "SELECT route_id FROM p EXCEPT SELECT route_id FROM p WHERE id > 1",
    "recursive query, 100,000 steps": "WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT x + 1 "
    "FROM n WHERE x < 100000) SELECT sum(x) FROM n",
    "join of two large inputs": "SELECT count(*) FROM p JOIN p b ON b.id * 7 % 10000019 = p.id + 0",
    "ROLLUP": "SELECT depot_id % 9, depot_id, count(*) FROM p GROUP BY ROLLUP (1, 2)",
    "DISTINCT ON": "SELECT DISTINCT ON (depot_id) depot_id, id FROM p ORDER BY 1, 2 DESC",
    "correlated subquery": "SELECT max((SELECT name FROM d WHERE d.id = depot_id)) FROM p "
    "WHERE id % 100 = 0",
}
AGGREGATES = [
    "count(id)",
    "sum(id % 7 * 3)",
    "sum(weight * 1.19)",
    "sum(weight / 7)",
    "count(weight::text)",
    "count(DISTINCT weight)",
    "sum(sqrt(weight)) FILTER (WHERE id % 20 = 0)",
    "sum(ln(weight)) FILTER (WHERE id % 20 = 0)",
    "sum(weight ^ 1.5) FILTER (WHERE id % 20 = 0)",
    "count((id / 7.0::float8)::text)",
    "max(upper(label) || id)",
    "count(md5(label))",
    "count(*) FILTER (WHERE label LIKE '%abc%')",
    "count(*) FILTER (WHERE label ~ '^[0-9]+a.*f$')",
    "count(regexp_replace(label, '[a-f]+', '', 'g'))",
    "count(regexp_match(label, '([a-f]+)([0-9]+?)(.*)')) FILTER (WHERE id % 20 = 0)",
    "count(seen_at::text)",
    "count(seen_at::text::timestamptz)",
    "max(date_trunc('day', seen_at))",
    "sum(extract(hour FROM seen_at))",
    "max(seen_at AT TIME ZONE 'Europe/Berlin')",
    "count(to_char(seen_at, 'YYYY-MM-DD HH24:MI:SS'))",
    "max(j ->> 'z')",
    "count(*) FILTER (WHERE j @> '{\"depot\": 7}')",
    "max((SELECT flat FROM documents) ->> (id % 2000)::text) FILTER (WHERE id % 21 = 0)",
    "max((SELECT nested FROM documents) ->> (id % 2000)::text) FILTER (WHERE id % 21 = 0)",
    "count(j::text::jsonb)",
    "count(jsonb_set(j, '{z}', '1'))",
    "count(string_to_array(label, 'a')::text)",
    "count(label::uuid::text)",
    "count(encode(sha256(decode(label, 'hex')), 'base64')) FILTER (WHERE id % 20 = 0)",
    "max(seen_at + depot_id * interval '1 hour')",
    "count(*) FILTER (WHERE depot_id = ANY (ARRAY[1, route_id, 7]))",
    "max(CASE WHEN depot_id < 9 THEN substr(label, 3, 5) ELSE coalesce(label, '') END)",
]


@dataclass
class Server:
    connection: psycopg.Connection[Any]
    process_id: int
    # PostgreSQL's parallel workers are other processes, whose CPU time would be missed.
    measures_elapsed_time: bool = False

    def read_clock(self) -> float:
        return time.monotonic() if self.measures_elapsed_time else self.read_cpu_seconds()

    def read_cpu_seconds(self) -> float:
        # The clock identifier that clock_getcpuclockid() returns on Linux.
        return time.clock_gettime((~self.process_id << 3) | 2)


def load_parcels(row_count: int, server: Server) -> None:
    for first in range(1, row_count + 1, LOAD_BATCH_SIZE):
        last = min(first + LOAD_BATCH_SIZE - 1, row_count)
        server.connection.execute(LOAD.format(first=first, last=last, route_count=row_count // 100))
    server.connection.execute("VACUUM ANALYZE")
    wait_until_idle(server)


def wait_until_idle(server: Server) -> None:
    """Compaction would count as CPU time of the first statements."""
    idle_seconds = 0
    while idle_seconds < 3:
        start_seconds = server.read_cpu_seconds()
        time.sleep(1)
        idle_seconds = idle_seconds + 1 if server.read_cpu_seconds() - start_seconds < 0.1 else 0


def measure_statement(statement: str, server: Server, **options: Any) -> tuple[float, list[Any]]:
    """Returns the mean milliseconds of the runs in one sample, and the sorted rows."""
    start_seconds = server.read_clock()
    run_count = 0
    while True:
        cursor = server.connection.execute(statement, **options)
        run_count += 1
        if (seconds := server.read_clock() - start_seconds) >= MIN_SAMPLE_SECONDS:
            return 1000 * seconds / run_count, sorted(cursor.fetchall(), key=repr)


def compare_statement(
    servers: list[Server], statement: str, repeat_count: int, **options: Any
) -> list[list[float]]:
    """Returns each server's samples in milliseconds. `options` go to Connection.execute."""
    with ThreadPoolExecutor(1 if servers[0].measures_elapsed_time else len(servers)) as pool:
        measure = partial(measure_statement, statement, **options)
        runs = [list(pool.map(measure, servers)) for _ in range(repeat_count)]
    if any(quorate[1] != postgres[1] for quorate, postgres in runs):
        raise SystemExit(f"the results of {statement!r} differ")
    return [[run[index][0] for run in runs] for index in range(len(servers))]


@contextlib.contextmanager
def start_servers(**postgres_settings: object) -> Iterator[list[Server]]:
    """Yields an empty Quorate node and an empty PostgreSQL server, in that order."""
    settings = {"memory_budget": "4GiB", "log_retention_size": "256MiB"}
    with (
        tempfile.TemporaryDirectory() as directory,
        run_postgres(**postgres_settings) as postgres_address,
        Cluster(Path(directory), node_count=1, settings=settings) as cluster,
        cluster.initialize_cluster().nodes[0].open_connection(sslmode="disable") as quorate,
        psycopg.connect(postgres_address, autocommit=True) as postgres,
    ):
        quorate.execute(SESSION_SETTINGS)
        postgres.execute(SESSION_SETTINGS)
        process = cluster.nodes[0].process
        assert process is not None
        yield [Server(quorate, process.pid), Server(postgres, postgres.info.backend_pid)]


def print_comparison(servers: list[Server], arguments: argparse.Namespace) -> None:
    statements = QUERIES | {f"`{call}`": f"SELECT {call} FROM p" for call in AGGREGATES}
    with ThreadPoolExecutor(len(servers)) as pool:
        list(pool.map(partial(load_parcels, arguments.row_count), servers))
        print(
            "| Feature | Quorate, ms (worst) | PostgreSQL, ms (worst) | Ratio |\n|---|---|---|---|"
        )
        for name, statement in statements.items():
            if not re.search(arguments.filter, name):
                continue
            times = compare_statement(servers, statement, arguments.repeat_count, prepare=True)
            medians = [statistics.median(values) for values in times]
            digit_count = 0 if min(medians) >= 10 else 3
            cells = [
                f"{median:,.{digit_count}f} ({max(values):,.{digit_count}f})"
                for median, values in zip(medians, times, strict=True)
            ]
            cells = [name.replace("|", r"\|"), *cells, f"{medians[0] / medians[1]:.1f}"]
            print(f"| {' | '.join(cells)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=1_000_000)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--filter", default="", help="a regular expression for feature names")
    arguments = parser.parse_args()
    with start_servers() as servers:
        for server, persistence in zip(servers, ("", "UNLOGGED"), strict=True):
            server.connection.execute(SCHEMA.format(persistence=persistence))
        print_comparison(servers, arguments)


if __name__ == "__main__":
    main()
