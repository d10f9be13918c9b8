"""A run of operator characters, which the scanner reads in quadratic time, stalls no node."""

import pytest
from outcomes import try_execute

RUN = "+" * 1_000_000
REFUSED_STATEMENTS = {
    "query": (f"SELECT 1 {RUN} 1", "54000"),
    "body": (f"DO $$BEGIN PERFORM 1 {RUN} 1; END$$", "42601"),
    "nested_comments": (f"SELECT 1 AS {'a' * 64} {'/*' * 500_000}", "54000"),
    "empty_comments": (f"SELECT 1 {'+/**/' * 200_000} 1", "54000"),
    "continued_literal": (f"SELECT E'a' -- note\n'\\' {RUN} '", "54000"),
    "after_quotes": (f"SELECT E'\\'', $a$'$a$, 1 a$b$, /* ' */ 1 {RUN} 1", "54000"),
}


@pytest.mark.parametrize("name", REFUSED_STATEMENTS)
def test_long_run_is_refused(start_cluster, name):
    statement, expected_sqlstate = REFUSED_STATEMENTS[name]
    connection = start_cluster(node_count=1, memory_budget_mib=2048).open_connection()
    connection.execute("SET quorate.statement_memory_limit = '1GB'")
    assert try_execute(connection, statement).sqlstate == expected_sqlstate


def test_long_run_is_accepted_in_literals_and_comments(start_cluster):
    run = "*" * 5000
    connection = start_cluster(node_count=1).open_connection()
    statement = f"SELECT /*{run}*/ 'a''{run}', E'\\'{run}', $a$$${run}$a$ --{run}"
    assert try_execute(connection, statement).rows == [(f"a'{run}", f"'{run}", f"$${run}")]


def test_long_run_is_accepted_after_continued_literal_without_escapes(start_cluster):
    connection = start_cluster(node_count=1).open_connection()
    statement = f"SELECT E'a' -- note\n'b', length('{'=' * 5000}')"
    assert try_execute(connection, statement).rows == [("ab", 5000)]
