"""Naming a type requires USAGE on its schema."""

from outcomes import SUCCESS, try_execute
from sql_workloads import INSUFFICIENT_PRIVILEGE, create_user

SCHEMA = ("CREATE SCHEMA depot", "CREATE TYPE depot.sizes AS ENUM ('small')")
STATEMENTS = [
    "SELECT 'small'::depot.sizes",
    "SELECT 'depot.sizes'::regtype",
    "SELECT '{depot.sizes[]}'::regtype[]",
    "SELECT to_regtype('depot.sizes')",
    "SELECT '{small}'::depot.sizes[]",
    "SELECT * FROM json_to_record('{}') r (size depot.sizes)",
    "PREPARE format_size (depot.sizes) AS SELECT $1",
    "CREATE VIEW smallest AS SELECT 'small'::depot.sizes",
    "CREATE TABLE parcels (size depot.sizes)",
    "ALTER TABLE labels ADD CHECK (name::depot.sizes IS NOT NULL)",
    "ALTER TABLE labels ALTER name SET DEFAULT 'small'::depot.sizes",
    "ALTER TABLE labels ALTER other TYPE depot.sizes USING NULL",
]


def test_cast_to_enum_requires_schema_usage(start_cluster):
    cluster = start_cluster(node_count=1, sql_thread_count=1)
    admin = cluster.execute_setup(*SCHEMA)
    clerk = create_user(cluster, "clerk")
    clerk.execute("CREATE TABLE labels (name text, other text)")
    # The clerk gets these plans from the cache.
    for statement in STATEMENTS[:4]:
        admin.execute(statement)

    for statement in STATEMENTS:
        assert try_execute(clerk, statement).sqlstate == INSUFFICIENT_PRIVILEGE, statement
    admin.execute("GRANT USAGE ON SCHEMA depot TO clerk")
    for statement in STATEMENTS:
        assert try_execute(clerk, statement).sqlstate == SUCCESS, statement


def test_stored_cast_needs_no_schema_usage(start_cluster):
    cluster = start_cluster(node_count=1)
    clerk = create_user(cluster, "clerk")
    cluster.execute_setup(
        *SCHEMA,
        "CREATE TABLE parcels (id int, size depot.sizes DEFAULT 'small'::depot.sizes"
        " CHECK (size = 'small'::depot.sizes), note text)",
        "CREATE INDEX ON parcels (id) WHERE size = 'small'::depot.sizes",
        "CREATE VIEW smallest AS SELECT id FROM parcels WHERE size = 'small'::depot.sizes",
        "ALTER TABLE parcels ADD kind regtype DEFAULT 'depot.sizes'",
        "ALTER TABLE parcels ADD CHECK (pg_typeof(size) = 'depot.sizes'::regtype)",
        "ALTER TABLE parcels OWNER TO clerk; GRANT ALL ON smallest TO clerk",
    )
    for statement in [
        "INSERT INTO parcels (id) VALUES (1)",
        "UPDATE smallest SET id = 2",
        "ALTER TABLE parcels RENAME size TO format",
        "ALTER TABLE parcels ALTER note TYPE int USING 1",
        "CREATE TABLE copies (LIKE parcels INCLUDING ALL)",
        "SELECT pg_get_viewdef('smallest')",
    ]:
        outcome = try_execute(clerk, statement)
        assert outcome.sqlstate == SUCCESS, (statement, outcome)
    assert try_execute(clerk, "TABLE smallest").rows == [(2,)]
