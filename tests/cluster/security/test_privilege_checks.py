"""Statements require the privileges that PostgreSQL requires."""

import pytest
from outcomes import SUCCESS, try_execute
from sql_workloads import INSUFFICIENT_PRIVILEGE, PARCEL_TABLES, create_user, fetch_rows


@pytest.mark.parametrize(
    "last_statement",
    [pytest.param("SET LOCAL ROLE NONE", id="local_role"), pytest.param("SELECT 1", id="control")],
)
def test_former_member_cannot_commit_write_as_role(start_cluster, last_statement):
    cluster = start_cluster(node_count=1)
    administrator = cluster.execute_setup(
        "CREATE TABLE t (id int); CREATE ROLE staff; GRANT INSERT ON t TO staff",
        "CREATE USER app IN ROLE staff PASSWORD 'secret'",
    )
    connection = cluster.open_connection(user="app", password="secret")
    connection.execute("SET ROLE staff")
    administrator.execute("REVOKE staff FROM app")
    try_execute(connection, f"INSERT INTO t VALUES (1); {last_statement}")
    assert administrator.execute("TABLE t").fetchall() == []


@pytest.mark.parametrize(
    ("parcel_id", "expected_sqlstate", "expected_rows"),
    [
        pytest.param(20, "55000", [(10, "lost"), (20, "sorted")], id="hidden_row"),
        pytest.param(10, SUCCESS, [(10, "changed"), (20, "sorted")], id="control"),
    ],
)
def test_upsert_through_view_rejects_hidden_row(
    start_cluster, parcel_id, expected_sqlstate, expected_rows
):
    """A role with privileges on a view alone must not read or update rows outside its WHERE."""
    cluster = start_cluster(node_count=1)
    owner = cluster.execute_setup(
        *PARCEL_TABLES,
        "CREATE VIEW north_parcels AS SELECT * FROM parcels WHERE depot_id = 1",
        "CREATE USER north_clerk PASSWORD 'north_password'",
        "GRANT SELECT, INSERT, UPDATE ON north_parcels TO north_clerk",
    )
    outcome = try_execute(
        cluster.open_connection(user="north_clerk", password="north_password"),
        f"INSERT INTO north_parcels VALUES ({parcel_id}, 1, 'changed')"
        " ON CONFLICT (id) DO UPDATE SET status = excluded.status RETURNING *",
    )
    stored_rows = fetch_rows(owner, "SELECT id, status FROM parcels ORDER BY id")
    assert (outcome.sqlstate, stored_rows) == (expected_sqlstate, expected_rows)


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param("SELECT setval('billing.invoice_numbers', 5)", id="setval"),
        pytest.param("SELECT nextval('billing.invoice_numbers')", id="nextval"),
        pytest.param("DROP TABLE billing.invoices", id="drop_table"),
        pytest.param("ALTER TABLE billing.invoices DROP COLUMN amount", id="drop_column"),
        pytest.param("SELECT * FROM billing.invoices", id="control_select"),
    ],
)
def test_revoked_schema_usage_denies_access(start_cluster, statement):
    cluster = start_cluster(node_count=1)
    clerk = create_user(cluster, "clerk")
    admin = cluster.execute_setup("CREATE SCHEMA billing", "GRANT ALL ON SCHEMA billing TO clerk")
    admin.execute("CREATE SEQUENCE billing.invoice_numbers")
    admin.execute("GRANT ALL ON billing.invoice_numbers TO clerk")
    clerk.execute("CREATE TABLE billing.invoices (id int, amount int)")

    admin.execute("REVOKE ALL ON SCHEMA billing FROM clerk")

    assert try_execute(clerk, statement).sqlstate == INSUFFICIENT_PRIVILEGE


