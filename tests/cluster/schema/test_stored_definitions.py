"""No schema change alters the meaning of a view, check or default."""

import os
import subprocess

import pytest
from outcomes import SUCCESS, try_execute
from release_upgrades import start_release, upgrade_with_full_stop, wait_until_converted
from sql_workloads import PARCEL_TABLES, create_user, dump_and_restore, fetch_rows, run_client

JOIN_ALIAS_VIEW = "SELECT j.d FROM (depots CROSS JOIN cards) j(a, b, c, d)"
SWAP_COLUMNS = "ALTER TABLE cards RENAME holder TO old; ALTER TABLE cards RENAME pin TO holder"


@pytest.mark.parametrize("column_name", ["name", pytest.param("region", id="control")])
def test_natural_join_view_survives_add_column(start_cluster, column_name):
    """A column that both tables have only after CREATE VIEW is not a join column of the view."""
    cluster = start_cluster(node_count=3)
    cluster.execute_setup(
        *PARCEL_TABLES,
        "CREATE VIEW located AS SELECT * FROM parcels NATURAL JOIN depots",
        f"ALTER TABLE parcels ADD COLUMN {column_name} text",
    )
    results = [cluster.try_execute(node, "SELECT * FROM located ORDER BY id") for node in range(3)]
    cluster.assert_synced()
    for outcome in results:
        assert outcome.rows == [(1, 10, "lost", "north"), (2, 20, "sorted", "south")]


@pytest.mark.parametrize("column_name", ["name", pytest.param("label", id="control")])
@pytest.mark.parametrize(
    ("view_query", "expected_rows"),
    [
        pytest.param(
            "SELECT id FROM parcels NATURAL JOIN depots", [(10,), (20,)], id="natural_join"
        ),
        pytest.param(
            "SELECT depot_id FROM depots d WHERE EXISTS"
            " (SELECT FROM parcels p WHERE p.depot_id = d.depot_id AND name = 'north')",
            [(1,)],
            id="outer_reference",
        ),
        pytest.param(
            "SELECT name FROM parcels JOIN depots USING (depot_id)",
            [("north",), ("south",)],
            id="unqualified_column",
        ),
    ],
)
def test_view_keeps_column_references_after_add_column(
    start_cluster, view_query, expected_rows, column_name
):
    connection = start_cluster(node_count=1).execute_setup(
        *PARCEL_TABLES,
        f"CREATE VIEW report AS {view_query}",
        f"ALTER TABLE parcels ADD COLUMN {column_name} text",
    )
    assert fetch_rows(connection, "SELECT * FROM report ORDER BY 1") == expected_rows


@pytest.mark.parametrize("column_name", ["status", pytest.param("label", id="control")])
def test_view_survives_replacement_of_renamed_column(start_cluster, column_name):
    connection = start_cluster(node_count=1).execute_setup(
        *PARCEL_TABLES,
        "CREATE VIEW report AS SELECT id, status FROM parcels",
        "ALTER TABLE parcels RENAME status TO old_status",
        f"ALTER TABLE parcels ADD COLUMN {column_name} int",
    )
    assert fetch_rows(connection, "TABLE report ORDER BY id") == [(10, "lost"), (20, "sorted")]


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(["CREATE VIEW v (a, b) AS SELECT * FROM parcels"], id="column_list"),
        pytest.param(
            ["CREATE VIEW v AS SELECT * FROM parcels", "ALTER VIEW v RENAME status TO b"],
            id="renamed_column",
        ),
        pytest.param(["CREATE VIEW v (a, b) AS SELECT id, status FROM parcels"], id="control"),
    ],
)
def test_view_with_renamed_columns_is_updatable(start_cluster, statements):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, status text)", *statements
    )
    assert fetch_rows(connection, "INSERT INTO v VALUES (1, 'new') RETURNING b") == [("new",)]


@pytest.mark.parametrize("column_name", ["depot_id", "remark"], ids=["same_name", "control"])
def test_added_column_does_not_change_view(start_cluster, column_name):
    """In the view, depot_id is the column of parcels, because assignments has none."""
    cluster = start_cluster(node_count=1)
    clerk = create_user(cluster, "clerk")
    admin = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, depot_id int)",
        "INSERT INTO parcels VALUES (1, 10), (2, 20)",
        "CREATE TABLE assignments (user_name text, assigned_depot_id int)",
        "INSERT INTO assignments VALUES ('clerk', 10)",
        """CREATE VIEW own_parcels AS SELECT id FROM parcels WHERE EXISTS (
             SELECT FROM assignments
             WHERE user_name = current_user AND assigned_depot_id = depot_id)""",
        "GRANT SELECT ON own_parcels TO clerk",
    )
    assert clerk.execute("SELECT id FROM own_parcels").fetchall() == [(1,)]

    admin.execute(f"ALTER TABLE assignments ADD {column_name} int DEFAULT 10")

    assert clerk.execute("SELECT id FROM own_parcels").fetchall() == [(1,)]


