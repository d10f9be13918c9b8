"""Compares Quorate with PostgreSQL 15 on seeded random statements. It starts both servers.

PYTHONPATH=tests/library python3 tests/cluster/differential/differential.py --seed-count 450
"""

import argparse
import contextlib
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from random import Random

from cluster import Cluster
from copy_texts import check_copy_statements
from datetime_texts import generate_datetime_statement
from expressions import ExpressionChecker
from format_texts import generate_format_statement
from literals import ENUM_LABELS, TIME_ZONES
from oracle import Oracle, Statement
from patterns import generate_pattern_statement
from postgres_server import run_postgres
from tables import DivergenceError, TableChecker
from typed_calls import generate_typed_statement

EXPRESSIONS_PER_SEED = 1200
TABLE_STEPS_PER_SEED = 500
COPIES_PER_SEED = 50
STATEMENTS_PER_GENERATOR = 200
# Each returns one statement that needs no table.
GENERATORS = (
    generate_pattern_statement,
    generate_datetime_statement,
    generate_format_statement,
    generate_typed_statement,
)


@dataclass
class Report:
    counts: Counter[str] = field(default_factory=Counter)
    mismatches: list[tuple[str, str]] = field(default_factory=list)
    refusals: Counter[str] = field(default_factory=Counter)

    def format_mismatches(self, example_count: int) -> str:
        """Lists the shortest examples of each kind of statement."""
        descriptions_by_label = defaultdict(list)
        for label, description in self.mismatches:
            descriptions_by_label[label].append(description)
        lines = []
        for label, descriptions in sorted(descriptions_by_label.items()):
            lines.append(f"== {label}: {len(descriptions)}")
            lines += sorted(descriptions, key=len)[:example_count]
        return "\n".join(lines)


def check_seed(postgres_address: str, quorate_address: str, seed: int) -> Report:
    """Leaves both databases empty, as it found them."""
    random = Random(seed)
    time_zone = random.choice(TIME_ZONES)
    oracle = Oracle(postgres_address, quorate_address)
    oracle.context = f"seed={seed} {time_zone}"
    for sql in [
        f"SET TIME ZONE '{time_zone}'",
        "SET default_transaction_isolation = 'repeatable read'",
        f"CREATE TYPE priority AS ENUM {ENUM_LABELS}",
    ]:
        assert oracle.compare_statement(Statement(sql, "setup")), f"{sql}: {oracle.mismatches}"
    expressions = ExpressionChecker(oracle, random)
    for _ in range(EXPRESSIONS_PER_SEED):
        expressions.check_random_expression()
    # The statement that diverged is already counted as a mismatch or as unsupported.
    with contextlib.suppress(DivergenceError):
        tables = TableChecker(oracle, random, expressions)
        for _ in range(TABLE_STEPS_PER_SEED):
            tables.check_random_statement()
        tables.check_contents()
    for generate_statement in GENERATORS:
        for _ in range(STATEMENTS_PER_GENERATOR):
            oracle.compare_statement(generate_statement(random))
    check_copy_statements(oracle, random, COPIES_PER_SEED)
    for sql in ["DROP TABLE IF EXISTS t0, t1, t2", "DROP TYPE priority"]:
        oracle.compare_statement(Statement(sql, "drop"))
    oracle.close_connections()
    return Report(oracle.counts, oracle.mismatches, oracle.refusals)


def check_seeds(directory: Path, seeds: range) -> Report:
    """Starts one server of each kind under `directory` and checks the seeds in turn."""
    total = Report()
    with run_postgres() as postgres_address, Cluster(directory, node_count=1) as cluster:
        quorate_address = cluster.initialize_cluster().nodes[0].get_connection_string()
        for seed in seeds:
            add_report(total, check_seed(postgres_address, quorate_address, seed))
        cluster.verify_data()
    return total


def add_report(total: Report, report: Report) -> None:
    total.counts += report.counts
    total.mismatches += report.mismatches
    total.refusals += report.refusals


def check_share(directory: Path, seeds: range, job_count: int, job_index: int) -> Report:
    return check_seeds(directory / str(job_index), seeds[job_index::job_count])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=10)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--example-count", type=int, default=2)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    total = Report()
    with tempfile.TemporaryDirectory() as directory, ProcessPoolExecutor(arguments.jobs) as pool:
        check = partial(check_share, Path(directory), seeds, arguments.jobs)
        for report in pool.map(check, range(arguments.jobs)):
            add_report(total, report)
    print(total.format_mismatches(arguments.example_count))
    for message, count in total.refusals.most_common(12):
        print(f"0A000 {count}: {message}")
    print(f"statements={total.counts.total()}", *(f"{k}={n}" for k, n in total.counts.items()))
    return 1 if total.mismatches else 0


if __name__ == "__main__":
    sys.exit(main())
