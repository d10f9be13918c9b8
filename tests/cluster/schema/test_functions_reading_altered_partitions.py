"""A function that ALTER TABLE calls never sees a table and its partitions in different states."""

import pytest
from outcomes import try_execute

FLAT = "CREATE TABLE rest PARTITION OF parcels DEFAULT"
NESTED = """CREATE TABLE rest PARTITION OF parcels DEFAULT PARTITION BY LIST (id);
    CREATE TABLE second PARTITION OF rest FOR VALUES IN (2);
    CREATE TABLE third PARTITION OF rest DEFAULT"""


@pytest.fixture(params=[FLAT, NESTED], ids=["flat", "nested"])
def connection(request, shared_cluster):
    with shared_cluster.nodes[0].open_connection() as result:
        result.execute(
            f"""DROP SCHEMA IF EXISTS altered CASCADE; CREATE SCHEMA altered;
                SET search_path = altered;
                CREATE TABLE parcels (id int, weight bigint) PARTITION BY LIST (id);
                CREATE TABLE first PARTITION OF parcels FOR VALUES IN (1);
                {request.param};
                INSERT INTO parcels VALUES (1, 10), (2, 20), (3, 30);
                CREATE FUNCTION sum_stable() RETURNS text STABLE LANGUAGE plpgsql
                  AS 'BEGIN RETURN (SELECT sum(weight::text::numeric) FROM parcels); END';
                CREATE FUNCTION sum_volatile() RETURNS text LANGUAGE sql AS 'SELECT sum_stable()'"""
        )
        yield result


@pytest.mark.parametrize(
    ("action", "column", "expected"),
    [
        ("ALTER weight TYPE numeric USING sum_stable()::numeric", "weight", 60),
        ("ALTER weight TYPE bigint USING sum_volatile()::bigint", "weight", 60),
        ("ALTER weight TYPE text[] USING ARRAY[sum_stable()]", "weight", ["60"]),
        ("ADD total text DEFAULT sum_stable()", "total", "60"),
        ("ADD total text DEFAULT sum_volatile()", "total", "60"),
    ],
)
def test_column_is_computed_from_old_rows(connection, action, column, expected):
    connection.execute(f"ALTER TABLE parcels {action}")
    assert connection.execute(f"SELECT {column} FROM parcels").fetchall() == [(expected,)] * 3


@pytest.mark.parametrize(
    "action",
    ["ALTER weight TYPE numeric", "ADD code int CHECK (sum_stable() <> '' OR code > 0)"],
    ids=["retype", "add_column"],
)
def test_check_cannot_read_partly_changed_table(connection, action):
    connection.execute("ALTER TABLE parcels ADD CHECK (weight <= sum_stable()::numeric)")
    assert try_execute(connection, f"ALTER TABLE parcels {action}").sqlstate == "55006"
    assert connection.execute("SELECT sum_stable()").fetchall() == [("60",)]
