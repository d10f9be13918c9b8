"""pg_locks shows a request as waiting only once the sequencer has queued it behind another."""

from concurrent.futures import ThreadPoolExecutor


def test_uncontended_request_is_never_listed_as_waiting(start_cluster):
    cluster = start_cluster(node_count=1)
    locker, observer = cluster.open_connection(), cluster.open_connection()

    def take_distinct_locks():
        for key in range(300):
            locker.execute("SELECT pg_advisory_lock(%s)", [key])

    listed_states = set()
    with ThreadPoolExecutor(1) as executor:
        locking = executor.submit(take_distinct_locks)
        is_last_listing = False
        while not is_last_listing:
            is_last_listing = locking.done()
            listed_states.update(observer.execute("SELECT DISTINCT granted FROM pg_locks"))
        locking.result()

    assert listed_states == {(True,)}
