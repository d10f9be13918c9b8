"""Logins complete while more clients connect than the sockets or the TLS thread can serve."""

import asyncio
import collections
import contextlib
import ctypes
import itertools
import os
import random
import ssl
import struct
import time

import pytest
from async_client import log_in
from outcomes import poll_until
from preload_libraries import compile_library

MAX_CONNECTION_COUNT = 100
RETRY_DELAY_S = 0.05
TIMEOUT_S = 30


@contextlib.contextmanager
def enter_network_namespace(pid):
    """Connections from the node's own host need no TLS, which keeps the client's CPU time low."""
    set_namespace = ctypes.CDLL(None).setns
    with open("/proc/thread-self/ns/net") as original, open(f"/proc/{pid}/ns/net") as target:
        assert set_namespace(target.fileno(), 0) == 0
        try:
            yield
        finally:
            set_namespace(original.fileno(), 0)


def run_with_raised_priority(clients):
    """All clients share this thread. If it starves, they time out whatever the node does."""
    original_priority = os.getpriority(os.PRIO_PROCESS, 0)
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, -15)
    try:
        asyncio.run(clients)
    finally:
        os.setpriority(os.PRIO_PROCESS, 0, original_priority)


@pytest.mark.parametrize("client_count", [1500, pytest.param(200, id="control_200")])
def test_reconnecting_clients_fill_max_connections(start_cluster, client_count):
    cluster = start_cluster(emulate_network=True, max_connections=MAX_CONNECTION_COUNT)
    node = cluster.nodes[2]
    cluster.set_network("--site", node["site"], "--round-trip-ms", "100")
    assert poll_until(lambda: set(cluster.get_states()) == {"synced"}, 30)
    login_times_s, error_counts = [], collections.Counter()
    start_time = time.monotonic()

    async def connect_with_retry(writers):
        while True:
            reader, writer = await asyncio.open_connection(node["host"], node["port"])
            writers.add(writer)
            try:
                await log_in(reader, writer, cluster.password)
                login_times_s.append(round(time.monotonic() - start_time, 1))
                return
            except (OSError, asyncio.IncompleteReadError) as error:
                error_counts[str(error)[:12]] += 1
                writer.close()
                writers.remove(writer)
            await asyncio.sleep(RETRY_DELAY_S)

    async def run_clients():
        writers = set()
        tasks = [asyncio.create_task(connect_with_retry(writers)) for _ in range(client_count)]
        try:
            for task in itertools.islice(
                asyncio.as_completed(tasks, timeout=TIMEOUT_S), MAX_CONNECTION_COUNT
            ):
                await task
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
            # Otherwise their descriptors stay open until a garbage collection in a later test.
            for writer in writers:
                writer.transport.abort()

    with enter_network_namespace(cluster.get_pid(2)):
        run_with_raised_priority(run_clients())
    summary = f"login_count={len(login_times_s)}, last_s={login_times_s[-1:]}, {dict(error_counts)}"
    assert len(login_times_s) == MAX_CONNECTION_COUNT, summary


class DelayedWriter:
    """Delays every write after the first by `round_trip_s`."""

    def __init__(self, writer, round_trip_s):
        self.writer = writer
        self.delays_s = itertools.chain([0], itertools.repeat(round_trip_s))

    def write(self, data):
        asyncio.get_running_loop().call_later(next(self.delays_s), self.write_if_open, data)

    def write_if_open(self, data):
        if not self.writer.is_closing():
            self.writer.write(data)


def test_clients_with_connect_timeout_log_in_under_overload(start_cluster):
    """600 clients a second connect, of which the sockets serve 356. Each disconnects at once."""
    cluster = start_cluster(node_count=1, max_connections=MAX_CONNECTION_COUNT)
    node = cluster.nodes[0]
    warmup_end_time = time.monotonic() + 8
    login_times = []

    async def connect_once():
        reader, writer = await asyncio.open_connection(node["host"], node["port"])
        with contextlib.closing(writer):
            await log_in(reader, DelayedWriter(writer, 0.5), cluster.password)
        if time.monotonic() > warmup_end_time:
            login_times.append(time.monotonic())

    async def connect_repeatedly():
        await asyncio.sleep(random.uniform(0, 2.5))
        while len(login_times) < 1000 and time.monotonic() < warmup_end_time + 20:
            next_attempt_time = time.monotonic() + 2.5
            with contextlib.suppress(OSError, asyncio.IncompleteReadError):
                await asyncio.wait_for(connect_once(), 2)
            await asyncio.sleep(next_attempt_time - time.monotonic())

    async def run_clients():
        await asyncio.gather(*(connect_repeatedly() for _ in range(1500)))

    run_with_raised_priority(run_clients())
    assert len(login_times) >= 1000


# Limits the TLS thread to at most 50 handshakes a second, on any machine.
SLOW_TLS_LIBRARY_SOURCE = r"""
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

ssize_t send(int descriptor, const void* bytes, size_t size, int flags) {
  char name[16];
  prctl(PR_GET_NAME, name);
  if (strcmp(name, "sql-tls") == 0) {
    usleep(20000);
  }
  return sendto(descriptor, bytes, size, flags, NULL, 0);
}
"""


@pytest.mark.parametrize("client_count", [400, pytest.param(10, id="control_10")])
def test_tls_logins_complete_under_lasting_overload(start_cluster, tmp_path, client_count):
    """Each client reconnects after a login or a timeout, so the overload never ends."""
    compile_library(SLOW_TLS_LIBRARY_SOURCE, tmp_path / "slow_tls.so")
    prefix = ["env", f"LD_PRELOAD={tmp_path / 'slow_tls.so'}"]
    cluster = start_cluster(node_count=1, sql_thread_count=1, command_prefix=prefix)
    node = cluster.nodes[0]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    counts = collections.Counter()
    warmup_end_time = time.monotonic() + 3

    async def connect_once():
        reader, writer = await asyncio.open_connection(node["host"], node["port"])
        transport = writer.transport
        try:
            writer.write(struct.pack("!ii", 8, 80877103))
            assert await reader.readexactly(1) == b"S"
            await writer.start_tls(context)
            await log_in(reader, DelayedWriter(writer, 0.05), cluster.password)
        finally:
            transport.abort()
        counts["login"] += time.monotonic() > warmup_end_time

    async def connect_repeatedly():
        await asyncio.sleep(random.uniform(0, 2))
        while counts["login"] < 200 and time.monotonic() < warmup_end_time + 60:
            try:
                await asyncio.wait_for(connect_once(), 2)
            except TimeoutError:
                counts["timeout"] += 1

    async def run_clients():
        await asyncio.gather(*(connect_repeatedly() for _ in range(client_count)))

    run_with_raised_priority(run_clients())
    assert counts["login"] >= 200, counts
