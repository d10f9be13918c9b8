"""An index stays consistent while a standard body returns to the meaning of its creation."""

import pytest
from cluster import wait_until
from outcomes import SUCCESS, try_execute
from release_upgrades import start_release, upgrade_nodes, wait_for_version_5_rules

ATTRIBUTES = "RETURNS text IMMUTABLE RETURN"
# Each body but `ordinality` has another result once it is bound.
BODIES = {
    "overload": "fold_code(code)",
    "volatile_callee": "normalize_code(code)",
    "star": "(SELECT s::text FROM (SELECT * FROM parse_code(code)) s)",
    "row_star": "(SELECT md5(ROW(s.*)::text) FROM parse_code(code) s)",
    "ordinality": "(SELECT s::text FROM parse_code(code) WITH ORDINALITY s)",
}


def start_with_changed_bodies(start_cluster, forms, row_count, **options):
    cluster = start_release(start_cluster, 4, memory_budget_mib=256, **options)
    cluster.execute_setup(
        "CREATE TYPE parts AS (a text)",
        """CREATE FUNCTION parse_code(code text) RETURNS parts IMMUTABLE LANGUAGE plpgsql
           AS 'DECLARE r public.parts; BEGIN r.a := code; RETURN r; END'""",
        f"CREATE FUNCTION fold_code(code text) {ATTRIBUTES} lower(code)",
        "CREATE FUNCTION normalize_code(code varchar) RETURNS text RETURN fold_code(code)",
        *(
            f"CREATE FUNCTION {form}_key(code varchar) {ATTRIBUTES} {BODIES[form]}"
            for form in forms
        ),
        f"CREATE FUNCTION unindexed_key(code varchar) {ATTRIBUTES} fold_code(code)",
        f"CREATE FUNCTION fold_code(code varchar) {ATTRIBUTES} upper(code::text)",
        "ALTER TYPE parts ADD ATTRIBUTE b int",
    )
    for form in forms:
        cluster.execute_setup(
            f"CREATE TABLE {form}_codes (id int PRIMARY KEY, code varchar)",
            f"INSERT INTO {form}_codes SELECT n, 'Ab' || n FROM generate_series(1, {row_count}) n",
        )
    return cluster


def format_index(form):
    return f"CREATE UNIQUE INDEX ON {form}_codes ({form}_key(code))"


def assert_index_has_row(connection, form):
    lookup = f"SELECT id FROM {form}_codes WHERE {form}_key(code) = {form}_key('Ab999')"
    assert try_execute(connection, lookup).rows == [(999,)], form
    insert = f"INSERT INTO {form}_codes VALUES (0, 'Ab999')"
    assert try_execute(connection, insert).sqlstate == "23505", form


@pytest.mark.parametrize("builder", ["earlier_release", "upgraded_node"])
def test_both_releases_compute_same_entries(start_cluster, builder):
    cluster = start_with_changed_bodies(start_cluster, BODIES, 1000)
    if builder == "earlier_release":
        cluster.execute_setup(*map(format_index, BODIES))
    upgrade_nodes(cluster, [0])
    upgraded, earlier = cluster.open_connection(0), cluster.open_connection(1)
    for form in BODIES:
        if builder == "upgraded_node":
            # The call caches the bound body.
            upgraded.execute(f"SELECT {form}_key('Ab')")
            upgraded.execute(format_index(form))
        assert_index_has_row(upgraded, form)
        assert_index_has_row(earlier, form)
    upgraded.execute("SET search_path = ''")
    assert try_execute(upgraded, "SELECT public.overload_key('Ab')").rows == [("AB",)]
    assert try_execute(upgraded, "SELECT public.unindexed_key('Ab')").rows == [("ab",)]
    definition = "SELECT pg_get_functiondef('public.overload_key'::regproc)"
    assert "public.fold_code(" in try_execute(upgraded, definition).rows[0][0]


@pytest.mark.parametrize(("form", "bound_key"), [("overload", "ab"), ("star", "(Ab)")])
def test_outdated_entries_are_not_trusted_during_verification(start_cluster, form, bound_key):
    cluster = start_with_changed_bodies(start_cluster, [form], 50_000, node_count=1)
    cluster.execute_setup(format_index(form))
    upgrade_nodes(cluster, [0])
    connection = cluster.open_connection()
    wait_until(
        lambda: try_execute(connection, f"SELECT {form}_key('Ab')").rows == [(bound_key,)],
        "the body has the meaning of its creation",
    )
    assert_index_has_row(connection, form)
    wait_for_version_5_rules(cluster)
    assert_index_has_row(connection, form)


