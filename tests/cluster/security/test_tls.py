"""The SQL port's TLS, with the keys, versions and records that clients may bring."""

import contextlib
import shutil
import socket
import ssl
import struct
import subprocess

import psycopg
import pytest
from cluster import Cluster
from wire_client import SYNC, make_query, make_startup

P256 = ["ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
KEY_TYPES = {
    "rsa": ["rsa:2048"],
    "p256": P256,
    "p384": ["ec", "-pkeyopt", "ec_paramgen_curve:P-384"],
    "p521": ["ec", "-pkeyopt", "ec_paramgen_curve:P-521"],
    "ed25519": ["ed25519"],
}
VERSIONS = ["TLSv1.2", "TLSv1.3"]
CLIENT_EXTENSION = "extendedKeyUsage=clientAuth"
AUTHORITY_EXTENSION = "basicConstraints=critical,CA:true"
RULES = """
[[client_rules]]
roles = ["scanner"]
method = "certificate"
[[client_rules]]
method = "password"
"""
STARTUP = make_startup(user="scanner", database="quorate")


def run_openssl(*arguments):
    return subprocess.run(["openssl", *map(str, arguments)], check=True, capture_output=True).stdout


def issue_certificate(stem, issuer_stem, subject, extension, key_type=P256, days=30):
    """Returns libpq's parameters. Without issuer_stem, the certificate signs itself."""
    run_openssl(
        *("req", "-new", "-newkey", *key_type, "-nodes", "-subj", subject, "-addext", extension),
        *("-keyout", f"{stem}.key", "-out", f"{stem}.csr"),
    )
    signer = ["-key", f"{stem}.key"]
    if issuer_stem:
        signer = ["-CA", f"{issuer_stem}.crt", "-CAkey", f"{issuer_stem}.key"]
    run_openssl(
        *("x509", "-req", "-in", f"{stem}.csr", "-copy_extensions", "copy", "-days", days),
        *("-out", f"{stem}.crt", *signer),
    )
    return {"sslcert": f"{stem}.crt", "sslkey": f"{stem}.key"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), node_count=1) as cluster:
        cluster.initialize_cluster().nodes[0].execute_sql("CREATE USER scanner")
        cluster.run_command("certs", "issue", "--client", "scanner", "--role", "scanner")
        issue_certificate(cluster.directory / "root", None, "/CN=root", AUTHORITY_EXTENSION)
        with (cluster.directory / "credentials/client-ca.crt").open("a") as file:
            file.write((cluster.directory / "root.crt").read_text())
        with cluster.configuration_path.open("a") as file:
            file.write(RULES)
        cluster.run_command("config", "reload")
        yield cluster
    shutil.rmtree(cluster.directory / "data")


def get_session_user(node, version="TLSv1.3", **parameters):
    with node.open_connection(
        sslmode="require",
        ssl_min_protocol_version=version,
        ssl_max_protocol_version=version,
        **parameters,
    ) as connection:
        return connection.execute("SELECT session_user").fetchone()[0]


@pytest.mark.parametrize("key_type", KEY_TYPES)
def test_node_certificate_of_each_key_type_binds_the_channel(create_cluster, key_type):
    cluster = create_cluster(node_count=1).initialize_cluster()
    node = cluster.nodes[0]
    certificate_path = cluster.directory / f"credentials/node-{node.name}.crt"
    subject = run_openssl(
        "x509", "-in", certificate_path, "-noout", "-subject", "-nameopt", "compat"
    )
    issue_certificate(
        certificate_path.with_suffix(""),
        cluster.directory / "credentials/ca",
        subject.decode().strip().removeprefix("subject="),
        "extendedKeyUsage=serverAuth,clientAuth",
        KEY_TYPES[key_type],
    )
    cluster.run_command("certs", "reload")
    served_certificate = ssl.PEM_cert_to_DER_cert(certificate_path.read_text())
    with open_socket(node) as connection, make_context().wrap_socket(connection) as stream:
        assert stream.getpeercert(binary_form=True) == served_certificate
    for version in VERSIONS:
        assert get_session_user(node, version, channel_binding="require") == "admin"


@pytest.mark.sanitizer
@pytest.mark.parametrize("key_type", KEY_TYPES)
def test_client_certificate_of_each_key_type_logs_in_through_an_intermediate(
    cluster, tmp_path, key_type
):
    middle = tmp_path / "middle"
    issue_certificate(middle, cluster.directory / "root", "/CN=middle", AUTHORITY_EXTENSION)
    client = issue_certificate(
        tmp_path / "client", middle, "/CN=scanner", CLIENT_EXTENSION, KEY_TYPES[key_type]
    )
    with pytest.raises(psycopg.OperationalError, match="certificate authentication failed"):
        get_session_user(cluster.nodes[0], user="scanner", **client)
    with (tmp_path / "client.crt").open("a") as file:
        file.write((tmp_path / "middle.crt").read_text())
    for version in ["TLSv1.3"] if key_type in ("p384", "p521") else VERSIONS:
        assert get_session_user(cluster.nodes[0], version, user="scanner", **client) == "scanner"


