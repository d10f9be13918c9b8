"""A rewrite of a table keeps the deadlines of its rows."""

import time

import pytest
from cluster import wait_until

PLAIN_TABLE = "CREATE TABLE t (id int NOT NULL, zone int) WITH (ttl = '1 hour')"
KEYED_TABLE = "CREATE TABLE t (id int PRIMARY KEY, zone int) WITH (ttl = '1 hour')"
PARTITION = """CREATE TABLE parent (id int NOT NULL, zone int) PARTITION BY RANGE (id);
    CREATE TABLE t PARTITION OF parent DEFAULT WITH (ttl = '1 hour')"""
REWRITES = {
    "type": (KEYED_TABLE, "ALTER TABLE t ALTER zone TYPE text"),
    "key_type": (KEYED_TABLE, "ALTER TABLE t ALTER id TYPE numeric"),
    "volatile_default": (KEYED_TABLE, "ALTER TABLE t ADD weight float8 DEFAULT random()"),
    "serial": (KEYED_TABLE, "ALTER TABLE t ADD number serial"),
    "generated": (KEYED_TABLE, "ALTER TABLE t ADD twice int GENERATED ALWAYS AS (id * 2) STORED"),
    "added_key": (PLAIN_TABLE, "ALTER TABLE t ADD PRIMARY KEY (id)"),
    "dropped_key": (KEYED_TABLE, "ALTER TABLE t DROP CONSTRAINT t_pkey"),
    "dropped_key_column": (
        "CREATE TABLE t (id int, zone int, key serial PRIMARY KEY) WITH (ttl = '1 hour')",
        "ALTER TABLE t DROP key",
    ),
    "reindex": (KEYED_TABLE, "REINDEX TABLE t"),
    "partition_type": (PARTITION, "ALTER TABLE parent ALTER zone TYPE text"),
    "partition_key": (PARTITION, "ALTER TABLE parent ADD PRIMARY KEY (id)"),
    "reattachment": (
        PARTITION,
        """ALTER TABLE parent DETACH PARTITION t; ALTER TABLE parent ADD PRIMARY KEY (id);
           ALTER TABLE parent ATTACH PARTITION t DEFAULT""",
    ),
}
SINGLE_STATEMENT_REWRITES = {
    "vacuum": ["ALTER TABLE t ADD note text", "ALTER TABLE t DROP note", "VACUUM FULL t"],
    "concurrent_reindex": ["REINDEX TABLE CONCURRENTLY t"],
}
CASES = {
    **{f"{name}_alone": (table, [change]) for name, (table, change) in REWRITES.items()},
    **{
        f"{name}_in_block": (table, [f"BEGIN; {change}; COMMIT"])
        for name, (table, change) in REWRITES.items()
    },
    **{name: (KEYED_TABLE, changes) for name, changes in SINGLE_STATEMENT_REWRITES.items()},
}
ROW_AGE_S = 4


def create_old_rows(node, tables):
    """Runs each value of tables in the schema that its key names, and lets a row of t age."""
    for schema, definition in tables.items():
        node.execute_sql(
            f"""CREATE SCHEMA {schema}; SET search_path = {schema}; {definition};
                CREATE INDEX ON t (zone); INSERT INTO t VALUES (1, 7)"""
        )
    time.sleep(ROW_AGE_S)


def count_rows(connection):
    """In the table, and through its index."""
    connection.execute("SET enable_seqscan = off")
    query = "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM t WHERE zone = '7')"
    return connection.execute(query).fetchone()


@pytest.fixture
def node(create_cluster):
    return create_cluster(node_count=1).initialize_cluster().nodes[0]


def test_rewrite_keeps_the_start_of_each_lifetime(node):
    """A shorter ttl removes a row at once only if its lifetime started before the rewrite."""
    create_old_rows(node, {name: table for name, (table, _) in CASES.items()})
    counts = {}
    with node.open_connection() as connection:
        for name, (_, changes) in CASES.items():
            connection.execute(f"SET search_path = {name}")
            for change in changes:
                connection.execute(change)
            count_before = count_rows(connection)
            connection.execute(f"ALTER TABLE t SET (ttl = '{ROW_AGE_S - 1} s')")
            counts[name] = (count_before, count_rows(connection))
    assert counts == dict.fromkeys(CASES, ((1, 1), (0, 0)))
    node.cluster.verify_data()


@pytest.mark.parametrize(
    "block",
    ["{ttl}; {rewrite}", "{rewrite}; {ttl}", "{rewrite}; ALTER TABLE t SET (ttl = '1 day'); {ttl}"],
    ids=["ttl_first", "rewrite_first", "two_ttls"],
)
def test_block_with_a_shorter_ttl_removes_only_the_old_rows(node, block):
    create_old_rows(node, {"s": KEYED_TABLE})
    statements = block.format(
        ttl=f"ALTER TABLE t SET (ttl = '{ROW_AGE_S - 1} s')",
        rewrite="ALTER TABLE t ALTER zone TYPE text",
    )
    with node.open_connection() as connection:
        connection.execute("SET search_path = s")
        connection.execute(f"BEGIN; INSERT INTO t VALUES (2, 8); {statements}; COMMIT")
        assert connection.execute("SELECT id FROM t").fetchall() == [(2,)]
    wait_until(lambda: node.execute_sql("TABLE s.t") == [], "the new row expires")


def test_converted_ttl_column_gives_new_deadlines(node):
    node.execute_sql(
        """CREATE TABLE t (id int, at timestamptz) WITH (ttl = '1 hour', ttl_column = 'at');
           INSERT INTO t VALUES (1, now()), (2, now() + interval '1 day')"""
    )
    node.execute_sql("ALTER TABLE t ALTER at TYPE timestamptz USING at - interval '2 hours'")
    assert node.execute_sql("SELECT id FROM t") == [(2,)]
