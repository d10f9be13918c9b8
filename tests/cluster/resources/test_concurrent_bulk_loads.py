"""Two bulk loads with disjoint rows and no explicit lock do not deadlock."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import SUCCESS, try_execute


@pytest.mark.parametrize("child_count", [50_000, pytest.param(20_000, id="control")])
def test_bulk_loads_that_delete_unreferenced_parents_commit(start_cluster, child_count):
    cluster = start_cluster()
    cluster.execute_setup(
        "CREATE TABLE trailers (id bigint PRIMARY KEY)",
        "INSERT INTO trailers SELECT generate_series(1, 210000)",
        "CREATE TABLE loads (id bigint PRIMARY KEY, trailer_id bigint REFERENCES trailers)",
        "CREATE INDEX ON loads (trailer_id)",
    )
    connections = [cluster.open_connection(node) for node in range(2)]
    sqlstates = []
    for repetition in range(4):
        for index, connection in enumerate(connections):
            number = 2 * repetition + index
            # No load references a multiple of 4.
            connection.execute(
                f"BEGIN; DELETE FROM trailers WHERE id = {400 + 4 * number};"
                f" INSERT INTO loads SELECT {number * 10**6} + g, 4 * g + {1 + index}"
                f" FROM generate_series(1, {child_count}) g"
            )
        with ThreadPoolExecutor(2) as executor:
            outcomes = executor.map(lambda client: try_execute(client, "COMMIT"), connections)
            sqlstates += [outcome.sqlstate for outcome in outcomes]
    assert set(sqlstates) == {SUCCESS}, sqlstates
