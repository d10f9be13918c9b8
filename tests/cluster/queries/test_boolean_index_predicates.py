"""Equivalent tests of a Boolean column select the same partial index."""

import itertools

import pytest
from outcomes import SUCCESS, try_execute

PREDICATES = {
    "flag": True,
    "flag = true": True,
    "flag <> false": True,
    "false <> flag": True,
    "NOT flag": False,
    "false = flag": False,
    "flag <> true": False,
}


@pytest.mark.parametrize("index_predicate", PREDICATES)
def test_equivalent_predicate_selects_arbiter(compared_connections, index_predicate):
    for connection, predicate in itertools.product(compared_connections, PREDICATES):
        with connection.transaction(force_rollback=True):
            connection.execute("CREATE TABLE items (id int, flag boolean)")
            connection.execute(f"CREATE UNIQUE INDEX ON items (id) WHERE {index_predicate}")
            outcome = try_execute(
                connection,
                f"INSERT INTO items VALUES (1) ON CONFLICT (id) WHERE {predicate} DO NOTHING",
            )
        is_equivalent = PREDICATES[predicate] == PREDICATES[index_predicate]
        assert outcome.sqlstate == (SUCCESS if is_equivalent else "42P10"), predicate
