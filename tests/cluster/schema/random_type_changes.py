"""Generates changes of types, domains and tables, the objects that depend on them, and writes."""

import random
import re

from compared_databases import Result
from outcomes import SUCCESS

SETUP = [
    "CREATE DOMAIN d1 AS int CHECK (VALUE <> 3)",
    "CREATE DOMAIN s.d2 AS d1",
    "CREATE DOMAIN d3 AS text",
    "CREATE TYPE e1 AS ENUM ('1', '2', '3')",
    "CREATE TYPE c1 AS (a int, b int, c text)",
    "CREATE TYPE s.c2 AS (a d1, b e1, c int)",
    "CREATE TABLE t1 (a int PRIMARY KEY, b int, c d1 DEFAULT 1)",
    "CREATE TABLE t2 (a s.d2 PRIMARY KEY, b text, c int)",
    "CREATE DOMAIN d4 AS int",
    "CREATE TABLE s.t3 (a int, b e1, c bigint, f d4)",
    # For ROW(), which in PostgreSQL still depends on the user-defined type of a dropped field.
    "CREATE TYPE p1 AS (a int, b int, c int)",
    "CREATE TABLE p2 (a int, b bigint, c text)",
    "INSERT INTO p2 VALUES (1, 2, 1)",
    "CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
    *(f"INSERT INTO t{number} VALUES (1, '2', 1), (2, '1', 2)" for number in (1, 2, 3)),
]
# The body works with any fields, and names no type.
ROW_FUNCTION = (
    "CREATE FUNCTION {qualifier}make_{0}(n int, r {0} DEFAULT NULL) RETURNS {0} IMMUTABLE"
    " LANGUAGE sql AS $$SELECT jsonb_populate_record(r, jsonb_build_object('a', n % 2 + 1,"
    " 'b', 2, 'c', 1, 'd', 2, 'e', 1))$$"
)
# Each has a weight. A name in braces is replaced by one of its CHOICES.
TEMPLATES = [
    (2, "CREATE DOMAIN {qualifier}{D} AS {type} {domain_rule}"),
    (2, "ALTER DOMAIN {D} ADD CONSTRAINT {k} CHECK (VALUE::text <> '{n}')"),
    (1, "ALTER DOMAIN d4 ADD CONSTRAINT {k} CHECK ({constant} < 5)"),
    (1, "ALTER DOMAIN d4 SET DEFAULT {constant}"),
    (1, "ALTER DOMAIN {D} DROP CONSTRAINT {k}"),
    (1, "ALTER DOMAIN {D} SET DEFAULT '{n}'"),
    (1, "DROP DOMAIN {D} {cascade}"),
    (1, "CREATE TYPE {qualifier}e1 AS ENUM ('1', '2', '3')"),
    (1, "ALTER TYPE e1 RENAME VALUE '{n}' TO '{n}{n}'"),
    (0.3, "DROP TYPE e1 {cascade}"),
    (2, "CREATE TYPE {qualifier}{C} AS (a {scalar}, b {scalar}, c {type})"),
    (4, "ALTER TYPE {C} {attribute_action}"),
    (3, "ALTER TYPE {C} {attribute_action}, {attribute_action}"),
    (2, "ALTER TYPE {C} RENAME ATTRIBUTE {c} TO {c}"),
    (3, "ALTER TYPE p1 {plain_attribute_action}"),
    (2, "ALTER TYPE p1 DROP ATTRIBUTE {c} {cascade}, ADD ATTRIBUTE {c} {builtin}"),
    (3, "ALTER TABLE p2 {plain_action}"),
    (0.5, "DROP TYPE {C} {cascade}"),
    *((1.5, ROW_FUNCTION.replace("{0}", name)) for name in ("c1", "c2", "t1", "t2")),
    (2, "CREATE TABLE {qualifier}{T} (a {scalar} {key}, b {scalar}, c {type})"),
    (0.5, "DROP TABLE {T} {cascade}"),
    (2, "ALTER TABLE {T} RENAME {c} TO {c}"),
    (14, "ALTER TABLE {T} {action}"),
    (5, "ALTER TABLE {T} {action}, {action}"),
    (4, "CREATE INDEX ON {T} (({expression}))"),
    (2, "CREATE UNIQUE INDEX ON {T} (a, ({row}))"),
    (1, "CREATE INDEX ON t1 ((t1.*))"),
    (1, "CREATE INDEX ON {T} ({c}) WHERE {expression} > 1"),
    (3, "CREATE VIEW {V} AS SELECT {c} AS a, {expression} AS b FROM {T}"),
    (3, "CREATE VIEW {V} AS SELECT to_jsonb({row}) AS a FROM {T}"),
    (3, "CREATE VIEW {V} AS SELECT {output} FROM {function} x"),
    (2, "CREATE VIEW {V} AS SELECT x.{c}, x.ordinality FROM {function} WITH ORDINALITY x"),
    (2, "CREATE VIEW {V} AS SELECT q, y.a FROM {function} x (p, q) JOIN {T} y ON p::text = '2'"),
    (1, "CREATE VIEW {V} AS SELECT x AS a, to_jsonb(x) AS b FROM {T} x"),
    (1, "CREATE OR REPLACE VIEW {V} AS SELECT '1'::{scalar} AS a"),
    (2, "DROP VIEW {V} {cascade}"),
    (3, "CREATE TRIGGER {k} BEFORE UPDATE ON {T} FOR EACH ROW WHEN ({condition})"
        " EXECUTE FUNCTION skip_row()"),
    (2, "CREATE TRIGGER {k} AFTER UPDATE ON {T} FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*)"
        " EXECUTE FUNCTION skip_row()"),
    (0.3, "DROP SCHEMA s CASCADE; CREATE SCHEMA s"),
    (5, "INSERT INTO {T} (a, {c}) VALUES ('{n}', {value})"),
    (3, "INSERT INTO {T} (a) VALUES ('{n}')"),
    (4, "UPDATE {T} SET {c} = {value} WHERE a::text = '{n}'"),
    (2, "UPDATE {T} t SET {c} = v.n FROM (VALUES ('1', '1'::{D}), ('2', {n})) v (id, n)"
        " WHERE t.a::text = v.id"),
    (2, "DELETE FROM {T} WHERE a::text = '{n}'"),
]  # fmt: skip
CHOICES = {
    "action": [
        "ADD {c} {type}", "ADD {c} {scalar} DEFAULT {default}",
        "ADD {c} int DEFAULT random() * 0 + 1",
        "ADD {c} {integer} GENERATED ALWAYS AS ({expression}) STORED",
        "DROP {c} {cascade}", "DROP {c} {cascade}", "ALTER {c} TYPE {scalar}",
        "ALTER {c} TYPE {integer}", "ALTER {c} TYPE {type} USING NULL",
        "ALTER {c} TYPE {integer} USING {expression}", "ALTER {c} SET DEFAULT {default}",
        "ADD CONSTRAINT {k} CHECK ({expression} < 4)", "DROP CONSTRAINT {k}",
    ],
    "attribute_action": [
        "ADD ATTRIBUTE {c} {scalar}", "ADD ATTRIBUTE {c} {type}", "DROP ATTRIBUTE {c} {cascade}",
        "DROP ATTRIBUTE {c} {cascade}", "ALTER ATTRIBUTE {c} TYPE {scalar}",
    ],
    "plain_attribute_action": [
        "ADD ATTRIBUTE {c} {builtin}", "DROP ATTRIBUTE {c} {cascade}",
        "ALTER ATTRIBUTE {c} TYPE {builtin}",
    ],
    "plain_action": [
        "ADD {c} {builtin}", "ADD {c} int DEFAULT random() * 0 + 1", "DROP {c} {cascade}",
        "ALTER {c} TYPE {builtin}", "RENAME {c} TO {c}",
    ],
    "builtin": ["int", "bigint", "text"], "P": ["p1", "p2"],
    "domain_rule": ["", "CHECK (VALUE::text <> '3')", "DEFAULT '{n}'"],
    "expression": [
        "({row}).{c}::text::int", "({row}).{c}::int", "({row}).{c}::int", "{c}::int + 1",
        "{c}::{integer}::int", "({c}).{c}::int", "nullif({c}, '1')::int",
    ],
    "constant": ["({literal}).{c}::int", "(make_{R}(1)).{c}::int"],
    "literal": ["'(1,2,1)'::{R}", "ROW(2, 1, 2)::{P}", "'(2,1,,2)'::{R}", "ROW(1, 2)::{P}"],
    "row": ["make_{R}(a::int)", "ROW(1, 2, 2)::{P}", "ROW(1, 1, 2, 2)::{P}", "{literal}"],
    "function": ["make_{R}(1)", "unnest(ARRAY[{literal}])", """unnest('{"(1,2,1)"}'::{R}[])"""],
    "output": ["{c}", "{c}, to_jsonb(x) AS j", "x::text", "*"],
    "condition": ["OLD.* IS NULL", "NEW.{c}::text = '2'", "{constant} = 1"],
    "default": ["'1'", "'2'", "3", "'1'::{D}", "{constant}"],
    "value": ["'{n}'", "{n}", "'({n},{n},{n})'", "NULL", "DEFAULT", "nullif('{n}'::{D}, '1')"],
    "integer": ["int", "bigint", "d1", "d2"],
    "scalar": ["int", "int", "bigint", "text", "{D}", "{D}", "e1"],
    "type": ["{scalar}", "{scalar}", "{scalar}", "{C}", "{D}[]", "{C}[]", "{R}"],
    "n": "123", "c": "aabbccde", "k": ["k1", "k2", "k3"], "D": ["d1", "d2", "d3"],
    "C": ["c1", "c2"], "T": ["t1", "t2", "t3"], "R": ["c1", "c1", "c2", "t1", "t2"],
    "V": ["v1", "v2", "v3", "v4"], "cascade": ["", "CASCADE"], "key": ["", "PRIMARY KEY"],
    "qualifier": ["", "", "s."],
}  # fmt: skip
# Where only Quorate fails, as docs/sql-schema.md describes.
QUORATE_ERRORS = [
    "cannot alter (type|table) ",
    "an array of a domain over an array",
    # The function of an index fails with the new fields. Only Quorate needs the old row's entry.
    '^(ALTER|DELETE|UPDATE) .*function "make_',
]
# Where only PostgreSQL fails.
POSTGRES_ERRORS = [
    # It treats an index over a row, and a domain whose check has one, as stored values.
    r'(_idx\d*\.\w+|t3\.f)" uses',
    # It does not convert a retyped field.
    r"ROW\(\) column has type",
    'cannot alter type of column "." twice',
    # It evaluates these even without rows.
    'function "make_|malformed (array|record) literal',
]


