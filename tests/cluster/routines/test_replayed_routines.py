"""The sequencer replays routines that only read and write rows, and declines any other branch."""

import itertools

import pytest
from outcomes import SUCCESS, fetch_value, poll_until, try_execute
from release_upgrades import start_release, upgrade_nodes, wait_for_latest_version
from sql_workloads import SET_LINEARIZABLE

SCHEMA = """
    CREATE TABLE counters (id int PRIMARY KEY, total int, note text);
    INSERT INTO counters VALUES (1, 0);
    CREATE TABLE history (id serial PRIMARY KEY, old_total int, new_total int, note text);
    CREATE TABLE others (id int PRIMARY KEY);
    INSERT INTO others VALUES (1)"""
HELPERS = """
    CREATE FUNCTION get_memory() RETURNS text SET work_mem = '5MB' LANGUAGE plpgsql
      AS $$ BEGIN RETURN 'set'; END $$;
    CREATE FUNCTION write_other() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN INSERT INTO others VALUES (7); RETURN NULL; END';
    CREATE TABLE deferred (id int);
    CREATE CONSTRAINT TRIGGER late AFTER INSERT ON deferred INITIALLY DEFERRED
      FOR EACH ROW EXECUTE FUNCTION write_other()"""
# A statement that does one of these is not replayed, and a replay that reaches one is declined.
ORIGIN_ACTIONS = {
    "notice": "RAISE NOTICE 'reached'",
    "notify": "PERFORM pg_notify('channel', '')",
    "set": "SET LOCAL app.state = 'changed'",
    "set_config": "PERFORM set_config('app.state', 'changed', true)",
    "set_clause": "PERFORM get_memory()",
    "schema_change": "CREATE TABLE created ()",
    "cursor": "DECLARE items refcursor; BEGIN OPEN items FOR SELECT 1; END",
    "row_lock": "PERFORM FROM others FOR UPDATE",
    "table_lock": "LOCK others",
    "handled_error": "INSERT INTO others VALUES (1)",
    "deferred_trigger": "INSERT INTO deferred VALUES (1)",
    "setval": "PERFORM setval('history_id_seq', 50)",
    "long_call": "FOR step IN 1..2000 LOOP NEW.note = 'x'; END LOOP",
    "sleep": "PERFORM pg_sleep(0)",
}
# The first run can do these, but a replay in which they are new is declined.
DECLINED_ACTIONS = {
    "nextval": "PERFORM nextval('history_id_seq')",
    "advisory_lock": "PERFORM pg_advisory_xact_lock(1)",
    "session_function": "PERFORM pg_backend_pid()",
    "endless_loop": "LOOP END LOOP",
    "growing_value": "NEW.note = 'x'; LOOP NEW.note = NEW.note || NEW.note; END LOOP",
    "recursion": "UPDATE counters SET total = total + 1",
}
_database_numbers = itertools.count()


@pytest.fixture
def open_connection(shared_cluster):
    """Connects to a node, in a new database that has SCHEMA."""
    name = f"replays_{next(_database_numbers)}"
    shared_cluster.nodes[0].execute_sql(f"CREATE DATABASE {name}")
    connections = []

    def connect(node_index=0):
        connections.append(shared_cluster.nodes[node_index].open_connection(dbname=name))
        return connections[-1]

    connect().execute(f"{SET_LINEARIZABLE}; {SCHEMA}; {HELPERS}")
    yield connect
    for connection in connections:
        connection.close()


def create_trigger(connection, body, clauses=""):
    connection.execute(
        f"""CREATE FUNCTION run_body() RETURNS trigger {clauses} LANGUAGE plpgsql
              AS $$ BEGIN {body}; RETURN NEW; END $$;
            CREATE TRIGGER changed BEFORE UPDATE ON counters
              FOR EACH ROW EXECUTE FUNCTION run_body()"""
    )


def commit_after_other_update(client, other, statement="UPDATE counters SET total = total + 1"):
    """`statement` runs with a total of 0, and can commit only as a replay with a total of 10."""
    client.execute(f"{SET_LINEARIZABLE}; SET quorate.replay_transactions = on")
    client.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    client.execute(statement)
    other.execute("SET session_replication_role = replica; UPDATE counters SET total = 10")
    return try_execute(client, "COMMIT").sqlstate


