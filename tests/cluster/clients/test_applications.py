"""Programs that Debian packages run unchanged."""

import os
import subprocess
import sys
from pathlib import Path

import psycopg
import pytest
from postgres_server import run_postgres
from psycopg.conninfo import conninfo_to_dict

PROGRAM_DIRECTORY = Path(__file__).parent / "programs"


@pytest.fixture
def run_program(shared_cluster, tmp_path, request):
    """A function that runs a command, with libpq's variables for a new database."""
    node = shared_cluster.find_follower()
    node.execute_sql(f"CREATE DATABASE {request.node.name} TEMPLATE template0 LOCALE 'C.utf8'")
    parameters = conninfo_to_dict(node.get_connection_string())
    environment = {f"PG{name.upper()}": value for name, value in parameters.items()}
    environment |= {"PGDATABASE": request.node.name, "HOME": str(tmp_path), "TZ": "UTC"}

    def run_command(*command):
        options = {"cwd": tmp_path, "env": environment | {"PATH": os.defpath}, "text": True}
        result = subprocess.run(command, capture_output=True, check=False, **options)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    return run_command


def test_django_search(run_program):
    output = run_program(sys.executable, PROGRAM_DIRECTORY / "django_search.py")
    assert output.split() == ["München", "München", "München", "Köln", "Köln", "aachen", "gin"]


def test_sqitch_deploys_and_reverts(run_program, tmp_path):
    plan = "%project=depots\n\ndepots 2027-01-01T00:00:00Z Clerk <clerk@example.com>\n"
    (tmp_path / "sqitch.plan").write_text(plan)
    for action, text in [
        ("deploy", "CREATE TABLE depots (id serial PRIMARY KEY)"),
        ("verify", "SELECT id FROM depots"),
        ("revert", "DROP TABLE depots"),
    ]:
        (tmp_path / action).mkdir()
        (tmp_path / action / "depots.sql").write_text(text)
    target = 'db:pg://"$PGHOST:$PGPORT/$PGDATABASE"'
    assert "+ depots .. ok" in run_program("sh", "-c", f"sqitch deploy --verify {target}")
    assert "- depots .. ok" in run_program("sh", "-c", f"sqitch revert -y {target}")


def test_pgloader_builds_indexes_in_parallel(run_program, tmp_path):
    table_names = ["parcels", "depots", "scans"]
    with run_postgres() as address, psycopg.connect(address, autocommit=True) as source:
        for row_count, name in enumerate(table_names):
            source.execute(
                f"CREATE TABLE {name} (id serial PRIMARY KEY, code int UNIQUE, weight int);"
                f"CREATE INDEX ON {name} (weight);"
                f"INSERT INTO {name} (code) SELECT generate_series(1, {row_count})"
            )
        source_url = f"postgresql://admin@{source.info.host}:{source.info.port}/quorate"
        target_url = '"postgresql://$PGUSER@$PGHOST:$PGPORT/$PGDATABASE"'
        output = run_program(
            "sh", "-c", f"pgloader --root-dir {tmp_path} {source_url} {target_url}"
        )
    assert "ERROR" not in output
    query = (
        "SELECT count(*), (SELECT count(*) FROM scans) FROM pg_indexes WHERE schemaname = 'public'"
    )
    assert run_program("psql", "-AtXc", query) == "9|2\n"
