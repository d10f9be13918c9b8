"""A stored definition returns the same rows after an upgrade, whatever names the upgrade adds."""

import pytest
from node_operations import run_command
from outcomes import try_execute
from release_upgrades import (
    LAST_TEXT_RELEASE,
    start_release,
    start_stopped_nodes,
    upgrade_with_full_stop,
    wait_for_version_5_rules,
    wait_until_converted,
)
from sql_workloads import dump_and_restore, fetch_rows

CALLS_WITH_UNTYPED_LITERALS = [
    "get_bit('1100', day)",
    r"get_bit('\x05', day)",
    "encode(set_bit('abc', day, 1), 'hex')",
    "trunc('1.5') + day",
    """'{"a": 1}' ?| '{a}'""",
    "pg_size_pretty(day + 0.6)",
]


def assert_upgrade_keeps_rows(cluster, setup, query, dump_path):
    def fetch_result():
        return fetch_rows(cluster.execute_setup("SET search_path = depot"), query)

    cluster.execute_setup("CREATE SCHEMA depot; SET search_path = depot", setup)
    expected_rows = fetch_result()
    upgrade_with_full_stop(cluster)
    wait_until_converted(cluster)
    assert fetch_result() == expected_rows
    restore = dump_and_restore(cluster, dump_path)
    assert restore.returncode == 0, restore.stderr
    assert fetch_result() == expected_rows


def test_calls_keep_their_overloads_after_upgrade(start_cluster):
    calls = [f"({call})::text" for call in CALLS_WITH_UNTYPED_LITERALS]
    columns = [
        f"c{n} text GENERATED ALWAYS AS ({call}) STORED CHECK (c{n} = {call})"
        for n, call in enumerate(calls)
    ]
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE)
    cluster.execute_setup(
        f"CREATE TABLE days (day int, {', '.join(columns)})",
        f"CREATE INDEX ON days ({', '.join(f'({call})' for call in calls)})",
        f"CREATE VIEW results AS SELECT ARRAY[{', '.join(calls)}] FROM generate_series(0, 7) day",
    )
    queries = ["INSERT INTO days SELECT generate_series(0, 7) RETURNING *", "TABLE results"]

    def fetch_results():
        connection = cluster.open_connection()
        return [fetch_rows(connection, query) for query in queries]

    expected_results = fetch_results()
    upgrade_with_full_stop(cluster)
    assert fetch_results() == expected_results
    run_command(cluster, "verify")


@pytest.mark.known_bug("release 0.4.0 stored the converted call like one for a bit string")
def test_get_bit_that_release_4_converted_keeps_its_overload(start_cluster):
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE, node_count=1)
    connection = cluster.execute_setup(
        "CREATE VIEW bits AS SELECT get_bit('1100', n) FROM generate_series(0, 3) n"
    )
    expected_rows = fetch_rows(connection, "TABLE bits")
    cluster.run_dev("down")
    start_stopped_nodes(cluster, 4)
    wait_until_converted(cluster)
    upgrade_with_full_stop(cluster)
    assert fetch_rows(cluster.open_connection(), "TABLE bits") == expected_rows


def test_index_whose_function_release_4_changed_is_corrected(start_cluster):
    cluster = start_release(start_cluster, LAST_TEXT_RELEASE, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE files AS SELECT n + 0.25 AS size FROM generate_series(1, 5000) n",
        "CREATE UNIQUE INDEX ON files (pg_size_pretty(size))",
    )
    cluster.run_dev("down")
    start_stopped_nodes(cluster, 4)
    wait_until_converted(cluster)
    upgrade_with_full_stop(cluster)
    wait_for_version_5_rules(cluster)
    connection = cluster.open_connection()
    query = "SELECT count(*) FROM files WHERE pg_size_pretty(size) = '7.25 bytes'"
    assert fetch_rows(connection, query) == [(1,)]
    assert try_execute(connection, "INSERT INTO files VALUES (7.25)").sqlstate == "23505"
    run_command(cluster, "verify")


@pytest.mark.parametrize("release", [1, LAST_TEXT_RELEASE])
def test_user_type_named_like_later_builtin_keeps_its_meaning(start_cluster, tmp_path, release):
    assert_upgrade_keeps_rows(
        start_release(start_cluster, release, node_count=1),
        """CREATE TYPE citext AS ENUM ('low', 'medium', 'high');
        CREATE TABLE labels (label text, level citext CHECK (level >= 'medium'::citext));
        INSERT INTO labels VALUES ('high'), ('medium');
        CREATE VIEW highest AS SELECT max(label::citext)::text AS label,
          (ARRAY['high']::citext[] > ARRAY['low']::citext[]) AS is_greater FROM labels""",
        """INSERT INTO labels SELECT label, 'high' FROM highest WHERE is_greater
           RETURNING label, level > 'low'::depot.citext""",
        tmp_path / "dump",
    )


def test_object_constants_of_first_release_keep_their_meaning(start_cluster, tmp_path):
    constants = [
        "'status'::regtype",
        "'status[]'::regtype",
        "'citext'::regtype",
        "'int'::regtype",
        """'{status,NULL,"character varying"}'::regtype[]""",
        "'{parcels,pg_class}'::regclass[]",
    ]
    texts = ", ".join(f"{constant}::text" for constant in constants)
    assert_upgrade_keeps_rows(
        start_release(start_cluster, 1, node_count=1),
        f"""CREATE TYPE status AS ENUM ('new'); CREATE TYPE citext AS ENUM ('low');
        CREATE TABLE parcels (); CREATE VIEW names AS SELECT ARRAY[{texts}];
        CREATE VIEW labels AS SELECT enumlabel FROM pg_enum
          WHERE enumtypid IN ('status'::regtype, 'citext'::regtype)""",
        "SELECT * FROM names, labels ORDER BY enumlabel",
        tmp_path / "dump",
    )


def test_ambiguous_constant_of_first_release_follows_search_path(start_cluster):
    cluster = start_release(start_cluster, 1, node_count=1)
    cluster.execute_setup(
        "CREATE SCHEMA depot",
        *(
            f"CREATE TYPE {schema}.status AS ENUM ('{schema}'); CREATE TABLE {schema}.labels ()"
            for schema in ("public", "depot")
        ),
        "CREATE TABLE prints (source regclass DEFAULT 'labels', kind regtype DEFAULT 'status')",
    )

    def insert_defaults():
        return [
            fetch_rows(
                cluster.execute_setup(f"SET search_path = {schema}"),
                "INSERT INTO public.prints DEFAULT VALUES RETURNING source::oid, kind::oid",
            )
            for schema in ("public", "depot")
        ]

    expected_rows = insert_defaults()
    assert expected_rows[0] != expected_rows[1]
    upgrade_with_full_stop(cluster)
    wait_until_converted(cluster)
    assert insert_defaults() == expected_rows
