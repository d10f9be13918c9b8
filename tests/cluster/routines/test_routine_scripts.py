"""Each script gives PostgreSQL's rows, SQLSTATEs and notices, also when every retry is forced."""

from pathlib import Path

import pytest
from postgres_server import run_postgres
from sql_scripts import RETRY_SETTINGS, compare_outcomes, read_statements, run_script

SCRIPT_DIRECTORY = Path(__file__).parent / "scripts"
SCRIPT_NAMES = sorted(path.stem for path in SCRIPT_DIRECTORY.glob("*.sql"))


@pytest.mark.parametrize(
    "script_name",
    [
        pytest.param(name, marks=[pytest.mark.sanitizer] if name == "trigger_order" else [])
        for name in SCRIPT_NAMES
    ],
)
def test_script_agrees_with_postgres(create_cluster, script_name):
    statements = read_statements(SCRIPT_DIRECTORY / f"{script_name}.sql")
    with run_postgres() as postgres_address:
        expected_outcomes = run_script(postgres_address, statements)
    for index, setup in enumerate(RETRY_SETTINGS):
        node = create_cluster(node_count=1).initialize_cluster().nodes[0]
        outcomes = run_script(node.get_connection_string(), statements, setup, index % 2 == 1)
        compare_outcomes(statements, outcomes, expected_outcomes, setup)
