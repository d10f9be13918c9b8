"""Client rules, client certificates, second passwords and predefined roles: docs/security.md."""

import itertools
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import psycopg
import pytest
from cluster import ADMIN_PASSWORD, Cluster, wait_until
from postgres_server import run_pgbouncer, run_postgres

CERTIFICATE_RULES = """
[[client_rules]]
roles = ["+devices"]
method = "certificate"

[[client_rules]]
roles = ["auditor"]
method = "certificate_and_password"

[[client_rules]]
method = "password"
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), node_count=2) as cluster:
        cluster.initialize_cluster().nodes[0].execute_sql(
            "CREATE ROLE devices; CREATE USER scanner IN ROLE devices PASSWORD 'secret';"
            "CREATE USER clerk PASSWORD 'secret'; CREATE USER auditor PASSWORD 'secret'"
        )
        issue_certificate(cluster, "first", "scanner")
        yield cluster
    shutil.rmtree(cluster.directory / "data")


def write_rules(cluster, rules):
    cluster.write_configuration()
    with cluster.configuration_path.open("a") as file:
        file.write(rules)


def apply_rules(cluster, rules):
    write_rules(cluster, rules)
    cluster.run_command("config", "reload")


def issue_certificate(cluster, client_name, role_name):
    cluster.run_command("certs", "issue", "--client", client_name, "--role", role_name)
    stem = cluster.directory / "credentials/clients" / client_name
    return {"sslcert": f"{stem}.crt", "sslkey": f"{stem}.key"}


def open_session(node, user, **parameters):
    return node.open_connection(
        **{"user": user, "password": "secret", "sslmode": "require"} | parameters
    )


def get_login_error(node, user, **parameters):
    try:
        with open_session(node, user, **parameters) as connection:
            assert connection.execute("SELECT session_user").fetchone() == (user,)
    except psycopg.OperationalError as error:
        return str(error)
    return ""


def test_first_matching_rule_decides_and_no_match_rejects(cluster):
    apply_rules(
        cluster,
        """
        [[client_rules]]
        roles = ["+devices"]
        networks = ["::/0", "127.0.0.0/8"]
        method = "reject"
        [[client_rules]]
        roles = ["scanner", "clerk"]
        networks = ["126.0.0.0/7"]
        method = "password"
        [[client_rules]]
        networks = ["10.0.0.0/8", "128.0.0.0/1", "::/0"]
        method = "password"
        """,
    )
    for node in cluster.nodes:
        assert get_login_error(node, "clerk") == ""
        for user in ("scanner", "admin", "missing"):
            assert "client_rules reject" in get_login_error(node, user)


@pytest.mark.parametrize(
    ("line", "expected_text"),
    [
        ('networks = ["10.1.2.3/8"]', "without host bits"),
        ('networks = ["10.0.0.0/33"]', '"10.0.0.0/33"'),
        ('networks = "10.0.0.0/8"', "expected an array"),
        ("roles = []", "at least one"),
        ('roles = ["all"]', "no wildcard"),
        ('role = ["clerk"]', 'unknown key "role"'),
    ],
)
def test_invalid_rule_is_refused_and_previous_rules_stay(cluster, line, expected_text):
    apply_rules(cluster, '[[client_rules]]\nroles = ["admin"]\nmethod = "password"\n')
    write_rules(cluster, f'[[client_rules]]\nmethod = "password"\n{line}\n')
    assert expected_text in cluster.run_command("config", "check", check=False).stderr
    node = cluster.nodes[0]
    count = node.read_log().count("keeping the previous configuration")
    node.send_signal(signal.SIGHUP)
    wait_until(
        lambda: node.read_log().count("keeping the previous configuration") > count, "the reload"
    )
    assert "client_rules reject" in get_login_error(node, "clerk")


def test_certificate_proves_only_its_own_role(cluster, create_cluster):
    apply_rules(cluster, CERTIFICATE_RULES)
    node = cluster.nodes[1]
    scanner = issue_certificate(cluster, "scanner-1", "scanner")
    auditor = issue_certificate(cluster, "auditor-1", "auditor")
    foreign = issue_certificate(create_cluster(node_count=1), "scanner-1", "scanner")
    assert get_login_error(node, "scanner", password="", **scanner) == ""
    for parameters in ({}, {"sslmode": "disable"}, auditor, foreign):
        assert "certificate authentication failed" in get_login_error(node, "scanner", **parameters)
    assert get_login_error(node, "auditor", **auditor) == ""
    assert "certificate authentication failed" in get_login_error(node, "auditor")
    assert "password authentication failed" in get_login_error(
        node, "auditor", password="wrong", **auditor
    )
    assert get_login_error(node, "clerk", **foreign) == ""
    group = issue_certificate(cluster, "group", "devices")
    assert "not permitted to log in" in get_login_error(node, "devices", **group)


@pytest.mark.sanitizer
def test_revocation_ends_sessions_and_survives_restart(cluster):
    apply_rules(cluster, CERTIFICATE_RULES)
    node = cluster.nodes[1]
    stolen = issue_certificate(cluster, "stolen", "scanner")
    other = issue_certificate(cluster, "other", "scanner")
    with (
        open_session(node, "scanner", **stolen) as revoked,
        open_session(node, "scanner", **other) as kept,
    ):
        cluster.run_command("certs", "revoke", "--client", "stolen")
        cluster.run_command("certs", "reload")
        with pytest.raises(psycopg.Error, match="certificate is revoked"):
            revoked.execute("SELECT pg_sleep(60)")
        assert kept.execute(
            "SELECT authentication, client_dn FROM quorate.sessions"
        ).fetchall() == [("certificate", "CN=scanner,OU=other,O=test")]
    list_path = cluster.directory / "credentials/client-ca.crl"
    text = list_path.read_text()
    list_path.write_text(text[:100])
    assert (
        "cannot read revocation list" in cluster.run_command("certs", "reload", check=False).stdout
    )
    assert "certificate authentication failed" in get_login_error(node, "scanner", **stolen)
    list_path.write_text(text)
    node.stop_process()
    cluster.start_nodes()
    cluster.wait_until_synced()
    assert "certificate authentication failed" in get_login_error(node, "scanner", **stolen)
    assert get_login_error(node, "scanner", **other) == ""


def test_both_passwords_work_until_the_password_is_set(cluster):
    apply_rules(cluster, "")
    first, second = cluster.nodes

    def list_accepted_passwords(sql):
        first.execute_sql(sql)
        return [
            text
            for text in ("old", "new", "third")
            if not get_login_error(second, "rotated", password=text)
        ]

    add_password = "ALTER ROLE rotated SET quorate.second_password = '{}'".format
    assert list_accepted_passwords("CREATE USER rotated PASSWORD 'old'") == ["old"]
    assert list_accepted_passwords(add_password("new")) == ["old", "new"]
    with open_session(second, "rotated", password="new") as connection:
        query = "SELECT authentication FROM quorate.sessions WHERE pid = pg_backend_pid()"
        assert connection.execute(query).fetchall() == [("second_password",)]
    with (
        open_session(second, "clerk") as connection,
        pytest.raises(psycopg.errors.InsufficientPrivilege),
    ):
        connection.execute(add_password("third"))
    assert first.execute_sql("SELECT rolconfig FROM pg_roles WHERE rolname = 'rotated'") == [
        (None,)
    ]
    assert list_accepted_passwords("ALTER ROLE rotated PASSWORD 'new'") == ["new"]
    assert list_accepted_passwords(add_password("old")) == ["old", "new"]
    assert list_accepted_passwords("ALTER ROLE rotated PASSWORD 'third'") == ["third"]
    first.execute_sql(add_password("old"))
    assert list_accepted_passwords("ALTER ROLE rotated RESET quorate.second_password") == ["third"]
    first.execute_sql(add_password("old"))
    assert list_accepted_passwords("ALTER ROLE rotated VALID UNTIL '2020-01-01'") == []


def test_password_is_rotated_behind_pgbouncer(cluster):
    """Runs the function of docs/security.md."""
    node = cluster.nodes[0]
    manual = (Path(__file__).parents[3] / "docs/security.md").read_text()
    [function] = re.findall(r"```sql\n(CREATE FUNCTION get_verifier.*?)```", manual, re.DOTALL)
    [auth_query] = re.findall(r"auth_query = (.*)", manual)
    node.execute_sql(
        f"""CREATE USER pooler PASSWORD '{ADMIN_PASSWORD}';
            CREATE USER pooler_next PASSWORD '{ADMIN_PASSWORD}'; {function}
            CREATE USER pooled PASSWORD 'old'; CREATE ROLE dumper IN ROLE pg_read_all_data"""
    )
    auth_users = {"quorate": "pooler", "quorate_next": "pooler_next"}
    with run_pgbouncer(node, auth_users, auth_query) as address:

        def is_accepted(database, password):
            try:
                with psycopg.connect(
                    address, user="pooled", dbname=database, password=password
                ) as connection:
                    return connection.execute("SELECT current_user").fetchall() == [("pooled",)]
            except psycopg.OperationalError:
                return False

        def list_accepted_logins(sql):
            node.execute_sql(sql)
            logins = itertools.product(auth_users, ("old", "new"))
            return [login for login in logins if is_accepted(*login)]

        logins = list_accepted_logins("ALTER ROLE pooled SET quorate.second_password = 'new'")
        assert logins == [("quorate", "old"), ("quorate_next", "new")]
        query = "TABLE quorate.second_passwords"
        with node.open_connection() as connection:
            connection.execute("SET ROLE dumper")
            assert ("pooled", None) in connection.execute(query).fetchall()
            connection.execute("SET ROLE clerk")
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(query)
        logins = list_accepted_logins("ALTER ROLE pooled PASSWORD 'new'")
        assert logins == [("quorate", "new"), ("quorate_next", "new")]


def test_pg_read_all_data_reads_everything_but_verifiers(cluster):
    apply_rules(cluster, "")
    node = cluster.nodes[0]
    node.execute_sql(
        "CREATE SCHEMA private; CREATE TABLE private.rates (id serial);"
        "INSERT INTO private.rates VALUES (7);"
        "CREATE USER reader IN ROLE pg_read_all_data PASSWORD 'secret'"
    )
    verifier_query = "SELECT left(rolpassword, 5), left(passwd, 5) FROM pg_authid, pg_shadow"
    verifier_query += " WHERE rolname = 'reader' AND usename = rolname"
    assert node.execute_sql(verifier_query) == [("SCRAM", "SCRAM")]
    with open_session(node, "reader") as connection:
        assert connection.execute("TABLE private.rates").fetchall() == [(7,)]
        assert connection.execute(verifier_query).fetchall() == [(None, None)]
        for sql in ("DELETE FROM private.rates", "SELECT nextval('private.rates_id_seq')"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(sql)
    target = node.get_connection_string(user="reader", password="secret")
    assert "COPY private.rates" in subprocess.check_output(["pg_dump", target], text=True)
    for sql in (
        "ALTER ROLE pg_monitor LOGIN",
        "ALTER ROLE pg_monitor RENAME TO other",
        "GRANT clerk TO pg_monitor",
    ):
        with pytest.raises(psycopg.errors.ReservedName):
            node.execute_sql(sql)
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        node.execute_sql("DROP ROLE pg_monitor")


def test_pg_dumpall_copies_roles_and_databases_in_both_directions(create_cluster):
    def copy_cluster(source, target):
        """Returns the errors, except those about what every cluster has."""
        dump = subprocess.check_output(
            ["pg_dumpall", "--dbname", source],
            text=True,
            env=os.environ | {"PGPASSWORD": ADMIN_PASSWORD},
        )
        result = subprocess.run(
            ["psql", "-X", target], input=dump, text=True, capture_output=True, check=True
        )
        return re.sub(
            r'ERROR:  (role "admin"|database "quorate") already exists\n', "", result.stderr
        )

    def describe_cluster(source):
        with psycopg.connect(source, dbname="depot") as connection:
            return connection.execute(
                "SELECT rolpassword, rolcreatedb, rolconnlimit,"
                " pg_has_role(oid, 'pg_monitor', 'USAGE'),"
                " (TABLE rates) FROM pg_authid WHERE rolname = 'clerk'"
            ).fetchall()

    first, second = (create_cluster(node_count=1).initialize_cluster().nodes[0] for _ in range(2))
    first.execute_sql(
        "CREATE USER clerk CREATEDB CONNECTION LIMIT 5 IN ROLE pg_monitor PASSWORD 'secret'"
    )
    first.execute_sql("CREATE DATABASE depot OWNER clerk")
    with first.open_connection(dbname="depot") as connection:
        connection.execute("CREATE TABLE rates AS SELECT 7 AS price")
    expected = describe_cluster(first.get_connection_string())
    with run_postgres() as postgres:
        assert copy_cluster(first.get_connection_string(), postgres) == ""
        assert describe_cluster(postgres) == expected
        with psycopg.connect(postgres) as connection:
            connection.execute("CREATE ROLE standby SUPERUSER REPLICATION BYPASSRLS")
        assert copy_cluster(postgres, second.get_connection_string()) == ""
    assert describe_cluster(second.get_connection_string()) == expected
    assert get_login_error(second, "clerk") == ""
