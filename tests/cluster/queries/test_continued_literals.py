"""A comment between the parts of an E'' literal changes neither its text nor any limit."""

import pytest
from outcomes import SUCCESS, try_execute

LITERALS = [
    r"E'Note: ' -- note{0}'match \'/*a*/\' only'",
    r"e'Note: ' -- it's{0} -- second{0}  'don\'t -- stop'{0}'\\' --{0}'''\''''",
    r"E'a' -- note{0} || '\' || 'b' -- '",
    r"E'a' /* note */ -- note{0}'b'",
    r"E'a' -- note{0}'unterminated\'",
    r"E'a' /* note */{0}'\' x x '",
]
FORMS = ["SELECT {}", "DEALLOCATE ALL; PREPARE p AS SELECT {}\n; EXECUTE p"]


@pytest.mark.parametrize("newline", ["\n", "\r\n"], ids=["lf", "crlf"])
@pytest.mark.parametrize("literal", LITERALS)
@pytest.mark.parametrize("form", FORMS, ids=["query", "prepared"])
def test_literal_has_text_of_postgres(compared_connections, form, literal, newline):
    statement = form.format(literal.format(newline))
    actual, expected = (try_execute(connection, statement) for connection in compared_connections)
    assert (actual.sqlstate, actual.rows) == (expected.sqlstate, expected.rows), actual


def test_nesting_limit_applies_after_literal(start_cluster):
    connection = start_cluster(node_count=1).open_connection()
    statement = "SELECT E'a' -- note\n'\\'', 1" + "+1" * 100_000 + " --'"
    assert try_execute(connection, statement).sqlstate == "54001"


def test_comment_hides_no_lexical_error(start_cluster):
    connection = start_cluster(node_count=1).open_connection()
    statement = "SELECT E'a' /* note */\n'\\' x x ', 1" + "+1" * 100_000
    assert try_execute(connection, statement).sqlstate == "42601"


def test_many_literals_are_read(start_cluster):
    connection = start_cluster(node_count=1, memory_budget_mib=1024).open_connection()
    elements = ", ".join(["E'a' -- note\n'\\''"] * 30_000)
    outcome = try_execute(connection, f"SELECT array_to_string(ARRAY[{elements}], '')")
    assert (outcome.sqlstate, outcome.rows) == (SUCCESS, [("a'" * 30_000,)])
