"""A dump restores into Quorate and into PostgreSQL, and its routines keep their meaning."""

import subprocess

import psycopg
import pytest
from outcomes import SUCCESS, try_execute
from postgres_server import run_postgres
from sql_workloads import fetch_rows, format_connection_string

STANDARD_BODIES = """
CREATE TYPE size AS (width int, height int);
CREATE DOMAIN code AS varchar(3);
CREATE TABLE item (
    id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name code, quantity int DEFAULT 7,
    size size, grid int[] DEFAULT '{{1,2},{3,4}}');
CREATE UNIQUE INDEX ON item (lower(name)) WHERE quantity > 0;
CREATE TABLE log (id int PRIMARY KEY, note text);
CREATE FUNCTION add_one(int) RETURNS int IMMUTABLE RETURN $1 + 1;
CREATE FUNCTION add(a int, OUT total int, b int) RETURN a + add_one($2);
CREATE FUNCTION list_log() RETURNS TABLE (id int, note text) BEGIN ATOMIC TABLE log; END;
CREATE FUNCTION log(id int) RETURNS text RETURN (SELECT note FROM log WHERE log.id = $1);
CREATE PROCEDURE do_nothing() BEGIN ATOMIC END;
CREATE PROCEDURE change_items(item_id int, label text) BEGIN ATOMIC
    INSERT INTO item DEFAULT VALUES;
    INSERT INTO item OVERRIDING SYSTEM VALUE VALUES (10, label, DEFAULT), (11, 'b', 2);
    INSERT INTO item (name) VALUES (upper(label)) ON CONFLICT (lower(name)) WHERE quantity > 0
        DO UPDATE SET quantity = item.quantity + excluded.quantity WHERE item.id > item_id;
    INSERT INTO log SELECT id, 'new' FROM item ORDER BY id LIMIT 2 ON CONFLICT (id) DO NOTHING;
    INSERT INTO log AS l VALUES (1, 'x') ON CONFLICT ON CONSTRAINT log_pkey
        DO UPDATE SET note = l.note || excluded.note;
    UPDATE item SET size.height = item_id, grid[2][1] = 9,
        (name, quantity) = (SELECT 'c', count(*) FROM item other WHERE other.id < item.id)
        FROM (log JOIN log second USING (id)) pair WHERE pair.id = item.id AND item.id = item_id;
    WITH moved AS (DELETE FROM item USING log WHERE item.id = log.id + 1 RETURNING item.*)
        INSERT INTO log SELECT id, name FROM moved;
    MERGE INTO log USING (SELECT id FROM item UNION SELECT 11 UNION SELECT 12) source
        ON log.id = source.id
        WHEN MATCHED AND log.id = 10 THEN DELETE
        WHEN MATCHED AND log.id = 11 THEN DO NOTHING
        WHEN MATCHED THEN UPDATE SET note = note || label
        WHEN NOT MATCHED THEN INSERT VALUES (source.id, add(1, 2));
    DELETE FROM log WHERE id = item_id + 100;
END;
ALTER TABLE log ADD item_id int;
"""
EXTENSION = 'CREATE EXTENSION citext; CREATE EXTENSION "uuid-ossp";'