def check_declined(open_connection, condition, action):
    client, other = open_connection(), open_connection()
    create_trigger(
        client, f"IF {condition} THEN BEGIN {action}; EXCEPTION WHEN OTHERS THEN NULL; END; END IF"
    )
    assert commit_after_other_update(client, other) == "40001"
    assert client.execute("SELECT total, id FROM counters, others o (other)").fetchall() == [
        (10, 1)
    ]


@pytest.mark.parametrize("name", ORIGIN_ACTIONS)
def test_first_run_with_other_effect_is_not_replayed(open_connection, name):
    check_declined(open_connection, "OLD.total = 0", ORIGIN_ACTIONS[name])


@pytest.mark.parametrize("name", [*ORIGIN_ACTIONS, *DECLINED_ACTIONS])
def test_replay_with_other_effect_is_declined(open_connection, name):
    check_declined(open_connection, "OLD.total = 10", (ORIGIN_ACTIONS | DECLINED_ACTIONS)[name])


def test_replay_replaces_writes_of_first_branch(open_connection):
    client, other = open_connection(), open_connection()
    create_trigger(
        client,
        """BEGIN
             IF OLD.total = 0 THEN DELETE FROM others;
             ELSE EXECUTE 'INSERT INTO others VALUES ($1)' USING NEW.total;
             END IF;
           EXCEPTION WHEN unique_violation THEN NULL;
           END""",
    )
    assert commit_after_other_update(client, other) == SUCCESS
    assert client.execute("TABLE others ORDER BY 1").fetchall() == [(1,), (11,)]


@pytest.mark.parametrize(
    ("clauses", "role", "zone"),
    [
        ("", "clerk", "Asia/Tokyo"),
        ("SECURITY DEFINER SET search_path = public SET TimeZone = 'UTC'", "admin", "UTC"),
    ],
    ids=["invoker", "definer"],
)
def test_replay_has_role_settings_and_volatile_results(open_connection, clauses, role, zone):
    client, other = open_connection(), open_connection()
    try_execute(client, "CREATE ROLE clerk")
    client.execute("GRANT ALL ON counters, history, history_id_seq TO clerk")
    create_trigger(
        client,
        """INSERT INTO history (old_total, new_total, note) VALUES (OLD.total, NEW.total,
             concat_ws(' ', current_user, current_setting('TimeZone'), current_setting('app.site'),
                       now() = current_setting('app.start')::timestamptz))""",
        clauses,
    )
    client.execute("SET ROLE clerk; SET TimeZone = 'Asia/Tokyo'; SET app.site = 'east'")
    statement = """SELECT set_config('app.start', now()::text, false);
        UPDATE counters SET total = total + 1, note = current_user"""
    assert commit_after_other_update(client, other, statement) == SUCCESS
    assert client.execute("TABLE history").fetchall() == [(1, 10, 11, f"{role} {zone} east t")]
    assert client.execute("TABLE counters").fetchall() == [(1, 11, "clerk")]


def test_replay_checks_privileges_of_its_branch(open_connection):
    client, other = open_connection(), open_connection()
    try_execute(client, "CREATE ROLE clerk")
    create_trigger(client, "IF OLD.total = 10 THEN DELETE FROM others; END IF")
    client.execute("GRANT ALL ON counters TO clerk; SET ROLE clerk")
    assert commit_after_other_update(client, other) == "40001"
    assert fetch_value(other, "SELECT count(*) FROM others") == 1


@pytest.mark.parametrize(("result", "sqlstate"), [("total > 0", SUCCESS), ("total = 1", "40001")])
def test_received_result_of_function_must_stay_the_same(open_connection, result, sqlstate):
    client, other = open_connection(), open_connection()
    client.execute(
        f"""CREATE FUNCTION add_one() RETURNS bool LANGUAGE sql
              AS 'UPDATE counters SET total = total + 1 RETURNING {result}'"""
    )
    assert commit_after_other_update(client, other, "SELECT add_one()") == sqlstate


