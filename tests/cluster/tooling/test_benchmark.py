"""quorate-bench's workloads, and that its final check finds planted faults."""

import json
import signal

import psycopg
import pytest
from cluster import BINARY_DIRECTORY, DEFAULT_TIMEOUT, Benchmark, run_program, wait_until
from postgres_server import run_postgres

SMALL_RUN = ["--duration", 3, "--warmup", 0, "--connections", 12, "--parcels", 2000, "--json"]


@pytest.mark.parametrize("workload", ["evening-sort", "trailer-sort", "evening-sort --mixed"])
def test_workload_runs_unchanged_on_postgresql(workload):
    with run_postgres() as connection_string:
        address = "{host}:{port}".format(**psycopg.conninfo.conninfo_to_dict(connection_string))
        arguments = ["--node", address, "--rate", 500, "--retention", 2, *SMALL_RUN]
        result = run_program("quorate-bench", *workload.split(), *arguments)
    report = json.loads(result.stdout)
    assert report["check"]["status"] == "passed"
    assert report["writes"]["count"] > 0 and report["writes"]["failure_count"] == 0
    assert len(report["commits_per_100_ms"]) == 30


@pytest.mark.sanitizer
def test_hot_row_has_no_visible_abort(cluster):
    arguments = ["--directory", cluster.directory, "--closed-loop", *SMALL_RUN]
    report = json.loads(run_program("quorate-bench", "hot-row", *arguments).stdout)
    assert report["writes"]["count"] > 0 and report["writes"]["abort_count"] == 0
    rows = cluster.nodes[0].execute_sql("SELECT n FROM depots WHERE id = 1")
    assert rows == [(report["writes"]["count"],)]


@pytest.mark.sanitizer
def test_replayed_blocks_on_one_trailer_all_count(cluster, monkeypatch):
    monkeypatch.setenv("PGOPTIONS", "-c quorate.replay_transactions=on")
    arguments = ["--directory", cluster.directory, "--closed-loop", "--trailers", 1, *SMALL_RUN]
    report = json.loads(run_program("quorate-bench", "trailer-sort", *arguments).stdout)
    assert report["check"]["status"] == "passed"
    assert report["writes"]["count"] > report["writes"]["abort_count"]
    rows = cluster.nodes[0].execute_sql("SELECT parcel_count FROM trailers")
    assert rows == [(report["writes"]["count"],)]


def test_mixed_evening_runs_every_addition(cluster):
    options = {"duration": 3, "warmup": 0, "rate": 300, "parcels": 100_000, "retention": 600}
    report = cluster.start_benchmark("--mixed", transaction_timeout=100, **options).collect_report()
    counts = {name: each["count"] + each["failure_count"] for name, each in report["types"].items()}
    assert (report["parcel_exponent"], counts["backlog"], counts["report"]) == (0.8, 6, 1)
    assert counts["locked_reroute"] > 0 and report["check"]["status"] == "passed"


def test_parcel_exponent_sets_the_skew(shared_cluster):
    options = {"duration": 2, "rate": 500, "parcel_exponent": 2}
    shared_cluster.start_benchmark(**options).collect_report()
    query = "SELECT max(scan_count) * 1.0 / sum(scan_count) FROM parcels"
    # The first rank has a share of 6 / pi^2.
    assert 0.5 < shared_cluster.nodes[0].execute_sql(query)[0][0] < 0.72


@pytest.mark.parametrize("flags", [[], ["--mixed"]], ids=["plain", "mixed"])
def test_several_clients_share_one_report_and_check(cluster, flags):
    def start_client(node):
        command = [BINARY_DIRECTORY / "quorate-bench", "evening-sort", *SMALL_RUN, "--rate", 300]
        command += ["--directory", cluster.directory, "--home-node", node.name]
        command += ["--clients", len(cluster.nodes), "--coordinator", f"{cluster.host}:18498"]
        command += flags + ["--listen"] * (node is cluster.nodes[0])
        return Benchmark(list(map(str, command)), cluster.directory / f"client-{node.name}.log")

    coordinator, *others = [start_client(node) for node in cluster.nodes]
    report = coordinator.collect_report()
    assert [client.process.wait(DEFAULT_TIMEOUT) for client in others] == [0] * len(others)
    assert report["check"]["status"] == "passed"
    assert all(node["writes"]["count"] > 0 for node in report["nodes"].values())