# The schema, and a script whose last statement gives the same rows wherever it was restored.
CASES = {
    "standard_bodies": (
        STANDARD_BODIES,
        """CALL do_nothing(); CALL change_items(1, 'a');
           SELECT item::text FROM item UNION ALL SELECT list_log()::text
           UNION ALL SELECT public.log(1) ORDER BY 1""",
    ),
    "body_under_empty_path": (
        """SELECT set_config('search_path', '', false);
           CREATE FUNCTION public.is_even(int) RETURNS bool RETURN $1 % 2 = 0;
           RESET search_path; CREATE TABLE t (id int CHECK (is_even(id)));
           INSERT INTO t VALUES (2)""",
        "TABLE t",
    ),
    "extension_of_domain": (
        EXTENSION
        + """CREATE DOMAIN key AS uuid DEFAULT uuid_generate_v4(); CREATE DOMAIN email AS citext;
             CREATE TABLE t (id key)""",
        "INSERT INTO t DEFAULT VALUES RETURNING id IS NULL, 'a'::email = 'A'",
    ),
    "extension_of_routine": (
        EXTENSION
        + """CREATE FUNCTION f(citext) RETURNS bool LANGUAGE plpgsql
             AS $$ BEGIN RETURN uuid_generate_v4() IS NULL; END $$""",
        "SELECT f('a')",
    ),
    "routine_constant": (
        """CREATE FUNCTION run_job() RETURNS int LANGUAGE sql AS 'SELECT 1';
           CREATE DOMAIN job AS regprocedure DEFAULT 'run_job()';
           CREATE FUNCTION get_job(job regproc DEFAULT 'run_job') RETURNS text RETURN job::text;
           CREATE TABLE t (job job)""",
        "INSERT INTO t DEFAULT VALUES RETURNING job::text, get_job()",
    ),
    "declared_type": (
        """CREATE DOMAIN amount AS int;
           CREATE FUNCTION is_valid(n int) RETURNS bool IMMUTABLE LANGUAGE plpgsql
           SET search_path = public AS $$ DECLARE a amount = n; BEGIN RETURN a > 0; END $$;
           CREATE TABLE t (n int CHECK (is_valid(n))); INSERT INTO t VALUES (1)""",
        "TABLE t",
    ),
    "anonymous_function_rows": (
        """CREATE TABLE items AS SELECT 100 AS price; CREATE TABLE notes AS SELECT 'a' AS body;
           CREATE FUNCTION list_items(int) RETURNS SETOF items LANGUAGE sql
             AS 'TABLE public.items';
           CREATE VIEW report AS
             SELECT to_json(x)::text AS line FROM list_items(0) WITH ORDINALITY x (fee) GROUP BY x
             UNION ALL SELECT to_json(x)::text FROM ROWS FROM (list_items(0), list_items(0)) x
             UNION ALL SELECT concat(x, n) FROM generate_series(1, 2) n
               LEFT JOIN list_items(n) WITH ORDINALITY x ON ordinality = n
             UNION ALL SELECT concat(x, price) FROM list_items(0) WITH ORDINALITY x
               JOIN items USING (price);
           CREATE FUNCTION get_row() RETURNS text
             RETURN (SELECT to_json(x)::text FROM list_items(0) WITH ORDINALITY x (fee));
           CREATE PROCEDURE write_notes() BEGIN ATOMIC
             UPDATE notes SET body = x::text FROM list_items(0) WITH ORDINALITY x;
             INSERT INTO notes SELECT x::text FROM ROWS FROM (list_items(0), abs(-5)) x;
           END;
           ALTER TABLE items ADD fee int DEFAULT 55""",
        """CALL write_notes();
           TABLE report UNION ALL TABLE notes UNION ALL SELECT get_row() ORDER BY 1""",
    ),
    "subarrays_of_domain": (
        """CREATE DOMAIN route AS int[]; CREATE DOMAIN labels AS varchar(3)[];
           CREATE TABLE trips (id int, stops route, names labels);
           INSERT INTO trips VALUES (1, '{1,2}', '{a}'), (2, '{3,4}', '{b}');
           DO $$ BEGIN
             CREATE INDEX ON trips ((ARRAY[stops]));
             ALTER TABLE trips ADD CHECK (array_ndims(ARRAY[stops, '{0,0}']) = 2);
             CREATE VIEW grids AS SELECT id, ARRAY[stops, '{5,6}'::route] AS a,
               ARRAY[[names], [coalesce(names, names)]] AS b, ARRAY[stops]::text[] AS c,
               ARRAY(SELECT stops FROM trips ORDER BY id DESC) AS d,
               ARRAY(SELECT subarrays.names) AS e FROM trips subarrays;
           END $$""",
        "SELECT grids::text, a[2][1], d[1][2] FROM grids ORDER BY id",
    ),
    "empty_values_row": (
        "CREATE TABLE empty (); INSERT INTO empty DEFAULT VALUES;"
        "CREATE VIEW v AS SELECT count(*) FROM empty, LATERAL (VALUES (empty.*), (empty.*)) r",
        "TABLE v",
    ),
}
# PostgreSQL does not restore its own dumps of these.
OWN_CASES = {
    "declared_type_without_path": (
        CASES["declared_type"][0].replace("SET search_path = public", ""),
        "TABLE t",
    ),
    "result_with_later_column": (
        """CREATE TABLE t AS SELECT 1 AS id;
           CREATE FUNCTION bump(n int) RETURNS SETOF t
           BEGIN ATOMIC UPDATE t SET id = id + n RETURNING *; END;
           ALTER TABLE t ADD n int DEFAULT 7""",
        "SELECT * FROM bump(2) WHERE (id, n) = (3, 7)",
    ),
    "minimum_interval": (
        """CREATE VIEW v AS SELECT interval '-9223372036854775808 us' AS i;
           CREATE TABLE t AS TABLE v""",
        "SELECT t.i::text, v.i::text FROM t, v",
    ),
}
EMPTY_SCHEMA = "DROP SCHEMA public CASCADE; CREATE SCHEMA public"


