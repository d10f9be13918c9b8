#!/usr/bin/python3
"""Measures evening-sort without a publication, with a consumer, and with a standby or its backlog.

It takes the options of measure.py, and requires root.
"""

import base64
import concurrent.futures
import contextlib
import gc
import hashlib
import hmac
import re
import secrets
import socket
import ssl
import statistics
import struct
import subprocess
import sys
import threading
import time

import measure

# isort: split
from cluster import ADMIN_PASSWORD, Cluster, wait_until
from thread_times import measure_thread_groups
from wire_client import WireClient, make_message, make_query, make_startup

POSTGRES_EPOCH_SECONDS = 946_684_800
# The end LSN and the time of a Commit in a CopyData message. Decoding every message in Python would
# be slower than the feed.
COMMIT_PATTERN = re.compile(rb"d\0\0\0\x37w.{24}C\0.{8}(.{16})", re.DOTALL)
COMMIT_MESSAGE_SIZE = 56


def summarize_delays(name, seconds):
    quantiles = statistics.quantiles(seconds, n=100, method="inclusive")
    values = {"p50": quantiles[49], "p99": quantiles[98], "max": max(seconds)}
    return {f"{name}_{key}_ms": round(1000 * value, 1) for key, value in values.items()}


def open_replication_connection(node):
    """Logs in without libpq, whose TLS session cannot be taken over."""
    connection = socket.create_connection((node.host, node.sql_port))
    connection.sendall(struct.pack("!ihh", 8, 1234, 5679))
    assert connection.recv(1) == b"S"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # As sslmode=require.
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    client = WireClient(context.wrap_socket(connection))
    client.exchange(make_startup(user="admin", database="quorate", replication="database"), "R")
    greeting = f"n=,r={secrets.token_hex()}".encode()
    size = struct.pack("!i", 3 + len(greeting))
    client.socket.sendall(make_message("p", b"SCRAM-SHA-256\0" + size + b"n,," + greeting))
    challenge = client.socket.recv(4096)[9:]
    nonce, salt, iteration_count = (field[2:] for field in challenge.split(b","))
    secret = hashlib.pbkdf2_hmac(
        "sha256", ADMIN_PASSWORD.encode(), base64.b64decode(salt), int(iteration_count)
    )
    key = hmac.digest(secret, b"Client Key", "sha256")
    response = b"c=biws,r=" + nonce
    transcript = b",".join([greeting, challenge, response])
    signature = hmac.digest(hashlib.sha256(key).digest(), transcript, "sha256")
    proof = bytes(left ^ right for left, right in zip(key, signature, strict=True))
    client.exchange(make_message("p", response + b",p=" + base64.b64encode(proof)))
    return client


def read_commit_times(client, is_finished):
    """Returns, for each transaction, when the sequencer ordered it and when it arrived."""
    times = []
    buffer = b""
    status_time = 0
    while not is_finished():
        with contextlib.suppress(TimeoutError):
            data = client.socket.recv(1 << 20)
            assert data, "the node has ended the stream"
            buffer = buffer[1 - COMMIT_MESSAGE_SIZE :] + data
            arrival_time = time.time()
            for fields in COMMIT_PATTERN.findall(buffer):
                lsn, microseconds = struct.unpack("!Qq", fields)
                times.append((POSTGRES_EPOCH_SECONDS + microseconds / 1e6, arrival_time))
                if arrival_time > status_time + 1:
                    status_time = arrival_time
                    status = struct.pack("!cQQQ9x", b"r", lsn, lsn, lsn)
                    client.socket.sendall(make_message("d", status))
    return times


def run_load(options, cluster):
    """Returns the report, and when the measured seconds began."""
    load = measure.start_quorate_load(options, cluster)
    start_time = time.time()
    return measure.collect_report(load), start_time


def measure_unpublished(options, cluster):
    return run_load(options, cluster)[0], {}


def measure_consumer(options, cluster):
    with (
        open_replication_connection(cluster.nodes[0]) as client,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        client.exchange(make_query("CREATE_REPLICATION_SLOT slot TEMPORARY LOGICAL pgoutput"))
        start = (
            "START_REPLICATION SLOT slot LOGICAL 0/0 (proto_version '1', publication_names feed)"
        )
        client.exchange(make_query(start), "W")
        client.socket.settimeout(1)
        load = executor.submit(run_load, options, cluster)
        times = read_commit_times(client, load.done)
    report, start_time = load.result()
    delays = [arrival - commit for commit, arrival in times if commit >= start_time]
    maximums = {}
    for commit, arrival in times:
        if (second := int(commit - start_time + 1)) > 0:
            maximums[second] = max(maximums.get(second, 0), round(1000 * (arrival - commit)))
    return report, {
        "commit_count": len(delays),
        **summarize_delays("feed", delays),
        "feed_max_ms_by_second": ",".join(map(str, maximums.values())),
    }


@contextlib.contextmanager
def relay_connections(source, target):
    """Yields a connection string of `source` for the cluster `target` of another emulator."""

    def copy_bytes(reader, writer):
        with contextlib.suppress(OSError):
            while data := reader.recv(1 << 20):
                writer.sendall(data)
            writer.shutdown(socket.SHUT_WR)

    def accept_connections(listener):
        with contextlib.suppress(OSError):
            while True:
                pair = (
                    listener.accept()[0],
                    socket.create_connection((source.host, source.sql_port)),
                )
                for reader, writer in (pair, pair[::-1]):
                    writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=copy_bytes, args=(reader, writer), daemon=True).start()

    with contextlib.ExitStack() as stack:
        addresses = []
        # Each site reaches only its own address of this host.
        for node in target.nodes:
            with socket.create_connection((node.host, node.sql_port)) as probe:
                listener = stack.enter_context(socket.create_server((probe.getsockname()[0], 0)))
            addresses.append(listener.getsockname())
            threading.Thread(target=accept_connections, args=[listener], daemon=True).start()
        hosts, ports = (",".join(map(str, values)) for values in zip(*addresses, strict=True))
        yield source.get_connection_string(host=hosts, port=ports, connect_timeout=2)