def generate_statement(generator: random.Random, history: list[str]) -> str:
    weights, templates = zip(*TEMPLATES, strict=True)
    statement = generator.choices(templates, weights)[0]
    while match := re.search(r"\{([A-Za-z_]+)\}", statement):
        choice = generator.choice(CHOICES[match[1]])
        statement = statement[: match.start()] + choice + statement[match.end() :]
    # PostgreSQL misreads a stored literal after one of its fields is retyped, and can crash.
    retyped = re.match(r"ALTER \w+ (\w+) .* TYPE ", statement)
    if retyped and any(f"'::{retyped[1]}" in earlier for earlier in [*history, statement]):
        return generate_statement(generator, history)
    return statement


def is_known_difference(
    statement: str, actual: Result, expected: Result, has_changed_catalog: bool
) -> bool:
    """Whether it is expected that only one server has accepted `statement`."""
    if expected.sqlstate == SUCCESS:
        return bool(re.search("|".join(QUORATE_ERRORS), f"{statement} {actual.message}", re.S))
    # PostgreSQL refuses even a change to the same type.
    is_same_type = expected.sqlstate == "0A000" and not has_changed_catalog
    return (is_same_type and " TYPE " in statement) or bool(
        re.search("|".join(POSTGRES_ERRORS), expected.message)
    )
