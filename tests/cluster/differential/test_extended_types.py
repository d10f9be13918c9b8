"""Compares the types that cluster version 4 adds with PostgreSQL's, on random values."""

import contextlib
import os
import re
from collections.abc import Iterator
from random import Random

import psycopg
import pytest
from cluster import Cluster
from extended_literals import EXTENDED_GENERATORS, GENERATORS
from literals import corrupt_bytes, corrupt_text, quote_text
from oracle import Oracle, Statement
from postgres_server import run_postgres

pytestmark = pytest.mark.sanitizer

SEED = int(os.environ.get("QUORATE_TYPE_SEED", "1"))
COMPARISONS = "= <> < <= > >="
UNORDERED_TYPES = ("point", "jsonpath")
PATH_CALL = """jsonb_path_{}(<jsonb>, <>, '{{"x": [1, "a"]}}', {})"""


def list_calls(operators: str, functions: str, *templates: str) -> list[str]:
    """In a template, <> is a value of the tested type, and <name> one of another."""
    calls = [f"<> OPERATOR(pg_catalog.{name}) <>" for name in operators.split()]
    return calls + [f"{name}(<>)" for name in functions.split()] + list(templates)


# By a pattern for the type's name.
TEMPLATES = {
    ".": ["<>", "<>::text", "to_jsonb(<>)", "ARRAY[<>, <>]::text", "ROW(<>)::text"],
    "inet|cidr": list_calls(
        f"{COMPARISONS} << <<= >> >>= && & | -",
        "abbrev broadcast family host hostmask masklen netmask network text ~",
        *["<> + <int4>", "<> - <int4>", "set_masklen(<>, <int4>)", "inet_merge(<>, <>)"],
        *["<>::cidr", "<>::inet"],
    ),
    "macaddr": list_calls(f"{COMPARISONS} & |", "trunc ~ macaddr8_set7bit macaddr macaddr8"),
    "bit": list_calls(
        f"{COMPARISONS} & | # ||",
        "~ length octet_length bit_length bit_count",
        *["<> << <int4>", "<> >> <int4>", "substring(<>, <int4>, <int4>)", "position(<> in <>)"],
        *["overlay(<>, <>, <int4>, <int4>)", "set_bit(<>, <int4>, <int4>)", "get_bit(<>, <int4>)"],
        *["<>::bit(8)", "<>::varbit(8)", "<>::int", "<>::bigint", "<int4>::bit(35)"],
    ),
    "pg_lsn": list_calls(f"{COMPARISONS} -", "", "<> + <int4>", "<> - <int4>"),
    "point": list_calls("+ - * / <-> << >> <<| |>> ~= ?- ?|", "", "(<>)[<int4>]", "slope(<>, <>)"),
    "citext": list_calls(
        f"{COMPARISONS} ~ !~ ~~ !~~* ||",
        "lower length",
        *["<> = <text>", "<> LIKE <text>", "<> IN ('a', 'B')", "strpos(<>, <>)", "<>::char(2)"],
        *["replace(<>, <>, <>)", "split_part(<>, <>, <int4>)", "translate(<>, <>, <text>)"],
        *["regexp_replace(<>, <>, <text>, 'g')", "regexp_match(<>, <>, 'c')"],
        "regexp_split_to_table(<>, <>)",
    ),
    "jsonpath": [
        *(
            PATH_CALL.format(name, is_silent)
            for name in ["query", "query", "query_array", "query_first", "exists", "match"]
            for is_silent in (False, False, True)
        ),
        *["<jsonb> @? <>", "<jsonb> @@ <>"],
    ],
    "_int4": list_calls(
        f"{COMPARISONS} || @> &&",
        "array_dims array_ndims cardinality unnest array_agg",
        *["(<>)[<int4>][<int4>]", "(<>)[<int4>]", "(<>)[<int4>:][:<int4>]::text", "<> || <int4>"],
        *["(<>)[<int4>][1:2]::text", "array_upper(<>, <int4>)", "generate_subscripts(<>, <int4>)"],
        *["array_replace(<>, 1, 4)", "trim_array(<>, <int4>)::text", "array_to_json(<>, true)"],
        *["array_fill(1, <>, <>)", "ARRAY(VALUES (<>), (<>))", "<>::text[]", "2 = ANY (<>)"],
        "json_object(<>::text[])",
    ),
    "range": list_calls(
        f"{COMPARISONS} @> <@ && << >> &< &> -|- + * -",
        "lower upper isempty lower_inc upper_inc lower_inf upper_inf range_agg",
        "<> @> lower(<>)",
        "(SELECT range_intersect_agg(r) FROM (VALUES (<>), (<>)) v(r))",
    ),
    "^numrange": [
        f"<> {name} <nummultirange>, <nummultirange> {name} <>"
        for name in ["@>", "<@", "&&", "<<", ">>", "&<", "&>", "-|-"]
    ]
    + ["range_merge(<>, <>)", "<>::nummultirange", "nummultirange(<>, <>)"],
    "multirange": ["unnest(<>)", "range_merge(<>)"],
}


