"""A draining node answers every request that committed."""

import signal
import time

import psycopg
import pytest
from outcomes import fetch_value, poll_until


@pytest.mark.parametrize("is_drained", [True, False], ids=["sigterm", "control_no_signal"])
def test_drain_answers_every_committed_request(start_cluster, is_drained):
    cluster = start_cluster()
    reader = cluster.execute_setup("CREATE TABLE labels (id int PRIMARY KEY, body text)")
    reader.execute("SET quorate.read_consistency = 'linearizable'")
    connection = cluster.open_connection(2).pgconn
    connection.enter_pipeline_mode()
    for key in range(600):
        statement = f"INSERT INTO labels VALUES ({key}, repeat('x', 8000)) RETURNING body"
        connection.send_query_params(statement.encode(), None)
        connection.pipeline_sync()
    assert poll_until(lambda: fetch_value(reader, "SELECT count(*) FROM labels") >= 60, 10)
    if is_drained:
        cluster.send_signal(2, signal.SIGTERM)
    time.sleep(0.5)  # The client starts reading well within drain_timeout.
    answer_count = 0
    while answer_count < 600 and connection.status == psycopg.pq.ConnStatus.OK:
        result = connection.get_result()
        if result is not None and result.status == psycopg.pq.ExecStatus.PIPELINE_SYNC:
            answer_count += 1
    assert fetch_value(reader, "SELECT count(*) FROM labels") == answer_count
