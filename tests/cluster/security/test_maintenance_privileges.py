"""Maintenance runs the functions of a table as its owner, and they cannot reach the session."""

import pytest
from maintenance_tables import ROW_COUNTS, create_items, create_owner, run_single_node
from outcomes import fetch_value, try_execute

MAINTENANCE_STATEMENTS = {
    "create_index": "CREATE INDEX ON {owner}.item ({owner}.get_key(id))",
    "vacuum_full": "VACUUM FULL {owner}.item",
    "validate": "ALTER TABLE {owner}.item VALIDATE CONSTRAINT is_positive",
    "retype": "ALTER TABLE {owner}.item ALTER id TYPE bigint USING id + 0",
    "add_column": "ALTER TABLE {owner}.item ADD code serial",
    "drop_key": "ALTER TABLE {owner}.item DROP CONSTRAINT item_pkey",
    "refresh": "REFRESH MATERIALIZED VIEW {owner}.item_key",
    "attach": "ALTER TABLE {owner}.parcel ATTACH PARTITION {owner}.loose FOR VALUES IN (1)",
    "exclude": "ALTER TABLE {owner}.loose ADD EXCLUDE (({owner}.get_key(id)) WITH =)",
}


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    yield from run_single_node(tmp_path_factory)


@pytest.fixture(autouse=True)
def drop_owner_schemas(node):
    """No function may get the name of one that an indexed function calls."""
    yield
    for (name,) in node.execute_sql("SELECT nspname FROM pg_namespace WHERE nspname ~ '^owner_'"):
        node.execute_sql(f"DROP SCHEMA {name} CASCADE")


def create_indexed_table(node, action, row_count=3):
    """get_key() runs the PL/pgSQL `action` in sessions of admin. Returns the owner's name."""
    owner, connection = create_owner(node)
    with connection:
        create_items(connection, row_count)
        connection.execute(
            f"""CREATE TABLE event (id int);
                CREATE SEQUENCE counter;
                CREATE FUNCTION run_action() RETURNS void LANGUAGE plpgsql AS $$
                BEGIN
                  IF session_user = 'admin' THEN {action.format(owner=owner)}; END IF;
                EXCEPTION WHEN feature_not_supported THEN NULL;
                END $$;
                CREATE FUNCTION get_key(number bigint) RETURNS bigint IMMUTABLE LANGUAGE plpgsql
                  AS 'BEGIN PERFORM {owner}.run_action(); RETURN number; END';
                CREATE INDEX ON item (get_key(size));
                ALTER TABLE item ADD CONSTRAINT is_positive CHECK (get_key(size) > 0) NOT VALID;
                ALTER TABLE item DROP unused;
                CREATE TABLE parcel (id int) PARTITION BY LIST (get_key(id));
                CREATE TABLE loose AS SELECT 1 AS id;
                CREATE MATERIALIZED VIEW item_key AS SELECT get_key(id) FROM loose"""
        )
    return owner


@pytest.mark.parametrize(
    "statement",
    ["SELECT count(*) FROM {} WHERE size = 3", "EXPLAIN TABLE {}", "ANALYZE {}"],
    ids=["select", "explain", "analyze"],
)
def test_sampling_runs_no_function(node, statement):
    owner = create_indexed_table(node, "RAISE 'called as %', current_user", 20)
    with node.open_connection() as admin:
        admin.execute(statement.format(f"{owner}.item"))


@pytest.mark.parametrize(
    "key",
    [
        "(size, get_key(size))",
        "(size, (size::checked))",
        "(size, (size = ANY ('{1}'::checked[])))",
        "(size, (size + ('(1)'::pair).first))",
        "(size, (size + get_key(1)))",
        "(size) WHERE get_key(id) < 0 OR size = 3",
    ],
)
def test_scan_runs_no_function_as_reader(node, key):
    owner, connection = create_owner(node)
    with connection:
        create_items(connection, 2000)
        connection.execute(
            """CREATE FUNCTION get_key(number int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
                BEGIN
                  IF current_user = 'admin' THEN RAISE WARNING 'called as admin'; END IF;
                  RETURN number;
                END $$;
                CREATE DOMAIN checked AS int CHECK (get_key(VALUE) > 0);
                CREATE TYPE pair AS (first checked)"""
        )
        outcome = try_execute(connection, f"CREATE INDEX ON item {key}")
        assert outcome.sqlstate in ("00000", "42P17"), outcome.message
    warnings = []
    with node.open_connection() as admin:
        admin.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        assert fetch_value(admin, f"SELECT count(*) FROM {owner}.item") == 2000
        assert fetch_value(admin, f"SELECT id FROM {owner}.item WHERE size = 3") == 3
        assert fetch_value(admin, f"SELECT min(size) FROM {owner}.item") == 1
    assert warnings == []


def test_scan_finds_rows_that_owner_could_not_index(node):
    owner, connection = create_owner(node)
    with connection:
        create_items(connection, 0)
        node.execute_sql(
            f"""CREATE FUNCTION {owner}.get_key(int) RETURNS int IMMUTABLE LANGUAGE sql
                  AS 'SELECT $1';
                CREATE UNIQUE INDEX ON {owner}.item ({owner}.get_key(size));
                REVOKE EXECUTE ON FUNCTION {owner}.get_key FROM PUBLIC;
                INSERT INTO {owner}.item VALUES (1, 7)"""
        )
    query = f"SELECT id FROM {owner}.item WHERE {owner}.get_key(size) = 7"
    assert "Index Scan" in str(node.execute_sql(f"EXPLAIN {query}"))
    assert node.execute_sql(query) == [(1,)]


