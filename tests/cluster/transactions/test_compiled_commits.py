"""Compiled requests and detached commits beside stale snapshots, locks and interruptions."""

import time

import pytest
from cluster import wait_until
from prepared_client import (
    ABANDONED_METRIC,
    COMPILED_METRIC,
    PreparedClient,
    list_sqlstates,
)
from wire_client import make_close, make_query

SCHEMA = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE items (id int PRIMARY KEY, code int UNIQUE, kind int, amount int);
    CREATE INDEX ON items (kind);
    CREATE TABLE copies (id int PRIMARY KEY, amount bigint);
    CREATE SEQUENCE numbers;
    INSERT INTO items VALUES (1, 1, 1, 10), (3, 3, 1, 30);
    GRANT USAGE ON SCHEMA public TO PUBLIC; GRANT ALL ON items, copies, numbers TO PUBLIC"""
INCREMENT = ["UPDATE items SET amount = amount + 1 WHERE id = $1 RETURNING amount", 1]
COPY_ITEM = "INSERT INTO copies VALUES (1, ({})) RETURNING amount"
STATE_QUERY = "TABLE items; TABLE copies; SELECT id FROM items WHERE amount IN (5, 11)"
RETRY_METRIC = "quorate_transaction_retries_total"

# A commit that the snapshot lacks, and the request that must nevertheless follow it.
STALE_CASES = {
    "updated_row": ("UPDATE items SET amount = 4 WHERE id = 1", INCREMENT),
    "deleted_row": ("DELETE FROM items WHERE id = 1", INCREMENT),
    "missed_row": ("INSERT INTO items VALUES (2, 2, 2, 4)", [INCREMENT[0], 2]),
    "primary_key": ("INSERT INTO copies VALUES (1, 1)", ["INSERT INTO copies VALUES ($1, 2)", 1]),
    "unique_key": ("INSERT INTO items VALUES (4, 2)", ["INSERT INTO items VALUES (5, $1)", 2]),
    "skipped_row": (
        "DELETE FROM items WHERE id = 1",
        ["INSERT INTO items VALUES ($1) ON CONFLICT DO NOTHING", 1],
    ),
    "read_row": (
        "UPDATE items SET amount = 4 WHERE id = 1",
        [COPY_ITEM.format("SELECT amount FROM items WHERE id = $1"), 1],
    ),
    "range": (
        "INSERT INTO items VALUES (2, 2, 1, 4)",
        [COPY_ITEM.format("SELECT count(*) FROM items WHERE kind = $1"), 1],
    ),
    "partial_range": (
        "INSERT INTO items VALUES (2, 2, 1, 4)",
        [COPY_ITEM.format("SELECT id FROM items WHERE id > $1 ORDER BY id LIMIT 1"), 1],
    ),
    "privilege": ("REVOKE UPDATE ON items FROM PUBLIC", INCREMENT),
    "constraint": ("ALTER TABLE items ADD CHECK (amount != 11) NOT VALID", INCREMENT),
    "truncation": ("TRUNCATE items", INCREMENT),
    "sequence": (
        "SELECT setval('numbers', 5000000)",
        ["INSERT INTO copies VALUES ($1, nextval('numbers') / 1000000) RETURNING amount", 1],
    ),
}


def open_client(node, compilation=None):
    return PreparedClient(node.get_connection_string(), compilation, is_encrypted=True)


def start_distant_node(create_cluster, round_trip_ms):
    """Returns a cluster, a node of its quorum, and a distant node."""
    cluster = create_cluster(node_count=3, is_emulated=True).initialize_cluster()
    cluster.run_emulator("set", "--between", "east,central", "--round-trip-ms", 1)
    cluster.run_emulator("set", "--site", "west", "--round-trip-ms", round_trip_ms)
    east, _, west = cluster.nodes
    wait_until(lambda: cluster.find_sequencer() is not west, "the sequencer has left west")
    return cluster, east, west


def run_after_commit(writer, node, compilation, level, statement, call):
    """Returns the replies to `call` and the resulting rows."""
    writer.require_success(SCHEMA)
    with open_client(node, compilation) as client:
        client.require_success(f"SET ROLE clerk; SET default_transaction_isolation = '{level}'")
        request = client.prepare_request(call)
        # The node then has the plan's statistics, and the sequence's second, larger block.
        for _ in range(2):
            client.require_success("BEGIN")
            client.wire.exchange(request)
            client.require_success("ROLLBACK")
        writer.require_success(statement)
        return client.wire.exchange(request) + client.require_success(STATE_QUERY)


@pytest.mark.parametrize("level", ["serializable", "read committed"])
@pytest.mark.parametrize("part_index", range(2))
def test_compiled_request_on_stale_snapshot_follows_earlier_commit(
    create_cluster, part_index, level
):
    _, east, west = start_distant_node(create_cluster, 80)
    with open_client(east) as writer:
        writer.require_success("CREATE ROLE clerk")
        for name in list(STALE_CASES)[part_index::2]:
            expected = run_after_commit(writer, east, "off", level, *STALE_CASES[name])

            def is_rejected(name=name, expected=expected):
                before = west.get_metrics()
                actual = run_after_commit(writer, west, "force", level, *STALE_CASES[name])
                assert actual == expected, name
                after = west.get_metrics()
                if level == "read committed" and name in ("missed_row", "skipped_row"):
                    return after[ABANDONED_METRIC] > before[ABANDONED_METRIC]
                return all(after[key] > before[key] for key in (COMPILED_METRIC, RETRY_METRIC))

            wait_until(is_rejected, f"the sequencer rejects the compiled request of {name}")


def test_row_that_expires_before_commit_is_not_read(create_cluster):
    _, east, west = start_distant_node(create_cluster, 400)
    east.execute_sql(
        """CREATE TABLE leases (id int PRIMARY KEY, at timestamptz)
            WITH (ttl = '1 second', ttl_column = 'at');
        CREATE TABLE copies (id int, amount bigint)"""
    )
    with open_client(west, "force") as client:
        for condition in ("id = $1", "id >= $1"):
            text = COPY_ITEM.format(f"SELECT count(*) FROM leases WHERE {condition}")
            request = client.prepare_request([text, 1])

            def is_rejected(request=request):
                client.require_success("DELETE FROM leases; INSERT INTO leases VALUES (1, now())")
                ((remaining_time,),) = east.execute_sql(
                    "SELECT coalesce(extract(epoch FROM max(at) - now()) + 1, 0) FROM leases"
                )
                time.sleep(max(float(remaining_time) - 0.1, 0))
                before = west.get_metrics()
                replies = client.wire.exchange(request)
                assert replies[2].endswith("0'"), replies
                after = west.get_metrics()
                return all(after[key] > before[key] for key in (COMPILED_METRIC, RETRY_METRIC))

            wait_until(is_rejected, f"the sequencer rejects the read by {condition}")


@pytest.mark.parametrize("action", ["cancel", "timeout", "terminate"])
def test_detached_commit_is_visible_and_interruptible(create_cluster, action):
    cluster, _, west = start_distant_node(create_cluster, 1)
    west.execute_sql(SCHEMA)
    with (
        open_client(west, "force") as client,
        west.open_connection() as observer,
    ):
        request = client.prepare_request(INCREMENT)
        if action == "timeout":
            client.require_success("SET statement_timeout = 200")
        cluster.run_emulator("set", "--site", "west", "--round-trip-ms", 900)

        def find_waiting_session():
            query = "SELECT pid, state, query FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
            return observer.execute(query).fetchone()

        client.wire.socket.sendall(request)
        process_id, *activity = wait_until(find_waiting_session, "the commit waits")
        assert activity == ["active", INCREMENT[0]]
        if action != "timeout":
            observer.execute(f"SELECT pg_{action}_backend({process_id})")
        if action == "terminate":
            # Longer than the 250 ms after which an interrupted commit reports 08007.
            time.sleep(0.35)
            # At 900 ms, the node loses its quorum after 2.5 s, which also gives 08007.
            cluster.run_emulator("set", "--site", "west", "--round-trip-ms", 1)
        replies = client.wire.exchange(b"")
        assert west.get_metrics()[COMPILED_METRIC] == 1
        if action == "terminate":
            assert list_sqlstates(replies) == []
            assert list_sqlstates(client.wire.exchange(b"")) == ["57P01"]
        else:
            assert list_sqlstates(replies) == ["08007"]
            client.require_success("SELECT")
    wait_until(
        lambda: cluster.nodes[0].execute_sql("SELECT sum(amount) FROM items") == [(41,)],
        "the commit applies once",
    )


@pytest.mark.parametrize("is_prepared", [True, False], ids=["prepared", "query"])
def test_detached_commit_waits_for_row_lock(sessions, is_prepared):
    sessions.create_schema(SCHEMA)
    node = sessions.nodes[0]
    with open_client(node, "force") as client:
        request = make_query(INCREMENT[0].replace("$1", "1"))
        if is_prepared:
            request = client.prepare_request(INCREMENT)
        # A simple query is compiled once its plan is cached.
        for _ in range(2):
            client.wire.exchange(request)
        holder = sessions.begin_block(1, "UPDATE items SET amount = 76 WHERE id = 1")
        client.require_success("SET lock_timeout = 50")
        compiled_count = node.get_metrics()[COMPILED_METRIC]
        replies = client.wire.exchange(request)
        assert list_sqlstates(replies) == ["55P03"]
        assert any(reply[0] == "C" for reply in replies) == is_prepared
        assert node.get_metrics()[COMPILED_METRIC] == compiled_count + 1

        client.require_success("RESET lock_timeout")
        client.wire.socket.sendall(request)
        query = "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        wait_until(lambda: node.execute_sql(query), "the request waits for the lock")
        holder.execute("COMMIT")
        replies = client.wire.exchange(b"")
    assert [reply[-3:-1] for reply in replies if reply[0] == "D"] == ["77"]


@pytest.mark.parametrize("compilation", ["force", "off"])
def test_unchanged_row_waits_for_its_lock_at_read_committed(sessions, compilation):
    sessions.create_schema(SCHEMA)
    with open_client(sessions.nodes[0], compilation) as client:
        client.require_success("SET default_transaction_isolation = 'read committed'")
        client.require_success("SET lock_timeout = 50")
        request = client.prepare_request(
            ["INSERT INTO items VALUES (1) ON CONFLICT (id) DO UPDATE SET kind = 1 WHERE false"],
            ["INSERT INTO copies VALUES (1)"],
        )
        sessions.begin_block(0, "SELECT FROM items WHERE id = 1 FOR UPDATE")
        assert list_sqlstates(client.wire.exchange(request)) == ["55P03"]


def test_hot_row_reaches_replay_and_skips_compilation(sessions):
    sessions.create_schema(SCHEMA)
    node = sessions.nodes[0]
    client_count, request_count = 6, 200
    before = node.get_metrics()

    def increment_row():
        with open_client(node) as client:
            # They are pipelined, so each one follows the detached commit of another.
            client.wire.socket.sendall(client.prepare_request(INCREMENT) * request_count)
            return [client.wire.exchange(b"")[2] for _ in range(request_count)]

    futures = [sessions.submit_call(increment_row) for _ in range(client_count)]
    rows = {row for future in futures for row in future.result()}
    total_count = client_count * request_count
    assert len(rows) == total_count
    assert sessions.fetch_rows("SELECT amount FROM items WHERE id = 1") == [(10 + total_count,)]
    counts = {name: value - before.get(name, 0) for name, value in node.get_metrics().items()}
    assert counts["quorate_forwarded_transactions_total"] > total_count / 2
    assert 0 < counts[ABANDONED_METRIC] < total_count / 10


def test_abandoned_request_leaves_no_gap_in_sequence(sessions):
    sessions.create_schema(
        "CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);"
        "CREATE TABLE children (id serial, parent int REFERENCES parents)"
    )
    node = sessions.nodes[0]
    abandoned_count = node.get_metrics()[ABANDONED_METRIC]
    with open_client(node, "force") as client:
        for _ in range(20):
            call = ["INSERT INTO children (parent) VALUES ($1), ($1)", 1]
            assert not list_sqlstates(client.run_request(call))
    assert node.get_metrics()[ABANDONED_METRIC] == abandoned_count + 20
    assert sessions.fetch_rows("SELECT count(DISTINCT id), max(id) FROM children") == [(40, 40)]


def test_request_after_failed_message_is_skipped(sessions):
    sessions.create_schema(SCHEMA)
    with open_client(sessions.nodes[0], "force") as client:
        replies = client.wire.exchange(make_close("X") + client.prepare_request(INCREMENT))
    assert replies == ["E ERROR 08P01", "Z b'I'"]
    assert sessions.fetch_rows("SELECT amount FROM items WHERE id = 1") == [(10,)]


def test_timeout_of_compiled_statement_is_reported(sessions):
    sessions.create_schema(SCHEMA)
    with open_client(sessions.nodes[0], "force") as client:
        long_call = ["SELECT count(*) FROM generate_series(1, $1::bigint)", 10**12]
        request = client.prepare_request(INCREMENT, long_call, INCREMENT)
        client.require_success("SET statement_timeout = 1000")
        replies = client.wire.exchange(request)
    assert "".join(reply[0] for reply in replies) == "2TDC2TEZ"
    assert list_sqlstates(replies) == ["57014"]
    assert sessions.fetch_rows("SELECT amount FROM items WHERE id = 1") == [(10,)]
