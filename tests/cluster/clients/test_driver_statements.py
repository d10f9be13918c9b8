"""Statements that drivers and ORMs generate. The expected values are those of PostgreSQL 15."""

import asyncio

import asyncpg
import pytest
import sqlalchemy
from cluster import ADMIN_PASSWORD
from outcomes import try_execute
from sqlalchemy.dialects import postgresql
from sqlalchemy.ext.asyncio import create_async_engine
from test_clients import run_client

SCHEMA = """
CREATE DOMAIN code AS text;
CREATE TYPE address AS (street text, zip code);
CREATE TABLE deliveries AS SELECT '(Main,1234)'::address AS destination;
CREATE TABLE addresses AS SELECT (destination).* FROM deliveries;
CREATE FUNCTION get_address() RETURNS address LANGUAGE sql AS 'TABLE addresses';
CREATE FUNCTION make_address() RETURNS address LANGUAGE plpgsql
  AS $$ BEGIN RETURN ROW('Main'::text, '1234'::code); END $$;
CREATE FUNCTION split_number(n int, OUT tens int, OUT units int) LANGUAGE sql
  AS 'SELECT n / 10, n % 10';
CREATE FUNCTION open_numbers() RETURNS refcursor LANGUAGE plpgsql
  AS 'DECLARE c refcursor; BEGIN OPEN c FOR SELECT 2; RETURN c; END';
CREATE TABLE parcels (id serial, codes code[]);
CREATE FUNCTION add_one(n int) RETURNS int LANGUAGE sql AS 'SELECT n + 1';
CREATE PROCEDURE get_next(n int, OUT result int) LANGUAGE sql AS 'SELECT n + 1';
CREATE TABLE orders (customer int, status text, quantity int);
CREATE UNIQUE INDEX ON orders (customer) WHERE status = 'active';
INSERT INTO orders VALUES (1, 'active', 1)
"""
# Each sets `result` to 2.
JDBC_STATEMENTS = {
    "function_result": """
        var call = connection.prepareCall("{? = call add_one(?)}");
        call.registerOutParameter(1, Types.INTEGER);
        call.setInt(2, 1);
        call.execute();
        int result = call.getInt(1);""",
    "procedure_output": """
        var call = connection.prepareCall("call get_next(?, ?)");
        for (int number = -7; number <= 1; ++number) {
          call.setInt(1, number);
          call.registerOutParameter(2, Types.INTEGER);
          call.execute();
        }
        int result = call.getInt(2);""",
    "function_outputs": """
        var call = connection.prepareCall("{call split_number(?, ?, ?)}");
        int result = 0;
        // The fifth execution names the statement.
        for (int number = 50; number < 58; ++number) {
          call.setInt(1, number);
          call.registerOutParameter(2, Types.INTEGER);
          call.registerOutParameter(3, Types.INTEGER);
          call.execute();
          result = call.getInt(3) - call.getInt(2);
        }""",
    "builtin_function": """
        var call = connection.prepareCall("{? = call length(?)}");
        call.registerOutParameter(1, Types.INTEGER);
        call.setString(2, "ab");
        call.execute();
        int result = call.getInt(1);""",
    "cursor_result": """
        connection.setAutoCommit(false);
        var call = connection.prepareCall("{? = call open_numbers()}");
        call.registerOutParameter(1, Types.REF_CURSOR);
        call.execute();
        var rows = (ResultSet) call.getObject(1);
        rows.next();
        int result = rows.getInt(1);""",
    "domain_array": """
        var insert = connection.prepareStatement(
            "INSERT INTO parcels (codes) VALUES (?)", Statement.RETURN_GENERATED_KEYS);
        insert.setArray(1, connection.createArrayOf("code", new String[] {"TV1"}));
        insert.addBatch();
        insert.addBatch();
        int result = insert.executeBatch().length;""",
}


@pytest.fixture(scope="module")
def node(shared_cluster):
    shared_cluster.nodes[0].execute_sql(SCHEMA)
    return shared_cluster.nodes[0]


