"""At READ COMMITTED, a key that no other transaction can know takes no lock."""

import pytest
from outcomes import SUCCESS, fetch_value, try_execute

SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1);
    CREATE TABLE orders (id serial PRIMARY KEY, depot int REFERENCES depots, code int UNIQUE);
    CREATE TABLE lines (order_id int REFERENCES orders, number int, PRIMARY KEY (order_id, number));
    CREATE TABLE tokens (id uuid PRIMARY KEY DEFAULT gen_random_uuid());
    CREATE TABLE scans (day int, id bigint GENERATED ALWAYS AS IDENTITY, PRIMARY KEY (day, id))
      PARTITION BY LIST (day);
    CREATE TABLE first_scans PARTITION OF scans FOR VALUES IN (1);"""
NEW_ORDER = "INSERT INTO orders (depot) VALUES (1)"
COUNT_LOCKS = "SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid()"
GENERATED_INSERTS = {
    "serial": NEW_ORDER,
    "default_rows": "INSERT INTO orders VALUES (DEFAULT, 1), (DEFAULT, 1)",
    "query": "INSERT INTO orders (depot) SELECT 1 FROM generate_series(1, 3)",
    "uuid": "INSERT INTO tokens DEFAULT VALUES",
    "identity_in_partition": "INSERT INTO scans VALUES (1)",
    "do_nothing": f"{NEW_ORDER} ON CONFLICT DO NOTHING",
    "child_of_new_parent": f"{NEW_ORDER}; INSERT INTO lines VALUES (lastval(), 1), (lastval(), 2)",
    "later_update": f"{NEW_ORDER}; UPDATE orders SET depot = NULL WHERE id = (SELECT lastval())",
}
RUNS = pytest.mark.parametrize("run", ["off", "final_run"])


@RUNS
@pytest.mark.parametrize("insert", GENERATED_INSERTS.values(), ids=GENERATED_INSERTS)
def test_further_inserts_request_no_lock(sessions, insert, run):
    sessions.create_schema(SCHEMA)
    block = sessions.begin_block(0, f"SET quorate.force_retry = {run}; {insert}")
    request_count = fetch_value(block, COUNT_LOCKS)
    block.execute(f"{insert}; {insert}")
    assert fetch_value(block, COUNT_LOCKS) == request_count
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS


REPLACE_KEY = """CREATE FUNCTION replace_key() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN NEW.id := 7; RETURN NEW; END';
    CREATE TRIGGER replace_key BEFORE INSERT ON orders
      FOR EACH ROW EXECUTE FUNCTION replace_key()"""


@RUNS
@pytest.mark.parametrize(
    ("setup", "insert"),
    [
        ("", "INSERT INTO orders VALUES (7)"),
        ("", "INSERT INTO orders (code) VALUES (7)"),
        ("", "INSERT INTO orders VALUES (DEFAULT), (7)"),
        ("", "INSERT INTO orders VALUES (nextval('orders_id_seq') * 0)"),
        (REPLACE_KEY, NEW_ORDER),
        (NEW_ORDER, "INSERT INTO lines SELECT id, 1 FROM orders"),
    ],
    ids=["supplied", "other_index", "one_row", "computed", "trigger", "child_of_old_parent"],
)
def test_other_keys_wait_for_their_holder(sessions, setup, insert, run):
    sessions.create_schema(SCHEMA + setup)
    holder = sessions.begin_block(0, f"SET quorate.force_retry = {run}; {insert}")
    call = sessions.start_blocked_statement(sessions.begin_block(1), insert, holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == "23505"


@RUNS
@pytest.mark.parametrize("is_open", [False, True], ids=["committed", "open_block"])
def test_collision_fails_commit_as_duplicate(sessions, is_open, run):
    sessions.create_schema(SCHEMA)
    block = sessions.begin_block(0, f"SET quorate.force_retry = {run}; {NEW_ORDER}")
    key = fetch_value(block, "SELECT lastval()")
    other = sessions.begin_block(1, f"INSERT INTO orders VALUES ({key}, NULL, 5)")
    if is_open:
        commit = sessions.start_blocked_statement(block, "COMMIT", other)
        other.execute("COMMIT")
        outcome = commit.result()
    else:
        other.execute("COMMIT")
        outcome = try_execute(block, "COMMIT")
    assert outcome.sqlstate == "23505"
    assert f"Key (id)=({key}) already exists" in outcome.message
    assert sessions.fetch_rows("SELECT code FROM orders") == [(5,)]


def test_schema_change_waits_for_block_with_only_generated_keys(sessions):
    sessions.create_schema(SCHEMA)
    block = sessions.begin_block(0, f"{NEW_ORDER}; INSERT INTO tokens DEFAULT VALUES")
    change = sessions.start_blocked_statement(
        sessions.open_connection(1), "ALTER TABLE tokens ADD note text", block
    )
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS
    assert change.result().sqlstate == SUCCESS


@pytest.mark.parametrize(
    "change", ["ALTER TABLE orders ADD note text", "CREATE INDEX ON orders (depot)"]
)
def test_insert_that_reserves_sequence_values_follows_schema_change(sessions, change):
    sessions.create_schema(SCHEMA)
    holder, block = sessions.begin_block(0, change), sessions.begin_block(1)
    call = sessions.start_blocked_statement(block, NEW_ORDER, holder)
    holder.execute("COMMIT")
    assert call.result().sqlstate == SUCCESS
    assert try_execute(block, "COMMIT").sqlstate == SUCCESS
