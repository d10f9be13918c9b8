"""Index builds and salvage meet a damaged block."""

from disk_damage import invert_table_file_byte
from node_operations import restart_node, run_command, wait_until_synced
from outcomes import fetch_value, poll_until, try_execute
from sql_workloads import load_keyed_rows


def test_online_index_build_reports_damaged_block(start_cluster):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    load_keyed_rows(cluster, 8)
    cluster.run_dev("down")
    invert_table_file_byte(cluster, 0)
    cluster.run_dev("up")
    connection = cluster.open_connection()

    assert try_execute(connection, "CREATE INDEX sizes ON bulk (length(body))").sqlstate == "58030"
    assert fetch_value(connection, "SELECT to_regclass('sizes')") is None


def salvage_function_index(start_cluster, report_directory, statement="SELECT"):
    """Damages the index, which is far larger than its table. Returns the cluster and summary."""
    cluster = start_cluster(node_count=1)
    cluster.execute_setup(
        """CREATE TABLE control (id int);
           CREATE FUNCTION get_key(number int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
           BEGIN
             PERFORM FROM control;
             RETURN string_agg(md5(current_database() || number || ' ' || part), '')
               FROM generate_series(1, 20) part;
           EXCEPTION WHEN feature_not_supported THEN
             RETURN 'unknown';
           END $$;
           CREATE TABLE item (id int PRIMARY KEY);
           CREATE UNIQUE INDEX item_key ON item (get_key(id));
           INSERT INTO item SELECT generate_series(1, 3000)""",
        statement,
    )
    cluster.run_dev("down")
    invert_table_file_byte(cluster, 0, 0.6)
    options = ["--node", cluster.nodes[0]["name"], "--confirm", "dev"]
    summary = run_command(cluster, "recover", *options, "--salvage", report_directory).stdout
    restart_node(cluster, 0)
    assert wait_until_synced(cluster, [0])
    return cluster, summary


def test_salvage_rebuilds_index_over_session_function(start_cluster, tmp_path):
    cluster, summary = salvage_function_index(start_cluster, tmp_path / "report")
    assert 'index "item_key" is rebuilt from the rows' in summary
    run_command(cluster, "verify")


def test_salvage_drops_index_whose_function_fails(start_cluster, tmp_path):
    cluster, summary = salvage_function_index(
        start_cluster, tmp_path / "report", "DROP TABLE control"
    )
    assert 'index "item_key" is dropped' in summary
    connection = cluster.open_connection()
    assert poll_until(lambda: fetch_value(connection, "SELECT to_regclass('item_key')") is None, 30)
    assert fetch_value(connection, "SELECT count(*) FROM item") == 3000