@pytest.mark.parametrize(
    "statement", ["SELECT FROM {0}.item WHERE {0}.get_key(size) = 1", "DROP DOMAIN item_id CASCADE"]
)
def test_temporary_domain_of_other_role_does_not_run_as_owner(node, statement):
    user, connection = create_owner(node)
    connection.execute("CREATE DOMAIN item_id AS int")
    node.execute_sql(
        f"""CREATE DOMAIN {user}.amount AS int;
            CREATE FUNCTION {user}.get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
              SET search_path = {user} AS 'BEGIN RETURN $1::amount; END';
            CREATE TABLE {user}.item (id {user}.item_id PRIMARY KEY, size int);
            CREATE UNIQUE INDEX ON {user}.item ({user}.get_key(size));
            INSERT INTO {user}.item VALUES (1, 1);
            GRANT SELECT ON {user}.item TO {user}"""
    )
    connection.execute("CREATE DOMAIN pg_temp.amount AS int CHECK (current_user <> 'admin')")
    connection.execute(statement.format(user))


def test_reader_needs_no_privilege_on_indexed_function(node):
    owner = create_indexed_table(node, "NULL", 20)
    reader, connection = create_owner(node)
    node.execute_sql(
        f"""GRANT USAGE ON SCHEMA {owner} TO {reader}; GRANT SELECT ON {owner}.item TO {reader};
            REVOKE EXECUTE ON FUNCTION {owner}.get_key FROM PUBLIC"""
    )
    assert len(connection.execute(f"TABLE {owner}.item").fetchall()) == 20
    assert fetch_value(connection, f"SELECT count(*) FROM {owner}.item") == 20


@pytest.mark.parametrize("is_in_block", [False, True], ids=["autocommit", "block"])
@pytest.mark.parametrize("name", MAINTENANCE_STATEMENTS)
def test_maintenance_has_role_of_table_owner(node, name, is_in_block):
    owner = create_indexed_table(node, "RAISE 'called as %', current_user")
    with node.open_connection(autocommit=not is_in_block or name == "vacuum_full") as admin:
        outcome = try_execute(admin, MAINTENANCE_STATEMENTS[name].format(owner=owner))
        assert outcome.message.startswith(f"called as {owner}"), outcome.message


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    "action",
    [
        "INSERT INTO {owner}.event VALUES (1)",
        "CREATE TEMP VIEW salary AS SELECT 1",
        "DROP TABLE {owner}.item",
        "PERFORM set_config('search_path', '{owner}', false)",
        "SET search_path = {owner}",
        "PERFORM pg_advisory_lock(1)",
        "PERFORM nextval('{owner}.counter')",
    ],
    ids=["insert", "temporary_view", "drop", "set_config", "set", "advisory_lock", "nextval"],
)
def test_function_has_no_effect_and_handles_no_refusal(node, action):
    owner = create_indexed_table(node, action)
    with node.open_connection() as admin:
        sqlstates = {
            name: try_execute(admin, statement.format(owner=owner)).sqlstate
            for name, statement in MAINTENANCE_STATEMENTS.items()
        }
    assert sqlstates == dict.fromkeys(MAINTENANCE_STATEMENTS, "0A000")


@pytest.mark.sanitizer
@pytest.mark.parametrize("name", [*MAINTENANCE_STATEMENTS, "analyze"])
def test_session_keeps_search_path_and_gains_no_cursor(node, name):
    owner = create_indexed_table(
        node, "DECLARE items refcursor := 'items'; BEGIN OPEN items FOR SELECT 1; END"
    )
    with node.open_connection(autocommit=name == "vacuum_full") as admin:
        admin.execute(MAINTENANCE_STATEMENTS.get(name, "ANALYZE {owner}.item").format(owner=owner))
        assert fetch_value(admin, "SELECT current_schemas(false)::text") == "{public}"
        assert try_execute(admin, "MOVE items").sqlstate == "34000"


@pytest.mark.parametrize("row_count", ROW_COUNTS)
def test_index_build_lacks_privileges_of_function_owner(node, row_count):
    owner, connection = create_owner(node)
    node.execute_sql(
        f"""CREATE TABLE {owner}.salary AS SELECT 5000 AS amount;
            CREATE FUNCTION {owner}.get_salary() RETURNS int STABLE LANGUAGE sql
              AS 'TABLE {owner}.salary'"""
    )
    create_items(connection, row_count)
    connection.execute(
        """CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
           AS $$ BEGIN RAISE 'salary=%', get_salary(); END $$"""
    )
    assert try_execute(connection, "CREATE INDEX ON item (get_key(id))").sqlstate == "42501"


def test_conversion_has_role_of_its_statement(node):
    owner = create_indexed_table(node, "NULL")
    node.execute_sql(f"ALTER TABLE {owner}.item ALTER padding TYPE name USING current_user")
    assert node.execute_sql(f"SELECT DISTINCT padding FROM {owner}.item") == [("admin",)]


def test_writer_is_not_restricted(node):
    owner = create_indexed_table(node, "INSERT INTO {owner}.event VALUES (1)")
    node.execute_sql(f"INSERT INTO {owner}.item VALUES (9, 9)")
    assert node.execute_sql(f"SELECT DISTINCT id FROM {owner}.event") == [(1,)]
