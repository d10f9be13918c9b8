"""The confirmation of a skipped row takes no longer as its block grows."""

from pathlib import Path

import pytest

STATEMENT_COUNT = 500


@pytest.mark.known_bug("each confirmation compares all reads of the block", strict=False)
def test_processor_time_of_skipped_row_does_not_grow_with_block(start_cluster):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY)",
        "INSERT INTO scans SELECT generate_series(1, 100000)",
        "BEGIN",
    )

    def get_processor_time_ns():
        tasks = Path(f"/proc/{cluster.get_pid(0)}/task").iterdir()
        return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks)

    durations_ns = []
    for first_key in range(1, 6 * STATEMENT_COUNT, STATEMENT_COUNT):
        start_time_ns = get_processor_time_ns()
        for key in range(first_key, first_key + STATEMENT_COUNT):
            connection.execute(f"INSERT INTO scans VALUES ({31 * key}) ON CONFLICT DO NOTHING")
        durations_ns.append(get_processor_time_ns() - start_time_ns)
    assert durations_ns[-1] < 2.5 * durations_ns[0], durations_ns
