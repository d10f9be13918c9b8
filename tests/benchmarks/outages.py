#!/usr/bin/python3
"""Adds scenarios to measure.py for a lost site, its clients' reconnects, and slow parts."""

import asyncio
import contextlib
import gc
import multiprocessing
import os
import resource
import signal
import ssl
import struct
import threading
import time

import measure
from async_client import log_in, run_query
from cluster import ADMIN_PASSWORD, wait_until
from preload_libraries import SLOW_SYNC_LIBRARY_SOURCE, compile_library
from thread_times import measure_thread_groups
from transfers import QUIET_SECONDS, edit_endpoints, exclude_clients, summarize_seconds

# A third of a storm's clients is enough for a third of the processors.
STORM_CLIENT_COUNT = int(os.environ.get("QUORATE_STORM_CLIENT_COUNT", 10_200))
STORM_PROCESSORS = measure.SERVER_PROCESSORS[len(measure.SERVER_PROCESSORS) * 3 // 4 :]
CONNECT_TIMEOUT_SECONDS = 2
# Per process. With more, its own processor time exceeds the timeout, and no login completes.
MAX_CONCURRENT_LOGIN_COUNT = 512
# A slow part may harm the other nodes' clients for this long.
REACTION_SECONDS = 5


def measure_site_loss(options):
    """T12: east is lost. Its clients stay there, and use central over the emulated link."""

    def move_east_to_central(nodes):
        moved = [
            central | {key: east[key] for key in ("name", "site", "network_namespace")}
            for east, central in zip(nodes[:2], nodes[2:4], strict=True)
        ]
        return moved + nodes[2:]

    with measure.create_cluster(options) as cluster, edit_endpoints(cluster, move_east_to_central):
        for node in cluster.nodes[:2]:
            node.kill_process()
        report = measure.collect_report(measure.start_quorate_load(options, cluster))
        seconds = summarize_seconds(report, 0, time.time())
        measure.record_result(options, "east lost", report, second_p99_ms=seconds)


class TlsStream:
    """Computes its ClientHello before the storm. With P-384, that is half of a client's work."""

    def __init__(self, context):
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self.incoming, self.outgoing)
        self.reader = self.writer = None
        with contextlib.suppress(ssl.SSLWantReadError):
            self.tls.do_handshake()

    async def open_connection(self, host, port):
        self.reader, self.writer = await asyncio.open_connection(host, port)
        self.writer.write(struct.pack("!ii", 8, 80877103))
        await self.reader.readexactly(1)
        await self.run_operation(self.tls.do_handshake)

    async def run_operation(self, operation, *arguments):
        while True:
            try:
                return operation(*arguments)
            except ssl.SSLWantReadError:
                self.writer.write(self.outgoing.read())
                if not self.incoming.write(await self.reader.read(65_536)):
                    raise ConnectionResetError from None

    def write(self, data):
        self.tls.write(data)

    async def readexactly(self, size):
        data = b""
        while len(data) < size:
            data += await self.run_operation(self.tls.read, size - len(data))
        return data


async def commit_after_reconnect(host, port, identifier, stream, login_permits):
    """Returns the time of the commit, the count of timeouts, and the open connection."""
    timeout_count = 0
    while True:
        try:
            async with login_permits, asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                await stream.open_connection(host, port)
                await log_in(stream, stream, ADMIN_PASSWORD)
        except (OSError, asyncio.IncompleteReadError):
            timeout_count += 1
            if stream.writer:
                stream.writer.transport.abort()
            await asyncio.sleep(0.1)
            stream = TlsStream(stream.tls.context)
            continue
        await run_query(stream, stream, f"INSERT INTO reconnects VALUES ({identifier})")
        return time.time(), timeout_count, stream


def run_storm_process(addresses, identifiers, start_time):
    async def run_clients():
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        permits = asyncio.Semaphore(MAX_CONCURRENT_LOGIN_COUNT)
        clients = [
            commit_after_reconnect(
                *addresses[each % len(addresses)], each, TlsStream(context), permits
            )
            for each in identifiers
        ]
        await asyncio.sleep(start_time - time.time())
        return [result[:2] for result in await asyncio.wait_for(asyncio.gather(*clients), 60)]

    os.sched_setaffinity(0, STORM_PROCESSORS)
    gc.disable()
    _, limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
    return asyncio.run(run_clients())