@pytest.mark.parametrize(
    "is_replaced",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.known_bug("no upgrade recomputes a generated column")
        ),
    ],
)
def test_generated_column_equals_its_expression_after_upgrade(start_cluster, is_replaced):
    cluster = start_with_changed_bodies(start_cluster, ["star"], 1, node_count=1)
    cluster.execute_setup(
        "ALTER TABLE star_codes ADD key text GENERATED ALWAYS AS (star_key(code)) STORED"
    )
    if is_replaced:
        cluster.execute_setup(
            f"CREATE OR REPLACE FUNCTION star_key(code varchar) {ATTRIBUTES} {BODIES['star']}"
        )
    upgrade_nodes(cluster, [0])
    wait_for_version_5_rules(cluster)
    comparison = "SELECT key = star_key(code) FROM star_codes"
    assert try_execute(cluster.open_connection(), comparison).rows == [(True,)]


@pytest.mark.known_bug("list_indexed_routines does not follow a call through a view")
def test_upgraded_node_finds_entries_that_depend_on_view(start_cluster):
    cluster = start_with_changed_bodies(start_cluster, ["star"], 1000)
    cluster.execute_setup(
        "CREATE VIEW prefixes AS SELECT unindexed_key('Ab') AS prefix",
        f"CREATE OR REPLACE FUNCTION star_key(code varchar) {ATTRIBUTES} code || (TABLE prefixes)",
        format_index("star"),
    )
    upgrade_nodes(cluster, [0])
    assert_index_has_row(cluster.open_connection(0), "star")


@pytest.mark.known_bug("list_indexed_routines does not follow a call through a domain's check")
def test_upgraded_node_finds_entries_that_depend_on_domain(start_cluster):
    cluster = start_with_changed_bodies(start_cluster, ["star"], 1000)
    cluster.execute_setup(
        "CREATE DOMAIN valid_code AS varchar CHECK (unindexed_key(VALUE) LIKE 'AB%')",
        f"CREATE OR REPLACE FUNCTION star_key(code varchar) {ATTRIBUTES} code::valid_code",
        format_index("star"),
    )
    upgrade_nodes(cluster, [0])
    assert_index_has_row(cluster.open_connection(0), "star")


def test_unindexed_body_does_not_scan_indexed_bodies_for_each_routine(start_cluster):
    """Such scans would take minutes."""
    cluster = start_release(start_cluster, 4, memory_budget_mib=512)
    definition = "(code text) RETURNS text IMMUTABLE LANGUAGE plpgsql"
    cluster.execute_setup(
        ";".join(
            f"CREATE FUNCTION other_{index}{definition} AS 'BEGIN RETURN code; END'"
            for index in range(1000)
        ),
        f"CREATE FUNCTION make_key{definition} AS 'BEGIN {'NULL; ' * 5000} RETURN code; END'",
        "CREATE TABLE codes (code text); CREATE INDEX ON codes (make_key(code))",
        f"CREATE PROCEDURE run_queries() BEGIN ATOMIC {'SELECT 1; ' * 40} END",
    )
    upgrade_nodes(cluster, [0])
    connection = cluster.open_connection(0)
    connection.execute("SET statement_timeout = '30s'")
    assert try_execute(connection, "CALL run_queries()").sqlstate == SUCCESS


@pytest.mark.known_bug("a name in any indexed function defers the binding of that routine")
def test_temporary_index_of_other_role_unbinds_no_body(start_cluster):
    cluster = start_release(start_cluster, 4, memory_budget_mib=256)
    cluster.execute_setup(
        "CREATE USER guest PASSWORD 'password'; CREATE TABLE settings AS SELECT 'real' AS v",
        "CREATE FUNCTION get_setting() RETURNS text SECURITY DEFINER RETURN (TABLE settings)",
    )
    upgrade_nodes(cluster, [0])
    guest = cluster.open_connection(0, user="guest", password="password")
    guest.execute(
        """CREATE TEMP VIEW settings AS SELECT 'forged' AS v;
           CREATE FUNCTION pg_temp.make_key(a int) RETURNS int IMMUTABLE LANGUAGE sql
             AS 'SELECT a AS get_setting';
           CREATE TEMP TABLE items (a int); CREATE INDEX ON items (pg_temp.make_key(a))"""
    )
    assert try_execute(guest, "SELECT get_setting()").rows == [("real",)]