def correct_path_operators(connection):
    """In PostgreSQL 15.18, @? and @@ take an undefined variable for null. In 15.20 they fail, as
    the equivalent function calls do in both."""
    for operator, function in [("@?", "jsonb_path_exists"), ("@@", "jsonb_path_match")]:
        with contextlib.suppress(psycopg.errors.UndefinedObject):
            connection.execute(f"SELECT '1'::jsonb {operator} '$x == 1'")
            connection.execute(
                f"""CREATE FUNCTION call_{function}(jsonb, jsonpath) RETURNS bool IMMUTABLE STRICT
                    RETURN {function}($1, $2, silent => true);
                    UPDATE pg_operator SET oprcode = 'call_{function}'::regproc
                    WHERE oid = '{operator}(jsonb, jsonpath)'::regoperator"""
            )


@pytest.fixture(scope="module")
def postgres() -> Iterator[str]:
    with run_postgres() as address:
        with psycopg.connect(address, autocommit=True) as connection:
            correct_path_operators(connection)
        yield address


@pytest.fixture
def oracle(shared_cluster: Cluster, postgres: str) -> Iterator[Oracle]:
    oracle = Oracle(postgres, shared_cluster.find_follower().get_connection_string())
    compare_sql(oracle, "CREATE EXTENSION IF NOT EXISTS citext SCHEMA pg_catalog")
    compare_sql(oracle, "SET TimeZone = 'Europe/Berlin'")
    yield oracle
    oracle.close_connections()


def compare_sql(oracle, sql, **options):
    return oracle.compare_statement(Statement(sql, sql, **options))


def assert_agreement(oracle):
    assert not oracle.mismatches, "\n".join(text for _, text in oracle.mismatches[:5])
    assert not oracle.refusals
    assert oracle.counts["same_result"] > oracle.counts.total() / 3, oracle.counts


def make_valid_literal(oracle, random, type_name):
    while True:
        literal = f"{quote_text(GENERATORS[type_name](random))}::{type_name}"
        if not oracle.query_postgres(Statement(f"SELECT {literal}", "")).sqlstate:
            return literal


@pytest.mark.parametrize("type_name", EXTENDED_GENERATORS)
def test_operations_agree(oracle, type_name):
    random = Random(SEED)

    def make_operand(match):
        return make_valid_literal(oracle, random, match[1] or type_name)

    for pattern, templates in TEMPLATES.items():
        for template in templates * 20 if re.search(pattern, type_name) else []:
            sql = "SELECT " + re.sub(r"(?<!\.)<(\w*)>", make_operand, template)
            # The sign of a computed NaN is unspecified.
            is_binary = random.random() < 0.3 and type_name != "point"
            compare_sql(oracle, sql, has_binary_result=is_binary)
    assert_agreement(oracle)


@pytest.mark.parametrize("type_name", EXTENDED_GENERATORS)
def test_input_agrees(oracle, type_name):
    random = Random(SEED)
    sql = f"SELECT $1::{type_name}"

    def compare_damaged(data, data_format):
        statement = Statement(sql, sql, parameters=((0, data, data_format),))
        sqlstate = oracle.query_postgres(statement).sqlstate
        # PostgreSQL accepts addresses with missing digits, and fails internally on some damage.
        if sqlstate not in ("XX000", "54000") and (
            sqlstate or data_format or not re.search("inet|cidr|macaddr", type_name)
        ):
            oracle.compare_statement(statement)
        else:
            oracle.query_quorate(statement)
            assert oracle.query_quorate(Statement("SELECT 1", "")).rows

    for _ in range(150):
        text = GENERATORS[type_name](random)
        compare_damaged(corrupt_text(random, text).encode(), 0)
        parameters = ((0, text.encode(), 0),)
        result = compare_sql(oracle, sql, parameters=parameters, has_binary_result=True)
        if result and (value := result.rows[0][0]):
            compare_sql(oracle, sql, parameters=((0, value, 1),))
            compare_damaged(corrupt_bytes(random, value), 1)
    assert_agreement(oracle)


@pytest.mark.parametrize("type_name", [n for n in EXTENDED_GENERATORS if n not in UNORDERED_TYPES])
def test_keys_agree(oracle, type_name):
    random = Random(SEED)
    literals = [make_valid_literal(oracle, random, type_name) for _ in range(60)]
    compare_sql(
        oracle, f"CREATE TABLE keyed (key {type_name} PRIMARY KEY, other {type_name}, id int)"
    )
    compare_sql(oracle, "CREATE INDEX ON keyed (other DESC)")
    for index, literal in enumerate(literals):
        compare_sql(
            oracle, f"INSERT INTO keyed SELECT {literal}, {random.choice(literals)}, {index}"
        )
    for literal in literals:
        condition = f"{random.choice(['key', 'other'])} {random.choice(COMPARISONS.split())}"
        compare_sql(oracle, f"SELECT * FROM keyed WHERE {condition} {literal} ORDER BY key")
    for sql in [
        "SELECT id FROM keyed ORDER BY other DESC, id",
        "SELECT array_agg(id ORDER BY id) FROM keyed GROUP BY other ORDER BY 1",
        "SELECT a.id, b.id FROM keyed a JOIN keyed b ON a.key = b.other ORDER BY 1, 2",
        "SELECT min(key), max(key) FROM keyed",
        "DROP TABLE keyed",
    ]:
        compare_sql(oracle, sql)
    assert_agreement(oracle)
