"""A dump and a backup restore the state that random statements over all features have left."""

import contextlib
import shutil
import subprocess

from feature_cases import FEATURES, ICU_DATABASE_OPTIONS, make_setup
from random_statements import TOPICS, StatementGenerator, list_seeds
from recorded_session import Database, Session, describe_difference, read_state

STATEMENT_COUNT = 60
# One fails if a statement has dropped its column.
INDEX_QUERIES = [
    "SELECT id FROM items WHERE tags && '{1,2}'",
    "SELECT id FROM items WHERE to_tsvector('english', note) @@ 'parcel'",
    "SELECT id FROM items WHERE label BETWEEN 'a' AND 'z'",
]
# A dump stores no rows of a materialized view, and refreshes it instead.
REFRESH_VIEWS = """DO $$ DECLARE v regclass; BEGIN
    FOR v IN SELECT oid FROM pg_class WHERE relkind = 'm' ORDER BY oid LOOP
        EXECUTE 'REFRESH MATERIALIZED VIEW ' || v; END LOOP; END $$"""


def create_database(node, name):
    node.execute_sql(f"CREATE DATABASE {name} {ICU_DATABASE_OPTIONS}")
    return name


def open_random_session(node, seed):
    session = Session(node, dbname=create_database(node, f"source_{seed}"))
    session.require_success(make_setup(FEATURES))
    return session


def run_random_statements(session, generator):
    templates = [template for feature in FEATURES.values() for template in feature.templates]
    templates += TOPICS["keys"] + generator.random.choice(list(TOPICS.values()))
    for _ in range(STATEMENT_COUNT):
        session.run_with_retries(generator.generate_statement(templates))


def read_database(node, name):
    with Session(node, dbname=name) as session:
        return read_state(session) + [session.run_query(sql)[0] for sql in INDEX_QUERIES]


def require_state(node, name, expected):
    actual = read_database(node, name)
    assert actual == expected, f"{name}: {describe_difference(actual, expected)}"


def run_client(*command, input_bytes=None):
    result = subprocess.run(command, input=input_bytes, capture_output=True)
    assert (result.returncode, result.stderr.decode()) == (0, "")
    return result.stdout


def test_dump_restores_every_feature(create_cluster):
    node = Database(create_cluster(node_count=1).initialize_cluster().nodes[0]).node
    for seed in list_seeds(0, 4):
        with open_random_session(node, seed) as session:
            run_random_statements(session, StatementGenerator(seed))
            session.require_success(REFRESH_VIEWS)
            dump = run_client("pg_dump", "-Fc", node.get_connection_string(dbname=f"source_{seed}"))
        name = create_database(node, f"restored_{seed}")
        address = node.get_connection_string(dbname=name)
        run_client("pg_restore", "--exit-on-error", "--dbname", address, input_bytes=dump)
        require_state(node, name, read_database(node, f"source_{seed}"))


def test_backup_and_archive_restore_every_feature(create_cluster, tmp_path):
    cluster = create_cluster(node_count=1).initialize_cluster()
    node = Database(cluster.nodes[0]).node
    directory_option = ("--directory", tmp_path / "backup")
    seeds = list_seeds(1, 4)
    with contextlib.ExitStack() as stack:
        # The sessions keep their temporary tables until the node is killed.
        workloads = [
            (stack.enter_context(open_random_session(node, seed)), StatementGenerator(seed))
            for seed in seeds
        ]
        for command in (["backup"], ["archive", "--once"]):
            for session, generator in workloads:
                run_random_statements(session, generator)
            cluster.run_command(*command, *directory_option)
        states = [read_database(node, f"source_{seed}") for seed in seeds]
        node.kill_process()
    shutil.rmtree(node.data_directory)
    cluster.run_command("restore", "--node", node.name, *directory_option)
    cluster.start_nodes()
    for seed, expected in zip(seeds, states, strict=True):
        require_state(node, f"source_{seed}", expected)
        with Session(node, dbname=f"source_{seed}") as session:
            session.require_success("CREATE TEMP TABLE drafts (); DROP TABLE items CASCADE")
