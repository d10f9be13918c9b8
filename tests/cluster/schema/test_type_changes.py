"""Changes of row types and domains keep the meaning of rows and definitions, as in PostgreSQL.

A case of type_cases/ is `-- name`, and then one statement per line; indented lines continue the
previous one. A statement that ends with `-- expect RESULT` runs on Quorate only. RESULT is a
SQLSTATE, or rows that `;` separates. Each case ends with a restore of Quorate's dump.
QUORATE_TYPE_SEED_COUNT sets the number of random cases.
"""

import contextlib
import itertools
import os
import random
import re
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import Cluster
from compared_databases import Database, Result, check_restored_dump, describe_differences
from outcomes import SUCCESS
from postgres_server import run_postgres
from random_type_changes import SETUP, generate_statement, is_known_difference

Databases = tuple[Database, Database]
SEED_COUNT = int(os.environ.get("QUORATE_TYPE_SEED_COUNT", "12"))
STATEMENT_COUNT = 250


def read_cases() -> Iterator[object]:
    for path in sorted((Path(__file__).parent / "type_cases").glob("*.sql")):
        marks = [pytest.mark.sanitizer] if path.stem == "variables" else []
        for case in ("\n" + path.read_text().strip()).split("\n-- ")[1:]:
            name, *statements = re.split(r"\n+(?=\S)", case.strip())
            yield pytest.param(statements, id=f"{path.stem}-{name}", marks=marks)


@pytest.fixture(scope="module")
def postgres_address() -> Iterator[str]:
    with run_postgres() as connection_string:
        yield connection_string


@pytest.fixture
def databases(shared_cluster: Cluster, postgres_address: str) -> Iterator[Databases]:
    address = shared_cluster.find_sequencer().get_connection_string()
    with (
        contextlib.closing(Database(address)) as quorate,
        contextlib.closing(Database(postgres_address)) as postgres,
    ):
        quorate.reset_schemas()
        postgres.reset_schemas()
        yield quorate, postgres


@pytest.mark.parametrize("statements", list(read_cases()))
def test_case(shared_cluster: Cluster, databases: Databases, statements: list[str]) -> None:
    quorate, postgres = databases
    for statement in statements:
        if not (match := re.search(r"-- expect (.+)$", statement)):
            expected = postgres.execute_statement(statement)
            # Otherwise the case has a mistake that both would report.
            assert expected.sqlstate not in ("42601", "42703", "42P01", "42883"), expected
        elif re.fullmatch(r"[0-9][0-9A-Z]{4}", match[1]):
            expected = Result(match[1])
        else:
            expected = Result(SUCCESS, match[1].split(";"))
        actual = quorate.execute_statement(statement)
        assert actual == expected, f"{statement}\n{actual}\n{expected}"
    shared_cluster.verify_data()
    check_restored_dump(quorate, postgres)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_case(shared_cluster: Cluster, databases: Databases, seed: int) -> None:
    """A statement commits only if both accept it."""
    quorate, postgres = databases
    generator = random.Random(seed)
    history: list[str] = []
    generated = (generate_statement(generator, history) for _ in range(STATEMENT_COUNT))
    for statement in itertools.chain(SETUP, generated):
        expected = postgres.execute_statement(statement, begins_block=True)
        # A statement outside a block may run online.
        actual = quorate.execute_statement(statement, begins_block=expected.sqlstate != SUCCESS)
        is_accepted = actual.sqlstate == expected.sqlstate == SUCCESS
        postgres.execute_statement("COMMIT" if is_accepted else "ROLLBACK")
        has_changed_catalog = (
            actual.sqlstate == SUCCESS
            and not is_accepted
            and quorate.read_catalog() != postgres.read_catalog()
        )
        quorate.execute_statement("ROLLBACK")
        differences = []
        if is_accepted:
            history.append(statement)
            actual_contents, expected_contents = quorate.read_contents(), postgres.read_contents()
            for name, result in expected_contents.items():
                # PostgreSQL permits changes that make a view unreadable.
                if result.sqlstate != SUCCESS and name in actual_contents:
                    actual_contents[name] = result
            differences = describe_differences(actual_contents, expected_contents)
        if actual.sqlstate.startswith("XX") or (
            SUCCESS in (actual.sqlstate, expected.sqlstate)
            and actual != expected
            and not is_known_difference(statement, actual, expected, has_changed_catalog)
        ):
            differences.append(f"{statement}: {actual=} {expected=}")
        if differences:
            pytest.fail("\n".join([*(f"{line};" for line in history), *differences]), pytrace=False)
    shared_cluster.verify_data()
    # Some circular dependencies have no dump in PostgreSQL either.
    if not postgres.restore_dump(postgres.create_dump()):
        check_restored_dump(quorate, postgres)
