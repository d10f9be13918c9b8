"""A view accepts writes only if PostgreSQL 15 updates it automatically."""

from outcomes import SUCCESS, fetch_value, try_execute

TABLES = [
    "CREATE TABLE parcels AS SELECT g AS id, g AS weight FROM generate_series(1, 2) g",
    "CREATE TABLE depots AS SELECT 1 AS id",
    "CREATE VIEW ranked AS SELECT id, (SELECT max(id) FROM depots) AS rank FROM parcels",
]
WRITES = ["DELETE FROM v", "UPDATE v SET id = 3", "INSERT INTO v (id) VALUES (3)"]


def check_view_writes(connection, query, expected_sqlstate):
    connection.execute(f"CREATE VIEW v AS {query}")
    for write in WRITES:
        assert try_execute(connection, write).sqlstate == expected_sqlstate, (query, write)
    flag_query = "SELECT is_updatable FROM information_schema.views WHERE table_name = 'v'"
    assert fetch_value(connection, flag_query) == ("YES" if expected_sqlstate == SUCCESS else "NO")
    connection.execute("DROP VIEW v")


def test_view_with_multirow_call_outside_select_list_refuses_writes(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(*TABLES)
    for query in [
        "SELECT 1 AS id FROM parcels ORDER BY count(*)",
        "SELECT 1 AS id FROM parcels ORDER BY (SELECT max(parcels.weight))",
        "SELECT 1 AS id FROM parcels WINDOW w AS (ORDER BY count(*))",
        "SELECT (SELECT max(parcels.weight)) AS id FROM parcels",
        "SELECT id FROM parcels ORDER BY row_number() OVER ()",
        "SELECT id FROM parcels WINDOW w AS (ORDER BY weight) ORDER BY rank() OVER w",
        "SELECT id, rank() OVER w FROM parcels WINDOW w AS (ORDER BY weight)",
        "SELECT id FROM parcels ORDER BY generate_series(1, 2)",
        "SELECT id FROM ranked ORDER BY sum(rank) OVER ()",
    ]:
        check_view_writes(connection, query, "55000")
    assert fetch_value(connection, "SELECT sum(id) FROM parcels") == 3


def test_sorted_view_accepts_writes(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(*TABLES)
    for query in [
        "SELECT id, weight AS grams FROM parcels ORDER BY grams DESC, 1, parcels.weight + 1",
        "SELECT p.a AS id FROM parcels p(a, b) ORDER BY b, p",
        "SELECT id FROM parcels WINDOW w AS (ORDER BY weight)",
        "SELECT id FROM parcels ORDER BY (SELECT count(*) FROM depots WHERE id = weight)",
        "SELECT id FROM parcels ORDER BY (WITH d AS MATERIALIZED (TABLE depots) TABLE d)",
        "SELECT id FROM parcels ORDER BY (SELECT rank() OVER (ORDER BY weight))",
        "SELECT id FROM ranked ORDER BY rank, (SELECT max(id + rank) FROM depots)",
    ]:
        check_view_writes(connection, query, SUCCESS)


def test_write_to_view_needs_no_privilege_for_its_order(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        *TABLES,
        "CREATE ROLE clerk",
        "GRANT ALL ON parcels TO clerk",
        "GRANT CREATE ON SCHEMA public TO clerk",
        "CREATE VIEW v AS SELECT id FROM parcels ORDER BY (SELECT max(id) FROM depots)",
        "ALTER VIEW v OWNER TO clerk",
    )
    assert try_execute(connection, "TABLE v").sqlstate == "42501"
    assert connection.execute("DELETE FROM v").rowcount == 2
