"""Collations, text search and GIN indexes give PostgreSQL's rows and SQLSTATEs in each locale."""

import re
import subprocess
from pathlib import Path

import pytest
from random_searches import ITEM_INDEXES, ITEM_TABLE, SearchGenerator
from sql_scripts import RETRY_SETTINGS, compare_outcomes, read_statements, run_script

SCRIPT_PATHS = sorted((Path(__file__).parent / "scripts").glob("*.sql"))
HIDE_NOTICES = "SET client_min_messages = warning"
CREATE_TRIGRAMS = "CREATE EXTENSION IF NOT EXISTS pg_trgm"


@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_script_agrees_with_postgres(shared_cluster, create_databases, path):
    statements = [HIDE_NOTICES, *read_statements(path)]
    for index, locale in enumerate(["c", "c_utf8", "icu", "icu"]):
        address, postgres_address = create_databases(locale)
        outcomes = run_script(address, statements, RETRY_SETTINGS[index], index % 2 == 1)
        compare_outcomes(statements, outcomes, run_script(postgres_address, statements), locale)
        for statement, ((sqlstate, *_), message) in zip(statements, outcomes, strict=True):
            assert (sqlstate is not None) == ("-- fails" in statement), (statement, message)
    shared_cluster.verify_data()


@pytest.mark.parametrize("locale", ["c", "c_utf8"])
def test_random_searches_agree_with_postgres(create_databases, locale):
    generator = SearchGenerator(locale)
    statements = [HIDE_NOTICES, CREATE_TRIGRAMS, *(generator.make_statement() for _ in range(2000))]
    outcomes, expected = (run_script(address, statements) for address in create_databases(locale))
    compare_outcomes(statements, outcomes, expected)


@pytest.mark.parametrize("locale", ["c", "icu"])
def test_indexed_searches_agree_with_a_postgres_scan(shared_cluster, create_databases, locale):
    generator = SearchGenerator(locale)
    address, postgres_address = create_databases(locale)
    setup = [HIDE_NOTICES, CREATE_TRIGRAMS, ITEM_TABLE]
    run_script(postgres_address, [], "; ".join(setup))
    run_script(address, [], "; ".join([*setup, *ITEM_INDEXES]))
    conditions = [generator.make_condition() for _ in range(1000)]
    statements = [HIDE_NOTICES, generator.make_upsert(range(400))]
    for index, condition in enumerate(conditions):
        statements.append(f"SELECT array_agg(id ORDER BY id) FROM items WHERE {condition}")
        if index % 10 == 0:
            statements.append(generator.make_upsert(generator.sample(range(400), 5)))
    outcomes = run_script(address, statements)
    compare_outcomes(statements, outcomes, run_script(postgres_address, statements))
    assert not any(message for _, message in outcomes)
    plans = run_script(address, [f"EXPLAIN DELETE FROM items WHERE {c}" for c in conditions])
    assert sum("Index Cond" in str(plan) for plan in plans) > 0.9 * len(plans)
    shared_cluster.verify_data()


@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_dump_restores_into_both_servers(create_databases, path):
    def dump_database(address):
        text = subprocess.check_output(["pg_dump", address], text=True)
        return re.sub(r"(?m)^\\(un)?restrict .*", "", text)

    source_address = create_databases("icu")[0]
    run_script(source_address, read_statements(path))
    dump = dump_database(source_address)
    addresses = create_databases("icu")
    for address in addresses:
        command = ["psql", "-Xq", "-v", "ON_ERROR_STOP=1", address]
        subprocess.run(command, input=dump, text=True, check=True)
    # The order of rows is not defined.
    assert sorted(dump_database(addresses[0]).splitlines()) == sorted(dump.splitlines())
