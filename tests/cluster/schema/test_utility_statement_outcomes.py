"""SQLSTATEs of rare utility statements. Each `control` server is PostgreSQL 15."""

import contextlib
import shutil
import subprocess

import psycopg
import pytest
from cluster import Cluster
from outcomes import SUCCESS, fetch_value, try_execute
from postgres_server import POSTGRES_BINARY_DIRECTORY, run_postgres

FEATURE_NOT_SUPPORTED = "0A000"
CREATE_FUNCTION = "CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'"

on_both_servers = pytest.mark.parametrize("connection", ["quorate", "control"], indirect=True)


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), node_count=1) as cluster:
        yield cluster.initialize_cluster().nodes[0]
    shutil.rmtree(cluster.directory / "data")


@pytest.fixture(scope="module")
def postgres_address():
    with run_postgres() as address:
        yield address


@pytest.fixture
def connection(request, node):
    """A connection whose transaction is rolled back after the test."""
    is_control = getattr(request, "param", None) == "control"
    address = (
        request.getfixturevalue("postgres_address") if is_control else node.get_connection_string()
    )
    with contextlib.closing(psycopg.connect(address)) as connection:
        yield connection
        connection.rollback()


@pytest.mark.parametrize(
    ("statement", "expected_warning"),
    [
        ("GRANT SELECT ON parcels TO PUBLIC", "01007"),
        ("REVOKE SELECT ON parcels FROM PUBLIC", "01006"),
        ("GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC", "01007"),
        ("REVOKE USAGE ON SCHEMA public FROM PUBLIC", "01006"),
        ("REVOKE EXECUTE ON FUNCTION get_one FROM PUBLIC", "01006"),
    ],
    ids=["grant", "revoke", "all_tables", "schema", "function"],
)
@on_both_servers
def test_privilege_change_by_grantee_only_warns(connection, statement, expected_warning):
    connection.execute(
        "CREATE TABLE parcels (id int); CREATE ROLE clerk; GRANT SELECT ON parcels TO clerk;"
        f"{CREATE_FUNCTION}; SET ROLE clerk"
    )
    warnings = set()
    connection.add_notice_handler(lambda notice: warnings.add(notice.sqlstate))
    assert try_execute(connection, statement).sqlstate == SUCCESS
    assert warnings == {expected_warning}
    assert connection.execute("SELECT get_one(), count(*) FROM parcels").fetchall() == [(1, 0)]
    assert not fetch_value(connection, "SELECT has_table_privilege('public', 'parcels', 'SELECT')")


@pytest.mark.parametrize(
    ("statement", "expected_sqlstate"),
    [
        ("GRANT bogus ON SCHEMA public TO PUBLIC", "42601"),
        ("GRANT USAGE ON SCHEMA public TO missing", "42704"),
    ],
)
@on_both_servers
def test_invalid_grant_by_grantee_is_refused(connection, statement, expected_sqlstate):
    connection.execute("CREATE ROLE clerk; SET ROLE clerk")
    assert try_execute(connection, statement).sqlstate == expected_sqlstate


@on_both_servers
def test_table_lock_needs_usage_of_schema(connection):
    connection.execute(
        "CREATE SCHEMA depot; CREATE TABLE depot.parcels (); CREATE ROLE clerk;"
        "GRANT DELETE ON depot.parcels TO clerk; SET ROLE clerk"
    )
    assert try_execute(connection, "LOCK depot.parcels").sqlstate == "42501"


@pytest.mark.parametrize(
    ("mode", "expected_sqlstate"), [("ACCESS SHARE", SUCCESS), ("EXCLUSIVE", FEATURE_NOT_SUPPORTED)]
)
def test_view_is_locked_only_in_access_share_mode(connection, mode, expected_sqlstate):
    connection.execute("CREATE TABLE parcels (id int); CREATE VIEW parcel_ids AS TABLE parcels")
    assert try_execute(connection, f"LOCK parcel_ids IN {mode} MODE").sqlstate == expected_sqlstate


@on_both_servers
def test_aggregate_calls_support_function_with_privilege_of_its_owner(connection):
    connection.execute(
        "CREATE FUNCTION add_value(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + $2';"
        "CREATE AGGREGATE sum_values(int) (SFUNC = add_value, STYPE = int, INITCOND = 0);"
        "REVOKE EXECUTE ON FUNCTION add_value FROM PUBLIC; CREATE ROLE clerk; SET ROLE clerk"
    )
    outcome = try_execute(connection, "SELECT sum_values(n) FROM generate_series(1, 3) n")
    assert (outcome.sqlstate, outcome.rows) == (SUCCESS, [(6,)])


