"""No kind of retry changes a session's rows, notices or effects.

A session with quorate.force_retry runs the same random requests as an ordinary one in another
cluster. A feature joins by adding its statements to FEATURES, and a query that shows its effects
to EFFECT_QUERY or CATALOG_QUERY.
"""

import feature_cases
import pytest
from random_statements import (
    CERTIFIED_TOPICS,
    ISOLATION_LEVELS,
    READS,
    SESSION_QUERY,
    SESSION_SETUP,
    SESSION_STATEMENTS,
    TOPICS,
    Case,
    StatementGenerator,
    list_seeds,
)
from recorded_session import Database, Session, describe_difference

# By value of quorate.force_retry: the metric that shows that it took effect.
METRIC_NAMES = {
    "validation": "quorate_revalidations_total",
    "refresh": "quorate_snapshot_refreshes_total",
    "statement": "quorate_statement_retries_total",
    "transaction": "quorate_transaction_retries_total",
    "replay": "quorate_replays_total",
    "rows": "quorate_replayed_rows_total",
    "final_run": "quorate_statement_retries_total",
    "rounds": "quorate_replayed_rows_total",
}
FEATURES = {
    **TOPICS,
    **CERTIFIED_TOPICS,
    "session": SESSION_STATEMENTS,
    "advisory_locks": [
        "SELECT pg_<|try_>advisory_<|xact_>lock<|_shared>(KEY)",
        "SELECT pg_advisory_unlock<|_shared>(KEY)",
        "SELECT pg_advisory_lock(id) FROM items WHERE id = KEY FOR UPDATE",
        "UPDATE counter SET amount = amount + pg_advisory_unlock(KEY)::int RETURNING amount",
    ],
    "volatile_functions": [
        "SELECT setseed(0.KEY)",
        "INSERT INTO copies VALUES (TAG, random() * 1000) RETURNING amount",
        "SELECT random() FROM items",
        "SELECT setval('numbers', last_value + KEY) FROM numbers",
    ],
    "cursors": [
        "DECLARE cKEY <|SCROLL> CURSOR <|WITH HOLD> FOR SELECT id, amount FROM items ORDER BY id",
        "DECLARE cKEY CURSOR FOR SELECT id, amount FROM items ORDER BY id FOR UPDATE",
        "DECLARE cKEY CURSOR FOR SELECT random() UNION ALL SELECT amount FROM copies",
        *["<FETCH|FETCH|MOVE> <1|2|ALL> cKEY"] * 2,
        "CLOSE <cKEY|ALL>",
        "<UPDATE items SET amount = TAG|TRUNCATE copies|INSERT INTO copies VALUES (TAG, 1)>",
    ],
    "deferred_checks": [
        "ALTER TABLE copies ADD FOREIGN KEY (amount) REFERENCES items INITIALLY DEFERRED",
        "SET CONSTRAINTS ALL <DEFERRED|IMMEDIATE>",
        "INSERT INTO <copies VALUES (TAG, KEY)|items (id) VALUES (KEY)>",
        "DELETE FROM <items WHERE id|copies WHERE amount> = KEY",
    ],
    "procedures": [
        "DO $$ BEGIN FOR i IN 1..KEY LOOP RAISE NOTICE '%', take_amount(i, 1); "
        "INSERT INTO scans VALUES (TAG * 10 + i, AMOUNT); <COMMIT|ROLLBACK>; END LOOP; END $$",
        "DO $$ BEGIN EXECUTE 'CREATE TABLE first.extraKEY AS SELECT TAG a'; "
        "EXCEPTION WHEN duplicate_table THEN PERFORM take_amount(KEY, AMOUNT); END $$",
        "DO $$ DECLARE c refcursor := 'cKEY'; BEGIN <OPEN c FOR TABLE counter|MOVE c>; END $$",
    ],
    "temporary_tables": [
        "CREATE TEMP TABLE IF NOT EXISTS copies (id int PRIMARY KEY, amount int) "
        "<|ON COMMIT DROP|ON COMMIT DELETE ROWS>",
        "INSERT INTO <copies|pg_temp.copies|public.copies> VALUES (KEY, AMOUNT)",
        "UPDATE <copies|counter> SET amount = (SELECT amount + 1 FROM copies WHERE id = KEY)",
        "<DROP TABLE IF EXISTS pg_temp.copies|DISCARD TEMP|TABLE copies>",
    ],
    "positions": [
        "SET <|LOCAL> quorate.min_sequence_number = KEY",
        "SELECT set_config('quorate.min_sequence_number', 'KEY', <true|false>)",
        "SHOW quorate.min_sequence_number",
        "SELECT current_setting('quorate.last_sequence_number')::bigint > 0",
        "<UPDATE counter SET amount = amount + 1|DELETE FROM items WHERE id = KEY>",
    ],
    "batches": [
        "UPDATE items SET amount = amount + TAG WHERE id >= KEY AND amount <> AMOUNT RETURNING id",
        "DELETE FROM items WHERE amount < AMOUNT AND id % 2 = KEY % 2",
        "UPDATE items SET amount = amount + TAG WHERE id IN (KEY, 2, 3, 9) RETURNING id, amount",
        "UPDATE items SET amount = n FROM generate_series(1, KEY + 2) n WHERE id = n % 4",
        "DELETE FROM items WHERE id = ANY ('{KEY, 4, 5}') AND amount > AMOUNT RETURNING id",
        "INSERT INTO items (id, amount) SELECT generate_series(1, KEY + 3), AMOUNT "
        "ON CONFLICT (id) DO <NOTHING|UPDATE SET amount = items.amount + 1> RETURNING id, amount",
        "INSERT INTO copies SELECT generate_series(1, 9), 0 "
        "ON CONFLICT (id) DO UPDATE SET amount = random() * 1000 RETURNING amount",
    ],
    "nested_queries": [
        "COPY <items|(UPDATE counter SET amount = amount + 1 RETURNING amount)> TO STDOUT",
        "CREATE TABLE first.extraTAG AS WITH d AS (DELETE FROM copies RETURNING id) TABLE d",
        "EXPLAIN (ANALYZE, COSTS off, TIMING off, SUMMARY off) INSERT INTO copies VALUES (TAG, 1)",
    ],
}
EFFECT_QUERY = f"""{SESSION_QUERY}; SELECT random(); SELECT name FROM pg_cursors;
    SELECT objid, mode FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'advisory'"""
