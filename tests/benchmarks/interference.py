#!/usr/bin/python3
"""Measures the p99 of evening-sort alone, beside table scans, and beside a storm of logins.

Runs five nodes on the emulated network, which requires root.
"""

import argparse
import asyncio
import base64
import functools
import hashlib
import hmac
import os
import resource
import ssl
import struct
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import measure
import psycopg
from cluster import ADMIN_PASSWORD, BINARY_DIRECTORY
from wire_client import encode_string, make_message, make_startup

TLS_REQUEST_CODE = 80877103
# The sites that remain when east is lost.
SURVIVING_NODE_COUNT = 3


@functools.cache
def derive_client_key(salt, iteration_count):
    """Cached, as in pgJDBC. Otherwise the client's hashing would pace the storm."""
    password = ADMIN_PASSWORD.encode()
    salted = hashlib.pbkdf2_hmac("sha256", password, base64.b64decode(salt), iteration_count)
    return hmac.digest(salted, b"Client Key", "sha256")


async def log_in(host, port, tls_context):
    reader, writer = await asyncio.open_connection(host, port)

    async def read_message(expected_type):
        while True:
            message_type, length = struct.unpack("!ci", await reader.readexactly(5))
            body = await reader.readexactly(length - 4)
            assert message_type != b"E", body
            if message_type == expected_type:
                return body

    writer.write(struct.pack("!ii", 8, TLS_REQUEST_CODE))
    await reader.readexactly(1)
    await writer.start_tls(tls_context)
    writer.write(make_startup(user="scanner", database="quorate"))
    await read_message(b"R")
    first = b"n=,r=" + os.urandom(12).hex().encode()
    response = struct.pack("!i", len(first) + 3) + b"n,," + first
    writer.write(make_message("p", encode_string("SCRAM-SHA-256") + response))
    challenge = (await read_message(b"R"))[4:]
    fields = dict(field.split(b"=", 1) for field in challenge.split(b","))
    key = derive_client_key(fields[b"s"], int(fields[b"i"]))
    final = b"c=biws,r=" + fields[b"r"]
    transcript = b",".join([first, challenge, final])
    signature = hmac.digest(hashlib.sha256(key).digest(), transcript, "sha256")
    proof = bytes(left ^ right for left, right in zip(key, signature, strict=True))
    writer.write(make_message("p", final + b",p=" + base64.b64encode(proof)))
    await read_message(b"Z")
    return writer


def run_logins(host, port, login_count):
    """Returns the seconds until all of the simultaneous logins had succeeded."""
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls_context.check_hostname = False
    tls_context.verify_mode = ssl.CERT_NONE

    async def log_in_all():
        start_time = time.monotonic()
        await asyncio.gather(*(log_in(host, port, tls_context) for _ in range(login_count)))
        return time.monotonic() - start_time

    return asyncio.run(log_in_all())


def run_scans(connection_string, duration):
    """Returns the number of scans that finished within `duration` seconds."""
    deadline = time.monotonic() + duration
    scan_count = -1
    with psycopg.connect(connection_string, autocommit=True) as connection:
        while time.monotonic() < deadline:
            connection.execute("SELECT status, sum(scan_count) FROM parcels GROUP BY status")
            scan_count += 1
    return scan_count


def yield_to_load_generator():
    """Otherwise the measured wait is that of the load generator for a processor."""
    os.sched_setaffinity(0, measure.CLIENT_PROCESSORS)
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))


def measure_case(options, cluster, pool, case):
    load = measure.start_quorate_load(options, cluster, connections=options.connections)
    fields = {}
    if case == "scans":
        targets = [cluster.nodes[index % 5].get_connection_string() for index in range(12)]
        fields["scan_count"] = sum(pool.map(run_scans, targets, [options.duration] * 12))
    elif case == "logins":
        nodes = cluster.nodes[-SURVIVING_NODE_COUNT:] * 3
        login_count = -(-options.logins // len(nodes))
        storms = [pool.submit(run_logins, node.host, node.sql_port, login_count) for node in nodes]
        fields["storm_seconds"] = round(max(storm.result() for storm in storms), 2)
    measure.record_result(options, case, measure.collect_report(load), **fields)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", default=["alone", "scans", "logins"])
    parser.add_argument("--server-directory", type=Path, default=BINARY_DIRECTORY)
    parser.add_argument("--output", type=Path, default=Path("interference.jsonl"))
    parser.add_argument("--rate", type=int, default=25_000)
    parser.add_argument("--duration", type=int, default=10)
    parser.add_argument("--parcels", type=int, default=1_000_000)
    parser.add_argument("--connections", type=int, default=5000)
    parser.add_argument("--logins", type=int, default=4000)
    parser.add_argument("--sql-threads", type=int, default=3)
    parser.set_defaults(
        node_count=5, loss_percent=0.1, memory_budget="2GiB", full_size=False, flags=[]
    )
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    with (
        measure.create_cluster(options) as cluster,
        ProcessPoolExecutor(12, initializer=yield_to_load_generator) as pool,
    ):
        cluster.nodes[0].execute_sql(f"CREATE USER scanner PASSWORD '{ADMIN_PASSWORD}'")
        for case in options.cases:
            measure_case(options, cluster, pool, case)


if __name__ == "__main__":
    main()
