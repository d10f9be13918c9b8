"""The quick subset of differential.py."""

from pathlib import Path

import pytest
from cluster import Cluster
from differential import check_seeds
from oracle import Oracle, Statement
from postgres_server import run_postgres


@pytest.mark.sanitizer
@pytest.mark.parametrize("first_seed", [1, 6])
def test_random_statements_agree_with_postgres(tmp_path: Path, first_seed: int) -> None:
    report = check_seeds(tmp_path, range(first_seed, first_seed + 5))
    assert not report.mismatches, report.format_mismatches(example_count=2)
    # Refusing everything with 0A000, or failing everywhere, must not pass.
    assert report.counts["unsupported"] < 0.01 * report.counts.total(), report.refusals
    assert report.counts["unsupported_by_postgres"] < 0.001 * report.counts.total()
    assert report.counts["same_result"] > 8000, report.counts


@pytest.mark.sanitizer
def test_copy_edge_cases_agree_with_postgres(shared_cluster: Cluster) -> None:
    with run_postgres() as postgres_address:
        oracle = Oracle(postgres_address, shared_cluster.nodes[0].get_connection_string())
        oracle.compare_statement(Statement("CREATE TABLE copied (a text, b text)", "create"))
        for options, data in [
            ("DELIMITER ','", b"a,b\n\\.\rc,d\n"),
            ("FORMAT csv", b"a,b\r\n\\.\nc,d\r\n"),
            ("FORMAT csv", b"a,b\r\n\\.\r\nc,d\r\n"),
            ("DELIMITER ',', NULL ''", b"a,\\"),
            ("HEADER match", b""),
        ]:
            sql = f"COPY copied FROM STDIN ({options})"
            oracle.compare_statement(Statement(sql, sql, is_simple_query=True, copy_input=(data,)))
            oracle.compare_statement(Statement("DELETE FROM copied RETURNING *", sql))
        oracle.compare_statement(Statement("DROP TABLE copied", "drop"))
        oracle.close_connections()
    assert not oracle.mismatches, "\n".join(description for _, description in oracle.mismatches)


@pytest.mark.sanitizer
def test_edge_cases_agree_with_postgres(shared_cluster: Cluster) -> None:
    lines = Path(__file__).with_name("edge_cases.sql").read_text().splitlines()
    with run_postgres() as postgres_address:
        oracle = Oracle(postgres_address, shared_cluster.nodes[0].get_connection_string())
        for line in lines[1:]:
            oracle.compare_statement(Statement(line, line))
            # Only the statements marked as refused may get 0A000.
            assert bool(oracle.refusals) == line.endswith("-- refused"), (line, oracle.refusals)
            oracle.refusals.clear()
        oracle.close_connections()
    assert not oracle.mismatches, "\n".join(description for _, description in oracle.mismatches)
