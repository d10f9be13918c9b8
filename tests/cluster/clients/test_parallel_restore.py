"""pg_restore --jobs loads every table."""

import pytest
from outcomes import SUCCESS, fetch_value, try_execute
from sql_workloads import dump_and_restore


@pytest.mark.parametrize("job_count", [4, 1], ids=["four_jobs", "control_one_job"])
def test_parallel_restore_loads_every_table(start_cluster, tmp_path, job_count):
    cluster = start_cluster(node_count=1)
    tables = [f"depot.scans_{index}" for index in range(6)]
    connection = cluster.execute_setup(
        "CREATE SCHEMA depot",
        *[f"CREATE TABLE {table} AS SELECT generate_series(1, 20000) AS id" for table in tables],
    )
    restore = dump_and_restore(cluster, tmp_path / "dump", f"--jobs={job_count}")
    row_counts = [fetch_value(connection, f"SELECT count(*) FROM {table}") for table in tables]
    assert row_counts == [20000] * 6, restore.stderr


@pytest.mark.parametrize(("loaded", "other"), [("routes", "parcels"), ("parcels", "routes")])
def test_load_with_disabled_triggers_depends_on_no_other_table(sessions, loaded, other):
    """The workers of pg_restore --disable-triggers send these statements."""
    sessions.create_schema(
        f"""CREATE TABLE routes (id int PRIMARY KEY);
        CREATE TABLE parcels (id int REFERENCES routes);
        ALTER TABLE {loaded} DISABLE TRIGGER ALL"""
    )
    loader = sessions.open_connection(0, "BEGIN")
    with loader.cursor().copy(f"COPY {loaded} FROM STDIN") as copy:
        copy.write_row([1])
    sessions.open_connection(0, f"ALTER TABLE {other} DISABLE TRIGGER ALL")
    assert try_execute(loader, "COMMIT").sqlstate == SUCCESS
