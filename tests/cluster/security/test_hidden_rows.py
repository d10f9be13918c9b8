"""Nothing that a role can query shows or tests a value of a row that a policy hides."""

import pytest
from outcomes import SUCCESS, fetch_value, try_execute
from sql_workloads import INSUFFICIENT_PRIVILEGE

COLUMNS = "(id int PRIMARY KEY, customer text, terms text, amount int CHECK (amount >= 0))"
TABLES = {
    "plain": f"CREATE TABLE contracts {COLUMNS}",
    "partitioned": f"""CREATE TABLE contracts {COLUMNS} PARTITION BY RANGE (id);
        CREATE TABLE all_contracts PARTITION OF contracts DEFAULT""",
}
# The customer sees only row 0. All other rows have amounts from 5001 to 7000.
SCHEMA = """CREATE INDEX ON contracts (amount);
    INSERT INTO contracts SELECT id, 'other', 'hidden terms', 5000 + id
      FROM generate_series(1, 2000) id;
    INSERT INTO contracts VALUES (0, 'customer', '0', 0);
    ALTER TABLE contracts ENABLE ROW LEVEL SECURITY;
    CREATE POLICY own_contracts ON contracts USING (customer = current_user);
    GRANT ALL ON contracts TO customer; GRANT ALL ON SCHEMA public TO customer;
    CREATE FUNCTION report_call(value int) RETURNS int STABLE LANGUAGE plpgsql
      SET search_path = public AS $$ BEGIN RAISE NOTICE 'called'; RETURN value; END $$"""
FAILING_OPERAND = "current_setting('undefined.setting')"


@pytest.fixture(scope="module")
def customer_role(shared_cluster):
    shared_cluster.nodes[0].execute_sql("CREATE ROLE customer")


@pytest.fixture(params=TABLES)
def connections(request, sessions, customer_role):
    """Returns a connection of the owner and one of the customer, to one node."""
    sessions.create_schema(f"{TABLES[request.param]}; {SCHEMA}")
    owner = sessions.open_connection(0, "ANALYZE contracts")
    return owner, sessions.open_connection(0, "SET ROLE customer")


@pytest.mark.parametrize(
    ("target", "condition"),
    [
        ("contracts", "c.terms::int < 10"),
        ("contracts", "c.amount < 0"),
        ("own_view", "true"),
    ],
    ids=["error", "false_condition", "view_condition"],
)
def test_upsert_checks_policy_before_conditions(connections, target, condition):
    _, customer = connections
    customer.execute("CREATE VIEW own_view AS SELECT * FROM contracts WHERE terms::int < 10")
    upsert = f"""INSERT INTO {target} AS c VALUES ({{}}, 'customer', '0', 0)
                 ON CONFLICT (id) DO UPDATE SET amount = 1 WHERE {condition}"""
    assert try_execute(customer, upsert.format(1)).sqlstate == INSUFFICIENT_PRIVILEGE
    assert try_execute(customer, upsert.format(0)).sqlstate == SUCCESS


def test_conflicting_keys_omit_table_with_hidden_rows(connections, sessions):
    owner, customer = connections
    update = "UPDATE contracts SET amount = amount + 1 WHERE id = 7"
    owner.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {update}")
    sessions.open_connection(0, update)
    assert try_execute(owner, "COMMIT").sqlstate == "40001"
    query = "SELECT key FROM quorate.conflicting_keys"
    assert owner.execute(query).fetchall() == [("(7)",)]
    assert customer.execute(query).fetchall() == []
    owner.execute(
        """GRANT SELECT ON ALL TABLES IN SCHEMA public TO customer;
           ALTER TABLE contracts DISABLE ROW LEVEL SECURITY"""
    )
    assert customer.execute(query).fetchall() == [("(7)",)]
    owner.execute("REVOKE ALL ON SCHEMA public FROM customer")
    assert customer.execute(query).fetchall() == []


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO contracts VALUES (1, 'customer', '', 0)",
        "UPDATE contracts SET amount = -1",
    ],
    ids=["unique", "check"],
)
def test_violation_has_no_detail(connections, statement):
    owner_outcome, outcome = (try_execute(connection, statement) for connection in connections)
    assert outcome.sqlstate == owner_outcome.sqlstate
    assert "DETAIL" in owner_outcome.message and "DETAIL" not in outcome.message


def test_pg_stats_omits_table_with_hidden_rows(connections):
    query = "SELECT count(*) FROM pg_stats WHERE attname = 'amount'"
    assert [fetch_value(connection, query) for connection in connections] == [1, 0]


