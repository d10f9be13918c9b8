"""quorate.audit_events and the audit log, as docs/audit.md describes them."""

import contextlib
import itertools
import json
import random
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import Cluster, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.settings["audited_roles"] = ["+staff"]
        for node in cluster.nodes:
            node.settings["audit_log_file"] = f"{node.name}.jsonl"
        cluster.write_configuration()
        cluster.initialize_cluster().nodes[0].execute_sql(
            "CREATE ROLE staff; CREATE USER clerk IN ROLE staff PASSWORD 'secret';"
            "CREATE TABLE notes (id int); GRANT ALL ON notes TO staff"
        )
        yield cluster
    shutil.rmtree(cluster.directory / "data")


@pytest.fixture
def list_new_events(cluster):
    node = cluster.nodes[2]
    [(start,)] = node.execute_sql("SELECT max(sequence_number) FROM quorate.audit_events")
    return lambda columns: node.execute_sql(
        f"SELECT {columns} FROM quorate.audit_events WHERE sequence_number > {start}"
        " ORDER BY sequence_number, committed_at"
    )


def read_lines(node, event):
    text = (node.cluster.directory / f"{node.name}.jsonl").read_text()
    lines = map(json.loads, text.split("\n")[:-1])
    return [line for line in lines if line["event"] == event]


def test_events_commit_and_roll_back_with_their_transaction(cluster, list_new_events):
    with cluster.nodes[0].open_connection() as connection:
        connection.execute("BEGIN; CREATE TABLE discarded (id int); ROLLBACK")
        connection.execute("CREATE TEMP TABLE scratch (id int PRIMARY KEY); DROP TABLE scratch")
        connection.execute("DROP TABLE IF EXISTS missing; ANALYZE notes")
        connection.execute("BEGIN; CREATE TABLE kept (id int)")
        connection.execute("SAVEPOINT s; DROP TABLE kept; ROLLBACK TO s")
        connection.execute("DO $$BEGIN EXECUTE 'GRANT SELECT ON kept TO ' || 'staff'; END$$")
        query = "SELECT clock_timestamp(), inet_client_addr()"
        [(time, address)] = connection.execute(query).fetchall()
        connection.execute("COMMIT")
    assert list_new_events("statement, node, role_name, client_address") == [
        (statement, cluster.nodes[0].name, "admin", address)
        for statement in ("CREATE TABLE kept (id int)", "GRANT SELECT ON kept TO staff")
    ]
    first, second = list_new_events("sequence_number, committed_at")
    assert first[0] == second[0]
    assert first[1] >= time


def test_events_have_no_passwords(cluster, list_new_events):
    for sql in (
        "CREATE ROLE root SUPERUSER PASSWORD /* hunter2 */ 'hun'\n'ter2' VALID UNTIL '2099-01-01'",
        "ALTER ROLE root SET quorate.second_password TO $x$hunter2$x$",
        "DO $$BEGIN EXECUTE format('ALTER USER root PASSWORD E%L', 'hunter2'); END$$",
    ):
        cluster.nodes[0].execute_sql(sql)
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        cluster.nodes[0].execute_sql("ALTER ROLE root SET quorate.second_password = 42")
    cluster.nodes[0].execute_sql("ALTER ROLE root SET quorate.second_password = hunter2")
    assert list_new_events("statement") == [
        ("CREATE ROLE root SUPERUSER PASSWORD '<redacted>' VALID UNTIL '2099-01-01'",),
        ("ALTER ROLE root SET quorate.second_password TO '<redacted>'",),
        ("ALTER USER root PASSWORD '<redacted>'",),
        ("ALTER ROLE root SET quorate.second_password = '<redacted>'",),
    ]


