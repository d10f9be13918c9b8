"""A stored expression runs as the role that PostgreSQL uses."""

import pytest
from outcomes import fetch_value, try_execute
from sql_workloads import INSUFFICIENT_PRIVILEGE, create_user


@pytest.mark.parametrize("text_length", [600_000, 10], ids=["slow_row", "control_fast_row"])
def test_check_validation_has_privileges_of_its_author(start_cluster, text_length):
    """A row that takes over 10 s to validate makes the supervisor resume the schema change."""
    cluster = start_cluster(node_count=1)
    admin = cluster.execute_setup("CREATE SEQUENCE invoice_numbers START 1000")
    clerk = create_user(cluster, "clerk")
    clerk.execute("CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1)")
    clerk.execute("SET statement_timeout = '15s'")
    denied = try_execute(clerk, "SELECT setval('invoice_numbers', 5)")
    assert denied.sqlstate == INSUFFICIENT_PRIVILEGE

    try_execute(
        clerk,
        f"""ALTER TABLE notes ADD CHECK (CASE
              WHEN pg_has_role('admin', 'usage') THEN setval('invoice_numbers', 5) > 0
              ELSE regexp_count(repeat('a', {text_length} + id), 'a(.*b)?') > 0 END)""",
    )

    assert fetch_value(admin, "SELECT last_value FROM invoice_numbers") == 1000


@pytest.mark.parametrize("deleter_name", ["admin", "clerk"], ids=["admin", "control_child_owner"])
def test_referential_action_has_privileges_of_child_owner(start_cluster, deleter_name):
    """PostgreSQL evaluates the child's default as the child's owner, and returns 42501."""
    cluster = start_cluster(node_count=1)
    clerk = create_user(cluster, "clerk")
    admin = cluster.execute_setup(
        "CREATE SEQUENCE invoice_numbers START 1000",
        "CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1)",
        "GRANT REFERENCES, DELETE ON depots TO clerk",
    )
    clerk.execute(
        """CREATE TABLE notes (depot_id int DEFAULT nullif(setval('invoice_numbers', 5), 5)
             REFERENCES depots ON DELETE SET DEFAULT);
           INSERT INTO notes VALUES (1)"""
    )

    outcome = try_execute(admin if deleter_name == "admin" else clerk, "DELETE FROM depots")

    last_value = fetch_value(admin, "SELECT last_value FROM invoice_numbers")
    assert (outcome.sqlstate, last_value) == (INSUFFICIENT_PRIVILEGE, 1000)


@pytest.mark.parametrize(
    "default",
    [
        "set_config('app.x', '1', true)::int * setval('invoice_numbers', 5)",
        "length(set_config('role', 'admin', true))",
        "length(set_config('log_min_duration_statement', '0', true))",
    ],
    ids=["other_setting", "role", "superuser_setting"],
)
def test_referential_action_cannot_regain_role_of_caller(start_cluster, default):
    cluster = start_cluster(node_count=1)
    clerk = create_user(cluster, "clerk")
    admin = cluster.execute_setup(
        "CREATE SEQUENCE invoice_numbers",
        "CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1)",
        "GRANT REFERENCES ON depots TO clerk",
    )
    clerk.execute(
        f"""CREATE TABLE notes (depot_id int DEFAULT {default}
              REFERENCES depots ON DELETE SET DEFAULT);
            INSERT INTO notes VALUES (1)"""
    )

    assert try_execute(admin, "DELETE FROM depots").sqlstate == INSUFFICIENT_PRIVILEGE
    assert fetch_value(admin, "SELECT current_user") == "admin"
