"""At READ COMMITTED, an INSERT with generated keys returns before its locks are granted."""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import wait_until
from lock_sessions import BEGIN
from node_operations import delay_lagging_node
from outcomes import SUCCESS, fetch_value, try_execute
from sql_workloads import LAGGING_NODE

SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY, is_open bool DEFAULT true, code int UNIQUE);
    INSERT INTO depots SELECT i, true, i FROM generate_series(1, 99) i;
    CREATE TABLE orders (id serial PRIMARY KEY, depot int REFERENCES depots, owner text,
                         depot_code int REFERENCES depots (code), target int REFERENCES depots,
                         later_depot int REFERENCES depots DEFERRABLE);
    CREATE INDEX ON orders (owner);
    CREATE TABLE lines (order_id int REFERENCES orders, number int, PRIMARY KEY (order_id, number));
    CREATE TABLE tokens (id uuid PRIMARY KEY DEFAULT gen_random_uuid());
    CREATE TABLE labels (id serial PRIMARY KEY, code int UNIQUE);
    CREATE TABLE notes (depot int REFERENCES depots);
    CREATE TABLE scans (day int, id bigint GENERATED ALWAYS AS IDENTITY, PRIMARY KEY (day, id))
      PARTITION BY LIST (day);
    CREATE TABLE first_scans PARTITION OF scans FOR VALUES IN (1);"""
PENDING_COUNT = "quorate_pending_inserts_total"
NEW_ORDER = "INSERT INTO orders (depot) VALUES (1)"
REPLACE_KEY = """CREATE FUNCTION replace_key() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN NEW.day := 1; RETURN NEW; END';
    CREATE TRIGGER replace_key BEFORE INSERT ON first_scans
      FOR EACH ROW EXECUTE FUNCTION replace_key()"""
# By name: further schema statements, a block's statements, and how many of those become pending.
CASES = {
    "serial": ("", NEW_ORDER, 1),
    "returning": ("", f"{NEW_ORDER} RETURNING id; {NEW_ORDER}", 2),
    "default_rows": ("", "INSERT INTO orders VALUES (DEFAULT, 1), (DEFAULT, 2)", 1),
    "uuid": ("", "INSERT INTO tokens DEFAULT VALUES", 1),
    "no_primary_key": ("", "INSERT INTO notes VALUES (1)", 1),
    "identity_in_partition": ("", "INSERT INTO scans VALUES (1)", 1),
    "child_of_new_parent": (
        "",
        "INSERT INTO orders VALUES (-1); INSERT INTO lines VALUES (-1, 1)",
        1,
    ),
    "supplied_key": ("", "INSERT INTO orders VALUES (-1)", 0),
    "one_supplied_key": ("", "INSERT INTO orders VALUES (DEFAULT), (-1)", 0),
    "computed_key": ("", "INSERT INTO orders VALUES (-nextval('orders_id_seq'))", 0),
    "other_unique_key": ("", "INSERT INTO labels (code) VALUES (7)", 0),
    "parent_by_unique_key": ("", "INSERT INTO orders (depot_code) VALUES (1)", 0),
    "deferrable_parent": ("", "INSERT INTO orders (later_depot) VALUES (1)", 0),
    "on_conflict": ("", f"{NEW_ORDER} ON CONFLICT DO NOTHING", 0),
    "query": ("", "INSERT INTO orders (depot) SELECT id FROM depots WHERE id = 1", 0),
    "savepoint": ("", f"SAVEPOINT s; {NEW_ORDER}", 0),
    "final_run": ("", f"SET LOCAL quorate.force_retry = final_run; {NEW_ORDER}", 0),
    "trigger_of_partition": (REPLACE_KEY, "INSERT INTO scans VALUES (1)", 0),
    "child_of_updated_parent": (
        "INSERT INTO orders VALUES (-1)",
        "UPDATE orders SET depot = 1; INSERT INTO lines VALUES (-1, 1)",
        0,
    ),
}


def cache_table_locks(connection, get_count, statements):
    """Repeats `statements` in blocks that roll back, until one of their inserts is pending."""

    def has_pending_insert():
        initial_count = get_count()
        connection.execute(f"{BEGIN}; {statements}; ROLLBACK")
        return get_count() > initial_count

    wait_until(has_pending_insert, "an insert is pending")


def get_pending_count(sessions):
    return sessions.nodes[0].get_metrics()[PENDING_COUNT]


def begin_pending_insert(sessions, statements=NEW_ORDER):
    """Returns a block on node 0 in which `statements` have had a pending insert."""
    block = sessions.open_connection(0)

    def has_pending_insert():
        initial_count = get_pending_count(sessions)
        block.execute(f"ROLLBACK; {BEGIN}; {statements}")
        return get_pending_count(sessions) > initial_count

    wait_until(has_pending_insert, "an insert is pending")
    return block


@pytest.mark.parametrize("name", CASES)
def test_only_listed_inserts_are_pending(sessions, name):
    setup, statements, expected_count = CASES[name]
    sessions.create_schema(SCHEMA + setup)
    connection = sessions.open_connection(0)
    counts = collections.Counter()

    def has_expected_count():
        initial_count = get_pending_count(sessions)
        connection.execute(f"{BEGIN}; {statements}; ROLLBACK")
        counts[get_pending_count(sessions) - initial_count] += 1
        return counts[expected_count] == 4

    wait_until(has_expected_count, f"four blocks have {expected_count=} pending inserts")
    assert max(counts) == expected_count


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [
        ("INSERT INTO orders VALUES ({})", "23505"),
        ("DELETE FROM depots WHERE id = 1", "23503"),
        ("LOCK orders IN SHARE MODE", SUCCESS),
        ("ALTER TABLE orders ADD note text", SUCCESS),
    ],
    ids=["same_key", "parent", "table_lock", "schema_change"],
)
def test_later_transaction_waits_for_pending_insert(sessions, statement, sqlstate):
    sessions.create_schema(SCHEMA)
    block = begin_pending_insert(sessions)
    key = fetch_value(block, "SELECT lastval()")
    call = sessions.start_blocked_statement(sessions.begin_block(1), statement.format(key), block)
    assert try_execute(block, "COMMIT").message == "COMMIT"
    assert call.result().sqlstate == sqlstate


def test_insert_waits_for_known_holder_of_parent(sessions):
    sessions.create_schema(SCHEMA)
    block = begin_pending_insert(sessions)
    holder = sessions.begin_block(0, "DELETE FROM depots WHERE id = 2")
    call = sessions.start_blocked_statement(block, "INSERT INTO orders (depot) VALUES (2)", holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == "23503"


@pytest.mark.parametrize(
    "statement", ["LOCK orders NOWAIT", "DROP TABLE orders CASCADE"], ids=["nowait", "drop"]
)
def test_cached_lock_yields(sessions, statement):
    sessions.create_schema(SCHEMA)
    begin_pending_insert(sessions).execute("COMMIT")
    assert sessions.fetch_rows("SELECT FROM pg_locks") == []
    # A cached lock would expire only after 10 s.
    other = sessions.begin_block(1, "SET lock_timeout = '5s'")
    assert try_execute(other, statement).sqlstate == SUCCESS


def test_rollback_to_later_savepoint_keeps_lock(sessions):
    sessions.create_schema(SCHEMA)
    block = begin_pending_insert(sessions, f"{NEW_ORDER}; SAVEPOINT s; TABLE orders; ROLLBACK TO s")
    probe = "SELECT FROM depots WHERE id = 1 FOR UPDATE NOWAIT"
    assert try_execute(sessions.open_connection(1), probe).sqlstate == "55P03"
    assert try_execute(block, "COMMIT").message == "COMMIT"


# A rival on another node acts just before the insert, whose node does not know yet. By name: the
# rival's statements, the statement that follows the insert, and its SQLSTATE or rows.
ADD_RIVAL_ROW = "INSERT INTO orders VALUES ({key}, NULL, 'rival')"
DELETE_PARENT = "DELETE FROM depots WHERE id = {depot}"
RACES = {
    "key_then_commit": (ADD_RIVAL_ROW, "COMMIT", "23505"),
    "key_then_query": (ADD_RIVAL_ROW, "SELECT owner FROM orders WHERE owner = 'rival'", "23505"),
    "key_then_savepoint": (ADD_RIVAL_ROW, "SAVEPOINT s; DELETE FROM orders", "23505"),
    "parent_then_commit": (DELETE_PARENT, "COMMIT", "23503"),
    "parent_then_query": (DELETE_PARENT, "SELECT 1", "23503"),
    "replaced_parent_then_commit": (
        f"{DELETE_PARENT}; COMMIT; INSERT INTO depots VALUES ({{depot}})",
        "COMMIT",
        SUCCESS,
    ),
    "removed_key_then_commit": (f"{ADD_RIVAL_ROW}; COMMIT; DELETE FROM orders", "COMMIT", SUCCESS),
    "updated_parent_then_commit": ("UPDATE depots SET is_open = false", "COMMIT", SUCCESS),
    "holder_then_query": (
        f"{BEGIN}; SELECT FROM depots WHERE id = {{depot}} FOR UPDATE;"
        " UPDATE depots SET is_open = false WHERE id = {depot}; COMMIT",
        "SELECT is_open FROM depots WHERE id = {depot}",
        [(False,)],
    ),
}


def test_race_with_unknown_rival_fails_a_later_statement(start_cluster):
    cluster = start_cluster(emulate_network=True)
    rival = cluster.execute_setup(SCHEMA)
    delay_lagging_node(cluster)
    block = cluster.open_connection(LAGGING_NODE)
    depots = iter(range(2, 100))
    insert = "INSERT INTO orders (target, owner) VALUES ({0}, 'block')"

    def get_count():
        return cluster.get_metric(LAGGING_NODE, PENDING_COUNT)

    def try_race(statements, next_statement):
        """Returns None if the block's node has learned of the rival in time."""
        rival.execute("UPDATE depots SET is_open = true WHERE NOT is_open; DELETE FROM orders")
        cache_table_locks(block, get_count, insert.format(1))
        values = {"key": fetch_value(block, "SELECT lastval() + 1"), "depot": next(depots)}
        initial_count = get_count()
        block.execute(BEGIN)
        rival.execute(statements.format(**values))
        is_inserted = try_execute(block, insert.format(values["depot"])).sqlstate == SUCCESS
        outcome = try_execute(block, next_statement.format(**values))
        try_execute(block, "ROLLBACK")
        if not is_inserted or get_count() == initial_count:
            return None
        owners = [owner for (owner,) in rival.execute("SELECT owner FROM orders")]
        assert ("block" in owners) == (outcome.message == "COMMIT")
        assert outcome.sqlstate != "23503" or "orders_target_fkey" in outcome.message
        return outcome.rows or outcome.sqlstate

    # Neither the planning nor the execution of an insert waits for the earlier ones' grants.
    def has_unreported_requests():
        cache_table_locks(block, get_count, insert.format(1))
        block.execute(BEGIN)
        for depot in range(1, 6):
            block.execute("INSERT INTO orders (depot) VALUES (%s) RETURNING id", [depot])
        request_count = fetch_value(rival, "SELECT count(*) FROM pg_locks WHERE key_count > 1")
        block.execute("ROLLBACK")
        return request_count == 0

    wait_until(has_unreported_requests, "five inserts return before their requests arrive")

    def has_ordered_parents():
        cache_table_locks(block, get_count, insert.format(1))
        lock = "SELECT FROM depots WHERE id = {} FOR UPDATE"
        rival.execute(f"{BEGIN}; {lock.format(98)}")
        initial_count = get_count()
        with ThreadPoolExecutor(1) as executor:
            statements = f"{BEGIN}; {insert.format(98)}; {insert.format(99)}"
            call = executor.submit(try_execute, block, statements)
            wait_until(
                lambda: rival.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount,
                "the first insert's request waits",
            )
            is_pending = get_count() == initial_count + 2
            time.sleep(0.2)
            rival.execute(f"{lock.format(99)}; COMMIT")
            assert call.result().sqlstate == SUCCESS
        wait_until(
            lambda: try_execute(rival, f"{lock.format(99)} NOWAIT").sqlstate == "55P03",
            "the idle block has locked its second parent",
        )
        assert try_execute(block, "COMMIT").message == "COMMIT"
        return is_pending

    wait_until(has_ordered_parents, "a second insert is pending behind one that waits")

    def has_checked_parent_in_merge():
        """The commit merges the block's temporary table with the rival's schema change."""
        cache_table_locks(block, get_count, insert.format(1))
        depot, initial_count = next(depots), get_count()
        block.execute(f"{BEGIN}; CREATE TEMP TABLE drafts{depot} ()")
        rival.execute(f"DELETE FROM depots WHERE id = {depot}; CREATE TABLE other{depot} ()")
        assert try_execute(block, f"{insert.format(depot)}; COMMIT").sqlstate == "23503"
        try_execute(block, "ROLLBACK")
        return get_count() > initial_count

    wait_until(has_checked_parent_in_merge, "an insert is pending beside a temporary table")
    results = {}
    for name, (statements, next_statement, _) in RACES.items():
        while (result := try_race(statements, next_statement)) is None:
            pass
        results[name] = (statements, next_statement, result)
    assert results == RACES


