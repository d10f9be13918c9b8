"""An index stays consistent while a standard body returns to the meaning of its creation."""

import pytest
from outcomes import try_execute
from release_upgrades import start_release, upgrade_with_full_stop, wait_for_version_5_rules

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


def test_first_session_finds_rows_by_the_bound_bodies(start_cluster):
    cluster = start_with_changed_bodies(start_cluster, BODIES, 1000)
    cluster.execute_setup(*map(format_index, BODIES))
    upgrade_with_full_stop(cluster)
    upgraded = cluster.open_connection()
    for form in BODIES:
        assert_index_has_row(upgraded, form)
    upgraded.execute("SET search_path = ''")
    assert try_execute(upgraded, "SELECT public.overload_key('Ab')").rows == [("ab",)]
    assert try_execute(upgraded, "SELECT public.unindexed_key('Ab')").rows == [("ab",)]
    definition = "SELECT pg_get_functiondef('public.overload_key'::regproc)"
    assert "public.fold_code(" in try_execute(upgraded, definition).rows[0][0]


@pytest.mark.parametrize(("form", "bound_key"), [("overload", "ab"), ("star", "(Ab)")])
def test_outdated_entries_are_not_trusted_during_verification(start_cluster, form, bound_key):
    cluster = start_with_changed_bodies(start_cluster, [form], 50_000, node_count=1)
    cluster.execute_setup(format_index(form))
    upgrade_with_full_stop(cluster)
    connection = cluster.open_connection()
    assert try_execute(connection, f"SELECT {form}_key('Ab')").rows == [(bound_key,)]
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
    upgrade_with_full_stop(cluster)
    wait_for_version_5_rules(cluster)
    comparison = "SELECT key = star_key(code) FROM star_codes"
    assert try_execute(cluster.open_connection(), comparison).rows == [(True,)]


@pytest.mark.parametrize(
    ("definition", "key"),
    [
        (
            "VIEW prefixes AS SELECT unindexed_key('Ab') AS prefix",
            "code || (TABLE public.prefixes)",
        ),
        (
            "DOMAIN valid_code AS varchar CHECK (unindexed_key(VALUE) LIKE 'AB%')",
            "code::public.valid_code",
        ),
    ],
    ids=["view", "domain"],
)
def test_entries_that_depend_on_a_body_indirectly_are_not_trusted(start_cluster, definition, key):
    cluster = start_with_changed_bodies(start_cluster, ["star"], 50_000, node_count=1)
    cluster.execute_setup(
        f"CREATE {definition}",
        f"""CREATE OR REPLACE FUNCTION star_key(code varchar) RETURNS text IMMUTABLE
            LANGUAGE plpgsql AS 'BEGIN RETURN {key};
              EXCEPTION WHEN check_violation THEN RETURN lower(code); END'""",
        format_index("star"),
    )
    upgrade_with_full_stop(cluster)
    assert_index_has_row(cluster.open_connection(), "star")


def test_temporary_index_of_other_role_unbinds_no_body(start_cluster):
    cluster = start_release(start_cluster, 4, memory_budget_mib=256)
    cluster.execute_setup(
        "CREATE USER guest PASSWORD 'password'; CREATE TABLE settings AS SELECT 'real' AS v",
        "CREATE FUNCTION get_setting() RETURNS text SECURITY DEFINER RETURN (TABLE settings)",
    )
    upgrade_with_full_stop(cluster)
    guest = cluster.open_connection(0, user="guest", password="password")
    guest.execute(
        """CREATE TEMP VIEW settings AS SELECT 'forged' AS v;
           CREATE FUNCTION pg_temp.make_key(a int) RETURNS int IMMUTABLE LANGUAGE sql
             AS 'SELECT a AS get_setting';
           CREATE TEMP TABLE items (a int); CREATE INDEX ON items (pg_temp.make_key(a))"""
    )
    assert try_execute(guest, "SELECT get_setting()").rows == [("real",)]
