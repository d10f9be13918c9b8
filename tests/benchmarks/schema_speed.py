#!/usr/bin/python3
"""Times writes, schema changes and COPY on one node and on PostgreSQL, alternately.

Starts both servers, with synced commits, and prints a Markdown table. After every repetition, the
two servers must hold the same rows.
"""

import argparse
import contextlib
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psycopg

os.environ.setdefault("QUORATE_BINARY_DIRECTORY", "build/release")
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "library"))

from cluster import ADMIN_PASSWORD, Cluster  # noqa: E402
from postgres_server import run_postgres  # noqa: E402

COLUMNS = "id bigint, depot int, weight int, label text"
SOURCE_QUERY = "SELECT x, x * 7919 % 300, x * 104729 % 1000003, 'p' || x FROM generate_series({}) x"
SETUP = f"""
CREATE TABLE depots (id int PRIMARY KEY);
INSERT INTO depots SELECT generate_series(0, 299);
CREATE TABLE keyless ({COLUMNS});
CREATE TABLE t ({COLUMNS}, PRIMARY KEY (id))
"""
# In execution order. {all} is the range of identifiers, and {tenth} a tenth of their count. A
# statement without a name is not timed. COPY FROM reads the output of the previous COPY TO.
STATEMENTS = [
    ("INSERT ... SELECT", "INSERT INTO t " + SOURCE_QUERY.format("{all}")),
    ("COPY TO, text", "\\copy t TO rows.copy"),
    ("COPY FROM, text, no key", "\\copy keyless FROM rows.copy"),
    ("ADD PRIMARY KEY", "ALTER TABLE keyless ADD PRIMARY KEY (id)"),
    ("TRUNCATE", "TRUNCATE keyless"),
    ("COPY TO, CSV", "\\copy t TO rows.copy (FORMAT csv)"),
    ("COPY FROM, CSV", "\\copy keyless FROM rows.copy (FORMAT csv)"),
    ("", "TRUNCATE keyless"),
    ("COPY TO, binary", "\\copy t TO rows.copy (FORMAT binary)"),
    ("COPY FROM, binary", "\\copy keyless FROM rows.copy (FORMAT binary)"),
    ("UPDATE", "UPDATE keyless SET weight = weight + 1"),
    ("DELETE", "DELETE FROM keyless"),
    ("DROP TABLE", "DROP TABLE keyless"),
    ("CREATE TABLE AS", "CREATE TABLE copied AS TABLE t"),
    ("", "DROP TABLE copied"),
    ("ADD CHECK", "ALTER TABLE t ADD CHECK (weight >= 0)"),
    ("SET NOT NULL", "ALTER TABLE t ALTER depot SET NOT NULL"),
    ("ADD FOREIGN KEY", "ALTER TABLE t ADD CONSTRAINT f FOREIGN KEY (depot) REFERENCES depots"),
    ("ADD COLUMN, constant default", "ALTER TABLE t ADD scans int DEFAULT 0"),
    ("ADD COLUMN, volatile default", "ALTER TABLE t ADD noise float8 DEFAULT random()"),
    ("DROP COLUMN", "ALTER TABLE t DROP noise"),
    ("ALTER TYPE, int to bigint", "ALTER TABLE t ALTER scans TYPE bigint"),
    ("ALTER TYPE, int to numeric", "ALTER TABLE t ALTER weight TYPE numeric"),
    ("CREATE UNIQUE INDEX", "CREATE UNIQUE INDEX by_label ON t (label)"),
    ("DROP INDEX", "DROP INDEX by_label"),
    ("CREATE INDEX", "CREATE INDEX ON t (depot)"),
    (
        "INSERT with an index and a foreign key, a tenth",
        "INSERT INTO t SELECT -id, depot, weight, label FROM t WHERE id <= {tenth}",
    ),
    (
        "ON CONFLICT DO UPDATE, a tenth",
        f"INSERT INTO t {SOURCE_QUERY.format('1::bigint, {tenth}')} "
        "ON CONFLICT (id) DO UPDATE SET scans = t.scans + 1",
    ),
    (
        "UPDATE ... FROM, a tenth",
        "UPDATE t SET scans = d.id FROM depots d WHERE d.id = depot AND t.id < 0",
    ),
    (
        "MERGE, a tenth",
        "MERGE INTO t USING generate_series(1::bigint, {tenth}) x ON id = x "
        "WHEN MATCHED THEN UPDATE SET scans = scans + 1",
    ),
    ("DELETE ... USING, a tenth", "DELETE FROM t USING depots d WHERE d.id = depot AND t.id < 0"),
    ("CREATE VIEW", "CREATE VIEW v AS SELECT id, label FROM t WHERE depot = 1"),
    ("CREATE TABLE", "CREATE TABLE created (id serial PRIMARY KEY, code text UNIQUE)"),
    ("nextval", "SELECT max(nextval('created_id_seq')) FROM generate_series({all})"),
]
CHECKSUM_QUERY = "SELECT count(*), sum(id * depot), sum(weight), sum(scans), max(label) FROM t"