@pytest.mark.parametrize(
    "query, column_name",
    [
        pytest.param(
            "SELECT id, status FROM parcels JOIN depots USING (id)", "status", id="ambiguous"
        ),
        pytest.param(
            "SELECT id, status FROM parcels NATURAL JOIN depots", "status", id="natural_join"
        ),
        pytest.param("SELECT id, status FROM parcels NATURAL JOIN depots", "remark", id="control"),
    ],
)
def test_added_column_keeps_join_view(start_cluster, query, column_name):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE parcels (id int, status text)",
        "INSERT INTO parcels VALUES (1, 'sorted')",
        "CREATE TABLE depots (id int); INSERT INTO depots VALUES (1)",
        f"CREATE VIEW parcel_states AS {query}",
        f"ALTER TABLE depots ADD {column_name} text",
    )

    outcome = try_execute(connection, "SELECT * FROM parcel_states")

    assert (outcome.sqlstate, outcome.rows) == (SUCCESS, [(1, "sorted")])


@pytest.mark.parametrize("column_name", ["city", "remark"], ids=["same_name", "control"])
def test_natural_join_view_survives_added_column(start_cluster, column_name):
    """A client reads the view on one node after another, as a driver with several hosts does."""
    cluster = start_cluster()
    cluster.execute_setup(
        "CREATE TABLE parcels (depot_id int, status text)",
        "INSERT INTO parcels VALUES (1, 'sorted')",
        "CREATE TABLE depots (depot_id int, city text); INSERT INTO depots VALUES (1, 'Graz')",
        "CREATE VIEW parcel_depots AS SELECT * FROM parcels NATURAL JOIN depots",
        f"ALTER TABLE parcels ADD {column_name} text",
    )

    results = [cluster.try_execute(node, "SELECT * FROM parcel_depots").rows for node in range(3)]

    assert results == [[(1, "sorted", "Graz")]] * 3, f"states={cluster.get_states()}"


@pytest.mark.parametrize(
    ("query", "change"),
    [
        pytest.param(JOIN_ALIAS_VIEW, "ALTER TABLE cards DROP note", id="join_alias_list"),
        pytest.param("SELECT (cards).holder FROM cards", SWAP_COLUMNS, id="field_selection"),
        pytest.param(
            "SELECT public.cards.holder FROM cards",
            "ALTER TABLE cards RENAME holder TO name",
            id="qualified_column",
        ),
        pytest.param(
            "SELECT holder FROM cards GROUP BY id",
            "ALTER TABLE cards DROP CONSTRAINT cards_pkey",
            id="primary_key",
        ),
        pytest.param(
            "SELECT j.c FROM cards j(a, b, c)", "ALTER TABLE cards DROP note", id="control_drop"
        ),
        pytest.param("SELECT cards.holder FROM cards", SWAP_COLUMNS, id="control_rename"),
    ],
)
def test_view_keeps_its_column_after_table_change(start_cluster, query, change):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE depots (id int); INSERT INTO depots VALUES (1)",
        "CREATE TABLE cards (id int PRIMARY KEY, note text, holder text, pin text)",
        "INSERT INTO cards VALUES (1, '', 'Ann', '4711')",
        f"CREATE VIEW holders AS {query}",
    )
    assert try_execute(connection, change).sqlstate in (SUCCESS, "2BP01", "0A000")
    outcome = try_execute(connection, "SELECT * FROM holders")
    assert outcome.rows == [("Ann",)], outcome.message


@pytest.mark.parametrize(
    "change",
    [
        pytest.param("ALTER TABLE parcels ADD note text", id="added_column"),
        pytest.param("", id="control"),
    ],
)
def test_restored_view_accepts_writes(start_cluster, change):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, weight int)",
        "CREATE VIEW heavy AS SELECT * FROM parcels WHERE weight > 10",
        change,
    )
    url = "postgresql://admin@{host}:{port}/quorate".format(**cluster.nodes[0])
    options = {"env": {**os.environ, "PGPASSWORD": cluster.password}, "capture_output": True}
    dump = subprocess.run(["pg_dump", url], check=True, **options).stdout
    connection.execute("DROP TABLE parcels CASCADE")
    subprocess.run(["psql", "-vON_ERROR_STOP=1", url], input=dump, check=True, **options)
    assert try_execute(connection, "INSERT INTO heavy VALUES (1, 20)").sqlstate == SUCCESS


