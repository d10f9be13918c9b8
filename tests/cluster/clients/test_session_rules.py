"""Role settings apply at login, and pipelines refuse non-transactional statements."""

import signal

import psycopg
import pytest
from outcomes import fetch_value, poll_until
from sql_workloads import JOBS_SCHEMA


@pytest.mark.parametrize("source", ["role", "control_connection_option"])
def test_login_without_quorum_obeys_allow_stale_reads(start_cluster, monkeypatch, source):
    cluster = start_cluster()
    cluster.execute_setup(
        "CREATE USER clerk PASSWORD 'secret'", "ALTER ROLE clerk SET quorate.allow_stale_reads = on"
    )
    for node in (1, 2):
        cluster.send_signal(node, signal.SIGSTOP)
    assert poll_until(lambda: cluster.get_status(0)["state"] == "non_primary", 10)
    if source != "role":
        monkeypatch.setenv("PGOPTIONS", "-c quorate.allow_stale_reads=on")

    connection = cluster.open_connection(0, user="clerk", password="secret")

    assert fetch_value(connection, "SELECT 1") == 1


@pytest.mark.parametrize("statement", ["DISCARD ALL", "VACUUM"], ids=["discard_all", "control"])
def test_pipeline_rejects_non_transactional_statement(start_cluster, statement):
    connection = start_cluster(node_count=1).execute_setup(*JOBS_SCHEMA)
    with pytest.raises(psycopg.errors.ActiveSqlTransaction), connection.pipeline():
        connection.execute("INSERT INTO jobs VALUES (2)")
        connection.execute(statement)
