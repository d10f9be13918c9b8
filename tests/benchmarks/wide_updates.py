#!/usr/bin/python3
"""Increments an integer beside a jsonb value of several sizes, from every site.

DIRECTORY is that of `quorate dev up --emulate-network`, or of tools/peers/peer_cluster.py for
PostgreSQL. Prints the rate and the log bytes per update, and checks the sum. Requires root.
"""

import argparse
import json
import os
import re
import subprocess
import time
import urllib.request
from pathlib import Path

import psycopg

ROW_COUNTS_BY_SIZE = {200: 50_000, 2000: 20_000, 20_000: 3000, 200_000: 1000}
LOAD_STATEMENT = """
INSERT INTO documents SELECT id, 0,
    (SELECT jsonb_object_agg('field_' || k, md5(id || ':' || k)) FROM generate_series(1, %s) k)
FROM generate_series(%s::int, %s::int) id"""


def read_log_size(connection, node):
    if "http_port" not in node:
        return connection.execute("SELECT pg_current_wal_lsn() - '0/0'").fetchone()[0]
    # The metrics are published periodically.
    time.sleep(1)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open("http://{host}:{http_port}/metrics".format(**node)).read().decode()
    return float(re.search(r"^quorate_log_appended_bytes_total (.*)", text, re.MULTILINE)[1])


def run_updates(nodes, row_count, options):
    """Returns the number of updates and their rate."""
    script = f"\\set id random(1, {row_count})\nUPDATE documents SET n = n + 1 WHERE id = :id;\n"
    processes = []
    for node in nodes:
        command = ["nsenter", f"--net={node['network_namespace']}", "pgbench", "-n", "-f", "-"]
        command += ["-h", node["host"], "-p", node["port"], "-M", "prepared", "-j", 2]
        command += ["-c", options.clients // len(nodes), "-T", options.duration]
        process = subprocess.Popen(
            list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        process.stdin.write(script)
        process.stdin.close()
        processes.append(process)
    output = "".join(process.stdout.read() for process in processes)
    assert not any(process.wait() for process in processes), output
    return (
        sum(map(int, re.findall(r"actually processed: (\d+)", output))),
        sum(map(float, re.findall(r"tps = ([\d.]+)", output))),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--clients", type=int, default=300)
    parser.add_argument("--duration", type=int, default=5, help="seconds per run")
    parser.add_argument("--repeat-count", type=int, default=3)
    options = parser.parse_args()
    endpoints = json.loads((options.directory / "endpoints.json").read_text())
    os.environ["PGUSER"], os.environ["PGDATABASE"] = endpoints["user"], endpoints["database"]
    os.environ["PGPASSWORD"] = endpoints.get("password", "")
    nodes = [node for node in endpoints["nodes"] if not node.get("is_standby")]
    with psycopg.connect(host=nodes[0]["host"], port=nodes[0]["port"], autocommit=True) as session:
        for size, row_count in ROW_COUNTS_BY_SIZE.items():
            session.execute("DROP TABLE IF EXISTS documents")
            session.execute("CREATE TABLE documents (id int PRIMARY KEY, n int, body jsonb)")
            step = row_count // 50
            for first_id in range(1, row_count, step):
                session.execute(LOAD_STATEMENT, [size // 50, first_id, first_id + step - 1])
            time.sleep(5)
            initial_size = read_log_size(session, nodes[0])
            runs = [run_updates(nodes, row_count, options) for _ in range(options.repeat_count)]
            log_size = read_log_size(session, nodes[0]) - initial_size
            count = sum(count for count, _ in runs)
            assert session.execute("SELECT sum(n) FROM documents").fetchone() == (count,)
            rates = [round(rate) for _, rate in runs]
            print(f"{size=} {rates=} log_bytes={log_size / count:.0f}", flush=True)


if __name__ == "__main__":
    main()