@pytest.mark.parametrize(
    "query",
    [
        pytest.param("SELECT depot.parcels.weight FROM depot.parcels", id="qualified_column"),
        pytest.param("SELECT weight FROM depot.parcels, public.parcels", id="same_table_name"),
        pytest.param("SELECT parcels.weight FROM depot.parcels", id="control"),
    ],
)
def test_view_survives_rename_of_unused_column(start_cluster, query):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE SCHEMA depot",
        "CREATE TABLE depot.parcels AS SELECT 5 AS weight, 'fragile' AS note",
        "CREATE TABLE public.parcels AS SELECT 1 AS id",
        f"CREATE VIEW weights AS {query}",
        "ALTER TABLE depot.parcels RENAME note TO remark",
    )
    assert fetch_rows(connection, "SELECT * FROM weights") == [(5,)]


@pytest.mark.parametrize(
    ("query", "change"),
    [
        pytest.param(
            "SELECT c FROM (parcels JOIN depots ON id = depot_id) AS j (a, b, c)",
            "ALTER TABLE parcels DROP note",
            id="join_column_aliases",
        ),
        pytest.param(
            "SELECT (parcels).weight FROM parcels",
            "ALTER TABLE parcels RENAME weight TO net; ALTER TABLE parcels RENAME price TO weight",
            id="field_selection",
        ),
        pytest.param(
            "SELECT c FROM parcels AS p (a, b, c)", "ALTER TABLE parcels DROP note", id="control"
        ),
    ],
)
def test_view_reads_same_column_after_change(start_cluster, query, change):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE parcels AS SELECT 1 AS id, 0 AS note, 5 AS weight, 99 AS price",
        "CREATE TABLE depots AS SELECT 1 AS depot_id",
        f"CREATE VIEW weights AS {query}",
        change,
    )
    assert fetch_rows(connection, "SELECT * FROM weights") == [(5,)]


@pytest.mark.parametrize(
    "grouping", [pytest.param("id", id="by_key"), pytest.param("id, name", id="control")]
)
def test_dropping_primary_key_leaves_no_invalid_view(start_cluster, grouping):
    """PostgreSQL refuses the ALTER TABLE with 2BP01 if the view needs the key."""
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE depots (id int PRIMARY KEY, name text)",
        f"CREATE VIEW totals AS SELECT id, name, count(*) FROM depots GROUP BY {grouping}",
        "CREATE TYPE unrelated AS ENUM ('a')",
    )
    try_execute(connection, "ALTER TABLE depots DROP CONSTRAINT depots_pkey")
    statements = ["SELECT * FROM totals", "DROP TYPE unrelated"]
    assert [try_execute(connection, text).sqlstate for text in statements] == [SUCCESS] * 2


@pytest.mark.parametrize(
    "change",
    [
        pytest.param("ALTER TABLE depot.parcels ADD note text", id="added_column"),
        pytest.param("SELECT 1", id="control"),
    ],
)
def test_restored_view_stays_updatable(start_cluster, change):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE SCHEMA depot",
        "CREATE TABLE depot.parcels (id int PRIMARY KEY, weight int)",
        "CREATE VIEW depot.heavy AS SELECT * FROM depot.parcels WHERE weight > 30",
        change,
        "INSERT INTO depot.heavy VALUES (1, 40)",
    )
    dump = run_client(cluster, "pg_dump", "--schema=depot")
    connection.execute("DROP SCHEMA depot CASCADE")
    run_client(cluster, "psql", "-X", "-vON_ERROR_STOP=1", input_text=dump)
    assert try_execute(connection, "INSERT INTO depot.heavy VALUES (2, 40)").sqlstate == SUCCESS