@pytest.mark.parametrize(
    "statement",
    [
        f"SELECT id FROM contracts WHERE amount < {{}} OR terms = {FAILING_OPERAND}",
        f"SELECT id FROM contracts WHERE amount > {{}} AND terms = {FAILING_OPERAND}",
        "SELECT id FROM contracts, generate_series(1, 2) n"
        " WHERE amount < {} OR terms = report_call(n)::text",
        "SELECT id FROM contracts WHERE amount < {} OR terms = report_call(1)::text",
        f"UPDATE contracts SET id = id WHERE amount < {{}} OR terms = {FAILING_OPERAND}",
    ],
    ids=["or", "index_range", "join", "notice", "update"],
)
def test_hidden_row_does_not_decide_whether_operand_runs(connections, statement):
    """Only hidden rows lie between the bounds. The policy's subquery makes it the last filter."""
    owner, customer = connections
    owner.execute(
        "ALTER POLICY own_contracts ON contracts USING (customer = (SELECT current_user))"
    )
    notices = []
    customer.add_notice_handler(notices.append)

    def observe_statement(bound):
        notices.clear()
        outcome = try_execute(customer, statement.format(bound))
        return outcome.sqlstate, outcome.rows, len(notices)

    assert observe_statement(6990) == observe_statement(8000)


@pytest.mark.parametrize(
    "comparison",
    [
        "address = ANY (ARRAY[ROW(true, true)])",
        "address < (SELECT ROW(true, true))",
        "text_lt(german, swedish)",
        "german < swedish",
        "german = swedish",
    ],
)
def test_hidden_row_does_not_decide_whether_comparison_fails(connections, comparison):
    owner, customer = connections
    owner.execute(
        """CREATE TYPE address AS (street text, number int);
        ALTER TABLE contracts ADD address address DEFAULT ('Main', 1),
          ADD german text COLLATE "de-x-icu" DEFAULT 'a',
          ADD swedish text COLLATE "sv-x-icu" DEFAULT 'b';
        ALTER POLICY own_contracts ON contracts USING (customer = (SELECT current_user))"""
    )
    query = f"SELECT id FROM contracts WHERE amount < {{}} OR {comparison}"
    for bound in (6990, 8000):
        assert customer.execute(query.format(bound)).fetchall() == [(0,)]


def test_computed_operand_bounds_index_range(connections):
    _, customer = connections
    query = "SELECT id FROM contracts WHERE amount = report_call(0) ORDER BY id"
    assert customer.execute(query).fetchall() == [(0,)]
    assert "contracts_amount_idx" in str(customer.execute(f"EXPLAIN {query}").fetchall())
    assert customer.execute(f"{query} FOR UPDATE SKIP LOCKED").fetchall() == [(0,)]
    assert customer.execute("DELETE FROM contracts WHERE amount = (SELECT 0)").rowcount == 1


@pytest.mark.parametrize(
    "options", ["COSTS", "ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF"], ids=["estimate", "analyze"]
)
@pytest.mark.parametrize("output_format", ["TEXT", "JSON"])
@pytest.mark.parametrize(
    ("condition", "values"),
    [
        ("amount BETWEEN 4000 AND {}", (4999, 5100)),
        ("terms = '{}'", ("hidden terms", "other terms")),
    ],
    ids=["range", "equality"],
)
def test_explain_does_not_depend_on_hidden_values(
    connections, options, output_format, condition, values
):
    owner, customer = connections
    owner.execute(
        """CREATE TABLE customers AS SELECT 'customer' AS name; GRANT ALL ON customers TO customer;
           ALTER POLICY own_contracts ON contracts
             USING (EXISTS (SELECT FROM customers WHERE name = customer OFFSET 0))"""
    )

    def list_plans(connection):
        query = f"""EXPLAIN ({options}, FORMAT {output_format})
                    SELECT a.id FROM contracts a JOIN generate_series(0, 9) n ON n > a.id
                    WHERE {condition}"""
        plans = [str(connection.execute(query.format(value)).fetchall()) for value in values]
        return {plan.replace(str(value), "?") for plan, value in zip(plans, values, strict=True)}

    assert (len(list_plans(owner)), len(list_plans(customer))) == (2, 1)


@pytest.mark.parametrize(
    ("column", "view"),
    [
        ("idx_tup_fetch", "pg_stat_user_tables"),
        ("idx_tup_read", "pg_stat_user_indexes"),
        ("tup_fetched", "pg_stat_database"),
        ("idx_tup_fetch", "quorate.table_statistics"),
        ("idx_tup_read", "quorate.index_statistics"),
    ],
)
def test_counters_omit_reads_of_hidden_rows(connections, column, view):
    owner, customer = connections
    customer.execute("SELECT FROM contracts WHERE amount = 5001")
    query = f"SELECT sum({column}) FROM {view}"
    assert fetch_value(owner, query) > 0 and fetch_value(customer, query) == 0
    owner.execute("GRANT pg_monitor TO customer")
    monitored_count = fetch_value(customer, query)
    owner.execute("REVOKE pg_monitor FROM customer")
    assert monitored_count > 0
