"""Beside nodes of release 0.5.0, the catalog stores nothing that they cannot use.

The additions come from comparing the system tables of the two releases.
"""

import pytest
from cluster import BINARY_DIRECTORY, Cluster, get_release_directory, wait_until
from definition_samples import SAMPLE_SCHEMA, create_sample_views, fetch_sorted_rows
from outcomes import SUCCESS, try_execute

EARLIER_RELEASE = 5
UPGRADE_REQUIRED = "55000"
FEATURE_NOT_SUPPORTED = "0A000"
LINEARIZABLE = "-c quorate.read_consistency=linearizable"
SCHEMA = """
    CREATE TABLE items (id int PRIMARY KEY, label text);
    CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'"""

# Each stores the boolean expression {0}.
EXPRESSION_SITES = [
    "CREATE VIEW added AS SELECT {0} AS value",
    "CREATE VIEW added AS WITH c AS (SELECT 1 WHERE EXISTS (SELECT WHERE {0})) TABLE c",
    "ALTER TABLE items ADD CHECK ({0})",
    "ALTER TABLE items ADD added bool DEFAULT ({0})",
    "ALTER TABLE items ADD added bool GENERATED ALWAYS AS ({0}) STORED",
    "CREATE INDEX ON items (({0}))",
    "CREATE INDEX ON items (id) WHERE {0}",
    "CREATE DOMAIN added AS bool DEFAULT ({0})",
    "CREATE DOMAIN added AS bool CHECK ({0})",
    "CREATE TRIGGER added BEFORE INSERT ON items FOR EACH ROW WHEN ({0})"
    " EXECUTE FUNCTION keep_row()",
    "CREATE FUNCTION added(bool DEFAULT ({0})) RETURNS int LANGUAGE sql AS 'SELECT 1'",
    "CREATE FUNCTION added() RETURNS bool RETURN {0}",
    "CREATE PROCEDURE added() BEGIN ATOMIC UPDATE items SET label = ({0})::text; END",
]
# Each stores the type {0}.
TYPE_SITES = [
    "CREATE TABLE added (value {0})",
    "CREATE TEMPORARY TABLE added (value {0})",
    "CREATE TABLE added AS SELECT NULL::{0} AS value",
    "ALTER TABLE items ADD added {0}",
    "ALTER TABLE items ALTER label TYPE {0} USING NULL",
    "CREATE TYPE added AS (value {0})",
    "CREATE DOMAIN added AS {0}",
    "CREATE FUNCTION added({0}) RETURNS int LANGUAGE sql AS 'SELECT 1'",
    "CREATE FUNCTION added() RETURNS {0} LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
    "CREATE FUNCTION added(OUT a int, OUT b {0}) LANGUAGE plpgsql AS 'BEGIN END'",
    "CREATE VIEW added AS SELECT id FROM json_to_record('{{}}') r(id int, value {0})",
]

LIST_TYPES = "SELECT format_type(oid, NULL) FROM pg_type WHERE oid < 12000"
# An aggregate or a set-returning function is valid in a select list too.
LIST_CALLS = """
    SELECT quote_ident(proname) || '(' || coalesce(
             (SELECT string_agg('NULL::' || format_type(type_oid, NULL), ', ' ORDER BY position)
              FROM unnest(proargtypes::oid[]) WITH ORDINALITY p(type_oid, position)), '') || ')'
    FROM pg_proc WHERE pronamespace = 11
    UNION SELECT CASE oprkind WHEN 'b' THEN 'NULL::' || format_type(oprleft, NULL) ELSE '' END
                 || ' ' || oprname || ' NULL::' || format_type(oprright, NULL)
    FROM pg_operator"""
LIST_SYSTEM_COLUMNS = """
    SELECT c.oid::regclass::text, quote_ident(attname) FROM pg_class c
    JOIN pg_attribute ON attrelid = c.oid WHERE c.oid < 16384 AND attnum > 0 AND NOT attisdropped"""


