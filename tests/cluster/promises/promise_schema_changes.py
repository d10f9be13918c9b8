"""The long run's workload and check for overlapping blocks that change the schema."""

from collections.abc import Iterator
from random import Random

from promise_checks import check_writers
from promise_record import Client, Record
from promise_workloads import ISOLATION_LEVELS

SCHEMA_CHANGE_SCHEMA = """
CREATE SCHEMA created;
CREATE TABLE temporary_writes (operation bigint);
CREATE FUNCTION read_created_tables() RETURNS TABLE (operation bigint, name text)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    FOR name IN SELECT tablename FROM pg_tables WHERE schemaname = 'created' ORDER BY 1 LOOP
        RETURN QUERY EXECUTE format('SELECT operation, $1 FROM created.%I', name) USING name;
    END LOOP;
END $$;
"""

SCHEMA_CHANGE_FINAL_QUERIES = {
    "created_tables": "SELECT * FROM read_created_tables()",
    "temporary_writes": "SELECT operation FROM temporary_writes ORDER BY 1",
}


def create_table(client: Client, generator: Random) -> None:
    """Two tables that received the same storage identifier would show each other's row."""
    kind = generator.choice(["permanent", "temporary"])
    with client.record_operation("create", kind) as operation:
        identifier = operation.identifier
        client.begin_block(generator.choice(ISOLATION_LEVELS))
        if kind == "permanent":
            client.execute_sql(f"CREATE TABLE created.t{identifier} (operation bigint UNIQUE)")
            client.execute_sql(f"INSERT INTO created.t{identifier} VALUES ({identifier})")
        else:
            client.execute_sql("CREATE TEMPORARY TABLE batch (operation bigint) ON COMMIT DROP")
            client.execute_sql(f"INSERT INTO batch VALUES ({identifier})")
            client.execute_sql("INSERT INTO temporary_writes TABLE batch")
        client.commit_block()


def check_created_tables(record: Record) -> Iterator[str]:
    """P1 for schema changes. Each table has the row of its own transaction."""
    yield from check_writers(
        record,
        {"created_tables": ("create", "permanent"), "temporary_writes": ("create", "temporary")},
    )
    for identifier, name in record.get_rows("created_tables"):
        if name != f"t{identifier}":
            yield f"table {name} has the row of operation {identifier}"
