"""Connections that have not authenticated block nobody and learn nothing."""

import re
import socket
import struct
import subprocess
import time

import psycopg
import pytest
from node_operations import (
    restart_until_synced,
)
from outcomes import SUCCESS, poll_until


def open_socket(cluster, node, port_name):
    address = cluster.nodes[node]["host"], cluster.nodes[node][port_name]
    return cluster.cleanup_stack.enter_context(socket.create_connection(address, timeout=10))


def fetch_scram_salt(cluster, node, role):
    """Returns the salt in the server-first-message of a SCRAM exchange."""
    stream = open_socket(cluster, node, "port").makefile("rwb")

    def exchange_message(message_type, body):
        stream.write(message_type + struct.pack("!i", len(body) + 4) + body)
        stream.flush()
        _, size = struct.unpack("!ci", stream.read(5))
        return stream.read(size - 4)

    parameters = f"user\0{role}\0database\0quorate\0\0".encode()
    exchange_message(b"", struct.pack("!hh", 3, 0) + parameters)
    client_first = b"n,,n=,r=0123456789abcdef"
    body = b"SCRAM-SHA-256\0" + struct.pack("!i", len(client_first)) + client_first
    return re.search(rb",s=([^,]+)", exchange_message(b"p", body))[1]


def issue_certificate(directory, name, subject, extensions, issuer_name=None):
    """Writes `name`.crt and `name`.key. Without issuer_name, the certificate is self-signed."""
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
    command += ["-noenc", "-subj", subject, "-keyout", f"{name}.key", "-out", f"{name}.crt"]
    if issuer_name:
        command += ["-CA", f"{issuer_name}.crt", "-CAkey", f"{issuer_name}.key"]
    for extension in extensions:
        command += ["-addext", extension]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)
    return (directory / f"{name}.crt").read_text()


@pytest.mark.parametrize("socket_count", [50, 10], ids=["max_connections", "control"])
def test_unauthenticated_connections_do_not_block_login(start_cluster, socket_count):
    cluster = start_cluster(node_count=1, max_connections=50)
    for _ in range(socket_count):
        open_socket(cluster, 0, "port")
    time.sleep(2)
    outcome = cluster.try_execute(0, "SELECT 1")
    assert outcome.sqlstate == SUCCESS, outcome


def test_idle_sockets_beyond_the_limit_are_closed_for_a_login(start_cluster):
    cluster = start_cluster(node_count=1, max_connections=50)
    for _ in range(1000):
        open_socket(cluster, 0, "port")
    # The idle sockets' own authentication timeout is 30 s.
    assert poll_until(lambda: cluster.try_execute(0, "SELECT 1").sqlstate == SUCCESS, 15)


@pytest.mark.parametrize("socket_count", [256, 10], ids=["connection_limit", "control"])
def test_idle_http_connections_do_not_block_health_check(start_cluster, socket_count):
    cluster = start_cluster(node_count=1)
    for _ in range(socket_count):
        open_socket(cluster, 0, "http_port")
    time.sleep(0.5)
    assert cluster.get_states() == ["synced"]


@pytest.mark.parametrize("role", ["missing", "admin"], ids=["missing_role", "control"])
def test_scram_salt_is_equal_on_all_nodes(start_cluster, role):
    """Otherwise a comparison of two nodes' salts shows whether the role exists."""
    cluster = start_cluster()
    cluster.execute_setup()
    assert len({fetch_scram_salt(cluster, node, role) for node in range(3)}) == 1


def test_only_verifier_of_a_password_is_stored_as_given(start_cluster):
    keys = (
        "ZLuasIkXZj0o2fqXcPLYzzpuBYpt3tJtvx/2hUNTwXo=:F4IbwS68ORUj5EQrkiAz/2EVcQ4SbxB346aV8BbbDbk="
    )
    malformed_verifier = "SCRAM-SHA-256$1234"
    cluster = start_cluster(node_count=1)
    cluster.execute_setup(
        f"CREATE USER empty_password PASSWORD 'SCRAM-SHA-256$1:c2FsdA==${keys}'",
        f"CREATE USER other_password PASSWORD 'SCRAM-SHA-256$2:c2FsdA==${keys}'",
        f"CREATE USER clerk PASSWORD '{malformed_verifier}'",
    )
    assert fetch_scram_salt(cluster, 0, "empty_password") != b"c2FsdA=="
    assert fetch_scram_salt(cluster, 0, "other_password") == b"c2FsdA=="
    address = "host={host} port={port} dbname=quorate user=clerk".format(**cluster.nodes[0])
    psycopg.connect(address, password=malformed_verifier).close()


@pytest.mark.parametrize("issuer_name", ["intermediate", "root"], ids=["intermediate", "control"])
def test_client_verifies_certificate_chain_with_root_only(start_cluster, issuer_name):
    cluster = start_cluster(node_count=1)
    directory = cluster.directory / "credentials"
    node_name = cluster.nodes[0]["name"]
    root = issue_certificate(directory, "root", "/CN=root", [])
    intermediate = issue_certificate(directory, "intermediate", "/CN=intermediate", [], "root")
    extensions = ["basicConstraints=CA:FALSE", "extendedKeyUsage=serverAuth,clientAuth"]
    subject = f"/O=dev/OU=node/CN={node_name}"
    leaf = issue_certificate(directory, f"node-{node_name}", subject, extensions, issuer_name)
    if issuer_name == "intermediate":
        (directory / f"node-{node_name}.crt").write_text(leaf + intermediate)
    with (directory / "ca.crt").open("a") as file:
        file.write(root + intermediate)
    restart_until_synced(cluster, 0)
    psycopg.connect(
        "host={host} port={port} dbname=quorate user=admin".format(**cluster.nodes[0]),
        password=cluster.password,
        sslmode="verify-ca",
        sslrootcert=directory / "root.crt",
    ).close()
