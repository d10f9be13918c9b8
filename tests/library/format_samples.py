"""SQL that makes a release store every kind of object and value that it has.

Each list has pairs of the first release that accepts the statements, and the statements, one per
line. A line that starts with spaces continues the previous one.
"""

import re

from definition_samples import (
    DIFFERENTLY_PRINTED_QUERIES,
    SAMPLE_EXPRESSIONS,
    SAMPLE_QUERIES,
)

# By release, the types and one literal of each.
_LITERALS = {
    1: {
        "bool": "t",
        "int2": "-300",
        "int4": "63",
        "int8": "-9000000000",
        "float4": "1.5",
        "float8": "-1e300",
        "numeric": "12345678901234567890123.4500",
        "numeric(6,2)": "NaN",
        "text": "ä" * 100,
        "varchar(5)": "",
        "char(4)": "ab",
        "name": "north",
        "bytea": "\\x00ff01",
        "uuid": "00112233-4455-6677-8899-aabbccddeeff",
        "date": "1999-12-31",
        "time": "23:59:59.5",
        "timestamp": "infinity",
        "timestamptz": "2020-02-29 12:00+02",
        "interval": "1 mon -2 days 03:00",
        "oid": "4000000000",
        "jsonb": '{"a": [1, null, "b"]}',
        "int4[]": "{1,NULL,3}",
        "priority": "high",
        "priority[]": "{low}",
    },
    4: {
        "inet": "192.0.2.1/24",
        "cidr": "2001:db8::/32",
        "macaddr": "00:00:5e:00:53:01",
        "bit(3)": "101",
        "varbit": "110011001",
        "pg_lsn": "1/2",
        "citext": "North",
        "int4range": "[1,5)",
        "tstzrange": "[2020-01-01 00:00+00,)",
        "int8multirange": "{[1,2),[5,9)}",
        "text[]": "[0:1][1:2]={{a,b},{c,NULL}}",
        "address": "(Main,7)",
        "address[]": '{"(Side,)"}',
        "positive": "8",
    },
}