@pytest.mark.parametrize(
    ("definition", "new_type", "value"),
    [
        pytest.param("varchar(5) CHECK (length(c) = 5)", "int", "12345", id="implicit_cast"),
        pytest.param("varchar(5) CHECK (c >= '100')", "int", "20", id="literal_type"),
        pytest.param("varchar(5) CHECK (c::text >= '100')", "int", "20", id="control"),
    ],
)
def test_check_keeps_its_meaning_after_retyping(start_cluster, definition, new_type, value):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(f"CREATE TABLE codes (c {definition})")
    for statement in (
        f"ALTER TABLE codes ALTER c TYPE {new_type} USING c::{new_type}",
        f"INSERT INTO codes VALUES ({value})",
    ):
        assert try_execute(connection, statement).sqlstate == SUCCESS


@pytest.mark.parametrize("cast", ["", "::regclass"], ids=["untyped", "control_cast"])
def test_dump_with_regclass_default_restores(start_cluster, tmp_path, cast):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup(
        "CREATE SCHEMA depot; SET search_path = depot; CREATE TABLE parcels ()",
        f"CREATE TABLE revisions (source regclass DEFAULT 'depot.parcels'{cast})",
    )
    restore = dump_and_restore(cluster, tmp_path / "dump")
    assert restore.returncode == 0, restore.stderr


@pytest.mark.parametrize("group_keys", ["id", "id, label"], ids=["key_only", "control_all_columns"])
def test_dump_of_view_grouped_by_primary_key_restores(start_cluster, tmp_path, group_keys):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup(
        "CREATE SCHEMA depot; SET search_path = depot",
        "CREATE TABLE parcels (id int PRIMARY KEY, label text)",
        f"CREATE VIEW totals AS SELECT id, label, count(*) FROM parcels GROUP BY {group_keys}",
    )
    restore = dump_and_restore(cluster, tmp_path / "dump")
    assert restore.returncode == 0, restore.stderr


def test_views_of_earlier_release_regain_their_meaning(start_cluster, tmp_path):
    """The migration runs on the earlier release, where it breaks each of these views."""
    queries = {
        "natural_join": "SELECT * FROM parcels NATURAL JOIN depots",
        "qualified": "SELECT depot.parcels.weight FROM depot.parcels",
        "field": "SELECT (parcels).weight FROM parcels",
        "same_name": "SELECT weight FROM depot.parcels, public.parcels",
        "renamed (a, b, c)": "SELECT * FROM parcels ORDER BY weight",
    }
    cluster = start_release(start_cluster, 1, node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE parcels AS SELECT 7 AS other; CREATE SCHEMA depot; SET search_path = depot",
        "CREATE TABLE parcels AS SELECT 1 AS depot_id, 5 AS weight, 99 AS price",
        "CREATE TABLE depots AS SELECT 1 AS depot_id, 'Graz' AS city",
        "CREATE TABLE stops AS SELECT 1 AS id, 2 AS unused",
        "CREATE VIEW stop_rows AS SELECT to_json(stops)::text FROM stops",
        *(f"CREATE VIEW {name} AS {query}" for name, query in queries.items()),
    )
    statements = [f"TABLE depot.{name.split()[0]}" for name in queries]
    expected_rows = [fetch_rows(connection, statement) for statement in statements]
    connection.execute(
        """ALTER TABLE parcels RENAME weight TO net; ALTER TABLE parcels RENAME price TO weight;
           ALTER TABLE parcels ADD city text"""
    )

    upgrade_with_full_stop(cluster)

    connection = cluster.execute_setup("ALTER TABLE depot.stops DROP unused")
    assert [fetch_rows(connection, statement) for statement in statements] == expected_rows
    restore = dump_and_restore(cluster, tmp_path / "dump")
    assert restore.returncode == 0, restore.stderr
    assert [fetch_rows(connection, statement) for statement in statements] == expected_rows
    assert fetch_rows(connection, "TABLE depot.stop_rows") == [('{"id":1}',)]
    assert fetch_rows(connection, "UPDATE depot.renamed SET b = 6 RETURNING *") == [(1, 6, 99)]


def test_views_over_system_tables_survive_upgrade(start_cluster):
    """The first release had other OIDs for these tables, and fewer columns for sessions."""
    queries = [
        "SELECT c.*, p.privilege_type FROM information_schema.columns c"
        " JOIN information_schema.table_privileges p USING (table_schema, table_name)"
        " WHERE table_name = 'parcels'",
        "SELECT t.*, i.indexname FROM pg_tables t JOIN pg_indexes i USING (schemaname, tablename)",
        "SELECT l FROM quorate.sessions s (a, b, c, d, e, f, g, h, i, j, k, l)"
        " WHERE c = pg_backend_pid()",
        "SELECT * FROM pg_stat_activity WHERE false",
    ]
    cluster = start_release(start_cluster, 1, node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY)",
        *(f"CREATE VIEW v{index} AS {query}" for index, query in enumerate(queries)),
    )
    expected_rows = [fetch_rows(connection, f"TABLE v{index}") for index in range(len(queries))]

    upgrade_with_full_stop(cluster)

    connection = cluster.open_connection()
    for index, rows in enumerate(expected_rows):
        assert fetch_rows(connection, f"TABLE v{index}") == rows
        [(definition,)] = fetch_rows(connection, f"SELECT pg_get_viewdef('v{index}')")
        assert fetch_rows(connection, definition) == rows


