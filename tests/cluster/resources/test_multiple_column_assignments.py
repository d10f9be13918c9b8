"""The parser copies the source of SET (a, b) = ... for each column, within the memory limit."""

import pytest
from outcomes import SUCCESS, try_execute


def format_list(item, count):
    return f"({', '.join(item.format(index) for index in range(count))})"


def make_nested_update(template, depth):
    text = "SELECT 1"
    for _ in range(depth):
        text = template.format(f"(WITH w AS ({text}) SELECT 1, 2)")
    return text


TEMPLATES = [
    "UPDATE t SET (a, b) = {}",
    "UPDATE t SET (a, b) /* comment */ = {}",
    "UPDATE t SET c = CASE WHEN t.where THEN 1 END, (a, b) = 1 IS DISTINCT FROM {}",
    "INSERT INTO t VALUES (1) ON CONFLICT (a) DO UPDATE SET (a, b) = set + {}",
    "MERGE INTO t USING u ON true WHEN MATCHED THEN UPDATE SET (a, b) = CASE WHEN {} THEN 1 END",
]


def test_large_copies_are_refused(start_cluster):
    connection = start_cluster(node_count=1, memory_budget_mib=512).open_connection()
    wide_update = f"UPDATE t SET {format_list('a', 1500)} = {format_list('1', 1500)}"
    assert try_execute(connection, wide_update).sqlstate == "53200"
    for template in TEMPLATES:
        assert try_execute(connection, make_nested_update(template, 25)).sqlstate == "54000"


@pytest.mark.parametrize("clause", ["FROM (VALUES {}) v", "WHERE 1 IN ({})"])
def test_later_clause_is_not_counted_as_source(start_cluster, clause):
    columns = format_list("c{}", 300)
    connection = start_cluster(node_count=1, memory_budget_mib=1024).execute_setup(
        f"CREATE TABLE t {format_list('c{} int', 300)}", "INSERT INTO t VALUES (0)"
    )
    rows = ", ".join(["(1)"] * 10_000)
    update = f"UPDATE t SET {columns} = {format_list('{}', 300)} {clause.format(rows)}"
    assert try_execute(connection, update).sqlstate == SUCCESS
    assert try_execute(connection, "SELECT c299 FROM t").rows == [(299,)]