def get_status(connection, expression):
    return connection.execute(f"SELECT {expression} FROM quorate.subscriptions").fetchone()[0]


def wait_for_source(connection, cluster):
    [(lsn,)] = cluster.nodes[0].execute_sql("SELECT pg_current_wal_lsn()::text")
    wait_until(lambda: get_status(connection, f"applied_lsn >= '{lsn}'"), "the standby catches up")


@contextlib.contextmanager
def create_standby(cluster):
    """Yields three nodes with the source's round trips, a connection, and a dict for results."""
    with (
        measure.create_directory() as directory,
        Cluster(directory, 3, cluster.settings, True) as standby,
        standby.initialize_cluster().nodes[0].open_connection() as connection,
        relay_connections(cluster.nodes[0], standby) as relay,
    ):
        address = cluster.nodes[0].get_connection_string()
        schema = subprocess.check_output(["pg_dump", "-s", "--no-publications", address])
        restore = ["psql", "-q", "-vON_ERROR_STOP=1", standby.nodes[0].get_connection_string()]
        subprocess.run(restore, input=schema, check=True, stdout=subprocess.DEVNULL)
        start_time = time.monotonic()
        connection.execute(f"CREATE SUBSCRIPTION standby CONNECTION $${relay}$$ PUBLICATION feed")
        wait_until(
            lambda: get_status(connection, "state <> 'copying'"), "the copy ends", timeout=3600
        )
        assert get_status(connection, "error_message") is None
        fields = {"copy_seconds": round(time.monotonic() - start_time, 1)}
        # The worker now connects for the stream.
        wait_for_source(connection, cluster)
        yield standby, connection, fields
        wait_for_source(connection, cluster)
        checksum = (
            "SELECT count(*), sum(scan_count), sum(depot_id), max(md5(p::text)) FROM parcels p"
        )
        assert standby.nodes[0].execute_sql(checksum) == cluster.nodes[0].execute_sql(checksum)
        connection.execute("DROP SUBSCRIPTION standby")


def measure_standby(options, cluster):
    with (
        create_standby(cluster) as (standby, connection, fields),
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        load = measure.start_quorate_load(options, cluster)
        process_ids = [node.process.pid for node in standby.nodes]
        groups = executor.submit(measure_thread_groups, process_ids, 0.8 * options.duration)
        lags = []
        end_time = time.monotonic() + options.duration - 1
        while time.monotonic() < end_time:
            lags.append(get_status(connection, "clock_timestamp() - source_time").total_seconds())
            time.sleep(0.02)
        report = measure.collect_report(load)
    fields["standby_processors"] = round(
        sum(each.processor_count for each in groups.result().values()), 1
    )
    return report, summarize_delays("lag", lags) | fields


def measure_backlog(options, cluster):
    """The rate at which a standby applies the writes of a run that it has missed."""
    total = "SELECT sum(scan_count)::int8 FROM parcels"
    with create_standby(cluster) as (_, connection, fields):
        connection.execute("ALTER SUBSCRIPTION standby DISABLE")
        [(old_count,)] = cluster.nodes[0].execute_sql(total)
        report, _ = run_load(options, cluster)
        [(new_count,)] = cluster.nodes[0].execute_sql(total)
        position = get_status(connection, "applied_lsn")
        connection.execute("ALTER SUBSCRIPTION standby ENABLE")
        wait_until(lambda: get_status(connection, "applied_lsn") != position, "a batch commits")
        start_time = time.monotonic()
        wait_for_source(connection, cluster)
        # It includes the first batch, of about 14,000 writes.
        write_count = (new_count - old_count) / measure.EVENTS_PER_WRITE
        fields["applied_per_second"] = round(write_count / (time.monotonic() - start_time))
    return report, fields


SCENARIOS = {
    "unpublished": measure_unpublished,
    "consumer": measure_consumer,
    "standby": measure_standby,
    "backlog": measure_backlog,
}


def main():
    parser = measure.make_argument_parser(__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    options, flags = parser.parse_known_args()
    options.flags = flags
    # A collection among millions of samples would delay the consumer.
    gc.disable()
    with contextlib.redirect_stdout(sys.stderr), measure.create_cluster(options) as cluster:
        measure.collect_report(measure.start_quorate_load(options, cluster, duration=1, rate=1000))
        for name in options.scenarios:
            is_published = name != "unpublished"
            node = cluster.nodes[0]
            if is_published:
                node.execute_sql("CREATE PUBLICATION feed FOR ALL TABLES WITH (skip_expiry)")
            report, fields = SCENARIOS[name](options, cluster)
            if is_published:
                node.execute_sql("DROP PUBLICATION feed")
            measure.record_result(options, name, report, **fields)


if __name__ == "__main__":
    main()
