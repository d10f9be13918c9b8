"""The tpcc workload of quorate-bench, and its consistency conditions."""

import json
import os
import re

from cluster import Cluster, run_program

# Violates each of the twelve conditions, in rows that a short run leaves alone.
CORRUPT_TABLES = """
UPDATE warehouse SET w_ytd = w_ytd + 1;
UPDATE district SET d_ytd = d_ytd + 2 WHERE d_id = 1;
INSERT INTO district VALUES (1, 11, '', '', 0, 0, 5);
DELETE FROM new_order WHERE no_d_id = 1 AND no_o_id = 2999;
INSERT INTO orders VALUES (1, 1, 0, 1, NULL, 1, 2, 1);
INSERT INTO order_line VALUES (1, 1, 0, 1, 1, 1, NULL, 1, 0, '');
UPDATE customer SET c_balance = c_balance + 1 WHERE c_d_id = 1 AND c_id = 1
"""


def run_tpcc(cluster: Cluster, *flags: str, options: str = "") -> tuple[int, dict]:
    arguments = ["--directory", cluster.directory, "--warehouses=1", "--duration=1", "--warmup=0"]
    environment = os.environ | {"PGOPTIONS": options}
    result = run_program(
        "quorate-bench", "tpcc", "--json", *arguments, *flags, check=False, env=environment
    )
    assert result.stdout, result.stderr
    return result.returncode, json.loads(result.stdout)


def test_tpcc_keeps_its_conditions_and_detects_violations(create_cluster) -> None:
    cluster = create_cluster(node_count=1, settings={"memory_budget": "1GiB"}).initialize_cluster()
    read_committed = r"-c default_transaction_isolation=read\ committed"
    assert run_tpcc(cluster, "--skip-check", options=read_committed)[0] == 0
    assert run_tpcc(cluster, "--skip-load", "--skip-check")[0] == 0
    status, report = run_tpcc(cluster, "--skip-load", options="-c quorate.replay_transactions=on")
    assert (status, report["violations"]) == (0, [])
    assert cluster.nodes[0].execute_sql("SELECT count(*) > 30000 FROM orders") == [(True,)]

    cluster.nodes[0].execute_sql(CORRUPT_TABLES)
    status, report = run_tpcc(cluster, "--skip-load")
    condition_numbers = re.findall(r"condition (\d+)", str(report["violations"]))
    assert (status, list(map(int, condition_numbers))) == (1, list(range(1, 13)))
