"""No table or function stops a job that starts by itself, or makes it end the node for ever."""

import pytest
from cluster import wait_until
from maintenance_tables import CREATE_LOOPING_FUNCTION, count_relations
from outcomes import try_execute

MAX_UNFINISHED_COUNT = 3
# The removal of the domain rewrites the table, and so calls the function.
CREATE_TABLE_WITH_TEMPORARY_KEY = """
    CREATE DOMAIN pg_temp.item_id AS int;
    CREATE TABLE item (id pg_temp.item_id PRIMARY KEY, size int);
    INSERT INTO item VALUES (1, 1);
    CREATE INDEX ON item (get_key(size));
    INSERT INTO control VALUES (1)"""
CREATE_INDEXED_TABLE = """
    CREATE TABLE item (id int PRIMARY KEY);
    CREATE INDEX item_key ON item (get_key(id));
    INSERT INTO item VALUES (1);
    INSERT INTO control VALUES (1)"""


def start_node(create_cluster, **settings):
    node = create_cluster(node_count=1, settings=settings).initialize_cluster().nodes[0]
    node.execute_sql(CREATE_LOOPING_FUNCTION)
    return node


def wait_for_removal_of_new_temporary_table(node):
    node.execute_sql("CREATE TEMP TABLE scratch (id int)")
    with node.open_connection() as observer:
        wait_until(lambda: count_relations(observer, "scratch") == 0, "the table is dropped")


def get_unfinished_count(node, job_prefix):
    path = node.data_directory / "unfinished-jobs"
    entries = path.read_text().split() if path.exists() else []
    return max((int(entry[-1]) for entry in entries if entry.startswith(job_prefix)), default=0)


def kill_node_during_each_attempt(node, job_prefix):
    """A kill that misses its attempt does not count."""
    count = 0
    while count < MAX_UNFINISHED_COUNT:
        wait_until(
            lambda count=count: get_unfinished_count(node, job_prefix) > count,
            f"attempt {count + 1} of {job_prefix} runs",
        )
        node.kill_process()
        count = get_unfinished_count(node, job_prefix)
        node.cluster.start_nodes()
    wait_until(lambda: f"during it: job={job_prefix}" in node.read_log(), "the job is suspended")


def test_removal_of_temporary_schema_stops_after_it_ended_node(create_cluster):
    node = start_node(create_cluster)
    node.execute_sql(CREATE_TABLE_WITH_TEMPORARY_KEY)
    kill_node_during_each_attempt(node, "drop-temporary-schema")

    node.execute_sql("DELETE FROM control")
    wait_for_removal_of_new_temporary_table(node)
    assert node.execute_sql("TABLE item") == [(1, 1)]


def test_periodic_check_of_table_stops_after_it_ended_node(create_cluster):
    node = start_node(create_cluster, verify_interval="1s")
    node.execute_sql(CREATE_INDEXED_TABLE)
    kill_node_during_each_attempt(node, "verify-table")

    node.execute_sql("DELETE FROM control")
    wait_until(lambda: "were not checked: job verify" in node.read_log(), "the table is skipped")
    node.cluster.verify_data()
    assert get_unfinished_count(node, "verify-table") < MAX_UNFINISHED_COUNT


@pytest.mark.parametrize(
    "statements",
    [
        """CREATE DOMAIN pg_temp.event_time AS timestamptz;
           CREATE TABLE event (at pg_temp.event_time) WITH (ttl = '1 day', ttl_column = 'at')""",
        CREATE_TABLE_WITH_TEMPORARY_KEY,
    ],
    ids=["ttl_column", "endless_function"],
)
def test_temporary_schema_does_not_block_removal_of_others(create_cluster, statements):
    node = start_node(create_cluster)
    node.execute_sql(statements)
    wait_until(lambda: "cannot drop an abandoned" in node.read_log(), "the removal has failed")
    node.execute_sql("DELETE FROM control")
    wait_for_removal_of_new_temporary_table(node)


def test_removal_of_temporary_type_leaves_composite_values_readable(create_cluster):
    node = start_node(create_cluster)
    with node.open_connection() as connection:
        connection.execute(
            """CREATE DOMAIN pg_temp.code AS text;
               CREATE TYPE tag AS (code pg_temp.code, label text);
               CREATE TABLE item (tag tag);
               INSERT INTO item VALUES (('A7', 'fragile'))"""
        )
        assert try_execute(connection, "DISCARD TEMP").sqlstate == "0A000"
    wait_until(lambda: "cannot drop an abandoned" in node.read_log(), "the removal has failed")
    assert node.execute_sql("SELECT (tag).label FROM item") == [("fragile",)]


def test_distant_node_drops_temporary_objects_beside_schema_changes(start_cluster):
    cluster = start_cluster(emulate_network=True)
    observer = cluster.execute_setup("CREATE TABLE parcels (id int)")
    statement = "CREATE TEMP TABLE work ON COMMIT DROP AS SELECT 1"
    with cluster.open_connection(2) as connection:
        connection.execute("CREATE TEMP VIEW report AS TABLE parcels")
        wait_until(lambda: count_relations(observer, "report") == 1, "the view is replicated")
        with cluster.run_loops(lambda client: try_execute(client, statement), [0, 0], 0.005):
            connection.close()
            wait_until(lambda: count_relations(observer, "report") == 0, "the view is dropped")


def test_verify_reports_endless_function_and_checks_other_indexes(create_cluster):
    node = start_node(create_cluster)
    node.execute_sql(CREATE_INDEXED_TABLE)
    with node.open_connection() as connection:
        connection.execute(
            """CREATE TABLE factor AS SELECT 1 AS value;
               CREATE FUNCTION scale_id(int) RETURNS int IMMUTABLE LANGUAGE sql
                 AS 'SELECT $1 * value FROM factor';
               CREATE TABLE part AS SELECT 1 AS id;
               CREATE INDEX part_key ON part (scale_id(id));
               UPDATE factor SET value = 2"""
        )
        output = node.cluster.run_command("verify", check=False, timeout=120).stdout
        assert 'index "item_key" of table "item" was not checked' in output
        assert 'index "part_key" differs' in output
        connection.execute("DROP TABLE item, part")
    node.cluster.verify_data()
