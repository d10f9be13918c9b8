"""The admission of staged commits starves none of them."""

import itertools

from outcomes import SUCCESS, poll_until, try_execute

ROW_COUNT = 30_000  # About 3 MB per transaction.
INSERT_SCAN = "INSERT INTO scans SELECT -g, left(md5((-g)::text), 12), '' FROM nextval('ids') g"


def test_import_is_not_starved_by_loaders_of_another_table(start_cluster):
    """One import into `scans`, which scanners write too, while 12 loaders fill `archive`."""
    cluster = start_cluster(memory_budget_mib=2048, emulate_network=True)
    cluster.execute_setup(
        "CREATE SEQUENCE ids",
        *(
            f"CREATE TABLE {table} (id int PRIMARY KEY, code text, label text);"
            f"CREATE INDEX ON {table} (code)"
            for table in ("scans", "archive")
        ),
    )
    cluster.set_network("--round-trip-ms", "60")
    batch_numbers = itertools.count()

    def insert_batch(connection, table="archive"):
        offset = next(batch_numbers) * ROW_COUNT
        connection.execute("SET statement_timeout = '40s'")
        return try_execute(
            connection,
            f"INSERT INTO {table} SELECT g, left(md5(g::text), 12), repeat('x', 60) "
            f"FROM generate_series({offset + 1}, {offset + ROW_COUNT}) g",
        )

    with (
        cluster.run_loops(insert_batch, [0] * 12) as batches,
        cluster.run_loops(lambda writer: try_execute(writer, INSERT_SCAN), [1] * 4, 0.02),
    ):
        assert poll_until(lambda: len(batches) >= 6, 60)
        outcome = insert_batch(cluster.open_connection(0), "scans")
    assert {batch.sqlstate for batch in [outcome, *batches]} == {SUCCESS}, f"{outcome=}"
