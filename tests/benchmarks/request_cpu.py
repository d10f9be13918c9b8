#!/usr/bin/python3
"""Measures the server's processor time per transaction for each interface, on one node.

Quorate runs with and without compiled requests, and PostgreSQL beside it, in alternation. Prints a
Markdown table of microseconds: for Quorate, those of the SQL loops and of the whole process.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "library"))

import psycopg
from cluster import Cluster
from postgres_server import run_postgres

CLIENT_COUNT = 16
SCHEMA = """
    CREATE TABLE notes (id bigserial PRIMARY KEY, aid int, body text);
    CREATE TABLE remarks (id bigserial PRIMARY KEY, aid int REFERENCES pgbench_accounts, body text);
    CREATE FUNCTION add_balance(account int) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE balance int; BEGIN
        UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid = account
            RETURNING abalance INTO balance;
        RETURN balance; END $$"""
SELECT = "SELECT abalance FROM pgbench_accounts WHERE aid = :aid;"
UPDATE = "UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid = :aid;"
INSERT = "INSERT INTO notes (aid, body) VALUES (:aid, 'note');"
SCRIPTS = {
    "select": SELECT,
    "range": "SELECT aid, abalance FROM pgbench_accounts WHERE aid >= :aid ORDER BY aid LIMIT 10;",
    "update": UPDATE,
    "insert": INSERT,
    "insert-child": INSERT.replace("notes", "remarks"),
    "pipeline": f"\\startpipeline\n{UPDATE}\n{SELECT}\n{INSERT}\n\\endpipeline",
    "function": "SELECT add_balance(:aid);",
    "empty-block": "BEGIN;\nCOMMIT;",
    "block": f"BEGIN;\n{UPDATE}\n{SELECT}\n{INSERT}\nCOMMIT;",
}
SYSBENCH_TESTS = ["oltp_point_select", "oltp_update_index", "oltp_update_non_index", "oltp_insert"]
CASES = [
    *(f"{name}/prepared" for name in SCRIPTS),
    *(
        f"{name}/{mode}"
        for mode in ("extended", "simple")
        for name in ("select", "update", "block")
    ),
    *SYSBENCH_TESTS,
    "copy/1",
    "copy/1000",
]


def read_cpu_times(process_id):
    """Returns the seconds of the SQL loops, and of the process with its descendants."""
    process = Path(f"/proc/{process_id}")
    loop_time = sum(
        int((task / "schedstat").read_text().split()[0]) / 1e9
        for task in process.glob("task/*")
        if re.fullmatch(r"sql-?\d*\n", (task / "comm").read_text())
    )
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    children = (process / f"task/{process_id}/children").read_text().split()
    child_time = sum(read_cpu_times(child)[1] for child in children)
    return loop_time, child_time + sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")


def run_sysbench(address, environment, *arguments):
    fields = psycopg.conninfo.conninfo_to_dict(address)
    command = ["sysbench", "--db-driver=pgsql", "--pgsql-db=quorate", "--table-size=100000"]
    command += [
        f"--pgsql-{key}={fields.get(key, '')}" for key in ("host", "port", "user", "password")
    ]
    command += ["--rand-type=uniform", *arguments]
    return subprocess.check_output(command, env=environment, text=True)


def run_copies(address, options, count, row_count):
    with psycopg.connect(address, autocommit=True, options=options, sslmode="disable") as client:
        for _ in range(count):
            with client.cursor().copy("COPY notes (aid, body) FROM STDIN") as copy:
                copy.write("1\tnote\n" * row_count)


def run_case(address, case, options, count):
    """Runs `count` transactions."""
    environment = os.environ | {"PGOPTIONS": options, "PGSSLMODE": "disable"}
    name, _, mode = case.partition("/")
    if name in SYSBENCH_TESTS:
        flags = [f"--threads={CLIENT_COUNT}", f"--events={count}", "--time=0"]
        run_sysbench(address, environment, *flags, name, "run")
    elif name == "copy":
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            arguments = (address, options, count // CLIENT_COUNT, int(mode))
            for future in [executor.submit(run_copies, *arguments) for _ in range(CLIENT_COUNT)]:
                future.result()
    else:
        script = f"\\set aid random(1, 200000)\n{SCRIPTS[name]}\n"
        command = ["pgbench", "-n", "-f-", f"-M{mode}", f"-c{CLIENT_COUNT}", "--max-tries=100"]
        command += [f"-t{count // CLIENT_COUNT}", "--random-seed=rand", address]
        subprocess.run(
            command, input=script, env=environment, text=True, capture_output=True, check=True
        )


def measure_case(address, process_id, case, options, count):
    count //= {"copy/1": 4, "copy/1000": 50}.get(case, 1)
    before = read_cpu_times(process_id)
    run_case(address, case, options, count)
    # The time of a PostgreSQL backend counts again once its parent has collected it.
    time.sleep(0.1)
    after = read_cpu_times(process_id)
    return [(end - start) / count * 1e6 for start, end in zip(before, after, strict=True)]


def load_data(address):
    subprocess.run(["pgbench", "-iq", "-s2", address], check=True, capture_output=True)
    run_sysbench(address, os.environ, "oltp_insert", "prepare")
    with psycopg.connect(address, autocommit=True) as connection:
        connection.execute(SCHEMA)
        connection.execute("INSERT INTO sbtest1 (k) SELECT generate_series(1, 100000)")


def find_postmaster(address):
    with psycopg.connect(address) as connection:
        status = Path(f"/proc/{connection.info.backend_pid}/stat").read_text()
    return int(status.rpartition(")")[2].split()[1])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", default="", help="a regular expression")
    parser.add_argument("--count", type=int, default=16_000, help="transactions per run")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    settings = {"sql_thread_count": 1, "memory_budget": "2GiB"}
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(Path(directory), node_count=1, settings=settings) as cluster,
        run_postgres() as postgres,
    ):
        node = cluster.initialize_cluster().nodes[0]
        quorate = (node.get_connection_string(), node.process.pid)
        targets = {
            "General path": (*quorate, "-c quorate.request_compilation=off"),
            "Default": (*quorate, ""),
            "PostgreSQL": (postgres, find_postmaster(postgres), ""),
        }
        load_data(quorate[0])
        load_data(postgres)
        print(f"| Case | {' | '.join(targets)} |\n|{'---|' * (len(targets) + 1)}")
        for case in filter(re.compile(arguments.cases).search, CASES):
            runs = {name: [] for name in targets}
            for _ in range(arguments.repeats):
                for name, (address, process_id, options) in targets.items():
                    runs[name].append(
                        measure_case(address, process_id, case, options, arguments.count)
                    )
            cells = (
                "; ".join(
                    f"{statistics.median(times):.1f} ({min(times):.0f} to {max(times):.0f})"
                    for times in zip(*results, strict=True)
                    if any(times)
                )
                for results in runs.values()
            )
            print(f"| `{case}` | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