def measure_reconnects(options):
    """T15: three times, 10,200 further clients connect at once, and each commits a row.

    They would have machines of their own, so they get a quarter of the servers' processors.
    """
    del measure.SERVER_PROCESSORS[-len(STORM_PROCESSORS) :]
    process_count = len(STORM_PROCESSORS)
    with measure.create_cluster(options) as cluster:
        node = cluster.nodes[0]
        node.execute_sql("CREATE TABLE reconnects (id int PRIMARY KEY)")
        addresses = [(each.host, each.sql_port) for each in cluster.nodes]
        load = measure.start_quorate_load(options, cluster)
        process_ids = [each.process.pid for each in [load, *cluster.nodes]]
        storms = []
        for round_index in range(3):
            identifiers = range(
                round_index * STORM_CLIENT_COUNT, (round_index + 1) * STORM_CLIENT_COUNT
            )
            shares = [identifiers[index::process_count] for index in range(process_count)]
            with multiprocessing.Pool(process_count) as pool:
                start_time = time.time() + QUIET_SECONDS
                pending = pool.starmap_async(
                    run_storm_process, [(addresses, each, start_time) for each in shares]
                )
                time.sleep(QUIET_SECONDS)
                groups = measure_thread_groups(process_ids, 1)
                results = pending.get()
            times, timeout_counts = zip(*(each for share in results for each in share), strict=True)
            storms.append((start_time, max(times), sum(timeout_counts), groups))
        report = measure.collect_report(load)
        assert node.execute_sql("SELECT count(*) FROM reconnects") == [(3 * STORM_CLIENT_COUNT,)]
        for start_time, end_time, timeout_count, groups in storms:
            measure.record_result(
                options,
                "reconnects",
                seconds=round(end_time - start_time, 1),
                timeout_count=timeout_count,
                p99_before=summarize_seconds(
                    report, start_time - QUIET_SECONDS + 2, start_time - 1
                ),
                p99_during=summarize_seconds(report, start_time, end_time),
                first_second_load={
                    name: (round(group.processor_count, 1), round(group.max_runnable_share, 2))
                    for name, group in list(groups.items())[:5]
                },
            )


def measure_slow_parts(options):
    """T16: the other nodes' clients, from 5 s after a part has become slow or has failed."""

    @contextlib.contextmanager
    def change_site(site, *arguments):
        cluster.run_emulator("set", "--site", site, *arguments)
        yield
        cluster.run_emulator("set", "--heal", "--rate-mbit", 0)

    @contextlib.contextmanager
    def slow_disk(node):
        (cluster.directory / f"{node.name}.slow").touch()
        yield
        (cluster.directory / f"{node.name}.slow").unlink()

    @contextlib.contextmanager
    def throttle_process(node, running_seconds):
        def alternate_signals():
            node.send_signal(signal.SIGSTOP)
            while not has_ended.wait(0.09):
                if running_seconds:
                    node.send_signal(signal.SIGCONT)
                    time.sleep(running_seconds)
                    node.send_signal(signal.SIGSTOP)
            node.send_signal(signal.SIGCONT)

        has_ended = threading.Event()
        threading.Thread(target=alternate_signals).start()
        yield
        has_ended.set()

    faults = {
        "sequencer's site at 10 Mbit/s": lambda node: change_site(node.site, "--rate-mbit", 10),
        "sequencer's site cut": lambda node: change_site(node.site, "--cut"),
        "sequencer syncs in 300 ms": slow_disk,
        "sequencer runs 10%": lambda node: throttle_process(node, 0.01),
        "sequencer paused": lambda node: throttle_process(node, 0),
    }
    for label, inject_fault in measure.select_faults(options, faults):
        with measure.create_cluster(options) as cluster:
            for node in cluster.nodes:
                node.stop_process()
                path = cluster.directory / f"{node.name}.so"
                trigger_path = path.with_suffix(".slow")
                compile_library(
                    SLOW_SYNC_LIBRARY_SOURCE, path, TRIGGER_PATH=trigger_path, DURATION_MS=300
                )
                node.environment["LD_PRELOAD"] = str(path)
            cluster.start_nodes()
            wait_until(lambda: cluster.find_sequencer().site == "central", "central has the role")
            measure.record_result(
                options, label, run_with_fault(options, cluster, label, inject_fault)
            )


def run_with_fault(options, cluster, label, inject_fault):
    sequencer = cluster.find_sequencer()
    site_nodes = [node for node in cluster.nodes if node.site == sequencer.site]
    with exclude_clients(cluster, site_nodes if "site" in label else [sequencer]):
        load = measure.start_quorate_load(
            options, cluster, warmup=3 + REACTION_SECONDS, lead_seconds=REACTION_SECONDS
        )
    with inject_fault(sequencer):
        time.sleep(REACTION_SECONDS + options.duration + 1)
    report = measure.collect_report(load)
    cluster.verify_data()
    return report


if __name__ == "__main__":
    measure.SCENARIOS |= {
        "site-loss": measure_site_loss,
        "reconnects": measure_reconnects,
        "slow-parts": measure_slow_parts,
    }
    measure.main()
