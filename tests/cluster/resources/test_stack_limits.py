"""No input overflows a stack, and a fatal signal leaves its stack in the log."""

import signal

import pytest
from maintenance_tables import run_single_node
from outcomes import try_execute

NESTED_QUERIES = {
    "jsonpath": "SELECT (repeat('(', 990) || '1' || repeat(')', 990))::jsonpath::text",
    "jsonpath_evaluation": "SELECT jsonb_path_query('1', ('$' || repeat('[*]', 990))::jsonpath)",
    "json": "SELECT (repeat('[', 990) || repeat(']', 990))::jsonb::text",
    "regex": "SELECT 'a' ~ (repeat('(', 99) || 'a' || repeat(')', 99))",
    "tsquery": "SELECT (repeat('(', 990) || 'a' || repeat(')', 990))::tsquery::text",
    "tsquery_match": "SELECT 'a'::tsvector @@ (repeat('!', 990) || 'a')::tsquery",
    "subqueries": "SELECT " + "(SELECT " * 480 + "1" + ")" * 480,
    "operators": "SELECT " + "random() + " * 900 + "1",
    "blocks": "DO $body$ " + "BEGIN " * 900 + "END; " * 900 + "$body$",
}


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    yield from run_single_node(tmp_path_factory)


@pytest.mark.sanitizer
@pytest.mark.parametrize("name", NESTED_QUERIES)
def test_nested_input_in_deep_recursion_ends_no_node(node, name):
    """From the deepest call upwards, each handler runs the query, until one has enough stack."""
    with node.open_connection() as connection:
        connection.execute(
            """CREATE FUNCTION pg_temp.run_query(query text, depth int) RETURNS int
               LANGUAGE plpgsql AS $$
               BEGIN
                 RETURN pg_temp.run_query(query, depth + 1);
               EXCEPTION WHEN statement_too_complex THEN
                 IF depth % 100 <> 0 THEN RAISE; END IF;
                 EXECUTE query;
                 RETURN depth;
               END $$"""
        )
        outcome = try_execute(connection, "SELECT pg_temp.run_query(%s, 0)", [NESTED_QUERIES[name]])
    assert outcome.sqlstate in ("00000", "54001"), outcome.message
    assert node.is_live()


@pytest.mark.sanitizer
def test_nested_jsonpath_subscripts_end_no_node(node):
    with node.open_connection() as connection:
        path = "$[" * 990 + "0" + "]" * 990
        outcome = try_execute(connection, "SELECT '[0]'::jsonb @? %s::jsonpath", [path])
    assert outcome.sqlstate in ("00000", "54001"), outcome.message


def test_threads_have_enough_stack_without_stack_limit(create_cluster):
    cluster = create_cluster(node_count=1)
    cluster.nodes[0].command_prefix = ["prlimit", "--stack=unlimited"]
    cluster.initialize_cluster().nodes[0].execute_sql(
        """CREATE TABLE account (email text); CREATE INDEX ON account (lower(email));
           INSERT INTO account VALUES ('A')"""
    )
    cluster.verify_data()


@pytest.mark.parametrize("signal_number", [signal.SIGSEGV, signal.SIGBUS, signal.SIGABRT])
def test_fatal_signal_is_logged_with_stack(create_cluster, signal_number):
    cluster = create_cluster(node_count=1)
    node = cluster.nodes[0]
    node.command_prefix = ["prlimit", "--core=0"]
    cluster.initialize_cluster()
    node.send_signal(signal_number)

    assert node.wait_for_exit() == -signal_number
    report = node.read_log().partition(f"*** {signal_number.name} received")[2]
    assert "run_node_process" in report