def create_regclass_default(start_cluster, release, default):
    cluster = start_release(start_cluster, release, node_count=1)
    cluster.execute_setup(
        "CREATE SCHEMA depot; SET search_path = depot; CREATE TABLE parcels ()",
        f"CREATE TABLE public.revisions (source regclass DEFAULT {default})",
    )
    upgrade_with_full_stop(cluster)
    return cluster


INSERT_REVISION = "INSERT INTO revisions DEFAULT VALUES RETURNING source::text"


def test_regclass_default_of_first_release_is_printed_as_it_is_stored(start_cluster):
    cluster = create_regclass_default(start_cluster, 1, "'depot.parcels'")
    assert cluster.try_execute(0, INSERT_REVISION).rows == [("depot.parcels",)]
    default = cluster.try_execute(0, "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef")
    assert default.rows == [("'depot.parcels'::regclass",)]


@pytest.mark.parametrize("release", [1, 2, 3])
def test_system_view_constant_never_names_another_view(start_cluster, release):
    cluster = create_regclass_default(start_cluster, release, "'pg_tables'::regclass")
    if release == 1:
        for _ in range(2):
            outcome = cluster.try_execute(0, INSERT_REVISION)
            assert outcome.sqlstate == "42P09" and "revisions" in outcome.message, outcome
            wait_until_converted(cluster)
        cluster.execute_setup("ALTER TABLE revisions ALTER source SET DEFAULT 'pg_tables'")
    assert cluster.try_execute(0, INSERT_REVISION).rows == [("pg_tables",)]


@pytest.mark.known_bug("release 0.1.0 did not store the column's former type")
def test_check_that_first_release_retyped_keeps_its_meaning_or_is_reported(start_cluster):
    cluster = start_release(start_cluster, 1, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE labels (code text CHECK (code > '10'))",
        "ALTER TABLE labels ALTER code TYPE int USING code::int",
    )
    upgrade_with_full_stop(cluster)
    # As text, 9 is greater than 10.
    assert cluster.try_execute(0, "INSERT INTO labels VALUES (9)").sqlstate != "23514"


def test_check_that_first_release_retyped_is_printed_as_it_is_enforced(start_cluster):
    insert = "INSERT INTO labels VALUES (9)"
    cluster = start_release(start_cluster, 1, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE labels (code text CHECK (code > '10'))",
        "ALTER TABLE labels ALTER code TYPE int USING code::int",
    )
    assert cluster.try_execute(0, insert).sqlstate == "23514"
    upgrade_with_full_stop(cluster)
    assert cluster.try_execute(0, insert).sqlstate == "23514"
    check = cluster.try_execute(0, "SELECT pg_get_constraintdef(oid) FROM pg_constraint")
    assert check.rows == [("CHECK ((code > 10))",)]


@pytest.mark.parametrize(
    ("histories", "text_query"),
    [
        pytest.param(
            [
                (1, "CREATE TABLE t (c regclass DEFAULT 'pg_tables'::regclass)"),
                (
                    2,
                    "CREATE TABLE t (c regclass DEFAULT 'pg_stat_statements'::regclass)",
                ),
            ],
            "SELECT adbin FROM pg_attrdef",
            id="system_view",
        ),
        pytest.param(
            [
                (
                    1,
                    "CREATE TABLE t (c text CHECK (c > '10'));"
                    " ALTER TABLE t ALTER c TYPE int USING c::int",
                ),
                (
                    1,
                    "CREATE TABLE t (c bigint CHECK (c > '10')); ALTER TABLE t ALTER c TYPE int",
                ),
            ],
            "SELECT conbin, atttypid FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid"
            " WHERE attname = 'c'",
            id="retyped_check",
        ),
    ],
)
def test_earlier_releases_store_one_text_for_two_meanings(start_cluster, histories, text_query):
    """No later release can tell these definitions apart, to repair or refuse just one of them."""
    first, second = (
        fetch_rows(
            start_release(start_cluster, release, node_count=1).execute_setup(script), text_query
        )
        for release, script in histories
    )
    assert len(first) == 1
    assert first == second