_OBJECTS = [
    (
        1,
        """
CREATE SCHEMA freight
CREATE ROLE staff
CREATE ROLE clerk LOGIN NOINHERIT CREATEROLE PASSWORD 'clerk-password' VALID UNTIL '2999-01-01'
GRANT staff TO clerk
GRANT USAGE ON SCHEMA freight TO clerk
CREATE SEQUENCE tickets AS smallint INCREMENT -2 MINVALUE -9 MAXVALUE 5 START 3 CYCLE
SELECT setval('tickets', -7)
CREATE TABLE freight.hubs (id serial PRIMARY KEY, name text UNIQUE NOT NULL, obsolete int)
CREATE TABLE freight.loads (
    id bigint GENERATED ALWAYS AS IDENTITY, weight numeric CONSTRAINT heavy CHECK (weight > 0),
    hub_id int REFERENCES freight.hubs ON DELETE SET NULL ON UPDATE CASCADE,
    grams numeric GENERATED ALWAYS AS (weight * 1000) STORED, note json DEFAULT '{"a":  1}')
INSERT INTO freight.hubs (name) VALUES ('north'), ('south')
INSERT INTO freight.loads (weight, hub_id) VALUES (2.50, 1), (40, 2)
ALTER TABLE freight.hubs DROP obsolete
ALTER TABLE freight.hubs ADD region text DEFAULT 'east'
CREATE UNIQUE INDEX by_region ON freight.hubs (lower(name) DESC NULLS LAST, region) WHERE id > 0
ALTER TABLE freight.loads ALTER id TYPE int
ALTER TABLE freight.loads ALTER weight SET NOT NULL
ALTER TABLE freight.loads ADD CONSTRAINT light CHECK (weight < 9) NOT VALID
GRANT SELECT, UPDATE ON freight.hubs TO clerk
COMMENT ON TABLE freight.hubs IS 'hubs'
COMMENT ON COLUMN freight.hubs.name IS 'name'
CREATE TABLE scans (id int PRIMARY KEY, at timestamptz) WITH (ttl = '800 years', ttl_column = 'at')
INSERT INTO scans VALUES (1, '2020-01-01'), (2, '0900-01-01'), (3, NULL)
CREATE TABLE events AS SELECT 1 AS id, now() AS at
ALTER TABLE events SET (ttl = '900 years', ttl_column = 'at')
CREATE TABLE documents (id int PRIMARY KEY, body text)
INSERT INTO documents SELECT n, repeat('x', 20000) FROM generate_series(1, 110) n
CREATE INDEX ON documents (length(body))
ALTER TABLE documents ALTER body TYPE varchar USING left(body, 2)
DELETE FROM documents WHERE id > 2
ANALYZE""",
    ),
    (
        2,
        """
ALTER ROLE clerk SET search_path = freight
ALTER ROLE clerk CONNECTION LIMIT 7
ALTER DEFAULT PRIVILEGES IN SCHEMA freight GRANT SELECT ON TABLES TO clerk""",
    ),
    (3, "ALTER TABLE scans SET (ttl = '500 years')"),
    (
        4,
        """
CREATE EXTENSION citext
ALTER ROLE clerk SET default_transaction_isolation = 'read committed'
CREATE TYPE address AS (street text, number int)
CREATE DOMAIN positive AS int NOT NULL DEFAULT 5 CONSTRAINT above_zero CHECK (VALUE > 0)
CREATE FUNCTION add_numbers(a int, INOUT b int DEFAULT 2, VARIADIC c int[] DEFAULT '{}')
    LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE COST 7 AS 'SELECT a + b + cardinality(c)'
CREATE FUNCTION list_hubs() RETURNS TABLE (hub text) STABLE SECURITY DEFINER ROWS 3
    SET TimeZone = 'Asia/Tokyo' BEGIN ATOMIC SELECT name FROM freight.hubs ORDER BY 1; END
CREATE UNLOGGED TABLE changes (action text, size positive, CHECK (action <> '') NO INHERIT)
CREATE INDEX ON changes (add_numbers(size))
CREATE PROCEDURE log_action(text) LANGUAGE sql AS 'INSERT INTO changes VALUES ($1)'
CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN CALL log_action(TG_NAME || TG_NARGS); RETURN NEW; END'
CREATE TRIGGER renamed BEFORE UPDATE OF name ON freight.hubs FOR EACH ROW
    WHEN (OLD.name <> NEW.name) EXECUTE FUNCTION log_change('a', 'b')
CREATE TRIGGER deleted AFTER DELETE ON freight.hubs REFERENCING OLD TABLE AS deleted_hubs
    EXECUTE FUNCTION log_change()
CREATE CONSTRAINT TRIGGER inserted AFTER INSERT ON freight.hubs INITIALLY DEFERRED FOR EACH ROW
    EXECUTE FUNCTION log_change()
COMMENT ON TRIGGER inserted ON freight.hubs IS 'deferred'
CREATE TABLE unchecked (hub_id int REFERENCES freight.hubs, size int CHECK (size > 0))
INSERT INTO unchecked VALUES (NULL, 1)
ALTER TABLE unchecked ALTER size TYPE bigint USING size + 1
ALTER TABLE unchecked DISABLE TRIGGER ALL
CREATE TEMPORARY TABLE drafts (id int) ON COMMIT DELETE ROWS""",
    ),
    (5, "ALTER TABLE unchecked ADD other_id int REFERENCES freight.hubs"),
]

