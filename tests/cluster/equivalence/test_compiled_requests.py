"""A compiled request gives the replies, rows, changes and statistics of the general path."""

import random

import feature_cases
import pytest
from change_feed import FeedConsumer, get_current_lsn
from postgres_server import run_postgres
from prepared_client import ABANDONED_METRIC, COMPILED_METRIC, PreparedClient, list_sqlstates
from psycopg.conninfo import make_conninfo
from random_statements import (
    ISOLATION_LEVELS,
    READS,
    SESSION_SETUP,
    Case,
    StatementGenerator,
    list_seeds,
)
from recorded_session import Database, describe_difference, split_statements
from test_forced_retries import EFFECT_QUERY
from test_forced_retries import FEATURES as SESSION_FEATURES

SCHEMA = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE parcels (id int PRIMARY KEY, code text UNIQUE, depot int NOT NULL DEFAULT 7,
        weight int CHECK (weight >= 0), double int GENERATED ALWAYS AS (2 * weight) STORED,
        notes text);
    CREATE INDEX ON parcels (depot, weight DESC);
    CREATE INDEX ON parcels (lower(notes)) WHERE weight > 2 AND length(notes) < 100;
    CREATE TABLE events (parcel int, number int, at timestamptz, PRIMARY KEY (parcel, number));
    CREATE TABLE tickets (id serial PRIMARY KEY, parcel int UNIQUE, label varchar(3));
    CREATE TABLE messages (body text, tags int[]);
    CREATE INDEX ON messages USING gin (tags);
    CREATE TABLE claims (id int PRIMARY KEY, parcel int REFERENCES parcels ON DELETE SET NULL);
    CREATE TABLE leases (id int PRIMARY KEY, holder int);
    CREATE VIEW heavy AS SELECT id, weight FROM parcels WHERE weight > 2;
    CREATE PUBLICATION changes FOR TABLE parcels, events;
    GRANT USAGE ON SCHEMA public TO clerk;
    GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk;
    GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO clerk"""
EXPIRY = """
    ALTER PUBLICATION changes SET (skip_expiry = true);
    ALTER TABLE events SET (ttl = '36500 days', ttl_column = 'at');
    ALTER TABLE leases SET (ttl = '1 day')"""
TABLES = ["parcels", "events", "tickets", "messages", "claims", "leases"]

# A statement, and a letter of PARAMETERS for each of its parameters.
COMPILED_STATEMENTS = [
    ("INSERT INTO parcels (id, code, weight, notes) VALUES ($1, $2, $3, $4)", "kcnt"),
    ("INSERT INTO parcels (id, weight) VALUES ($1, $2), ($3, 1) RETURNING *", "knk"),
    ("INSERT INTO parcels (id, code) VALUES ($1, $2) ON CONFLICT DO NOTHING RETURNING id", "kc"),
    (
        "INSERT INTO parcels AS p (id, weight) VALUES ($1, 1) ON CONFLICT (id) "
        "DO UPDATE SET weight = p.weight + excluded.weight WHERE p.depot != $2 RETURNING double",
        "kn",
    ),
    ("UPDATE parcels SET weight = weight + $2, notes = $3 WHERE id = $1", "knt"),
    ("UPDATE parcels SET depot = 10 / (depot - $2) WHERE code = $1 RETURNING id, depot", "cn"),
    ("UPDATE parcels SET weight = 3 WHERE depot = $1 AND weight < $2", "nn"),
    ("UPDATE heavy SET weight = weight - 1 WHERE id = $1", "k"),
    ("INSERT INTO events VALUES ($1, $2, $3)", "kks"),
    ("UPDATE events SET number = $3 WHERE parcel = $1 AND number = $2", "kkk"),
    ("DELETE FROM events WHERE parcel = $1 AND number >= $2", "kk"),
    (
        "WITH added AS (INSERT INTO events SELECT $1, n, '2030-01-01Z' FROM unnest($2::int[]) n "
        "ON CONFLICT DO NOTHING RETURNING parcel) "
        "UPDATE parcels SET weight = (SELECT count(*) FROM added) WHERE id = $1",
        "ka",
    ),
    (
        "INSERT INTO tickets (parcel, label) VALUES ($1, 'x') "
        "RETURNING id, currval('tickets_id_seq')",
        "k",
    ),
    ("DELETE FROM tickets WHERE parcel = $1 RETURNING id", "k"),
    ("INSERT INTO messages VALUES ($1, $2)", "ta"),
    ("DELETE FROM messages WHERE tags @> $1::int[]", "a"),
    ("INSERT INTO leases VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET holder = $2", "kn"),
    ("DELETE FROM leases WHERE id = $1 AND holder = $2", "kn"),
    ("SELECT * FROM parcels WHERE id = $1", "k"),
    ("SELECT id, 10 / weight FROM parcels WHERE code = $1", "c"),
    ("SELECT number, at FROM events WHERE parcel = $1 ORDER BY at DESC, number LIMIT 3", "k"),
    ("SELECT id FROM parcels WHERE id = ANY ($1::int[]) ORDER BY id DESC", "a"),
    (
        "SELECT count(*), max(weight) FROM events JOIN parcels ON id = parcel "
        "WHERE parcel BETWEEN $1 AND $2",
        "kk",
    ),
]
# These take the general path, at once or after an attempt.
GENERAL_STATEMENTS = [
    ("INSERT INTO claims VALUES ($1, $2)", "kk"),
    ("DELETE FROM parcels WHERE id = $1", "k"),
    ("UPDATE parcels SET code = $2 WHERE id = $1", "kc"),
    ("SELECT weight FROM parcels WHERE id = $1 FOR UPDATE", "k"),
    ("UPDATE parcels SET notes = repeat('x', 9000 * $2) WHERE id = $1", "kn"),
    ("SELECT repeat('y', 20000), n FROM generate_series(1, $1::int) n", "n"),
    ("INSERT INTO events SELECT $1, n, NULL FROM generate_series(100, 200) n", "k"),
    ("SELECT count(*) FROM generate_series(1, 9000 * $1::int)", "n"),
    ("SELECT set_config('TimeZone', $1::int::text, false) IS NULL", "n"),
]
PARAMETERS = {
    "k": [1, 2, 3, 4, 5, 6, 7, 8] * 8 + [None, "not a number"],
    "n": [0, 1, 2, 3, 7] * 4 + [-9, None],
    "c": ["a", "b", "c", "d", "e", None],
    "t": ["Fragile", "é", "", None],
    "s": ["2030-01-01 12:00", "2031-06-01 00:00+02", None],
    "a": ["{1}", "{2,3}", "{4,1,4}"],
}
# Sent by the session itself, and by another one.
SESSION_COMMANDS = [
    "SET ROLE clerk",
    *["RESET ALL; RESET ROLE"] * 2,
    "SET default_transaction_read_only = on",
    "SET search_path = pg_catalog",
    "SET TimeZone = 3",
]
SCHEMA_CHANGES = [
    "REVOKE UPDATE, SELECT ON parcels FROM clerk",
    "GRANT ALL ON parcels TO clerk",
    "ALTER TABLE parcels ALTER depot SET DEFAULT 3",
    "CREATE INDEX ON events (number)",
    "ALTER TABLE leases ADD CHECK (holder != 3) NOT VALID",
    "TRUNCATE events",
    "ALTER SEQUENCE tickets_id_seq INCREMENT 1",
]
STATISTICS_QUERIES = [
    "SELECT relname, n_tup_ins, n_tup_upd, n_tup_del FROM pg_stat_user_tables ORDER BY 1",
    # The plans for the other tables depend on when their statistics were sampled.
    "SELECT idx_scan, idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'leases'",
    "SELECT query, userid, calls, rows FROM pg_stat_statements WHERE strpos(query, 'parcel') > 0 "
    "ORDER BY 1, 2",
]
REQUEST_COUNT = 700


def draw_call(generator, statement):
    text, kinds = statement
    return [text, *(generator.choice(PARAMETERS[kind]) for kind in kinds)]


def run_requests(connection_string, compilation, seed):
    """Returns each request with its replies, and then the rows of each table."""
    generator = random.Random(seed)
    history = []
    with PreparedClient(connection_string) as owner:
        owner.require_success(f"DROP PUBLICATION IF EXISTS changes; {SCHEMA}")
        if compilation is not None:
            owner.require_success(EXPIRY)
            owner.run_query("SELECT pg_drop_replication_slot('slot')")
            owner.require_success("SELECT pg_create_logical_replication_slot('slot', 'pgoutput')")
            # RESET ALL keeps them.
            level = ISOLATION_LEVELS[seed % len(ISOLATION_LEVELS)].replace(" ", r"\ ")
            options = f"-c quorate.request_compilation={compilation}"
            options += f" -c default_transaction_isolation={level}"
            connection_string = make_conninfo(connection_string, options=options)
        with PreparedClient(connection_string) as client:
            # PostgreSQL resolves the names of a statement anew only if it has been prepared.
            for statement in COMPILED_STATEMENTS + GENERAL_STATEMENTS:
                client.prepare_call([statement[0], *(PARAMETERS[kind][0] for kind in statement[1])])
            for _ in range(REQUEST_COUNT):
                if generator.random() < 0.03:
                    client.require_success(generator.choice(SESSION_COMMANDS))
                elif generator.random() < 0.1:
                    client.require_success("RESET ALL")
                if generator.random() < 0.02:
                    owner.require_success(generator.choice(SCHEMA_CHANGES))
                statements = COMPILED_STATEMENTS + GENERAL_STATEMENTS * (generator.random() < 0.3)
                calls = [
                    draw_call(generator, generator.choice(statements))
                    for _ in range(generator.choice([1, 1, 1, 2, 2, 3, 5]))
                ]
                options = {name: generator.random() < 0.5 for name in ("is_binary", "describes")}
                run_call = generator.choice([None, client.run_unnamed, client.run_with_literals])
                if len(calls) == 1 and run_call is not None:
                    history.append(((run_call.__name__, calls), run_call(calls[0])))
                else:
                    history.append((calls, client.run_request(*calls, **options)))
        for table in TABLES:
            history.append((table, sorted(owner.require_success(f"TABLE {table}"))))
    return history


def summarize_for_postgres(replies):
    """Which error of a request comes first depends on the plan."""
    if list_sqlstates(replies):
        return ["error"]
    return replies


def require_equal_histories(actual, expected, summarize=list):
    for index, ((request, left), (_, right)) in enumerate(zip(actual, expected, strict=True)):
        assert summarize(left) == summarize(right), f"request {index}: {request}"


def read_changes(node):
    last_lsn = get_current_lsn(node.get_connection_string())
    with FeedConsumer(node.get_connection_string(), "slot", "changes") as consumer:
        return [commit.changes for commit in consumer.read_commits(last_lsn)]


def start_node(create_cluster):
    cluster = create_cluster(node_count=1).initialize_cluster()
    cluster.nodes[0].execute_sql("CREATE ROLE clerk")
    return cluster, cluster.nodes[0]


def test_compiled_requests_agree_with_general_path_and_postgres(create_cluster):
    (cluster, subject), (_, reference) = (start_node(create_cluster) for _ in range(2))
    seeds = list_seeds(0, len(ISOLATION_LEVELS))
    with run_postgres() as postgres:
        with PreparedClient(postgres) as client:
            client.require_success("CREATE ROLE clerk")
        for seed in seeds:
            print(f"{seed=}")
            actual = run_requests(subject.get_connection_string(), "force", seed)
            expected = run_requests(reference.get_connection_string(), "off", seed)
            require_equal_histories(actual, expected)
            assert read_changes(subject) == read_changes(reference) != []
            for query in STATISTICS_QUERIES:
                assert subject.execute_sql(query) == reference.execute_sql(query) != []
            require_equal_histories(
                actual, run_requests(postgres, None, seed), summarize_for_postgres
            )
    cluster.verify_data()
    assert subject.get_metrics()[COMPILED_METRIC] > 0.1 * REQUEST_COUNT * len(seeds)
    assert subject.get_metrics()[ABANDONED_METRIC] > 0.1 * REQUEST_COUNT * len(seeds)
    assert reference.get_metrics()[COMPILED_METRIC] == 0


def test_listed_statements_change_rows_without_general_path(create_cluster):
    _, node = start_node(create_cluster)
    node.execute_sql(SCHEMA)
    node.execute_sql(EXPIRY)
    generator = random.Random(0)
    remaining = list(COMPILED_STATEMENTS)
    with PreparedClient(node.get_connection_string(), "force") as client:
        for _ in range(200):
            for statement in COMPILED_STATEMENTS if remaining else []:
                request = client.prepare_request(draw_call(generator, statement))
                count = node.get_metrics()[COMPILED_METRIC] if statement in remaining else None
                tag = client.wire.exchange(request)[-2]
                if (
                    count is not None
                    and node.get_metrics()[COMPILED_METRIC] > count
                    and not tag.endswith(" 0\\x00'")
                ):
                    remaining.remove(statement)
    assert remaining == []


@pytest.mark.parametrize("method_name", ["run_request", "run_unnamed", "run_with_literals"])
@pytest.mark.parametrize("level", ISOLATION_LEVELS)
def test_each_interface_and_level_is_compiled(shared_cluster, method_name, level):
    node = shared_cluster.nodes[0]
    node.execute_sql(
        "DROP TABLE IF EXISTS notes; CREATE TABLE notes (id int PRIMARY KEY, body text)"
    )
    with PreparedClient(node.get_connection_string(), "force") as client:
        client.require_success(f"SET default_transaction_isolation = '{level}'")
        for keys in (range(3), range(3, 13)):
            count = node.get_metrics()[COMPILED_METRIC]
            for key in keys:
                for call in (
                    ["INSERT INTO notes VALUES ($1, $2)", key, "note"],
                    ["SELECT body FROM notes WHERE id = $1", key],
                ):
                    replies = getattr(client, method_name)(call)
                assert replies[-3].endswith("note'"), replies
    assert node.get_metrics()[COMPILED_METRIC] == count + 2 * len(keys)


def compare_feature_case(subject, reference, case, seed):
    generator = StatementGenerator(f"{case.name} {seed}")
    history = [f"-- {case.name}, {seed=}"]
    for database in (subject, reference):
        database.reset_schema(case.setup)
    with (
        PreparedClient(subject.node.get_connection_string(dbname=subject.name), "force") as forced,
        PreparedClient(reference.node.get_connection_string(dbname=subject.name), "off") as general,
    ):
        for client in (forced, general):
            client.require_success(f"SET SESSION AUTHORIZATION {case.user}")
            client.require_success(f"SET default_transaction_isolation = '{case.level}'")
            client.require_success(f"{SESSION_SETUP}; SELECT setseed(0)")
        for _ in range(30):
            sql = "; ".join(
                generator.generate_statement(
                    READS if generator.random.random() < 0.2 else case.templates
                )
                for _ in range(generator.random.choice([1, 1, 2, 3]))
            )
            history.append(sql)
            calls = [[text] for text in split_statements(sql)]
            actual, expected = (
                (
                    client.run_query(sql) if "COPY" in sql else client.run_request(*calls),
                    sorted(client.run_query(EFFECT_QUERY)),
                )
                for client in (forced, general)
            )
            assert actual == expected, "\n".join(history)
        for client in (forced, general):
            client.run_query("ROLLBACK")
            client.require_success("SELECT pg_advisory_unlock_all(); DISCARD TEMP")
    actual, expected = subject.read_state(), reference.read_state()
    assert actual == expected, "\n".join([*history, describe_difference(actual, expected)])


@pytest.mark.parametrize("uses_features", [False, True], ids=["topics", "features"])
def test_compiled_requests_agree_with_general_path_beside_features(create_cluster, uses_features):
    database_type = feature_cases.FeatureDatabase if uses_features else Database
    subject, reference = (
        database_type(create_cluster(node_count=1).initialize_cluster().nodes[0]) for _ in range(2)
    )
    seeds = list_seeds(0, len(feature_cases.FEATURES if uses_features else SESSION_FEATURES))
    for seed in seeds:
        name = list(SESSION_FEATURES)[seed % len(SESSION_FEATURES)]
        user = "app" if name == "roles" else "admin"
        case = Case(
            name, SESSION_FEATURES[name], ISOLATION_LEVELS[seed // 2 % len(ISOLATION_LEVELS)], user
        )
        if uses_features:
            case = feature_cases.choose_feature_case(seed)
        compare_feature_case(subject, reference, case, seed)
    assert subject.node.get_metrics()[COMPILED_METRIC] > len(seeds)