def test_sql_cannot_change_events_and_only_monitors_read_them(cluster, list_new_events):
    node = cluster.nodes[0]
    events = node.execute_sql("TABLE quorate.audit_events")
    for template in (
        "DELETE FROM {}",
        "UPDATE {} SET node = ''",
        "INSERT INTO {} DEFAULT VALUES",
        "TRUNCATE {}",
        "DROP VIEW {}",
        "DROP TABLE {}",
        "ALTER TABLE {} RENAME TO other",
        "DROP SCHEMA quorate CASCADE",
    ):
        with pytest.raises(psycopg.DatabaseError):
            node.execute_sql(template.format("quorate.audit_events"))
    assert node.execute_sql("TABLE quorate.audit_events") == events
    with node.open_connection(user="clerk", password="secret") as connection:
        for name in ("quorate.audit_events", "pg_catalog.quorate_audit_events"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(f"TABLE {name}")
        node.execute_sql("GRANT pg_monitor TO clerk")
        assert connection.execute("TABLE quorate.audit_events").rowcount == len(events) + 1
    assert list_new_events("command_tag") == [("GRANT ROLE",)]


def test_commands_are_recorded_and_pruning_leaves_an_event(cluster, list_new_events):
    node = cluster.nodes[0]
    [(time,)] = node.execute_sql("SELECT now()")
    node.site = "north"
    cluster.write_configuration()
    cluster.run_command("node", "update", "--node", node.name)
    cluster.run_command("password", "reset")
    assert (
        "future"
        in cluster.run_command(
            "audit", "prune", "--before", "2999-01-01T00:00:00Z", check=False
        ).stderr
    )
    cluster.run_command("audit", "prune", "--before", time.isoformat())
    events = list_new_events("command_tag, statement")
    assert [tag for tag, _ in events][-3:] == ["NODE CHANGE", "PASSWORD RESET", "AUDIT PRUNE"]
    assert f"configure node {node.name} with site=north" in events[0][1]
    assert node.execute_sql("SELECT count(*) FROM quorate.audit_events") == [(len(events),)]
    cluster.verify_data()


def test_node_change_and_its_event_are_one_log_entry(cluster, list_new_events):
    sequencer = cluster.find_sequencer()
    node = cluster.find_follower()
    node.site = "south"
    cluster.write_configuration()
    cluster.run_command("node", "update", "--node", node.name)
    events = list_new_events("sequence_number, command_tag")
    views = re.findall(r"sequence_number=(\d+).*configuration changed", sequencer.read_log())
    assert events == [(int(views[-1]), "NODE CHANGE")]

    # Recovery applies that entry again, and the next views repeat no event.
    for member in cluster.nodes:
        member.kill_process()
    cluster.start_nodes()
    assert list_new_events("sequence_number, command_tag") == events
    cluster.verify_data()


@pytest.mark.sanitizer
def test_log_has_logins_and_every_statement_of_audited_roles(cluster):
    node = cluster.nodes[1]
    with pytest.raises(psycopg.OperationalError):
        node.open_connection(user='x"\n{', password="wrong", sslmode="require")
    statements = [f"UPDATE notes SET id = {index}" for index in range(200)]
    with node.open_connection(user="clerk", password="secret") as connection:
        for statement in [*statements, "ALTER ROLE clerk PASSWORD 'secret'"]:
            connection.execute(statement)
    node.execute_sql("SELECT 'not audited'")
    assert [line["statement"] for line in read_lines(node, "statement")] == [
        *statements,
        "ALTER ROLE clerk PASSWORD '<redacted>'",
    ]
    assert [line["role"] for line in read_lines(node, "login_failure")] == ['x"\n{']
    wait_until(
        lambda: [line["role"] for line in read_lines(node, "login")] == ["clerk", "admin"],
        "the logins",
    )


def test_unwritable_log_refuses_audited_statements_and_reports_dropped_lines(cluster):
    node = cluster.nodes[0]

    def set_log_file(path):
        node.settings["audit_log_file"] = path
        cluster.write_configuration()
        cluster.run_command("config", "reload")

    set_log_file("/dev/full")
    with node.open_connection(user="clerk", password="secret") as connection:
        # These do not wait for the log, and fill its 8 MiB.
        for _ in range(150):
            connection.execute(f"ROLLBACK /* {'x' * 60_000} */")
        with pytest.raises(psycopg.errors.IoError, match="audit log"):
            connection.execute("INSERT INTO notes VALUES (1)")
    assert node.execute_sql("TABLE notes") == []
    dropped_count = node.get_metrics()["quorate_audit_log_dropped_lines_total"]
    assert dropped_count > 0
    set_log_file(f"{node.name}.jsonl")
    [line] = wait_until(lambda: read_lines(node, "lines_dropped"), "the count of dropped lines")
    assert line["count"] == dropped_count


def test_events_match_the_catalog_after_conflicts_and_a_failover(cluster, list_new_events):
    forms = [
        "{}",
        "BEGIN; {}; COMMIT",
        "BEGIN ISOLATION LEVEL READ COMMITTED; {}; COMMIT",
        "BEGIN; SAVEPOINT s; {0}; ROLLBACK TO s; {0}; COMMIT",
        "DO $$BEGIN {}; PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN END$$",
        "DO $$BEGIN {}; COMMIT; END$$",
    ]
    numbers = itertools.count()
    successes = []
    is_stopped = threading.Event()

    def create_tables(node):
        while not is_stopped.wait(0.01):
            with contextlib.suppress(psycopg.Error), node.open_connection() as connection:
                for form in random.sample(forms, len(forms)):
                    connection.execute(form.format(f"CREATE TABLE made_{next(numbers)} ()"))
                    successes.append(node)

    with ThreadPoolExecutor() as pool:
        results = pool.map(create_tables, cluster.nodes)
        try:
            wait_until(lambda: len(successes) > 50, "schema changes")
            cluster.find_sequencer().kill_process()
            cluster.start_nodes()
            successes.clear()
            wait_until(lambda: len(successes) > 50, "further schema changes")
        finally:
            is_stopped.set()
        list(results)
    tables = cluster.nodes[0].execute_sql(
        "SELECT 'CREATE TABLE ' || relname || ' ()' FROM pg_class WHERE relname ~ '^made_'"
        " ORDER BY oid"
    )
    events = list_new_events("node, statement")
    assert sorted((statement,) for _, statement in events) == sorted(tables)
    # Overlapping blocks need not commit in the order of their OIDs, but each node has one client.
    for node in cluster.nodes:
        statements = [(statement,) for name, statement in events if name == node.name]
        assert statements == [table for table in tables if table in statements]
