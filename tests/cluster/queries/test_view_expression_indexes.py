"""A condition on a view's computed column uses the table's expression index."""

import pytest

SCHEMA = """
CREATE TABLE users (id int PRIMARY KEY, login text, email text);
CREATE TABLE requests (id int PRIMARY KEY, name text);
CREATE INDEX users_name ON users (coalesce(login, lower(email)));
CREATE INDEX users_case ON users ((CASE WHEN login IS NULL THEN lower(email) ELSE login END));
CREATE VIEW accounts AS SELECT id, login, lower(email) AS email FROM users;
CREATE VIEW outer_accounts AS SELECT * FROM accounts WHERE id > 0;
INSERT INTO users SELECT i, NULL, 'U' || i FROM generate_series(1, 5000) i;
INSERT INTO requests VALUES (1, 'u5')
"""
NAME = "coalesce(login, email)"


@pytest.fixture(scope="module")
def connections(compared_connections):
    for connection in compared_connections:
        connection.execute(SCHEMA)
        connection.execute("ANALYZE users, requests")
    return compared_connections


@pytest.mark.parametrize(
    ("source", "index_name"),
    [
        (f"accounts a WHERE {NAME} = 'u5'", "users_name"),
        (f"outer_accounts a WHERE {NAME} = 'u5'", "users_name"),
        ("accounts a WHERE CASE WHEN login IS NULL THEN email ELSE login END = 'u5'", "users_case"),
        (f"requests JOIN accounts a ON {NAME} = name", "users_name"),
        (f"requests LEFT JOIN accounts a ON {NAME} = name", "users_name"),
        (f"(TABLE accounts UNION TABLE accounts) a WHERE {NAME} = 'u5'", "users_name"),
    ],
)
def test_conditional_expression_over_view_uses_index(connections, source, index_name):
    query = f"SELECT a.id FROM {source}"
    for connection in connections:
        assert index_name in str(connection.execute(f"EXPLAIN {query}").fetchall())
        assert connection.execute(query).fetchall() == [(5,)]