_PROBES = [
    (
        1,
        """
TABLE freight.hubs
TABLE freight.loads
TABLE documents
SELECT id FROM scans
SELECT id FROM events
SELECT nextval('tickets'), nextval('tickets')
SELECT rolname, rolcanlogin, rolinherit, rolcreaterole, rolvaliduntil FROM pg_roles
    WHERE rolname IN ('staff', 'clerk')
SELECT pg_has_role('clerk', 'staff', 'member'), has_schema_privilege('clerk', 'freight', 'usage'),
    has_table_privilege('clerk', 'freight.hubs', 'update'),
    has_table_privilege('clerk', 'freight.hubs', 'delete')
SELECT obj_description('freight.hubs'::regclass, 'pg_class'),
    col_description('freight.hubs'::regclass, 2)
SELECT conname, contype, convalidated FROM pg_constraint WHERE conrelid = 'freight.loads'::regclass
SELECT id FROM freight.hubs WHERE lower(name) = 'north' AND id > 0
INSERT INTO freight.hubs (name) VALUES ('NORTH')
INSERT INTO freight.hubs (name) VALUES ('west') RETURNING id > 2, region
INSERT INTO freight.loads (weight) VALUES (0)
INSERT INTO freight.loads (weight) VALUES (10)
INSERT INTO freight.loads (weight) VALUES (NULL)
INSERT INTO freight.loads (weight, hub_id) VALUES (1, 99)
INSERT INTO freight.loads (weight) VALUES (3) RETURNING id > 2, grams, note
UPDATE freight.hubs SET id = -1, name = 'far north' WHERE id = 1
UPDATE freight.loads SET weight = 4 WHERE weight = 40
DELETE FROM freight.hubs WHERE id = 2
SELECT weight, hub_id FROM freight.loads""",
    ),
    (
        2,
        """
SELECT rolconnlimit, rolconfig FROM pg_roles WHERE rolname = 'clerk'
CREATE TABLE freight.added (id int)
SELECT has_table_privilege('clerk', 'freight.added', 'select')""",
    ),
    (
        4,
        """
TABLE changes
SELECT add_numbers(1), add_numbers(1, 2, 3, 4), list_hubs()
SELECT pg_get_functiondef(oid) FROM pg_proc WHERE proname IN ('add_numbers', 'log_action')
SELECT prosecdef, provolatile, prorows FROM pg_proc WHERE proname = 'list_hubs'
SELECT pg_get_triggerdef(oid), obj_description(oid, 'pg_trigger') FROM pg_trigger
    WHERE NOT tgisinternal
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'changes'::regclass
SELECT relpersistence FROM pg_class WHERE relname = 'changes'
INSERT INTO changes VALUES ('empty', 0)
INSERT INTO unchecked (hub_id) VALUES (99)""",
    ),
    (5, "INSERT INTO unchecked (other_id) VALUES (99)"),
]


def _select_statements(scripts, release):
    text = "\n".join(script.strip() for first, script in scripts if first <= release)
    return re.sub(r"\n +", " ", text).splitlines()


def _list_literals(release):
    return [
        pair
        for first, literals in _LITERALS.items()
        if first <= release
        for pair in literals.items()
    ]


def list_required_statements(release):
    """They follow SAMPLE_SCHEMA. Each value is in a key, in an index entry, and in a row."""
    statements = _select_statements(_OBJECTS, release)
    for index, (type_name, literal) in enumerate(_list_literals(release)):
        statements += [
            f"CREATE TABLE typed{index} (key {type_name} PRIMARY KEY,"
            f" value {type_name} DEFAULT '{literal}' UNIQUE)",
            f"INSERT INTO typed{index} VALUES ('{literal}')",
        ]
    return statements


def list_optional_definitions():
    """Pairs of a statement that an earlier release may refuse, and a query of its result."""
    return [
        (f"CREATE VIEW sample{index} AS {query}", f"TABLE sample{index}")
        for index, query in enumerate(SAMPLE_QUERIES + DIFFERENTLY_PRINTED_QUERIES)
    ] + [
        (
            f"CREATE INDEX ON parcels (({expression}))",
            f"SELECT id FROM parcels WHERE ({expression}) IS NOT NULL",
        )
        for expression in SAMPLE_EXPRESSIONS
    ]


def list_probes(release):
    """Statements whose results depend on the stored objects, and on the preceding statements."""
    probes = _select_statements(_PROBES, release)
    for index, (_, literal) in enumerate(_list_literals(release)):
        cast = f"(SELECT key FROM typed{index})"
        probes += [
            f"SELECT * FROM typed{index} WHERE key = {cast}",
            f"SELECT * FROM typed{index} WHERE value = {cast}",
            f"INSERT INTO typed{index} VALUES ('{literal}')",
            f"UPDATE typed{index} SET value = DEFAULT RETURNING value",
        ]
    return probes


def run_probe(connection, statement):
    """Returns the sorted rows in text format, or the SQLSTATE."""
    result = connection.pgconn.exec_(statement.encode())
    if sqlstate := result.error_field(ord("C")):
        return sqlstate.decode()
    return sorted(
        repr([result.get_value(row, column) for column in range(result.nfields)])
        for row in range(result.ntuples)
    )