def time_statement(connection, statement, directory):
    """Returns milliseconds. psql runs COPY, for which Python would be slower than either server."""
    if statement.startswith("\\copy"):
        command = ["psql", "-X", connection.info.dsn, "-c", "\\timing", "-c", statement]
        environment = os.environ | {"PGPASSWORD": ADMIN_PASSWORD}
        output = subprocess.check_output(command, cwd=directory, env=environment, text=True)
        return float(re.search(r"Time: ([0-9.]+) ms", output)[1])
    start_time = time.perf_counter()
    connection.execute(statement, prepare=False)
    return 1000 * (time.perf_counter() - start_time)


def run_repetition(connections, row_count, directory, durations):
    """Appends milliseconds to durations[name][index of the connection]."""
    for connection in connections:
        connection.execute(SETUP)
    for name, template in STATEMENTS:
        statement = template.format(all=f"1::bigint, {row_count}", tenth=row_count // 10)
        times = [time_statement(connection, statement, directory) for connection in connections]
        if name:
            print(f"{name}: {times[0]:.0f} ms, {times[1]:.0f} ms", file=sys.stderr)
            for values, value in zip(durations[name], times, strict=True):
                values.append(value)
    checksums = [connection.execute(CHECKSUM_QUERY).fetchall() for connection in connections]
    if checksums[0] != checksums[1]:
        raise SystemExit(f"the servers hold different rows: checksums={checksums}")
    for connection in connections:
        connection.execute("DROP TABLE t, depots, created CASCADE")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=1_000_000)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    settings = {"memory_budget": "16GiB", "log_retention_size": "256MiB"}
    durations = defaultdict(lambda: ([], []))
    with (
        contextlib.redirect_stdout(sys.stderr),
        tempfile.TemporaryDirectory(prefix="quorate-measure-") as directory,
        Cluster(Path(directory), node_count=1, settings=settings) as cluster,
        run_postgres(fsync="on", shared_buffers="4GB", maintenance_work_mem="1GB") as postgres,
    ):
        node = cluster.initialize_cluster().nodes[0]
        connections = [
            node.open_connection(sslmode="disable"),
            psycopg.connect(postgres, autocommit=True),
        ]
        for _ in range(arguments.repeat_count):
            run_repetition(connections, arguments.row_count, directory, durations)
    print("| Statement | Quorate, ms (worst) | PostgreSQL, ms (worst) | Ratio |\n|---|---|---|---|")
    for name, runs in durations.items():
        cells = [f"{statistics.median(values):,.1f} ({max(values):,.1f})" for values in runs]
        ratio = statistics.median(runs[0]) / statistics.median(runs[1])
        print(f"| {name} | {' | '.join(cells)} | {ratio:.1f} |")


if __name__ == "__main__":
    main()
