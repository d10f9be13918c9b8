"""Statements that drivers and ORMs generate. The expected values are those of PostgreSQL 15."""

import asyncio

import asyncpg
import pytest
from cluster import ADMIN_PASSWORD
from outcomes import try_execute
from test_clients import run_client

SCHEMA = """
CREATE DOMAIN code AS text;
CREATE TYPE address AS (street text, zip code);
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
        call.setInt(1, 1);
        call.registerOutParameter(2, Types.INTEGER);
        call.execute();
        int result = call.getInt(2);""",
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


@pytest.mark.known_bug("a void parameter is not omitted, and a domain is described as its base")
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


@pytest.mark.known_bug("a binary row names the base type of a field's domain")
def test_asyncpg_reads_composite_with_domain_field(node):
    async def fetch_address():
        url = f"postgresql://admin@{node.host}:{node.sql_port}/quorate"
        client = await asyncpg.connect(url, password=ADMIN_PASSWORD)
        try:
            return await client.fetchval("SELECT '(Main,1234)'::address")
        finally:
            await client.close()

    assert tuple(asyncio.run(fetch_address())) == ("Main", "1234")


@pytest.mark.known_bug("the index of ON CONFLICT is chosen before parameters are bound")
def test_conflict_predicate_with_parameter_selects_partial_index(node):
    statement = """INSERT INTO orders VALUES (1, 'active', 2)
        ON CONFLICT (customer) WHERE status = %s
        DO UPDATE SET quantity = orders.quantity + excluded.quantity RETURNING quantity"""
    with node.open_connection() as connection:
        outcome = try_execute(connection, statement, ["active"])
    assert outcome.rows == [(3,)], outcome
