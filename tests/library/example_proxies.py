"""Runs HAProxy and PgBouncer with the files of examples/."""

import contextlib
import re
import subprocess

import psycopg
from cluster import ADMIN_PASSWORD, REPOSITORY_DIRECTORY, wait_until
from outcomes import fetch_value
from postgres_server import create_unprivileged_directory, run_pgbouncer_process

PROXY_PORT = 18700
POOLER_PORT = 18701


class Proxy:
    def __init__(self, cluster, log_path):
        self.cluster = cluster
        self.log_path = log_path

    def connect_to_site(self, site):
        """Returns a connection and its node, once the proxy routes to site."""

        def try_connect():
            try:
                connection = self.cluster.nodes[0].open_connection(port=PROXY_PORT)
                name = fetch_value(connection, "SELECT name FROM quorate.nodes WHERE is_local")
            except psycopg.OperationalError:
                return None
            if name.startswith(site):
                return connection, self.cluster.get_node(name)
            connection.close()

        return wait_until(try_connect, f"the proxy routes to {site}")

    def wait_for_log(self, pattern):
        wait_until(lambda: re.search(pattern, self.log_path.read_text()), f"HAProxy logs {pattern}")


@contextlib.contextmanager
def run_example_proxy(cluster):
    """The cluster must have five nodes."""
    text = (REPOSITORY_DIRECTORY / "examples/haproxy.cfg").read_text()
    text = text.replace("bind :5432", f"bind {cluster.host}:{PROXY_PORT}")
    text = text.replace("defaults\n", "defaults\n    log stdout format raw daemon notice\n")
    text = re.sub(r"maxconn \d+", "maxconn 100", text)
    for node in cluster.nodes:
        address = f"{node.host}:{node.sql_port} port {node.http_port}"
        text = text.replace(f"{node.name}.example.com:5432 port 8440", address)
    assert "example.com" not in text
    (cluster.directory / "haproxy.cfg").write_text(text)
    command = ["/usr/sbin/haproxy", "-db", "-f", cluster.directory / "haproxy.cfg"]
    log_path = cluster.directory / "haproxy.log"
    with log_path.open("w") as log_file, subprocess.Popen(command, stdout=log_file) as process:
        try:
            yield Proxy(cluster, log_path)
        finally:
            process.kill()


@contextlib.contextmanager
def run_example_pooler(cluster, server_port=PROXY_PORT):
    """Yields the connection string and the log's path."""
    node = cluster.nodes[0]
    text = (REPOSITORY_DIRECTORY / "examples/pgbouncer.ini").read_text()
    text = text.replace("proxy.example.com port=5432", f"{cluster.host} port={server_port}")
    text = text.replace("listen_addr = *", f"listen_addr = {cluster.host}")
    text = text.replace("listen_port = 6432", f"listen_port = {POOLER_PORT}")
    credentials_directory = cluster.directory / "credentials"
    files = {
        "pgbouncer.ini": text + "logfile = log\n",
        "users.txt": f'"admin" "{ADMIN_PASSWORD}"\n',
        "ca.crt": (credentials_directory / "ca.crt").read_text(),
        "pooler.crt": (credentials_directory / f"node-{node.name}.crt").read_text(),
        "pooler.key": (credentials_directory / f"node-{node.name}.key").read_text(),
    }
    with create_unprivileged_directory() as directory:
        for name, content in files.items():
            (directory / name).write_text(content)
        address = node.get_connection_string(port=POOLER_PORT, sslmode="require")
        with run_pgbouncer_process(directory, address):
            yield address, directory / "log"