TRANSACTION_COUNT = 12


def generate_requests(generator, templates):
    """Returns the requests of one transaction."""
    random = generator.random
    statements = [
        generator.generate_statement(READS if random.random() < 0.2 else templates)
        for _ in range(random.randint(1, 4))
    ]
    form = random.choice(["implicit", "block", "savepoints"])
    if form == "implicit":
        return ["; ".join(statements)]
    if form == "savepoints":
        requests = ["BEGIN; SAVEPOINT s"]
        for statement in statements:
            # The rollback undoes only a failed statement, unless the savepoint is left out.
            requests += [statement, *["SAVEPOINT s"] * (random.random() < 0.8), "ROLLBACK TO s"]
        return [*requests, "COMMIT"]
    return ["BEGIN", *statements, "COMMIT"]


def compare_sessions(subject, reference, mode, case, seed):
    generator = StatementGenerator(f"{case.name} {seed}")
    settings = {
        "dbname": subject.name,
        "default_transaction_isolation": case.level,
        "quorate.replay_transactions": "on" if mode == "replay" else "off",
    }
    subject.reset_schema(case.setup)
    reference.reset_schema(case.setup)
    history = [f"-- {case.name}, {seed=}, {settings}"]
    with (
        Session(subject.node, **settings, **{"quorate.force_retry": mode}) as forced,
        Session(reference.node, **settings) as ordinary,
    ):

        def compare_request(sql, protocol="query"):
            history.append(f"{sql}; -- {protocol}")
            actual, expected = (
                getattr(each, f"run_{protocol}")(sql) for each in (forced, ordinary)
            )
            assert actual == expected, "\n".join([*history, describe_difference(actual, expected)])
            assert forced.notices == ordinary.notices, "\n".join(history)

        compare_request(f"SET SESSION AUTHORIZATION {case.user}")
        compare_request(f"{SESSION_SETUP}; SELECT setseed(0)")
        for _ in range(TRANSACTION_COUNT):
            protocol = generator.random.choice(["query", "pipeline", "prepared", "cached"])
            for request in generate_requests(generator, case.templates):
                compare_request(request, "query" if "COPY" in request else protocol)
            compare_request(EFFECT_QUERY)
        compare_request("SELECT pg_advisory_unlock_all(); DISCARD TEMP")
    actual, expected = subject.read_state(), reference.read_state()
    assert actual == expected, "\n".join([*history, describe_difference(actual, expected)])


@pytest.mark.parametrize("mode", METRIC_NAMES)
def test_forced_retries_change_nothing(create_cluster, mode):
    subject, reference = (
        Database(create_cluster(node_count=1).initialize_cluster().nodes[0]) for _ in range(2)
    )
    part_index = list(METRIC_NAMES).index(mode)
    for feature, templates in FEATURES.items():
        for seed in list_seeds(part_index, len(ISOLATION_LEVELS)):
            level = ISOLATION_LEVELS[seed % len(ISOLATION_LEVELS)]
            case = Case(feature, templates, "read committed" if mode == "final_run" else level)
            compare_sessions(subject, reference, mode, case, seed)

    forced_count, ordinary_count = (
        database.node.get_metrics()[METRIC_NAMES[mode]] for database in (subject, reference)
    )
    print(f"{forced_count=}, {ordinary_count=}")
    assert forced_count > ordinary_count + len(FEATURES)


def test_forced_retries_change_nothing_with_features(create_cluster):
    subject, reference = (
        feature_cases.FeatureDatabase(create_cluster(node_count=1).initialize_cluster().nodes[0])
        for _ in range(2)
    )
    for part_index, mode in enumerate(METRIC_NAMES):
        for seed in list_seeds(part_index, len(feature_cases.FEATURES)):
            case = feature_cases.choose_feature_case(seed)
            compare_sessions(subject, reference, mode, case, seed)