@pytest.mark.parametrize("case", JDBC_STATEMENTS)
def test_jdbc_statement_returns_its_result(node, tmp_path, case):
    source_path = tmp_path / "Client.java"
    source_path.write_text(
        f"""import java.sql.*;
        public class Client {{
          public static void main(String[] arguments) throws Exception {{
            var connection = DriverManager.getConnection(arguments[0], "admin", arguments[1]);
            {JDBC_STATEMENTS[case]}
            System.out.println(result);
          }}
        }}"""
    )
    url = f"jdbc:postgresql://{node.host}:{node.sql_port}/quorate?socketTimeout=20"
    command = ["java", "-cp", "/usr/share/java/postgresql.jar", source_path, url, ADMIN_PASSWORD]
    assert run_client(node, *command).strip() == "2"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT '(Main,1234)'::address",
        "SELECT ROW('Main', '1234')::address",
        "SELECT destination FROM deliveries",
        "SELECT (ARRAY[destination])[1] FROM deliveries",
        "SELECT a FROM addresses a",
        "SELECT get_address()",
        "SELECT make_address()",
        "SELECT ROW(street, zip) FROM addresses",
    ],
)
def test_asyncpg_reads_composite_with_domain_field(node, query):
    async def fetch_address():
        url = f"postgresql://admin@{node.host}:{node.sql_port}/quorate"
        client = await asyncpg.connect(url, password=ADMIN_PASSWORD)
        try:
            return await client.fetchval(query)
        finally:
            await client.close()

    assert tuple(asyncio.run(fetch_address())) == ("Main", "1234")


@pytest.mark.parametrize(
    "predicate", ["status = %s", "status = %s::varchar", "status IN (%s) AND quantity > 0"]
)
def test_conflict_predicate_with_parameter_selects_partial_index(node, predicate):
    statement = f"""INSERT INTO orders VALUES (1, 'active', 2)
        ON CONFLICT (customer) WHERE {predicate}
        DO UPDATE SET quantity = orders.quantity + excluded.quantity RETURNING quantity"""
    with node.open_connection() as connection:
        # Each execution of the one plan selects its own index.
        for status in ("active", "closed", None, "active"):
            with connection.transaction(force_rollback=True):
                outcome = try_execute(connection, statement, [status])
            assert outcome.rows == [(3,)] if status == "active" else outcome.sqlstate == "42P10"


@pytest.mark.parametrize(("predicate", "flag"), [("is_open", True), ("NOT is_open", False)])
def test_conflict_predicate_compares_boolean_column_of_partial_index(node, predicate, flag):
    statement = """INSERT INTO tickets VALUES (1, %(flag)s)
        ON CONFLICT (id) WHERE is_open = %(flag)s DO NOTHING RETURNING id"""
    with node.open_connection() as connection, connection.transaction(force_rollback=True):
        connection.execute("CREATE TABLE tickets (id int, is_open bool)")
        connection.execute(f"CREATE UNIQUE INDEX ON tickets (id) WHERE {predicate}")
        for expected_rows in ([(1,)], []):
            assert connection.execute(statement, {"flag": flag}).fetchall() == expected_rows
        assert try_execute(connection, statement, {"flag": not flag}).sqlstate == "42P10"


def test_conflict_predicate_evaluates_no_unreached_cast(node):
    statement = """INSERT INTO orders VALUES (1, 'active', 2) ON CONFLICT (customer)
        WHERE status = 'active' AND quantity > CASE WHEN %s THEN %s::text::int ELSE customer END
        DO NOTHING"""
    with node.open_connection() as connection:
        assert connection.execute(statement, [False, "abc"]).rowcount == 0


def test_sqlalchemy_upserts_on_partial_index(node):
    orders = sqlalchemy.table("orders", *map(sqlalchemy.column, ["customer", "status", "quantity"]))
    statement = (
        postgresql.insert(orders)
        .values(customer=1, status="active", quantity=2)
        .on_conflict_do_update(
            index_elements=["customer"],
            index_where=orders.c.status == "active",
            set_={"quantity": orders.c.quantity + 2},
        )
        .returning(orders.c.quantity)
    )

    async def run_upsert():
        url = f"postgresql+asyncpg://admin@{node.host}:{node.sql_port}/quorate"
        engine = create_async_engine(url, connect_args={"password": ADMIN_PASSWORD})
        try:
            async with engine.connect() as connection:
                return await connection.scalar(statement)
        finally:
            await engine.dispose()

    assert asyncio.run(run_upsert()) == 3
