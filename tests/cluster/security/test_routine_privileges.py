"""Routines give a role no privilege that it lacks, and reveal no password."""

import pytest
from cluster import wait_until
from maintenance_tables import create_owner, run_single_node
from outcomes import try_execute


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    for single_node in run_single_node(tmp_path_factory):
        single_node.execute_sql(
            """CREATE SCHEMA private;
               CREATE TABLE private.salary AS SELECT 1 AS amount;
               CREATE FUNCTION private.get_amount(int) RETURNS int IMMUTABLE SECURITY DEFINER
                 LANGUAGE sql AS 'TABLE private.salary';
               CREATE FUNCTION private.skip_row() RETURNS trigger LANGUAGE plpgsql
                 AS 'BEGIN RETURN NULL; END';
               CREATE VIEW amounts AS SELECT private.get_amount(1);
               CREATE FUNCTION read_amount() RETURNS int RETURN private.get_amount(1);
               GRANT SELECT ON amounts TO PUBLIC;
               CREATE FUNCTION run_sql(text) RETURNS void LANGUAGE plpgsql
                 AS 'BEGIN EXECUTE $1; END'"""
        )
        yield single_node


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE VIEW v AS SELECT private.get_amount(1)",
        "ALTER TABLE t ALTER a SET DEFAULT private.get_amount(1)",
        "ALTER TABLE t ADD b int GENERATED ALWAYS AS (private.get_amount(a)) STORED",
        "ALTER TABLE t ALTER a TYPE bigint USING private.get_amount(a)",
        "CREATE INDEX ON t (private.get_amount(a))",
        "CREATE FUNCTION f(a int DEFAULT private.get_amount(1)) RETURNS int RETURN a",
        "CREATE FUNCTION f() RETURNS int RETURN private.get_amount(1)",
        "PREPARE p (int) AS SELECT $1; EXECUTE p (private.get_amount(1))",
        "CREATE TRIGGER g AFTER INSERT ON t EXECUTE FUNCTION private.skip_row()",
        "DO 'DECLARE r private.salary%ROWTYPE; BEGIN END'",
        "DO 'DECLARE a private.salary.amount%TYPE; BEGIN END'",
        "SELECT 'private.get_amount'::regproc",
    ],
)
def test_name_needs_usage_on_its_schema(node, statement):
    connection = create_owner(node)[1]
    connection.execute("CREATE TABLE t (a int)")
    assert try_execute(connection, statement).sqlstate == "42501"


@pytest.mark.parametrize("query", ["TABLE amounts", "SELECT read_amount()"])
def test_stored_definition_needs_no_usage(node, query):
    assert try_execute(create_owner(node)[1], query).rows == [(1,)]


def test_definer_function_stores_no_superuser_setting(node):
    owner, connection = create_owner(node)
    connection.execute(
        f"""CREATE FUNCTION alter_role() RETURNS void SECURITY DEFINER LANGUAGE plpgsql
            AS 'BEGIN ALTER ROLE {owner} SET session_replication_role = replica; END'"""
    )
    with node.open_connection() as admin:
        assert try_execute(admin, f"SELECT {owner}.alter_role()").sqlstate == "42501"


@pytest.mark.parametrize(("security", "expected"), [("INVOKER", "42501"), ("DEFINER", "00000")])
def test_set_clause_needs_privilege_at_call(node, security, expected):
    owner, connection = create_owner(node)
    node.execute_sql(
        f"""CREATE FUNCTION {owner}.load_rows() RETURNS int SECURITY {security} LANGUAGE sql
            SET session_replication_role = replica AS 'SELECT 1'"""
    )
    assert try_execute(connection, "SELECT load_rows()").sqlstate == expected


@pytest.mark.parametrize(
    "body", ["UPDATE private.salary SET amount = 1", "SELECT setval('{}.s', 5)"]
)
def test_definer_function_cannot_write_after_user_left_role(node, body):
    user, connection = create_owner(node)
    node.execute_sql(
        f"""CREATE ROLE {user}_group ROLE {user};
            CREATE SEQUENCE {user}.s;
            CREATE FUNCTION write_{user}() RETURNS void SECURITY DEFINER LANGUAGE sql
              AS $$ {body.format(user)} $$"""
    )
    connection.execute(f"SET ROLE {user}_group")
    connection.execute(f"SELECT write_{user}()")
    node.execute_sql(f"REVOKE {user}_group FROM {user}")
    assert try_execute(connection, f"SELECT write_{user}()").sqlstate == "42501"


@pytest.mark.parametrize(
    "template",
    [
        "DO $$ BEGIN ALTER USER {} PASSWORD '{}'; END $$",
        "DO $$ BEGIN EXECUTE format('alter /**/ role {} password %L', '{}'); END $$",
        "SELECT run_sql($$ALTER ROLE {} PASSWORD '{}'$$)",
        "SELECT run_sql('ALTER ROLE {} PASSWORD ''{}''')",
        "DO $$ BEGIN IF false THEN CREATE SUBSCRIPTION {} CONNECTION 'postgresql://u:{}@h'"
        " PUBLICATION p; END IF; END $$",
    ],
    ids=["block", "dynamic", "dollar_quoted_argument", "argument", "subscription"],
)
def test_nested_password_is_in_no_log_or_view(node, template):
    user = create_owner(node)[0]
    with node.open_connection() as admin:
        admin.execute("SET log_min_duration_statement = 0")
        for count in range(3):
            admin.execute(template.format(user, f"secret_{user}_{count}"))
            texts = node.execute_sql(
                "SELECT query FROM pg_stat_activity UNION ALL SELECT query FROM pg_stat_statements"
            )
            assert f"secret_{user}_" not in str(texts)

        def is_later_statement_logged():
            admin.execute(f"SET application_name = end_of_{user}")
            return f"end_of_{user}" in node.read_log()

        wait_until(is_later_statement_logged, "the statements are logged")
    assert f"secret_{user}_" not in node.read_log()