@pytest.mark.parametrize("retention_mode", ["delete", "expiry"])
def test_retention_removes_old_events(cluster, retention_mode):
    benchmark = cluster.start_benchmark(duration=8, retention=2, retention_mode=retention_mode)
    report = benchmark.collect_report()
    [(event_count,)] = cluster.nodes[0].execute_sql("SELECT count(*) FROM scan_events")
    assert event_count < 0.7 * report["types"]["scan"]["count"]


def test_initial_events_expire_as_fast_as_new_ones_arrive(cluster):
    options = {"duration": 1, "events_per_parcel": 12, "retention_mode": "expiry"}
    cluster.start_benchmark(rate=100, **options).collect_report()
    # 60,000 events arrive in 652 s at 92.07 scans a second.
    query = (
        "SELECT count(*) FROM scan_events, loads WHERE device_sequence < 16 * load_time "
        "AND retention = 652000000 GROUP BY (load_time - device_sequence / 16 - 1) * 4 / retention "
        "ORDER BY min(scanned_at) DESC"
    )
    node = cluster.nodes[0]
    wait_until(lambda: node.execute_sql(query)[3] < (15_000,), "the oldest quarter expires")
    assert node.execute_sql(query)[:3] == [(15_000,)] * 3
    cluster.start_benchmark("--skip-load", retention=652, **options).collect_report()


@pytest.mark.parametrize(
    ("fault", "expected_violation"),
    [
        ("DELETE FROM scan_events", "scan_events lacks the acknowledged row"),
        ("UPDATE scan_events SET status = 0 WHERE parcel_id = 7", "loaded rows with sum"),
        ("DELETE FROM reroutes", "reroutes lacks the acknowledged row"),
        ("INSERT INTO reroutes VALUES (9000000000000000000, 1, 1, 1, now())", "never committed"),
        ("UPDATE parcels SET scan_count = scan_count + 1 WHERE id = 1", "parcels.scan_count is"),
        ("UPDATE depots SET n = n - 1 WHERE id = 300", "depots.n is"),
    ],
)
def test_check_finds_planted_faults(shared_cluster, fault, expected_violation):
    benchmark = shared_cluster.start_benchmark(duration=4, events_per_parcel=2, retention=86_400)
    node = shared_cluster.nodes[0]
    query = "SELECT max(reroute_count) > 0 AND max(scan_count) > 0 FROM parcels"
    wait_until(lambda: node.execute_sql(query)[0][0], "both tables have rows")
    assert expected_violation in plant_fault(benchmark, node, fault)


@pytest.mark.parametrize(
    ("fault", "expected_violation"),
    [
        ("DELETE FROM scan_events WHERE device_id > 9000", "scan_events lacks the acknowledged"),
        ("UPDATE status_reports SET parcel_count = 1", "status_reports lacks the acknowledged"),
        ("UPDATE depots SET n = n WHERE n = 0", "depots.updated_at is"),
    ],
)
def test_mixed_check_finds_planted_faults(shared_cluster, fault, expected_violation):
    options = {"duration": 6, "rate": 100, "parcels": 100_000, "transaction_timeout": 100}
    benchmark = shared_cluster.start_benchmark("--mixed", retention=86_400, **options)
    node = shared_cluster.nodes[0]
    query = "SELECT EXISTS (TABLE status_reports) AND max(device_id) > 9000 FROM scan_events"
    wait_until(lambda: node.execute_sql(query)[0][0], "a report and a backlog have committed")
    assert expected_violation in plant_fault(benchmark, node, fault)


def plant_fault(benchmark, node, fault):
    """Returns the violations that the benchmark then reports."""
    benchmark.process.send_signal(signal.SIGSTOP)
    node.execute_sql(fault)
    benchmark.process.send_signal(signal.SIGCONT)
    output, _ = benchmark.process.communicate(timeout=DEFAULT_TIMEOUT)
    assert benchmark.process.returncode == 1
    return "\n".join(json.loads(output)["check"]["violations"])