@pytest.fixture(scope="module")
def mixed_cluster(tmp_path_factory):
    """Node 0 runs this release, and the others EARLIER_RELEASE."""
    with Cluster(tmp_path_factory.mktemp("mixed")) as cluster:
        cluster.binary_directory = get_release_directory(EARLIER_RELEASE)
        node = cluster.initialize_cluster().nodes[0]
        wait_until(
            lambda: node.get_status()["cluster_version"] == EARLIER_RELEASE, "the version rises"
        )
        node.execute_sql(SCHEMA)
        node.stop_process()
        cluster.binary_directory = BINARY_DIRECTORY
        cluster.start_nodes()
        yield cluster


@pytest.fixture
def new(mixed_cluster):
    with mixed_cluster.nodes[0].open_connection(options=LINEARIZABLE) as connection:
        yield connection


@pytest.fixture
def old(mixed_cluster):
    with mixed_cluster.nodes[1].open_connection(options=LINEARIZABLE) as connection:
        yield connection


@pytest.fixture(scope="module")
def upgraded(tmp_path_factory):
    """A connection to a cluster of the latest version."""
    with (
        Cluster(tmp_path_factory.mktemp("upgraded"), node_count=1) as cluster,
        cluster.initialize_cluster().nodes[0].open_connection() as connection,
    ):
        connection.execute(SCHEMA)
        yield connection


def list_additions(new, old, query):
    return sorted(set(new.execute(query)) - set(old.execute(query)))


def try_without_commit(connection, statement):
    connection.execute("BEGIN")
    outcome = try_execute(connection, statement)
    connection.execute("ROLLBACK")
    return outcome.sqlstate


def assert_upgrade_required(new, upgraded, statements, min_valid_count):
    """No statement succeeds on `new`, and those that are valid on `upgraded` get 55000."""
    valid_count = 0
    unexpected_sqlstates = {}
    for statement in statements:
        is_valid = try_without_commit(upgraded, statement) == SUCCESS
        valid_count += is_valid
        sqlstate = try_without_commit(new, statement)
        if sqlstate == SUCCESS or (is_valid and sqlstate != UPGRADE_REQUIRED):
            unexpected_sqlstates[statement] = sqlstate
    assert unexpected_sqlstates == {}
    assert valid_count >= min_valid_count