@pytest.fixture(scope="module")
def postgres_address():
    with run_postgres() as address:
        yield address


def run_script(address, script):
    with psycopg.connect(address, autocommit=True) as connection:
        cursor = connection.execute(script)
        while cursor.nextset():
            pass
        return cursor.fetchall() if cursor.description else None


@pytest.mark.parametrize("case_name", CASES | OWN_CASES)
def test_dump_restores(shared_cluster, postgres_address, case_name):
    schema, script = (CASES | OWN_CASES)[case_name]
    address = shared_cluster.nodes[0].get_connection_string()
    run_script(address, EMPTY_SCHEMA)
    run_script(address, schema)
    dump = subprocess.run(["pg_dump", "-Ox", address], check=True, capture_output=True).stdout
    expected_rows = run_script(address, script)
    assert expected_rows
    for target in [address, postgres_address] if case_name in CASES else [address]:
        run_script(target, EMPTY_SCHEMA)
        command = ["psql", "-X", "-vON_ERROR_STOP=1", target]
        restore = subprocess.run(command, input=dump, capture_output=True)
        assert restore.returncode == 0, restore.stderr.decode() + dump.decode()
        assert run_script(target, script) == expected_rows


@pytest.mark.parametrize(
    ("statement", "expected_sqlstate"),
    [
        ("ALTER TABLE statuses RENAME TO status", "42710"),
        ("ALTER VIEW other.status SET SCHEMA public", "42710"),
        ("DROP FUNCTION run_job", "2BP01"),
    ],
)
def test_change_that_would_break_dump_is_refused(shared_cluster, statement, expected_sqlstate):
    with shared_cluster.nodes[0].open_connection() as connection:
        connection.execute(
            f"""BEGIN; {EMPTY_SCHEMA}; CREATE TYPE status AS ENUM ();
                CREATE FUNCTION run_job() RETURNS int RETURN 1;
                CREATE TABLE statuses (job regproc DEFAULT 'run_job');
                CREATE SCHEMA other; CREATE VIEW other.status AS SELECT"""
        )
        assert try_execute(connection, statement).sqlstate == expected_sqlstate


