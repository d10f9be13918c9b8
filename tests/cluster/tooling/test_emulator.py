"""Sends real packets through quorate-emulator."""

import concurrent.futures
import ctypes
import json
import os
import random
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from cluster import BINARY_DIRECTORY

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the network emulator needs root")

CLONE_NEWNET = 0x40000000
SO_RCVBUFFORCE = 33
UDP_SEGMENT = 103
TIMEOUT_SECONDS = 60


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"condition still false after {TIMEOUT_SECONDS} s"
        time.sleep(0.01)


class Emulator:
    def __init__(self, directory: Path, parent_process_id: int) -> None:
        self.directory = directory
        output = self.run_command("start", "--loss-percent", 0, "--parent-pid", parent_process_id)
        self.description = json.loads(output)

    def run_command(self, verb: str, *arguments: object) -> str:
        command = [BINARY_DIRECTORY / "quorate-emulator", verb, "--directory", self.directory]
        return subprocess.check_output(
            [*command, *map(str, arguments)], stderr=subprocess.STDOUT, text=True
        )

    def get_link(self, source: str, destination: str) -> Any:
        links = json.loads(self.run_command("status"))["links"]
        return next(
            link for link in links if (link["source"], link["destination"]) == (source, destination)
        )

    def bind_socket(self, site: str, kind: socket.SocketKind = socket.SOCK_DGRAM) -> socket.socket:
        def create_in_namespace() -> socket.socket:
            with open(self.description["sites"][site]["namespace_path"]) as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
            return socket.socket(socket.AF_INET, kind)

        # Namespaces belong to threads, so only the temporary thread moves.
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            result = executor.submit(create_in_namespace).result()
        result.settimeout(TIMEOUT_SECONDS)
        result.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        result.bind((self.description["sites"][site]["address"], 0))
        return result

    def has_host_route(self) -> bool:
        addresses = subprocess.check_output(["ip", "-brief", "address"], text=True)
        return f" {self.description['sites']['east']['address'].rsplit('.', 1)[0]}." in addresses


@pytest.fixture
def emulator(tmp_path: Path) -> Iterator[Emulator]:
    emulator = Emulator(tmp_path, os.getpid())
    yield emulator
    emulator.run_command("stop")


def test_packets_take_at_least_the_configured_delay(emulator: Emulator) -> None:
    assert emulator.get_link("central", "west")["delay_ms"] == 10
    emulator.run_command("set", "--between", "east,west", "--round-trip-ms", 400)
    with emulator.bind_socket("east") as east, emulator.bind_socket("west") as west:
        start_time = time.monotonic()
        east.sendto(b"request", west.getsockname())
        west.sendto(*west.recvfrom(100))
        assert east.recv(100) == b"request"
        assert time.monotonic() - start_time >= 0.399


def test_one_way_cut_spares_the_other_direction(emulator: Emulator) -> None:
    emulator.run_command("set", "--between", "east,west", "--one-way", "--cut")
    with emulator.bind_socket("east") as east, emulator.bind_socket("west") as west:
        east.sendto(b"dropped", west.getsockname())
        west.sendto(b"reverse", east.getsockname())
        assert east.recv(100) == b"reverse"
        wait_until(lambda: emulator.get_link("east", "west")["dropped_packet_count"] == 1)
        emulator.run_command("set", "--heal")
        east.sendto(b"healed", west.getsockname())
        assert west.recv(100) == b"healed"


def test_host_reaches_a_site_that_is_cut_off(emulator: Emulator) -> None:
    emulator.run_command("set", "--site", "west", "--cut")
    assert emulator.get_link("east", "west")["is_cut"]
    assert not emulator.get_link("east", "central")["is_cut"]
    with emulator.bind_socket("west", socket.SOCK_STREAM) as listener:
        listener.listen()
        socket.create_connection(listener.getsockname(), TIMEOUT_SECONDS).close()


def test_datagrams_of_one_send_are_lost_separately(emulator: Emulator) -> None:
    batch_count, batch_size = 100, 40
    emulator.run_command("set", "--loss-percent", 20)
    with emulator.bind_socket("east") as east, emulator.bind_socket("west") as west:
        east.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 1000)
        for first in range(0, batch_count * batch_size, batch_size):
            payloads = (struct.pack("I", first + index) * 250 for index in range(batch_size))
            east.sendto(b"".join(payloads), west.getsockname())

        def count_packets() -> int:
            link = emulator.get_link("east", "west")
            return int(link["forwarded_packet_count"] + link["dropped_packet_count"])

        wait_until(lambda: count_packets() == batch_count * batch_size)
        forwarded_count = emulator.get_link("east", "west")["forwarded_packet_count"]
        datagrams = [west.recv(2000) for _ in range(forwarded_count)]
    assert all(datagram == datagram[:4] * 250 for datagram in datagrams)
    numbers = {struct.unpack_from("I", datagram)[0] for datagram in datagrams}
    assert len(numbers) == forwarded_count
    # The mean is 3,200, and the bounds are eight standard deviations away.
    assert 3000 < forwarded_count < 3400
    assert len({number // batch_size for number in numbers}) == batch_count


def test_tcp_stream_survives_loss_and_obeys_the_rate(emulator: Emulator) -> None:
    payload = random.randbytes(2_000_000)
    emulator.run_command("set", "--loss-percent", 2, "--round-trip-ms", 2, "--rate-mbit", 16)
    with (
        emulator.bind_socket("west", socket.SOCK_STREAM) as listener,
        emulator.bind_socket("east", socket.SOCK_STREAM) as client,
        concurrent.futures.ThreadPoolExecutor(1) as executor,
    ):
        listener.listen()
        client.connect(listener.getsockname())
        start_time = time.monotonic()
        executor.submit(client.sendall, payload)
        with listener.accept()[0] as server:
            server.settimeout(TIMEOUT_SECONDS)
            assert server.makefile("rb").read(len(payload)) == payload
        assert time.monotonic() - start_time >= 1
    assert emulator.get_link("east", "west")["dropped_packet_count"] > 0


def test_exec_passes_arguments_unchanged(emulator: Emulator) -> None:
    assert emulator.run_command("exec", "--site", "east", "--", "echo", "[a,b]") == "[a,b]\n"
    addresses = emulator.run_command("exec", "--site", "west", "--", "ip", "address")
    assert emulator.description["sites"]["west"]["address"] in addresses


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["start"], "an emulator already runs in"),
        (["set", "--between", "east,north", "--cut"], 'unknown site "north"'),
        (["set", "--loss-percent", "101"], "--loss-percent"),
    ],
)
def test_invalid_commands_are_refused(
    emulator: Emulator, arguments: list[str], expected_message: str
) -> None:
    with pytest.raises(subprocess.CalledProcessError) as failure:
        emulator.run_command(*arguments)
    assert expected_message in failure.value.output


@pytest.mark.parametrize("ending", ["stop", "kill", "parent_exit"])
def test_leaves_nothing_behind_and_spares_other_emulators(
    emulator: Emulator, tmp_path: Path, ending: str
) -> None:
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as parent:
        second = Emulator(tmp_path / "second", parent.pid)
        assert second.has_host_route()
        if ending == "stop":
            second.run_command("stop")
        elif ending == "kill":
            os.kill(second.description["pid"], signal.SIGKILL)
    wait_until(lambda: not second.has_host_route())
    assert emulator.has_host_route()
