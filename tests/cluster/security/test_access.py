"""Roles, passwords, TLS and certificates, as docs/deployment.md and operations.md describe them."""

import os
import shutil

import psycopg
import pytest


@pytest.mark.sanitizer
def test_role_and_privileges_apply_on_every_node(shared_cluster):
    first, second, third = shared_cluster.nodes
    first.execute_sql("""
        CREATE TABLE parcels (id int PRIMARY KEY, status text);
        CREATE TABLE invoices (id int PRIMARY KEY);
        INSERT INTO parcels VALUES (1, 'received');
        CREATE ROLE scanner LOGIN PASSWORD 'scanner-password';
        GRANT SELECT, UPDATE ON parcels TO scanner""")
    second.execute_sql("TABLE parcels")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        second.open_connection(user="scanner", password="incorrect")
    with second.open_connection(user="scanner", password="scanner-password") as connection:
        assert connection.execute("UPDATE parcels SET status = 'sorted'").rowcount == 1
        for statement in [
            "TABLE invoices",
            "DELETE FROM parcels",
            "DROP TABLE parcels",
            "ALTER ROLE admin PASSWORD 'replaced'",
            "ALTER ROLE scanner SUPERUSER",
            "SET ROLE admin",
        ]:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(statement)
        third.execute_sql("REVOKE UPDATE ON parcels FROM scanner")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("UPDATE parcels SET status = 'lost'")
    assert first.execute_sql("TABLE parcels") == [(1, "sorted")]


@pytest.mark.sanitizer
def test_lost_admin_password_is_reset(cluster):
    cluster.nodes[0].execute_sql("ALTER ROLE admin PASSWORD 'lost' VALID UNTIL '2001-01-01'")
    cluster.nodes[1].stop_process()
    environment = dict(os.environ)
    environment.pop("QUORATE_ADMIN_PASSWORD", None)
    password = cluster.run_command("password", "reset", env=environment).stdout.split()[-1]
    cluster.start_nodes()
    cluster.wait_until_synced()
    for node in cluster.nodes:
        node.open_connection(password=password).close()
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            node.open_connection(password="lost")
        assert password not in node.read_log()


def test_remote_client_needs_tls(create_cluster):
    # The emulator gives the node a host of its own.
    cluster = create_cluster(node_count=1, is_emulated=True).initialize_cluster()
    [node] = cluster.nodes
    with pytest.raises(psycopg.OperationalError, match="require TLS"):
        node.open_connection(sslmode="disable")
    authority = cluster.directory / "credentials/ca.crt"
    with node.open_connection(sslmode="verify-full", sslrootcert=authority) as connection:
        assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_command_names_the_missing_administrator_certificate(create_cluster):
    cluster = create_cluster()
    (cluster.directory / "credentials/admin.key").unlink()
    result = cluster.run_command("recover", "--node", "east-1", check=False)
    assert result.returncode == 1
    assert "administrator's certificate" in result.stderr and "admin.key" in result.stderr


@pytest.mark.sanitizer
def test_authority_is_replaced_under_load(cluster, tmp_path):
    benchmark = cluster.start_benchmark(duration=4)
    credentials = cluster.directory / "credentials"
    old_credentials = credentials.rename(tmp_path / "old")
    cluster.run_command("certs", "create")
    new_credentials = credentials.rename(tmp_path / "new")
    shutil.copytree(old_credentials, credentials)
    node = cluster.nodes[0]

    def connect_trusting(directory):
        return node.open_connection(sslmode="verify-full", sslrootcert=directory / "ca.crt")

    with connect_trusting(old_credentials) as connection:
        authorities = [(path / "ca.crt").read_text() for path in (new_credentials, old_credentials)]
        (credentials / "ca.crt").write_text("".join(authorities))
        cluster.run_command("certs", "reload")
        for path in [*new_credentials.glob("node-*"), *new_credentials.glob("admin.*")]:
            shutil.copy(path, credentials)
        cluster.run_command("certs", "reload")
        shutil.copy(new_credentials / "ca.crt", credentials)
        cluster.run_command("certs", "reload")
        assert connection.execute("SELECT 1").fetchall() == [(1,)]
    connect_trusting(new_credentials).close()
    with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
        connect_trusting(old_credentials)
    assert benchmark.collect_report()["lost_connection_count"] == 0

    node.stop_process()
    cluster.start_nodes()
    cluster.verify_data()
    # An administrator who trusts the nodes but holds the old certificate is refused.
    for path in old_credentials.glob("admin.*"):
        shutil.copy(path, credentials)
    (credentials / "ca.crt").write_text("".join(authorities))
    result = cluster.run_command("status", check=False)
    assert result.returncode == 1 and result.stdout.count("unreachable") == 3