def test_regclass_constant_without_schema_names_its_only_candidate(start_cluster, tmp_path):
    cluster = start_release(start_cluster, 1, node_count=1)
    cluster.execute_setup(
        "CREATE SCHEMA depot; SET search_path = depot; CREATE TABLE parcels ()",
        "CREATE TABLE revisions (source regclass DEFAULT 'parcels')",
        "CREATE TABLE labels (); CREATE TABLE public.labels ()",
        "CREATE VIEW sources AS SELECT coalesce(NULL::regclass, 'labels')::text",
    )
    upgrade_with_full_stop(cluster)
    connection = cluster.open_connection()
    insert = "INSERT INTO depot.{} DEFAULT VALUES RETURNING source::text"

    assert fetch_rows(connection, "TABLE depot.sources") == [("depot.labels",)]

    connection.execute("DROP VIEW depot.sources")
    restore = dump_and_restore(cluster, tmp_path / "dump")
    assert restore.returncode == 0, restore.stderr
    assert fetch_rows(connection, insert.format("revisions")) == [("depot.parcels",)]


def test_shifted_join_aliases_of_earlier_release_regain_their_columns(start_cluster, tmp_path):
    queries = {
        "shifted": "SELECT e FROM (depots CROSS JOIN cards) j(a, b, c, d, e)",
        "too_long": "SELECT a, e, g FROM (depots CROSS JOIN cards) j(a, b, c, d, e, f, g)",
        "unaliased": "SELECT holder FROM (depots CROSS JOIN cards) j(a, b, c, d)",
        "adjacent": "SELECT d, e FROM (depots CROSS JOIN cards) j(a, b, c, d, e)",
        "unshifted": "SELECT a, pin FROM (depots CROSS JOIN cards) j(a)",
        "whole_row": "SELECT e, to_json(o)::text FROM (depots CROSS JOIN cards) j(a, b, c, d, e),"
        " owners o",
    }
    cluster = start_release(start_cluster, 1, node_count=1)
    connection = cluster.execute_setup(
        "CREATE SCHEMA depot; SET search_path = depot; CREATE TABLE owners AS SELECT 8 AS id",
        "CREATE TABLE depots AS SELECT 0 AS former, 1 AS id, 2 AS unused, 3 AS spare",
        "ALTER TABLE depots DROP former",
        "CREATE TABLE cards AS SELECT 4 AS id, 5 AS holder, 6 AS pin, 7 AS code",
        *(f"CREATE VIEW {name} AS {query}" for name, query in queries.items()),
    )
    statements = [f"TABLE depot.{name}" for name in queries]
    expected_rows = [fetch_rows(connection, statement) for statement in statements]
    connection.execute("ALTER TABLE depots DROP unused; ALTER TABLE depots DROP spare")

    upgrade_with_full_stop(cluster)

    connection = cluster.open_connection()
    assert [fetch_rows(connection, statement) for statement in statements] == expected_rows
    connection.execute("ALTER TABLE depot.cards RENAME holder TO name")
    assert [fetch_rows(connection, statement) for statement in statements] == expected_rows
    restore = dump_and_restore(cluster, tmp_path / "dump")
    assert restore.returncode == 0, restore.stderr
    assert [fetch_rows(connection, statement) for statement in statements] == expected_rows


def test_nullif_in_table_expression_keeps_left_type(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE scans (day date, at timestamp, CHECK (length(nullif(day, at)::text) = 10))"
    )
    outcome = try_execute(connection, "INSERT INTO scans VALUES ('2020-01-01', '2020-01-02')")
    assert outcome.sqlstate == SUCCESS, outcome


def test_index_over_nullif_of_earlier_release_stays_unique(start_cluster):
    insert = "INSERT INTO scans VALUES ('2020-01-01', '2020-01-02')"
    cluster = start_release(start_cluster, 1, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE scans (day date, at timestamp)",
        "CREATE UNIQUE INDEX ON scans (nullif(day, at))",
        insert,
    )
    upgrade_with_full_stop(cluster)
    connection = cluster.open_connection()
    assert try_execute(connection, insert).sqlstate == "23505"
    query = "SELECT count(*) FROM scans WHERE nullif(day, at) = '2020-01-01'"
    assert try_execute(connection, query).rows == [(1,)]