def test_schema_changes_abort_no_block_on_distant_node(start_cluster):
    cluster = start_cluster(emulate_network=True)
    admin = cluster.execute_setup(SCHEMA)

    def run_block(connection):
        for statement in (BEGIN, NEW_ORDER, "INSERT INTO tokens DEFAULT VALUES", "COMMIT"):
            if (outcome := try_execute(connection, statement)).sqlstate != SUCCESS:
                try_execute(connection, "ROLLBACK")
                break
        return outcome.sqlstate

    def get_count():
        return cluster.get_metric(LAGGING_NODE, PENDING_COUNT)

    with cluster.run_loops(run_block, [LAGGING_NODE] * 4) as sqlstates:
        for change in [
            "ALTER TABLE orders ADD note text",
            "ALTER TABLE depots ADD note text",
            f"{BEGIN}; LOCK orders; ALTER TABLE orders DROP note; COMMIT",
            "CREATE INDEX CONCURRENTLY ON orders (depot)",
        ]:
            expected_count = get_count() + 20
            wait_until(lambda count=expected_count: get_count() >= count, "20 inserts are pending")
            admin.execute(change)
    assert set(sqlstates) == {SUCCESS}
    assert fetch_value(admin, "SELECT count(*) FROM orders") == len(sqlstates)
