"""Temporary files leave the log its file descriptors."""

import pytest
from outcomes import SUCCESS, try_execute


@pytest.mark.parametrize("cursor_count", [1200, pytest.param(200, id="control_200")])
def test_temporary_files_cannot_take_the_reserved_descriptors(start_cluster, cursor_count):
    """One connection keeps cursors open whose sorts have spilled, while another one writes."""
    cluster = start_cluster(
        node_count=1,
        memory_budget_mib=4096,
        log_retention_size="64MiB",
        command_prefix=["prlimit", "--nofile=1024"],
    )
    writer = cluster.execute_setup(
        "CREATE TABLE parcels (id int PRIMARY KEY, label text)",
        "INSERT INTO parcels SELECT i, repeat(md5(i::text), 30) FROM generate_series(1, 2000) i",
    )
    reader = cluster.open_connection()
    reader.execute("BEGIN READ ONLY")
    for index in range(cursor_count):
        reader.execute("SAVEPOINT before_cursor")
        declaration = f"DECLARE sorted_{index} CURSOR FOR SELECT * FROM parcels ORDER BY label"
        fetch = try_execute(reader, f"{declaration}; FETCH 1 FROM sorted_{index}")
        if fetch.sqlstate != SUCCESS:
            reader.execute("ROLLBACK TO before_cursor")
            break
    assert fetch.sqlstate == ("53000" if cursor_count > 1024 else SUCCESS), fetch
    for _ in range(100):  # Fills one log segment.
        outcome = try_execute(writer, "UPDATE parcels SET label = label WHERE id <= 1000")
        assert outcome.sqlstate == SUCCESS, f"{outcome.sqlstate}, states={cluster.get_states()}"
