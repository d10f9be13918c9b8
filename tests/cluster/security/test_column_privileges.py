"""What schema_scripts/column_privileges.sql cannot compare: COPY, dumps, restarts and details."""

import concurrent.futures
import subprocess

import psycopg
import pytest
from cluster import wait_until
from psycopg.errors import InsufficientPrivilege


def create_table(node, name):
    node.execute_sql(
        f"""CREATE TABLE {name} (id int PRIMARY KEY, name text, salary int CHECK (salary > id));
            INSERT INTO {name} VALUES (1, 'a', 4242);
            CREATE ROLE {name}_clerk;
            GRANT SELECT (id, name), INSERT (id), UPDATE (id) ON {name} TO {name}_clerk"""
    )


def test_copy_uses_the_listed_columns(shared_cluster):
    node = shared_cluster.find_follower()
    create_table(node, "copied")
    with node.open_connection() as connection:
        connection.execute("SET ROLE copied_clerk")
        with connection.cursor().copy("COPY copied (id) FROM STDIN") as copy:
            copy.write_row([2])
        with connection.cursor().copy("COPY copied (id, name) TO STDOUT") as copy:
            assert sorted(copy.rows()) == [("1", "a"), ("2", None)]


def test_errors_and_statistics_omit_other_columns(shared_cluster):
    node = shared_cluster.find_follower()
    create_table(node, "hidden")
    with node.open_connection() as connection:
        connection.execute("ANALYZE hidden; SET ROLE hidden_clerk")
        with pytest.raises(psycopg.errors.CheckViolation) as error:
            connection.execute("UPDATE hidden SET id = 5000")
        assert "4242" not in str(error.value)
        query = "SELECT FROM pg_stats WHERE tablename = 'hidden' AND attname = 'salary'"
        assert connection.execute(query).rowcount == 0


def test_pending_type_change_does_not_quote_a_hidden_value(shared_cluster):
    node = shared_cluster.find_follower()
    node.execute_sql(
        """CREATE TABLE cards (id int PRIMARY KEY, uses int, number text); CREATE ROLE teller;
           INSERT INTO cards SELECT id, 0, id FROM generate_series(1, 100000) id;
           UPDATE cards SET number = 'secret' WHERE id = 100000;
           GRANT SELECT (id), UPDATE (uses) ON cards TO teller"""
    )
    # Its scan does not reach the last row within the test.
    change = """ALTER TABLE cards ALTER number TYPE int
                USING number::int + 0 * length(md5(repeat('x', 5000000 + id)))"""

    def find_error():
        try:
            teller.execute("UPDATE cards SET uses = 1 WHERE id = 100000")
        except psycopg.errors.InvalidTextRepresentation as error:
            return str(error)
        return None

    with (
        node.open_connection() as owner,
        node.open_connection() as teller,
        concurrent.futures.ThreadPoolExecutor() as executor,
    ):
        teller.execute("SET ROLE teller")
        executor.submit(owner.execute, change)
        try:
            wait_until(find_error, "the change is pending")
            assert "secret" not in find_error()
            teller.execute("RESET ROLE")
            assert "secret" in find_error()
        finally:
            owner.cancel()


@pytest.mark.parametrize("compilation", ["force", "off"])
def test_revocation_reaches_prepared_statements_of_another_node(shared_cluster, compilation):
    table = f"revoked_{compilation}"
    owner_node, clerk_node, _ = shared_cluster.nodes
    create_table(clerk_node, table)
    options = f"-c quorate.request_compilation={compilation}"
    with clerk_node.open_connection(options=options) as connection:
        connection.execute(f"SET ROLE {table}_clerk")
        statement = f"UPDATE {table} SET id = id WHERE id = %s RETURNING name"
        for _ in range(10):
            assert connection.execute(statement, [1], prepare=True).fetchall() == [("a",)]
            with pytest.raises(InsufficientPrivilege):
                connection.execute(f"SELECT salary FROM {table} WHERE id = %s", [1], prepare=True)
        owner_node.execute_sql(f"REVOKE SELECT (name) ON {table} FROM {table}_clerk")
        with pytest.raises(InsufficientPrivilege):
            connection.execute(statement, [1], prepare=True)


def test_grants_survive_a_dump_and_a_restart(shared_cluster):
    node = shared_cluster.find_follower()
    create_table(node, "dumped")
    node.execute_sql("CREATE DATABASE restored")
    dump = subprocess.check_output(["pg_dump", "--table=dumped", node.get_connection_string()])
    restored = node.get_connection_string(dbname="restored")
    subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", restored], input=dump, check=True)
    node.stop_process()
    shared_cluster.start_nodes()
    with node.open_connection(dbname="restored") as connection:
        query = "SELECT attacl::text FROM pg_attribute WHERE attrelid = 'dumped'::regclass"
        assert connection.execute(
            f"{query} AND attnum IN (1, 2, 3) ORDER BY attnum"
        ).fetchall() == [
            ("{dumped_clerk=arw/admin}",),
            ("{dumped_clerk=r/admin}",),
            (None,),
        ]