@pytest.mark.parametrize(
    ("statement", "expected_sqlstate"),
    [
        ("INSERT INTO cards VALUES (2, 4711) ON CONFLICT ON CONSTRAINT pin DO NOTHING", "42501"),
        ("MERGE INTO secrets USING (SELECT) s ON true WHEN NOT MATCHED THEN DO NOTHING", "42501"),
        ("ALTER TABLE billing.notes OWNER TO staff", "42501"),
        ("INSERT INTO cards VALUES (2, 4711) ON CONFLICT (pin) DO NOTHING", "42501"),
    ],
    ids=["on_constraint", "merge", "owner_without_create", "control_conflict_column"],
)
def test_statement_requires_privilege(start_cluster, statement, expected_sqlstate):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup(
        "CREATE ROLE staff; CREATE ROLE clerk LOGIN PASSWORD 'secret' IN ROLE staff",
        "CREATE TABLE cards (id int, pin int CONSTRAINT pin UNIQUE); CREATE TABLE secrets (id int)",
        "GRANT INSERT ON cards TO clerk",
        "CREATE SCHEMA billing; GRANT USAGE ON SCHEMA billing TO staff",
        "CREATE TABLE billing.notes (id int); ALTER TABLE billing.notes OWNER TO clerk",
    )
    clerk = cluster.open_connection(user="clerk", password="secret")
    assert try_execute(clerk, statement).sqlstate == expected_sqlstate


@pytest.mark.parametrize("search_path", ["east, public", "public"], ids=["listed", "control"])
def test_search_path_skips_schema_without_usage(start_cluster, search_path):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE SCHEMA east",
        "CREATE TABLE east.rates AS SELECT 1 AS price",
        "CREATE TABLE public.rates AS SELECT 2 AS price",
        "CREATE ROLE clerk",
        "GRANT SELECT ON public.rates TO clerk",
        f"SET ROLE clerk; SET search_path = {search_path}",
    )
    assert try_execute(connection, "SELECT price FROM rates").rows == [(2,)]


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO t SELECT length(set_config('role', 'none', true))",
        "CREATE TABLE u (); SET LOCAL ROLE NONE",
        "SELECT setval('numbers', 5)",
        "BEGIN; TRUNCATE t; COMMIT",
    ],
    ids=["within_statement", "schema_change", "setval", "truncate"],
)
def test_former_member_cannot_write_in_other_ways(start_cluster, statement):
    cluster = start_cluster(node_count=1)
    administrator = cluster.execute_setup(
        "CREATE TABLE t (id int); CREATE SEQUENCE numbers; CREATE ROLE staff",
        "GRANT ALL ON t, numbers TO staff; GRANT CREATE ON SCHEMA public TO staff",
        "CREATE USER app IN ROLE staff PASSWORD 'secret'",
    )
    connection = cluster.open_connection(user="app", password="secret")
    connection.execute("SET ROLE staff")
    administrator.execute("REVOKE staff FROM app")
    assert try_execute(connection, statement).sqlstate == INSUFFICIENT_PRIVILEGE


def test_schema_usage_applies_to_names_but_not_to_definitions(start_cluster):
    """The administrator runs each statement first, so that its plan is cached."""
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE ROLE clerk; CREATE SCHEMA billing; CREATE SEQUENCE billing.numbers",
        "CREATE TABLE t (id int DEFAULT nextval('billing.numbers'),"
        " sources regclass[] DEFAULT '{billing.numbers}')",
        "GRANT ALL ON t, billing.numbers TO clerk; SET search_path = public",
    )
    for statement, expected_sqlstate in (
        ("SELECT nextval('billing.numbers')", INSUFFICIENT_PRIVILEGE),
        ("SELECT nextval('billing.numbers'::text::regclass)", INSUFFICIENT_PRIVILEGE),
        ("INSERT INTO t DEFAULT VALUES", SUCCESS),
    ):
        connection.execute("RESET ROLE")
        connection.execute(statement)
        connection.execute("SET ROLE clerk")
        assert try_execute(connection, statement).sqlstate == expected_sqlstate, statement
