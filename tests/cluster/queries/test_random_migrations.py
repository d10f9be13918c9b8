"""Compares views and stored expressions with PostgreSQL while random migrations run.

For a long run, set QUORATE_MIGRATION_SEED_COUNT.
"""

import os
import random

import psycopg
import pytest
from postgres_server import run_postgres

SEED_COUNT = int(os.environ.get("QUORATE_MIGRATION_SEED_COUNT", "15"))
# Few names, so that a migration often introduces one that a definition already uses.
COLUMN_NAMES = "abcdef"
TABLE_NAMES = "tuw"
LIST_RELATIONS = """SELECT nspname || '.' || relname, relkind FROM pg_class
    JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname ~ '^s[0-9]$' AND relkind IN ('r', 'v') ORDER BY 1"""
RESET_SCHEMAS = """DROP SCHEMA IF EXISTS s0, s1, s2, copies CASCADE;
    CREATE SCHEMA s0; CREATE SCHEMA s1; CREATE SCHEMA copies"""


def run_statement(connection, statement):
    """Returns the sorted rows with the column names, None, or the SQLSTATE of the error."""
    try:
        cursor = connection.execute(statement, prepare=False)
    except psycopg.DatabaseError as error:
        if error.sqlstate is None:
            raise
        return error.sqlstate
    if cursor.description is None:
        return None
    return [column.name for column in cursor.description], sorted(cursor.fetchall(), key=repr)


class Servers:
    def __init__(self, quorate, postgres):
        self.quorate = quorate
        self.postgres = postgres
        self.history = []

    def compare_statement(self, statement, is_optional=False):
        """An optional statement that PostgreSQL refuses is not sent to Quorate."""
        expected = run_statement(self.postgres, statement)
        if is_optional and isinstance(expected, str):
            return expected
        actual = run_statement(self.quorate, statement)
        assert actual == expected, ";\n".join([*self.history, statement])
        if expected is None:
            self.history.append(statement)
        return expected

    def list_relations(self, kinds):
        return [name for name, kind in self.postgres.execute(LIST_RELATIONS) if kind in kinds]


@pytest.fixture(scope="module")
def connections(shared_cluster):
    with (
        run_postgres() as address,
        psycopg.connect(address, autocommit=True) as postgres,
        shared_cluster.nodes[0].open_connection() as quorate,
    ):
        yield quorate, postgres


