"""pg_dump writes the same text for Quorate as for PostgreSQL, and that text restores."""

import subprocess

import psycopg
from postgres_server import run_postgres

SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY);
    CREATE TABLE scans (id serial, day date, depot int REFERENCES depots CHECK (depot > 0),
        PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE old_scans PARTITION OF scans FOR VALUES FROM (MINVALUE) TO ('2027-01-01');
    CREATE TABLE new_scans PARTITION OF scans DEFAULT PARTITION BY HASH (id);
    CREATE TABLE hashed PARTITION OF new_scans FOR VALUES WITH (MODULUS 1, REMAINDER 0);
    CREATE INDEX ON scans (depot) INCLUDE (day);
    CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
    CREATE TRIGGER kept BEFORE INSERT ON scans FOR EACH ROW EXECUTE FUNCTION keep_row();
    INSERT INTO depots VALUES (1);
    INSERT INTO scans VALUES (2, '2026-01-01', 1), (3, '2027-01-01', 1);
    ALTER TABLE scans ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
    CREATE POLICY known ON scans USING (depot IN (SELECT id FROM depots)) WITH CHECK (id > 0);
    CREATE VIEW own_scans WITH (security_invoker) AS TABLE scans;
    CREATE AGGREGATE product(int) (SFUNC = int4mul, STYPE = int, INITCOND = 1);
    CREATE MATERIALIZED VIEW total AS SELECT product(id) FROM scans;
    CREATE MATERIALIZED VIEW a_copy AS TABLE total;
    CREATE TABLE shifts (depot int, EXCLUDE (depot WITH =) WHERE (depot > 1))"""


def run_client(*command, input_text=None):
    result = subprocess.run(command, input=input_text, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout


def dump_database(connection_string):
    lines = run_client("pg_dump", "--no-owner", "--no-acl", connection_string).splitlines()
    return [
        line for line in lines if line and not line.startswith("--") and "restrict " not in line
    ]


def test_dump_matches_postgres_and_restores(shared_cluster):
    node = shared_cluster.find_follower()
    with run_postgres() as postgres, psycopg.connect(postgres, autocommit=True) as oracle:
        oracle.execute(SCHEMA)
        expected = dump_database(postgres)
    node.execute_sql(SCHEMA)
    assert dump_database(node.get_connection_string()) == expected
    node.execute_sql("CREATE DATABASE restored")
    restored = node.get_connection_string(dbname="restored")
    run_client("psql", "-X", restored, input_text="\n".join(expected))
    assert dump_database(restored) == expected
    assert run_client("psql", "-XAt", restored, input_text="TABLE a_copy") == "6\n"
    run_client("psql", "-X", restored, input_text="\\d+ public.*\n\\dP+\n\\da\n\\dm\n\\l+\n")
