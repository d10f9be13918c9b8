"""Open cursors stay within memory_budget, whichever rows they are positioned on."""

import pytest
from outcomes import RESOURCE_REFUSALS, SUCCESS, try_execute
from sql_workloads import MEBIBYTE

ROW_COUNT = 60


@pytest.mark.known_bug("each scan holds its wide row outside memory_budget", strict=False)
def test_cursors_on_different_wide_rows_stay_within_memory_budget(start_cluster):
    cluster = start_cluster(node_count=1, memory_budget_mib=256)
    connection = cluster.execute_setup("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    for key in range(ROW_COUNT):
        connection.execute(f"INSERT INTO documents VALUES ({key}, repeat('x', {8 * MEBIBYTE}))")
    cluster.run_dev("down")  # The shutdown flushes the rows to table files.
    cluster.run_dev("up")

    for key in range(ROW_COUNT):
        cursor = f"DECLARE ids CURSOR FOR SELECT id FROM documents WHERE id >= {key}"
        outcome = try_execute(cluster.open_connection(), f"BEGIN; {cursor}; FETCH 1 FROM ids")
        assert outcome.sqlstate in {SUCCESS, *RESOURCE_REFUSALS}, outcome

    rss_mib = cluster.get_rss_mib(0)
    assert rss_mib < 1.25 * cluster.memory_budget_mib, f"{rss_mib=}"
