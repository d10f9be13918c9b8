"""Routines and triggers across nodes, at their limits, and with PostgreSQL's client programs."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

ACCOUNT_SCHEMA = """
    CREATE DOMAIN balance AS int NOT NULL DEFAULT 0 CHECK (VALUE >= 0);
    CREATE TYPE change AS (old_amount balance, new_amount balance);
    CREATE TABLE account (id int PRIMARY KEY, amount balance);
    CREATE TABLE history (entry change);
    INSERT INTO account VALUES (1);
    CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO history VALUES ((OLD.amount, NEW.amount)); RETURN NULL; END $$;
    CREATE TRIGGER recorded AFTER UPDATE OF amount ON account FOR EACH ROW
        WHEN (OLD.amount <> NEW.amount) EXECUTE FUNCTION record_change();
    CREATE FUNCTION deposit(step int DEFAULT 1, OUT total int) LANGUAGE plpgsql AS $$ BEGIN
        SELECT amount + step INTO STRICT total FROM account WHERE id = 1 FOR UPDATE;
        UPDATE account SET amount = total WHERE id = 1; END $$;
    CREATE PROCEDURE deposit_twice() LANGUAGE plpgsql AS $$ BEGIN
        UPDATE account SET amount = amount + 1; COMMIT;
        PERFORM deposit(1000); ROLLBACK;
        PERFORM deposit(); END $$"""
INDEXED_SCHEMA = """
    CREATE FUNCTION halve(value int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT value / 2';
    CREATE FUNCTION quarter(value int) RETURNS int IMMUTABLE RETURN halve(halve(value));
    CREATE TABLE numbers AS SELECT generate_series(1, 100) AS value;
    CREATE INDEX ON numbers (quarter(value));
    CREATE FUNCTION sum_numbers() RETURNS bigint BEGIN ATOMIC SELECT sum(value) FROM numbers; END"""
LINEARIZABLE = "SET quorate.read_consistency = linearizable"


@pytest.fixture
def node(create_cluster):
    return create_cluster(node_count=1).initialize_cluster().nodes[0]


def get_sqlstate(connection, statement):
    with pytest.raises(psycopg.Error) as error:
        connection.execute(statement)
    return error.value.sqlstate


@pytest.mark.parametrize("level", ["serializable", "repeatable read", "read committed"])
def test_conflicting_calls_take_effect_once(cluster, level):
    cluster.nodes[0].execute_sql(ACCOUNT_SCHEMA)
    round_count = 15

    def run_deposits(node):
        with node.open_connection() as connection:
            connection.execute(f"SET default_transaction_isolation = '{level}'")
            for _ in range(round_count):
                connection.execute("SELECT deposit()")
                connection.execute("CALL deposit_twice()")
                connection.execute("UPDATE account SET amount = amount + 1")

    with ThreadPoolExecutor() as executor:
        list(executor.map(run_deposits, cluster.nodes))

    expected_rows = [(amount, amount + 1) for amount in range(4 * round_count * len(cluster.nodes))]
    for node in cluster.nodes:
        with node.open_connection() as connection:
            connection.execute(LINEARIZABLE)
            query = "SELECT (entry).* FROM history ORDER BY entry"
            assert connection.execute(query).fetchall() == expected_rows
    cluster.verify_data()


def test_runaway_routines_end_with_an_error(node):
    with node.open_connection() as connection:
        connection.execute("""
            CREATE FUNCTION recurse_sql() RETURNS int LANGUAGE sql AS 'SELECT recurse_sql()';
            CREATE FUNCTION recurse() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN recurse(); END';
            CREATE PROCEDURE call_itself() LANGUAGE plpgsql
                AS $$ BEGIN EXECUTE 'CALL call_itself()'; END $$;
            CREATE TABLE events (id int);
            CREATE FUNCTION add_event() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO events VALUES (1); RETURN NEW; END';
            CREATE TRIGGER again AFTER INSERT ON events EXECUTE FUNCTION add_event()""")
        for statement in [
            "SELECT recurse_sql()",
            "SELECT recurse()",
            "CALL call_itself()",
            "INSERT INTO events VALUES (1)",
            f"DO '{'BEGIN ' * 50000}{'END; ' * 50000}'",
        ]:
            assert get_sqlstate(connection, statement) == "54001", statement[:50]
        doubling = "DO $$ DECLARE t text := 'x'; BEGIN LOOP t := t || t; END LOOP; END $$"
        assert get_sqlstate(connection, doubling) in ("53200", "54000")
        for loop in [
            "LOOP END LOOP",
            "LOOP BEGIN PERFORM pg_sleep(1); EXCEPTION WHEN others OR query_canceled THEN END; "
            "END LOOP",
            "LOOP COMMIT; END LOOP",
        ]:
            with psycopg.connect(
                node.get_connection_string(), autocommit=True, options="-c statement_timeout=50"
            ) as limited:
                assert get_sqlstate(limited, f"DO 'BEGIN {loop}; END'") == "57014"
        assert connection.execute("TABLE events").fetchall() == []


def test_changes_that_would_alter_stored_results_are_refused(node):
    with node.open_connection() as connection:
        connection.execute(INDEXED_SCHEMA)
        replacement = "CREATE OR REPLACE FUNCTION halve(value int) RETURNS int IMMUTABLE RETURN 0"
        assert get_sqlstate(connection, replacement) == "2BP01"
        assert get_sqlstate(connection, "ALTER FUNCTION quarter VOLATILE") == "2BP01"
        overload = "CREATE FUNCTION halve(bigint) RETURNS int RETURN 0"
        assert get_sqlstate(connection, overload) == "2BP01"
        assert get_sqlstate(connection, "ALTER TABLE numbers RENAME value TO other") == "0A000"
        assert get_sqlstate(connection, "ALTER TABLE numbers RENAME TO other") == "0A000"
        connection.execute(f"DROP INDEX numbers_quarter_idx; {replacement}")
        assert connection.execute("SELECT quarter(8)").fetchone() == (0,)


def test_maintenance_runs_functions_as_the_table_owner(cluster):
    with cluster.nodes[0].open_connection() as connection:
        connection.execute("""
            CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; SET ROLE clerk;
            CREATE FUNCTION require_clerk(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
                AS $$ BEGIN ASSERT current_user = 'clerk'; RETURN $1; END $$;
            CREATE TABLE notes AS SELECT 1 AS id, 2 AS spare; ALTER TABLE notes DROP spare;
            RESET ROLE""")
        connection.execute("CREATE INDEX ON notes (require_clerk(id))")
        connection.execute("VACUUM FULL notes")
        connection.execute("ALTER TABLE notes ADD rank float8 DEFAULT random()")
        connection.execute("BEGIN; ALTER TABLE notes ALTER rank TYPE text; COMMIT")
        connection.execute("ANALYZE notes")
        assert connection.execute("SELECT id FROM notes WHERE id > 0").fetchall() == [(1,)]
        cluster.verify_data()
        assert get_sqlstate(connection, "INSERT INTO notes VALUES (2)") == "P0004"


def test_dump_restores_routines_triggers_and_types(node):
    def run_client(*command, input_text=None):
        result = subprocess.run(
            [*command, node.get_connection_string()],
            input=input_text,
            capture_output=True,
            text=True,
        )
        assert (result.returncode, result.stderr) == (0, "")
        return "".join(line for line in result.stdout.splitlines(True) if "restrict " not in line)

    node.execute_sql("ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC")
    node.execute_sql(f"""{ACCOUNT_SCHEMA}; {INDEXED_SCHEMA};
        COMMENT ON FUNCTION deposit IS 'adds a step'; REVOKE ALL ON FUNCTION deposit FROM PUBLIC;
        ALTER FUNCTION deposit SECURITY DEFINER SET search_path = public, "Other";
        CREATE DOMAIN label AS text DEFAULT 'none';
        CREATE UNLOGGED TABLE cache (id int GENERATED ALWAYS AS IDENTITY, name label);
        ALTER TABLE account ENABLE ALWAYS TRIGGER recorded""")
    commands = "\\df+\n\\sf deposit\n\\dD\n\\dT\n\\d change\n\\d account\n"
    descriptions = run_client("psql", "-X", input_text=commands)
    for expected_text in ["adds a step", "DEFAULT 1", "VALUE >= 0", "firing always", "old_amount"]:
        assert expected_text in descriptions

    dump = run_client("pg_dump", "--clean")
    run_client("psql", "-X", input_text=dump)
    assert run_client("pg_dump", "--clean") == dump
    assert run_client("psql", "-X", input_text=commands) == descriptions
    assert node.execute_sql("SELECT deposit(), sum_numbers()") == [(1, 5050)]
    assert node.execute_sql("SELECT entry::text FROM history") == [("(0,1)",)]
    assert node.execute_sql("INSERT INTO cache DEFAULT VALUES RETURNING name") == [("none",)]


@pytest.mark.parametrize("clause", ["", "SET TimeZone = 'Asia/Tokyo'"])
def test_index_over_a_function_gives_the_results_of_a_scan(node, clause):
    query = "SELECT count(*) FROM events WHERE get_hour(time) = '2020-01-01 05'"
    with node.open_connection() as connection:
        connection.execute(f"""
            CREATE FUNCTION get_hour(timestamptz) RETURNS text IMMUTABLE {clause}
                RETURN to_char($1, 'YYYY-MM-DD HH24');
            CREATE TABLE events AS SELECT timestamptz '2020-01-01Z' + i * interval '1 hour' AS time
                FROM generate_series(0, 30000) i""")
        connection.execute("CREATE INDEX hours ON events (get_hour(time))")
        connection.execute("INSERT INTO events VALUES ('2019-12-31 20:00Z'), ('2019-12-31 20:30Z')")
        for zone in ["UTC", "Asia/Tokyo", "UTC"]:
            connection.execute(f"SET TimeZone = '{zone}'")
            assert connection.execute(query).fetchone() == (2 if clause or zone != "UTC" else 1,)
            plan = str(connection.execute(f"EXPLAIN {query}").fetchall())
            assert ("hours" in plan) == (zone == "UTC" or clause != "")


def test_index_entries_do_not_depend_on_name_resolution(node):
    with node.open_connection() as connection:
        connection.execute("""
            CREATE SCHEMA other;
            CREATE FUNCTION negate(int) RETURNS int IMMUTABLE RETURN -$1;
            CREATE FUNCTION other.negate(int) RETURNS int IMMUTABLE RETURN $1;
            CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT negate($1)';
            CREATE TABLE numbers (id int PRIMARY KEY);
            INSERT INTO numbers SELECT generate_series(1, 2000);
            CREATE INDEX ON numbers (get_key(id))""")
        for change in ["DROP FUNCTION negate", "ALTER FUNCTION negate RENAME TO invert"]:
            assert get_sqlstate(connection, change) == "2BP01"
        connection.execute(
            "SET LOCAL search_path = other, public; UPDATE numbers SET id = 3000 WHERE id = 7"
        )
        query = "SELECT id FROM numbers WHERE get_key(id) IN (-7, -3000)"
        assert connection.execute(query).fetchall() == [(3000,)]
        connection.execute("DROP SCHEMA public CASCADE")
