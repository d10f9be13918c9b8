"""Values that are equal but not identical form one group, whatever reads the result."""

import pytest
from sql_workloads import execute_all


@pytest.fixture(scope="module")
def connections(compared_connections):
    for connection in compared_connections:
        execute_all(
            connection,
            "CREATE EXTENSION IF NOT EXISTS citext",
            "CREATE TABLE orders (id int PRIMARY KEY, email citext, rate numeric, amount int)",
            """INSERT INTO orders VALUES (1, 'ann@example.com', 1.0, 10),
               (2, 'Ann@Example.com', 1.00, 20), (3, 'ann@example.com', 1.0, 30)""",
            "CREATE TABLE contacts (id int PRIMARY KEY, email text, rate text)",
            "INSERT INTO contacts VALUES (1, 'ann@example.com', '1.0'), (2, 'Ann@Example.com', '')",
            "CREATE VIEW totals AS SELECT email, sum(amount) AS total FROM orders GROUP BY email",
            """CREATE VIEW numbered AS
               SELECT *, row_number() OVER (PARTITION BY email ORDER BY id) number FROM orders""",
            "CREATE DOMAIN quantity AS int",
        )
    return compared_connections


@pytest.mark.parametrize(
    "query",
    [
        "SELECT total FROM contacts JOIN totals ON totals.email = contacts.email WHERE id = 1",
        "SELECT total FROM totals WHERE EXISTS (SELECT FROM contacts WHERE email = totals.email)",
        """SELECT number FROM numbered WHERE email IN (SELECT email FROM contacts WHERE id = 1)
           ORDER BY id""",
        """SELECT number FROM numbered
           WHERE (SELECT id FROM contacts WHERE email = numbered.email) = 1 ORDER BY id""",
        """SELECT total FROM contacts, (SELECT rate, sum(amount) AS total FROM orders GROUP BY 1) r
           WHERE r.rate::text = contacts.rate AND id = 1""",
        """SELECT amount FROM contacts,
             (SELECT DISTINCT ON (email) email, amount FROM orders ORDER BY email, id) first
           WHERE first.email = contacts.email AND id = 2""",
        """SELECT count(*) FROM contacts,
             (SELECT email FROM orders INTERSECT SELECT email FROM orders) common
           WHERE common.email = contacts.email""",
        "SELECT total FROM totals WHERE email IN ('ANN@example.com', 'bob@example.com')",
        "SELECT array_agg((id, id > 1))::text, array_agg((id, (id > 1)::int))::text FROM orders",
        "SELECT 'quantity[]'::regtype::text, to_regtype('_quantity')::text",
    ],
)
def test_query_agrees_with_postgres(connections, query):
    actual_rows, expected_rows = (
        connection.execute(query).fetchall() for connection in connections
    )
    assert actual_rows == expected_rows