def test_replay_fires_no_deferred_trigger_early(open_connection):
    client, other = open_connection(), open_connection()
    client.execute(
        """CREATE FUNCTION require_no_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             ASSERT (SELECT note IS NULL FROM counters);
             RETURN NULL;
           END $$;
           CREATE CONSTRAINT TRIGGER large AFTER UPDATE OF total ON counters DEFERRABLE
             FOR EACH ROW WHEN (NEW.total > 10) EXECUTE FUNCTION require_no_note()"""
    )
    statement = """SET CONSTRAINTS ALL DEFERRED; UPDATE counters SET total = total + 1;
        UPDATE counters SET note = 'invalid'"""
    assert commit_after_other_update(client, other, statement) == "40001"


def test_volatile_result_of_definer_stays_with_its_role(open_connection):
    client, other = open_connection(), open_connection()
    try_execute(client, "CREATE ROLE clerk")
    client.execute(
        """CREATE FUNCTION advance_sequence() RETURNS text SECURITY DEFINER LANGUAGE plpgsql
             AS $$ BEGIN PERFORM nextval('history_id_seq'); RETURN ''; END $$;
           GRANT ALL ON counters TO clerk; SET ROLE clerk"""
    )
    statement = """UPDATE counters SET total = total + 1,
        note = CASE total WHEN 0 THEN advance_sequence() ELSE nextval('history_id_seq')::text END"""
    assert commit_after_other_update(client, other, statement) == "40001"


def test_read_only_statement_gains_no_write(open_connection):
    client, other = open_connection(), open_connection()
    client.execute(
        """CREATE FUNCTION delete_others() RETURNS void LANGUAGE plpgsql AS
             'BEGIN IF (SELECT total FROM counters) > 10 THEN DELETE FROM others; END IF; END'"""
    )
    statement = """UPDATE counters SET total = total + 1; SET TRANSACTION READ ONLY;
        SELECT delete_others()"""
    assert commit_after_other_update(client, other, statement) == "40001"


@pytest.mark.parametrize("level", ["serializable", "repeatable read", "read committed"])
def test_contended_calls_have_a_serial_order(start_cluster, level):
    """The function reads before it writes, and a trigger records each change."""
    cluster = start_cluster()
    connection = cluster.execute_setup(
        SCHEMA,
        f"ALTER ROLE admin SET default_transaction_isolation = '{level}'",
        """CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             INSERT INTO history (old_total, new_total) VALUES (OLD.total, NEW.total);
             RETURN NULL;
           END $$;
           CREATE TRIGGER changed AFTER UPDATE ON counters
             FOR EACH ROW EXECUTE FUNCTION record_change();
           CREATE FUNCTION add_one() RETURNS int LANGUAGE plpgsql AS $$ DECLARE result int; BEGIN
             IF (SELECT total FROM counters WHERE id = 1) < 0 THEN RAISE 'negative'; END IF;
             UPDATE counters SET total = total + 1 WHERE id = 1 RETURNING total INTO result;
             RETURN result;
           END $$""",
    )
    statements = itertools.cycle(
        ["SELECT add_one()", "UPDATE counters SET total = total + 1 WHERE id = 1 RETURNING total"]
    )
    with cluster.run_loops(
        lambda client: try_execute(client, next(statements)), [0, 1, 2] * 4
    ) as outcomes:
        assert poll_until(lambda: len(outcomes) >= 2000, 120)
    assert {outcome.sqlstate for outcome in outcomes} == {SUCCESS}
    totals = range(1, len(outcomes) + 1)
    assert sorted(outcome.rows[0][0] for outcome in outcomes) == list(totals)
    connection.execute(SET_LINEARIZABLE)
    changes = connection.execute("SELECT old_total, new_total FROM history ORDER BY 1").fetchall()
    assert changes == [(total - 1, total) for total in totals]


def test_routines_are_replayed_once_every_node_is_upgraded(start_cluster):
    cluster = start_release(start_cluster, 5)
    create_trigger(cluster.execute_setup(SCHEMA), "NEW.note = 'changed'")

    def commit_on_first_node():
        client, other = cluster.open_connection(), cluster.open_connection()
        other.execute("UPDATE counters SET total = 0")
        return commit_after_other_update(client, other)

    upgrade_nodes(cluster, [0, 1])
    assert commit_on_first_node() == "40001"
    upgrade_nodes(cluster, [2])
    wait_for_latest_version(cluster)
    assert commit_on_first_node() == SUCCESS
