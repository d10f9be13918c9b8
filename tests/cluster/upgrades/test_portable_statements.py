"""The forms that src/sql/analysis/replay_version.cc lists mean the same in the previous release."""

import itertools

import psycopg
import pytest
from cluster import Cluster
from mixed_releases import start_sequencer_and_learner

VALUES_BY_TYPE = {
    "boolean": ["true", "false"],
    "smallint": ["7", "-32768"],
    "integer": ["-3", "100000"],
    "bigint": ["5000000000", "2"],
    "real": ["1.1", "-2.5"],
    "double precision": ["0.1", "1e15"],
    "numeric": ["2.50", "-0.333333333333333333333"],
    "numeric(8, 2)": ["1.25", "99.5"],
    "text": ["12", "day"],
    "varchar(9)": ["Ä b", "day "],
    "char(5)": ["a", "day"],
    "bytea": ["\\x00ff", "a"],
    "uuid": [f"{digit * 8}-0000-4000-8000-{digit * 12}" for digit in "1f"],
    "jsonb": ['{"day": [1, 2.50]}', "[1, 2, 3]"],
    "date": ["2020-02-29", "1999-12-31"],
    "timestamp": ["2020-02-29 00:00", "2021-03-28 02:30:00.5"],
    "timestamptz": ["2020-02-29 00:00+01", "2021-10-31 00:30+00"],
    "interval": ["1 month 1 day", "-36:00:00.25"],
    "stage": ["closed", "open"],
    "integer[]": ["{1,NULL}", "{}"],
    "text[]": ["{day}", "{b,a}"],
}
COLUMNS = [f"c{index}" for index in range(len(VALUES_BY_TYPE))]
OPERANDS = [*COLUMNS, "1", "1.5", "'1'", "'2020-01-02'", "NULL", "$1"]
OPERATORS = ["=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "/", "%", "||", "->", "->>"]
BINARY_FORMS = [
    *(f"{{0}} {operator} {{1}}" for operator in OPERATORS),
    *(f"{name}({{0}}, {{1}})" for name in ["round", "date_trunc", "coalesce", "greatest", "least"]),
    "{0} IS DISTINCT FROM {1}",
    "{0} = ANY ({1})",
    "{0} <> ALL ({1})",
    "{0} IN ({1}, {1})",
    "{0} IN (SELECT {1} FROM samples)",
    "ARRAY[{0}, {1}]",
    "CASE WHEN id = 0 THEN {0} ELSE {1} END",
    "CASE {0} WHEN {1} THEN 1 END",
]
UNARY_FORMS = [
    *(f"{name}({{0}})" for name in ["abs", "round", "length", "-", "+", "NOT"]),
    *(f"(SELECT {name}({{0}}) FROM samples)" for name in ["count", "sum", "min", "max"]),
    *(f"{{0}}::{type_name}" for type_name in VALUES_BY_TYPE),
    "{0}",
    "{0} IS NULL",
    "{0} IS TRUE",
]
TIME_FUNCTIONS = ["now()", "statement_timestamp()", "clock_timestamp()", "gen_random_uuid()"]
TIME_FUNCTIONS += ["current_date", "current_timestamp", "localtime", "localtimestamp"]


@pytest.fixture(scope="module")
def connections(tmp_path_factory):
    """One to each release."""
    with Cluster(tmp_path_factory.mktemp("cluster"), node_count=2) as cluster:
        old_node, new_node = start_sequencer_and_learner(cluster, is_sequencer_upgraded=False)
        columns = ", ".join(map(" ".join, zip(COLUMNS, VALUES_BY_TYPE, strict=True)))
        old_node.execute_sql("CREATE TYPE stage AS ENUM ('open', 'closed')")
        old_node.execute_sql(f"CREATE TABLE samples (id int PRIMARY KEY, {columns})")
        for index, row in enumerate(zip(*VALUES_BY_TYPE.values(), strict=True)):
            literals = ", ".join(f"'{value}'" for value in row)
            new_node.execute_sql(f"INSERT INTO samples VALUES ({index}, {literals})")
        assert old_node.execute_sql("SELECT count(*) FROM samples") == [(2,)]
        options = "-c TimeZone=Europe/Berlin"
        with (
            old_node.open_connection(options=options) as old_connection,
            new_node.open_connection(options=options) as new_connection,
        ):
            yield old_connection, new_connection


def describe_result(connection, statement):
    """Returns the types and the rows of `statement`, or None if it fails."""
    client = connection.pgconn
    if client.prepare(b"", statement.encode()).status == psycopg.pq.ExecStatus.FATAL_ERROR:
        return None
    description = client.describe_prepared(b"")
    parameter_types = [description.param_type(index) for index in range(description.nparams)]
    result = client.exec_prepared(b"", [b"1"] * description.nparams)
    if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
        return None
    values = [result.get_value(index, 0) for index in range(result.ntuples)]
    return parameter_types, result.ftype(0), result.fmod(0), values


def compare_statements(connections, statements):
    """A statement that fails in either release is declined, so it may differ."""
    results = {text: [describe_result(each, text) for each in connections] for text in statements}
    comparable = {text: pair for text, pair in results.items() if all(pair)}
    assert comparable
    assert {text: pair for text, pair in comparable.items() if pair[0] != pair[1]} == {}


@pytest.mark.parametrize("form", BINARY_FORMS + UNARY_FORMS)
def test_expression_has_the_same_type_and_value(connections, form):
    operand_lists = itertools.product(OPERANDS, repeat=1 + ("{1}" in form))
    compare_statements(
        connections,
        [f"SELECT {form.format(*operands)} FROM samples ORDER BY id" for operands in operand_lists],
    )


def test_time_function_has_the_same_type(connections):
    compare_statements(connections, [f"SELECT {call} WHERE false" for call in TIME_FUNCTIONS])


def test_assignment_stores_the_same_value(connections):
    for connection in connections:
        connection.execute("BEGIN")
    for column, operand in itertools.product(COLUMNS, OPERANDS):
        statement = f"UPDATE samples SET {column} = {operand} RETURNING {column}"
        results = [describe_result(each, statement) for each in connections]
        assert not all(results) or results[0] == results[1], statement
        for connection in connections:
            connection.execute("ROLLBACK AND CHAIN")
    for connection in connections:
        connection.execute("ROLLBACK")