def test_new_types_are_not_stored(new, old, upgraded):
    types = [name for (name,) in list_additions(new, old, LIST_TYPES)]
    assert {"tsvector", "tsquery[]", "tid"} <= set(types)
    statements = [site.format(name) for name in types for site in TYPE_SITES]
    statements += [
        site.format(f"NULL::{name} IS NULL") for name in types for site in EXPRESSION_SITES
    ]
    assert_upgrade_required(new, upgraded, statements, len(statements) * 3 // 4)


def test_calls_of_new_functions_are_not_stored(new, old, upgraded):
    calls = [call for (call,) in list_additions(new, old, LIST_CALLS)]
    statements = [f"CREATE VIEW added AS SELECT FROM (SELECT {call}) s" for call in calls]
    assert_upgrade_required(new, upgraded, statements, 100)


@pytest.mark.parametrize(
    "expression",
    [
        "similarity('a', 'b') > 0",
        "normalize('a') = 'a'",
        "'a' COLLATE \"de-x-icu\" < 'B'",
        "upper('ä' COLLATE \"C.utf8\") = 'ä'",
        "length('a'::bytea, 'LATIN1') = 1",
    ],
)
def test_addition_is_refused_at_every_site(new, upgraded, expression):
    statements = [site.format(expression) for site in EXPRESSION_SITES]
    # A generated column or an index needs an immutable function.
    assert_upgrade_required(new, upgraded, statements, len(statements) - 3)


def test_unicode_collations_are_not_stored(new, upgraded):
    statements = [
        site.format(f'COLLATE "{name}"')
        for name in ("de-x-icu", "C.utf8")
        for site in (
            "CREATE TABLE added (value text {0})",
            "ALTER TABLE items ALTER label TYPE text {0}",
            "CREATE TYPE added AS (value text {0})",
            "CREATE DOMAIN added AS text {0}",
            "CREATE INDEX ON items (label {0})",
        )
    ]
    assert_upgrade_required(new, upgraded, statements, len(statements))


def test_new_system_columns_are_not_stored(new, old, upgraded):
    statements = [
        f"CREATE VIEW added AS SELECT {column}::text FROM {name}"
        for table, column in list_additions(new, old, LIST_SYSTEM_COLUMNS)
        for name in {table, table.replace("quorate_", "quorate.")}
    ]
    assert_upgrade_required(new, upgraded, statements, len(statements))


def test_system_tables_keep_their_oids(new, old):
    query = "SELECT oid, relname FROM pg_class WHERE oid < 16384"
    assert list_additions(old, new, query) == []


def test_views_of_system_tables_work_on_both_releases(new, old):
    columns_by_table = {}
    for table, column in old.execute(LIST_SYSTEM_COLUMNS):
        columns_by_table.setdefault(table, []).append(f"{column}::text")
    for prefix, writer, reader in (("from_new", new, old), ("from_old", old, new)):
        views = {
            f"{prefix}{index}": f"SELECT {', '.join(columns)} FROM {table}"
            for index, (table, columns) in enumerate(columns_by_table.items())
        }
        writer.execute(";".join(f"CREATE VIEW {name} AS {query}" for name, query in views.items()))
        for name, query in views.items():
            assert try_execute(reader, f"TABLE {name} LIMIT 1").sqlstate == SUCCESS, query


def test_sample_views_have_the_same_rows_on_both_releases(new, old):
    new.execute(SAMPLE_SCHEMA)
    for name, query in create_sample_views(new, "sample").items():
        assert fetch_sorted_rows(old, f"TABLE {name}") == fetch_sorted_rows(old, query), query


@pytest.mark.parametrize(
    "text", ["'a'::name::text", "'a' COLLATE \"C\"", "'a'::text COLLATE \"POSIX\""]
)
def test_byte_order_collation_is_not_stored(mixed_cluster, new, text):
    """Release 0.5.0 ignores these collations, and cannot decode a type that has one."""
    new.execute("CREATE SCHEMA collated; SET search_path = collated")
    statements = f"""
        CREATE TYPE pair AS (value text COLLATE "C", id int)
        CREATE DOMAIN code AS text COLLATE "C" DEFAULT ({text}) CHECK (VALUE >= {text})
        CREATE TABLE t AS SELECT {text} AS value, ARRAY[{text}] AS list
        ALTER TABLE t ADD added text COLLATE "C" DEFAULT ({text}), ADD code code, ADD pair pair
        ALTER TABLE t ADD CHECK (value >= {text}), ADD pairs pair[]
        ALTER TABLE t ALTER added TYPE varchar(5) COLLATE "C" USING added || ({text})
        UPDATE t SET pair = ROW({text}, 1), pairs = ARRAY[ROW({text}, 2)]::pair[]
        CREATE INDEX ON t ((value || ({text})), added COLLATE "C", value text_pattern_ops)
        CREATE FUNCTION f(anyelement DEFAULT ({text})) RETURNS int LANGUAGE sql AS 'SELECT 1'
        CREATE VIEW v AS SELECT *, f(), {text} AS a, (SELECT max({text})) AS b FROM t
        CREATE VIEW w AS SELECT to_json(s)::text FROM (SELECT {text} UNION SELECT 'b') s"""
    try:
        for statement in statements.strip().splitlines():
            new.execute(statement)
        old_node = mixed_cluster.nodes[1]
        old_node.execute_sql(
            "INSERT INTO collated.t VALUES ('b'); UPDATE collated.t SET code = 'c'"
        )
        for view in ("v", "w"):
            query = f"SELECT s::text FROM collated.{view} s ORDER BY 1"
            assert old_node.execute_sql(query) == new.execute(query).fetchall()
    finally:
        new.execute("DROP SCHEMA collated CASCADE")


def test_stored_settings_are_valid_on_both_releases(new, old):
    assignments = new.execute(
        "SELECT name, setting FROM pg_settings WHERE context IN ('user', 'superuser')"
    ).fetchall()
    new_values = [("DateStyle", "ISO, DMY"), ("client_encoding", "LATIN1")]
    refused_assignments = []
    for name, value in assignments + new_values:
        outcome = try_execute(
            new,
            "CREATE OR REPLACE FUNCTION configured() RETURNS int LANGUAGE sql AS 'SELECT 1'"
            f" SET {name} = '{value}'",
        )
        if outcome.sqlstate == UPGRADE_REQUIRED:
            refused_assignments.append((name, value))
            statement = f"ALTER ROLE admin SET {name} = '{value}'"
            assert try_execute(new, statement).sqlstate == UPGRADE_REQUIRED
        elif outcome.sqlstate != FEATURE_NOT_SUPPORTED:
            assert outcome.sqlstate == SUCCESS, (name, outcome)
            assert try_execute(old, "SELECT configured()").sqlstate == SUCCESS, name
    assert set(new_values) <= set(refused_assignments)
    for name, value in refused_assignments:
        assert try_execute(old, f"SET {name} = '{value}'").sqlstate != SUCCESS


@pytest.mark.parametrize(
    "statement",
    [
        "GRANT SELECT (id) ON items TO PUBLIC",
        "CREATE VIEW added WITH (security_invoker) AS TABLE items",
    ],
)
def test_new_privilege_rules_are_not_stored(new, upgraded, statement):
    assert_upgrade_required(new, upgraded, [statement], 1)


@pytest.mark.parametrize("is_transactional", [True, False])
def test_logical_message_is_not_logged(new, is_transactional):
    statement = f"SELECT pg_logical_emit_message({is_transactional}, 'heartbeat', 'x')"
    assert try_execute(new, statement).sqlstate == UPGRADE_REQUIRED


def test_upgrade_does_not_enable_definitions_without_schema_usage(tmp_path):
    definitions = {
        "TABLE shown": "VIEW shown AS SELECT (SELECT 1 FROM private.secrets) AS value",
        "SELECT read_secret()": "FUNCTION read_secret() RETURNS int STABLE"
        " RETURN (SELECT 1 FROM private.secrets)",
        "CALL delete_secrets()": "PROCEDURE delete_secrets()"
        " BEGIN ATOMIC DELETE FROM private.secrets; END",
    }
    with Cluster(tmp_path, node_count=1) as cluster:
        cluster.binary_directory = get_release_directory(EARLIER_RELEASE)
        node = cluster.initialize_cluster().nodes[0]
        wait_until(
            lambda: node.get_status()["cluster_version"] == EARLIER_RELEASE, "the version rises"
        )
        node.execute_sql(
            """CREATE SCHEMA private; CREATE TABLE private.secrets (); CREATE ROLE author;
               GRANT ALL ON private.secrets TO author; GRANT CREATE ON SCHEMA public TO author"""
        )
        for definition in definitions.values():
            node.execute_sql(f"SET LOCAL ROLE author; CREATE {definition}")
        node.stop_process()
        cluster.binary_directory = BINARY_DIRECTORY
        cluster.start_nodes()
        wait_until(
            lambda: node.get_status()["cluster_version"] > EARLIER_RELEASE, "the version rises"
        )
        with node.open_connection() as author:
            author.execute("SET ROLE author")
            author.execute("SELECT pg_get_functiondef('read_secret'::regproc)")
            for use, definition in definitions.items():
                assert try_execute(author, use).sqlstate == "42501"
                assert try_execute(author, f"CREATE OR REPLACE {definition}").sqlstate == "42501"
                node.execute_sql(f"CREATE OR REPLACE {definition}")
                assert try_execute(author, use).sqlstate == SUCCESS