@pytest.mark.parametrize("version", VERSIONS)
def test_host_name_may_contain_an_underscore(cluster, version):
    node = cluster.nodes[0]
    assert get_session_user(node, version, host="quorate_db_1", hostaddr=node.host) == "admin"


@pytest.mark.parametrize("version", VERSIONS)
@pytest.mark.parametrize("defect", ["expired", "server_only", "self_signed", "issued_by_client"])
def test_defective_client_certificate_proves_nothing_but_allows_a_password(
    cluster, tmp_path, defect, version
):
    issuer = None if defect == "self_signed" else cluster.directory / "root"
    if defect == "issued_by_client":
        issue_certificate(tmp_path / "other", issuer, "/CN=other", CLIENT_EXTENSION)
        issuer = tmp_path / "other"
    client = issue_certificate(
        tmp_path / "client",
        issuer,
        "/CN=scanner",
        "extendedKeyUsage=serverAuth" if defect == "server_only" else CLIENT_EXTENSION,
        days=-1 if defect == "expired" else 30,
    )
    if defect == "issued_by_client":
        with (tmp_path / "client.crt").open("a") as file:
            file.write((tmp_path / "other.crt").read_text())
    with pytest.raises(psycopg.OperationalError, match="certificate authentication failed"):
        get_session_user(cluster.nodes[0], version, user="scanner", **client)
    assert get_session_user(cluster.nodes[0], version, **client) == "admin"


def make_context(cluster=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if cluster:
        stem = cluster.directory / "credentials/clients/scanner"
        context.load_cert_chain(f"{stem}.crt", f"{stem}.key")
    return context


def open_socket(node):
    connection = socket.create_connection((node.host, node.sql_port), timeout=120)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.sendall(struct.pack("!ii", 8, 80877103))
    assert connection.recv(1) == b"S"
    return connection


@pytest.mark.sanitizer
@pytest.mark.parametrize("segment_size", [1, 7, 1 << 20])
def test_records_are_read_however_they_are_split_or_joined(cluster, segment_size):
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    stream = make_context(cluster).wrap_bio(incoming, outgoing)
    with open_socket(cluster.nodes[0]) as connection:

        def complete_operation(operation):
            while True:
                try:
                    return operation()
                except ssl.SSLWantReadError:
                    output = outgoing.read()
                    for offset in range(0, len(output), segment_size):
                        connection.sendall(output[offset : offset + segment_size])
                    received = connection.recv(65536)
                    assert received, "the server has closed the connection"
                    incoming.write(received)

        complete_operation(stream.do_handshake)
        stream.write(STARTUP)
        sizes = [1, 16_350, 40_000, *range(100, 200)]
        for size in sizes:
            stream.write(make_query(f"SELECT 'size=' || length('{'x' * size}') || ';'"))
        replies = b""
        while replies.count(b"Z\0\0\0\5I") <= len(sizes):
            replies += complete_operation(lambda: stream.read(65536))
    assert all(f"size={size};".encode() in replies for size in sizes)


@pytest.mark.sanitizer
def test_blocked_records_of_several_connections_stay_intact(cluster):
    """The connections of one thread share its record buffers, unless a write is blocked."""
    row_count = 2000
    with contextlib.ExitStack() as stack:
        streams = {}
        for letter in "abcdefgh":
            stream = stack.enter_context(
                make_context(cluster).wrap_socket(open_socket(cluster.nodes[0]))
            )
            query = f"SELECT repeat('{letter}', 4000) FROM generate_series(1, {row_count})"
            stream.sendall(STARTUP + make_query(query))
            streams[letter] = stream
        for letter, stream in streams.items():
            replies = bytearray()
            while not replies.endswith(f"SELECT {row_count}\0Z\0\0\0\5I".encode()):
                received = stream.recv(65536)
                assert received, "the server has closed the connection"
                replies += received
            assert replies.count(letter.encode() * 4000) == row_count


def test_session_continues_after_a_key_update(cluster):
    node, stem = cluster.nodes[0], cluster.directory / "credentials/clients/scanner"
    command = ["openssl", "s_client", "-starttls", "postgres", "-tls1_3", "-brief"]
    command += ["-connect", f"{node.host}:{node.sql_port}"]
    command += ["-cert", f"{stem}.crt", "-key", f"{stem}.key"]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0
    ) as client:

        def exchange_bytes(request, expected_reply):
            client.stdin.write(request)
            reply = b""
            while expected_reply not in reply:
                received = client.stdout.read(65536)
                assert received, reply
                reply += received

        exchange_bytes(STARTUP, b"Z\0\0\0\5I")
        # "K" also asks the server to update its own key.
        for update_command in (b"k\n", b"K\n"):
            exchange_bytes(update_command, b"KEYUPDATE")
            # s_client would take a leading "Q" for its own command.
            exchange_bytes(SYNC + make_query("SELECT 'sum=' || 6 * 7"), b"sum=42")
        client.kill()