@pytest.mark.parametrize("options", ["", "WITH (ttl = '1 day')"], ids=["no_ttl", "control"])
def test_dump_restores_skip_expiry(node, options):
    source, target = (f"{name}_{int(bool(options))}" for name in ("source", "target"))
    for database in (source, target):
        node.execute_sql(f"CREATE DATABASE {database}")
    with node.open_connection(dbname=source) as connection:
        connection.execute(f"CREATE TABLE events (id int) {options}")
        connection.execute("CREATE PUBLICATION feed FOR TABLE events WITH (skip_expiry)")
    dump = subprocess.check_output(
        [POSTGRES_BINARY_DIRECTORY / "pg_dump", "-Fc", node.get_connection_string(dbname=source)]
    )
    restore = [POSTGRES_BINARY_DIRECTORY / "pg_restore", "-e", "-d"]
    subprocess.run([*restore, node.get_connection_string(dbname=target)], input=dump, check=True)
    with node.open_connection(dbname=target) as connection:
        connection.execute("ALTER TABLE events SET (ttl = '2 days')")


@on_both_servers
def test_view_needs_no_schema_usage_of_its_owner(connection):
    connection.execute(
        "CREATE SCHEMA depot; CREATE TABLE depot.parcels (); CREATE ROLE clerk;"
        "GRANT SELECT ON depot.parcels TO clerk; CREATE VIEW shown AS TABLE depot.parcels;"
        "ALTER VIEW shown OWNER TO clerk"
    )
    assert try_execute(connection, "TABLE shown").sqlstate == SUCCESS


@on_both_servers
def test_standard_body_needs_no_schema_usage_of_its_caller(connection):
    connection.execute(
        "CREATE SCHEMA depot; CREATE TABLE depot.parcels (); CREATE ROLE clerk;"
        "GRANT SELECT ON depot.parcels TO clerk;"
        "CREATE FUNCTION count_parcels() RETURNS bigint "
        "RETURN (SELECT count(*) FROM depot.parcels);"
        "SET ROLE clerk"
    )
    assert try_execute(connection, "SELECT count_parcels()").sqlstate == SUCCESS


def test_24_enum_labels_fit_between_two_labels(connection):
    connection.execute("CREATE TYPE stage AS ENUM ('first', 'last')")
    statement = "ALTER TYPE stage ADD VALUE 'label_{}' BEFORE 'last'"
    sqlstates = [try_execute(connection, statement.format(index)).sqlstate for index in range(25)]
    assert sqlstates == [SUCCESS] * 24 + ["54000"]


@pytest.mark.parametrize("sysid", [0, 1, 12345])
@on_both_servers
def test_sysid_gives_only_a_notice(connection, sysid):
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    connection.execute(f"CREATE ROLE clerk SYSID {sysid}")
    assert [notice.split()[0] for notice in notices] == ["SYSID"]
    assert fetch_value(connection, "SELECT 'clerk'::regrole::oid") != sysid


@pytest.mark.parametrize("prefix", ["", CREATE_FUNCTION], ids=["session", "function"])
@pytest.mark.parametrize(
    ("assignment", "expected_sqlstate"),
    [
        ("datestyle TO iso, mdy", SUCCESS),
        ("search_path TO public, pg_temp", SUCCESS),
        ("local_preload_libraries TO first, second", FEATURE_NOT_SUPPORTED),
        ("plpgsql.extra_errors TO too_many_rows, shadowed_variables", FEATURE_NOT_SUPPORTED),
        ("plpgsql.extra_warnings TO too_many_rows, shadowed_variables", FEATURE_NOT_SUPPORTED),
        ("restrict_nonsystem_relation_kind TO view, 'foreign-table'", FEATURE_NOT_SUPPORTED),
        ("session_preload_libraries TO first, second", FEATURE_NOT_SUPPORTED),
        ("temp_tablespaces TO first, second", FEATURE_NOT_SUPPORTED),
        ("wal_consistency_checking TO heap, btree", FEATURE_NOT_SUPPORTED),
        ("application_name TO first, second", "22023"),
    ],
)
def test_only_list_parameters_take_several_values(
    connection, prefix, assignment, expected_sqlstate
):
    assert try_execute(connection, f"{prefix} SET {assignment}").sqlstate == expected_sqlstate
