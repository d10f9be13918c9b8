"""Times query features on Quorate and on PostgreSQL, alternately, and prints a Markdown table."""

import argparse
import statistics
import time
from typing import Any

import psycopg

Connection = psycopg.Connection[Any]

LOAD_BATCH_SIZE = 100_000
SCHEMA = """
DROP TABLE IF EXISTS speed_parcels, speed_depots;
CREATE TABLE speed_parcels (id bigint PRIMARY KEY, depot_id int, route_id int, weight numeric,
                            label text, seen_at timestamptz);
CREATE INDEX ON speed_parcels (route_id);
CREATE TABLE speed_depots (id int PRIMARY KEY, code int, name text);
INSERT INTO speed_depots SELECT x, x, 'depot ' || x FROM generate_series(0, 299) x
"""
LOAD = """
INSERT INTO speed_parcels
SELECT x, x * 7919 % 300, x * 104729 % {route_count}, x % 1000 / 10.0, md5(x::text),
       timestamptz '2025-01-01 00:00+00' + x * interval '1 second'
FROM generate_series({first}::bigint, {last}) x
"""
# `p` and `d` stand for the two tables. Writes are rolled back.
STATEMENTS = {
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
    "self-join by key": "SELECT count(b.depot_id) FROM p JOIN speed_parcels b ON b.id = p.id + 1",
    "NOT EXISTS": "SELECT count(*) FROM p WHERE NOT EXISTS (SELECT FROM d WHERE code = route_id)",
    "IN subquery": "SELECT count(*) FROM p WHERE depot_id IN (SELECT code FROM d WHERE id < 99)",
    "rank()": "SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY depot_id ORDER BY weight) r "
    "FROM p) s",
    "moving sum, 100 rows": "SELECT max(m) FROM (SELECT sum(depot_id) OVER (ORDER BY id ROWS 99 "
    "PRECEDING) m FROM p) s",
    "EXCEPT": "SELECT route_id FROM p EXCEPT SELECT route_id FROM p WHERE id > 1",
    "recursive query, 100,000 steps": "WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT x + 1 "
    "FROM n WHERE x < 100000) SELECT sum(x) FROM n",
    "UPDATE, 1,000 rows": "UPDATE p SET depot_id = depot_id + 1 WHERE id <= 1000",
    "INSERT ... SELECT, 1,000 rows": "INSERT INTO speed_parcels SELECT -id, depot_id, route_id "
    "FROM p WHERE id <= 1000",
}


def expand_table_names(statement: str) -> str:
    for keyword in ("FROM", "JOIN", "UPDATE"):
        for alias, table in (("p", "speed_parcels"), ("d", "speed_depots")):
            for ending in " )":
                statement = (statement + " ").replace(
                    f"{keyword} {alias}{ending}", f"{keyword} {table} {alias}{ending}"
                )
    return statement.strip()


def load_tables(connection: Connection, row_count: int) -> None:
    connection.execute(SCHEMA)
    for first in range(1, row_count + 1, LOAD_BATCH_SIZE):
        last = min(first + LOAD_BATCH_SIZE - 1, row_count)
        connection.execute(LOAD.format(first=first, last=last, route_count=row_count // 100))
    connection.execute("VACUUM ANALYZE speed_parcels, speed_depots")


def time_statement(connection: Connection, statement: str) -> tuple[float, list[Any]]:
    """Returns the median seconds of the runs that fit in 50 ms, at least one, and the rows."""
    durations: list[float] = []
    while sum(durations) < 0.05:
        with connection.transaction(force_rollback=True):
            start_time = time.perf_counter()
            cursor = connection.execute(statement, prepare=True)
            durations.append(time.perf_counter() - start_time)
            rows = cursor.fetchall() if cursor.description else [cursor.rowcount]
    return statistics.median(durations), sorted(rows, key=repr)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quorate", required=True, help="connection string")
    parser.add_argument("--postgres", required=True, help="connection string")
    parser.add_argument("--row-count", type=int, default=1_000_000)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--skip-load", action="store_true", help="reuse the previous run's tables")
    parser.add_argument("--filter", default="", help="time the features whose name contains this")
    arguments = parser.parse_args()
    connections = [
        psycopg.connect(address, autocommit=True)
        for address in (arguments.quorate, arguments.postgres)
    ]
    for connection in [] if arguments.skip_load else connections:
        load_tables(connection, arguments.row_count)
    print("| Feature | Quorate, ms (worst) | PostgreSQL, ms (worst) | Ratio |\n|---|---|---|---|")
    for name, statement in STATEMENTS.items():
        if arguments.filter not in name:
            continue
        text = expand_table_names(statement)
        runs = [
            [time_statement(connection, text) for connection in connections]
            for _ in range(arguments.repeat_count)
        ]
        if any(quorate[1] != postgres[1] for quorate, postgres in runs):
            raise SystemExit(f"the results of {name!r} differ")
        times = [[1000 * run[index][0] for run in runs] for index in range(len(connections))]
        medians = [statistics.median(values) for values in times]
        cells = [f"{statistics.median(values):,.2f} ({max(values):,.2f})" for values in times]
        print(f"| {name} | {' | '.join(cells)} | {medians[0] / medians[1]:.1f} |", flush=True)


if __name__ == "__main__":
    main()