class ViewGenerator:
    """PostgreSQL refuses most of its queries."""

    def __init__(self, generator, relations):
        self.random = generator
        self.relations = relations

    def generate_alias(self, qualifiers):
        qualifiers.append(self.random.choice("tuwxy"))
        names = self.random.sample(COLUMN_NAMES, self.random.choice([0, 0, 2, 3]))
        return f" {qualifiers[-1]}" + (f"({', '.join(names)})" if names else "")

    def generate_item(self, qualifiers, depth):
        form = self.random.random()
        if depth > 0 and form < 0.15:
            return f"({self.generate_query([], depth - 1)})" + self.generate_alias(qualifiers)
        if depth > 0 and form < 0.55:
            inner = []
            left, right = (self.generate_item(inner, depth - 1) for _ in range(2))
            kind = self.random.choice(["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
            join = self.random.choice(
                [
                    f"({left} NATURAL {kind} {right})",
                    f"({left} {kind} {right} USING ({self.random.choice(COLUMN_NAMES)}))",
                    f"({left} LEFT JOIN {right} ON {self.generate_value(inner)} > 1)",
                ]
            )
            if self.random.random() < 0.3:
                return join + self.generate_alias(qualifiers)
            qualifiers += inner
            return join
        relation = self.random.choice(self.relations)
        if self.random.random() < 0.3:
            return relation + self.generate_alias(qualifiers)
        qualifiers += [relation, relation.split(".")[1]]
        return relation

    def generate_value(self, qualifiers):
        name, qualifier = self.random.choice(COLUMN_NAMES), self.random.choice(qualifiers)
        return self.random.choice([name, name, f"{qualifier}.{name}", f"({qualifier}.*).{name}"])

    def generate_query(self, outer_qualifiers, depth):
        qualifiers = []
        items = [
            self.generate_item(qualifiers, depth) for _ in range(self.random.choice([1, 1, 2]))
        ]
        visible = qualifiers + outer_qualifiers
        qualifier = self.random.choice(qualifiers)
        targets = self.random.sample(
            [
                "*",
                f"{qualifier}.*",
                f"({qualifier}.*).*",
                f"ROW({qualifier}.*)::text AS r",
                *(self.generate_value(visible) for _ in range(3)),
            ],
            self.random.choice([1, 1, 2]),
        )
        clauses = ["", f"WHERE {self.generate_value(visible)} > 1"]
        clauses.append(f"ORDER BY {self.random.choice(COLUMN_NAMES)}")
        if depth > 0:
            clauses.append(f"WHERE EXISTS ({self.generate_query(visible, depth - 1)})")
        return f"SELECT {', '.join(targets)} FROM {', '.join(items)} {self.random.choice(clauses)}"


def generate_migration(generator, servers):
    table = generator.choice(servers.list_relations("r"))
    relation = generator.choice(servers.list_relations("rrv"))
    old_name, new_name = generator.sample(COLUMN_NAMES, 2)
    old_schema, new_schema = generator.sample(["s0", "s1", "s2"], 2)
    return generator.choice(
        [
            *[f"ALTER TABLE {table} ADD {new_name} int DEFAULT {generator.randrange(4)}"] * 3,
            *[f"ALTER TABLE {table} RENAME {old_name} TO {new_name}"] * 3,
            *[f"ALTER TABLE {table} DROP {old_name}"] * 3,
            f"ALTER TABLE {table} DROP {old_name}, ADD {old_name} int DEFAULT 2",
            f"ALTER TABLE {relation} RENAME {old_name} TO {new_name}",
            f"ALTER TABLE {relation} RENAME TO {generator.choice(TABLE_NAMES + 'xy')}",
            f"ALTER TABLE {relation} SET SCHEMA {new_schema}",
            f"ALTER SCHEMA {old_schema} RENAME TO {new_schema}",
        ]
    )


def compare_views(servers):
    """Also creates each view again from its printed definition, on both servers."""
    for view in servers.list_relations("v"):
        expected = servers.compare_statement(f"TABLE {view}")
        definition = servers.quorate.execute("SELECT pg_get_viewdef(%s)", [view]).fetchone()[0]
        for connection in (servers.quorate, servers.postgres):
            with connection.transaction(force_rollback=True):
                actual = run_statement(connection, f"CREATE VIEW copies.v AS {definition}")
                actual = actual or run_statement(connection, "TABLE copies.v")
            assert actual == expected, ";\n".join([*servers.history, definition])


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_views_follow_migrations(connections, seed):
    generator = random.Random(seed)
    servers = Servers(*connections)
    servers.compare_statement(RESET_SCHEMAS)
    for table in ("s0.t", "s0.u", "s1.t"):
        names = generator.sample(COLUMN_NAMES, 3)
        rows = [str(tuple(generator.randrange(4) for _ in names)) for _ in range(2)]
        servers.compare_statement(
            f"CREATE TABLE {table} ({' int, '.join(names)} int);"
            f"INSERT INTO {table} VALUES {', '.join(rows)}"
        )
    view_count = 0
    while view_count < 3:
        views = ViewGenerator(generator, servers.list_relations("rv"))
        query = views.generate_query([], generator.choice([0, 1, 2, 2]))
        names = generator.choice(["", "", f"({', '.join(generator.sample(COLUMN_NAMES, 2))})"])
        statement = f"CREATE VIEW s0.v{view_count} {names} AS {query}"
        view_count += servers.compare_statement(statement, is_optional=True) is None
    for _ in range(25):
        if servers.compare_statement(generate_migration(generator, servers), True) is None:
            compare_views(servers)


@pytest.mark.parametrize(
    ("old_type", "new_type"),
    [
        ("varchar(5)", "int"),
        ("varchar(5)", "text"),
        ("varchar(5)", "char(5)"),
        ("varchar(5)", "s0.level"),
        ("char(5)", "varchar(5)"),
        ("text", "int"),
        ("int", "numeric"),
        ("int", "text"),
        ("smallint", "bigint"),
        ("numeric", "int"),
        ("numeric", "float8"),
        ("s0.level", "text"),
    ],
)
def test_expressions_follow_type_change(connections, old_type, new_type):
    servers = Servers(*connections)
    servers.compare_statement(RESET_SCHEMAS + "; CREATE TYPE s0.level AS ENUM ('20', '100', '3')")
    conditions = [
        "c >= '100'",
        "c > 20",
        "c / 8 > 2.4",
        "length(c) = 2",
        "c = '20 '",
        "c IN ('20', '3')",
        "c BETWEEN '100' AND '20'",
        "(c, 1) > ('100', 1)",
        "coalesce(c, '3') <> '3'",
        "c || 'x' = '20x'",
        "CASE WHEN c = '20' THEN true ELSE c IS NULL END",
    ]
    definitions = [
        *(f"ADD CHECK ({condition})" for condition in conditions),
        *(f"ALTER c SET DEFAULT {value}" for value in ("'20'", "'20 '", "20", "20.4")),
    ]
    for definition in definitions:
        servers.history.clear()
        servers.compare_statement(f"DROP TABLE IF EXISTS s0.t; CREATE TABLE s0.t (c {old_type})")
        if servers.compare_statement(f"ALTER TABLE s0.t {definition}", is_optional=True):
            continue
        servers.compare_statement(f"ALTER TABLE s0.t ALTER c TYPE {new_type} USING NULL")
        for value in ("'3'", "'20'", "'100'", "DEFAULT"):
            servers.compare_statement(f"INSERT INTO s0.t VALUES ({value}) RETURNING c::text")


DEPENDENT_DEFINITIONS = """
    CREATE TYPE s0.mood AS ENUM ('sad', 'ok', 'glad');
    CREATE TYPE s0.other AS ENUM ('sad');
    CREATE SEQUENCE s0.numbers;
    CREATE TABLE s0.target (id int PRIMARY KEY, note text, extra int);
    CREATE INDEX notes ON s0.target (note);
    INSERT INTO s0.target VALUES (1, 'a', 2);
    CREATE TABLE s1.t (
      id int, m s0.mood DEFAULT 'sad', ms s0.mood[] DEFAULT '{sad,ok}', o s0.other DEFAULT 'sad',
      word text DEFAULT 'sad' CHECK (word::s0.mood <> 'glad'), source regclass DEFAULT 's0.target',
      kind regtype DEFAULT 's0.mood', CHECK (m >= 'sad' AND (t).id > 0),
      CHECK (nextval('s0.numbers') > 0));
    CREATE UNIQUE INDEX ON s1.t (id) WHERE m = 'sad';
    CREATE VIEW s1.labels AS SELECT mood::text FROM (SELECT 'ok'::s0.mood) s WHERE mood > 'sad';
    CREATE VIEW s1.whole_rows AS SELECT to_json(target)::text FROM s0.target;
    CREATE VIEW s1.grouped AS SELECT note FROM s0.target GROUP BY id;
    CREATE VIEW s1.names AS SELECT 's0.notes'::regclass::text i, 's0'::regnamespace::text n"""


@pytest.mark.parametrize(
    "migration",
    [
        "ALTER TYPE s0.mood RENAME VALUE 'sad' TO 'it''s, \\bad'",
        "ALTER TYPE s0.mood RENAME VALUE 'ok' TO 'x';"
        "ALTER TYPE s0.mood RENAME VALUE 'glad' TO 'ok'",
        "ALTER TYPE s0.mood RENAME TO feeling",
        "ALTER TYPE s0.mood SET SCHEMA s1",
        "ALTER SCHEMA s0 RENAME TO s2",
        "ALTER INDEX s0.notes RENAME TO remarks",
        "ALTER TABLE s0.target RENAME TO goal",
        "ALTER TABLE s0.target SET SCHEMA s1",
        "ALTER TABLE s0.target RENAME extra TO more; ALTER TABLE s0.target ADD extra text",
        "ALTER TABLE s0.target DROP extra",
        "ALTER TABLE s0.target ALTER extra TYPE text",
        "ALTER TABLE s1.t RENAME id TO key; ALTER TABLE s1.t ADD id int DEFAULT 0",
        "ALTER TABLE s1.t RENAME TO u; ALTER TABLE s1.u RENAME TO t",
        *(
            f"{statement} {behavior}"
            for statement in (
                "ALTER TABLE s0.target DROP CONSTRAINT target_pkey",
                "DROP INDEX s0.notes",
                "DROP SEQUENCE s0.numbers",
                "DROP TABLE s0.target",
                "DROP TYPE s0.mood",
                "DROP SCHEMA s0",
            )
            for behavior in ("RESTRICT", "CASCADE")
        ),
    ],
)
def test_constants_follow_named_objects(connections, migration):
    servers = Servers(*connections)
    for statement in (RESET_SCHEMAS, DEPENDENT_DEFINITIONS, migration):
        servers.compare_statement(statement)
    for value in (0, 1, 1):
        servers.compare_statement(f"INSERT INTO s1.t VALUES ({value}) RETURNING t::text")
    servers.compare_statement(LIST_RELATIONS)
    compare_views(servers)


@pytest.mark.parametrize(
    "expression",
    [
        "extract(year FROM d) > 2000 AND b = 't' AND b <> 'no'::boolean",
        "substring(s FROM 2 FOR 1) <> 'x' AND substring(s SIMILAR '#\"a#\"%' ESCAPE '#') = 'a'",
        "trim(BOTH 'x' FROM s) <> '' AND position('b' IN s) > 0",
        "overlay(s PLACING 'z' FROM 1 FOR 1) LIKE 'z%' ESCAPE '!' AND s SIMILAR TO 'a%'",
        "d::timestamp AT TIME ZONE 'UTC' > '2020-01-01 00:00+00' AND d + interval '1' day > d",
        "s = ANY ('{ab,c}') AND s <> ALL (ARRAY['x', 'y']) AND s COLLATE \"C\" > 'a'",
        "nullif(s, 'x') IS DISTINCT FROM 'y' AND greatest(n, 1.5, '2') > -1 AND -n < 0",
        "((ARRAY[n, 2])[1:2])[1:1] = ARRAY[n] AND (ARRAY[s])[1] > ''",
        "(ARRAY[n, 2])['1'] = n AND s::char(2) = 'ab' AND s <> char 'x' AND s <> N'x'",
        "'{\"a\": 1}'::jsonb ->> 'a' <> s AND n NOT BETWEEN SYMMETRIC '9' AND 8",
    ],
)
def test_special_syntax_survives_migrations(connections, expression):
    servers = Servers(*connections)
    servers.compare_statement(RESET_SCHEMAS)
    columns = f"b bool DEFAULT 'true', d date, n int, s varchar(9), CHECK ({expression})"
    for statement in (
        f"CREATE TABLE s0.t ({columns})",
        "ALTER TABLE s0.t DROP b, DROP d, DROP n, DROP s, ADD b bool DEFAULT 't'::boolean,"
        f" ADD d date, ADD n int, ADD s varchar(9), ADD CHECK ({expression})",
        f"CREATE TABLE s0.u AS TABLE s0.t; CREATE VIEW s0.v AS SELECT {expression} x FROM s0.u",
        "ALTER TABLE s0.t ALTER s TYPE char(2), ALTER n TYPE smallint, ALTER d TYPE timestamp",
        "ALTER TABLE s0.t ADD other int",
        "ALTER TABLE s0.t RENAME s TO name; ALTER TABLE s0.u RENAME s TO name",
        "INSERT INTO s0.t VALUES (DEFAULT, '2026-01-01', 1, 'ab') RETURNING b",
        "INSERT INTO s0.t VALUES (false, '1999-01-01', 8, 'x')",
    ):
        servers.compare_statement(statement)
    compare_views(servers)