def test_parallel_restore_loads_tables_that_use_other_objects(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    row_count = 100_000
    values = {
        "code": "md5(id::text)",
        "account": "ROW(id, 'Ada')::account",
        "regclass": "'account'",
    }
    connection = cluster.execute_setup(
        "CREATE DOMAIN code AS text",
        "CREATE TABLE account (id int PRIMARY KEY, name text UNIQUE)",
        "INSERT INTO account VALUES (1, 'Ada')",
        *(
            f"""CREATE TABLE of_{type_name} (id int PRIMARY KEY, value {type_name});
                INSERT INTO of_{type_name}
                SELECT id, {value} FROM generate_series(1, {row_count}) id"""
            for type_name, value in values.items()
        ),
        "ALTER DOMAIN code ADD CHECK (VALUE <> '') NOT VALID",
    )
    address = format_connection_string(cluster, 0)
    subprocess.run(["pg_dump", "-Fc", "-f", tmp_path / "dump", address], check=True)
    connection.execute(EMPTY_SCHEMA)
    command = ["pg_restore", "--jobs=6", "-d", address, tmp_path / "dump"]
    errors = subprocess.run(command, capture_output=True, text=True).stderr
    for type_name in values:
        query = f"SELECT count(*) FROM of_{type_name}"
        assert fetch_rows(connection, query) == [(row_count,)], errors


@pytest.mark.parametrize(
    "column",
    [
        "code code",
        "code code[]",
        "code text CHECK (code::code IS NOT NULL)",
        "code text CHECK (is_valid(code))",
        "code label",
    ],
)
@pytest.mark.parametrize(
    "change",
    [
        "ALTER DOMAIN code ADD CHECK (VALUE <> '') NOT VALID",
        "COMMENT ON CONSTRAINT short ON DOMAIN code IS 'fits a label'",
    ],
    ids=["constraint", "comment"],
)
def test_change_of_domain_waits_for_restoring_load(sessions, column, change):
    """A worker of pg_restore sends these statements."""
    sessions.create_schema(
        f"""CREATE DOMAIN code AS text CONSTRAINT short CHECK (length(VALUE) < 9);
        CREATE FUNCTION get_code(text) RETURNS text LANGUAGE sql AS 'SELECT $1::code';
        CREATE FUNCTION is_valid(text) RETURNS bool RETURN get_code($1) <> '';
        CREATE DOMAIN label AS text CHECK (is_valid(VALUE));
        CREATE TABLE t ({column})"""
    )
    loader = sessions.open_connection(0, "BEGIN")
    loader.execute("TRUNCATE TABLE ONLY t")
    with loader.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write_row(["{a}"])
    migration = sessions.start_blocked_statement(sessions.open_connection(1), change, loader)
    assert try_execute(loader, "COMMIT").sqlstate == SUCCESS
    assert migration.result().sqlstate == SUCCESS
    assert sessions.fetch_rows("SELECT count(*) FROM t") == [(1,)]


def test_parallel_restore_of_postgres_dump_loads_tables_of_domain(start_cluster, tmp_path):
    tables = [f"labels_{index}" for index in range(5)]
    with run_postgres() as address, psycopg.connect(address, autocommit=True) as source:
        source.execute("CREATE DOMAIN code AS text")
        for index, table in enumerate(tables):
            source.execute(
                f"""CREATE TABLE {table} AS
                SELECT md5(id::text)::code FROM generate_series(1, {10**index * 5}) id"""
            )
        source.execute("ALTER DOMAIN code ADD CONSTRAINT filled CHECK (VALUE <> '') NOT VALID")
        source.execute("COMMENT ON CONSTRAINT filled ON DOMAIN code IS 'for new labels'")
        subprocess.run(["pg_dump", "-Fc", "-f", tmp_path / "dump", address], check=True)
    cluster = start_cluster(node_count=1)
    command = ["pg_restore", "--jobs=6", "--no-owner", "-d", format_connection_string(cluster, 0)]
    errors = subprocess.run([*command, tmp_path / "dump"], capture_output=True, text=True).stderr
    connection = cluster.open_connection()
    for index, table in enumerate(tables):
        assert fetch_rows(connection, f"SELECT count(*) FROM {table}") == [(10**index * 5,)], errors
    assert try_execute(connection, "SELECT ''::code").sqlstate == "23514"
