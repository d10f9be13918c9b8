"""Large values have their own keys, and stay one unit with their rows.

QUORATE_SEED_COUNT is the number of generated histories. `verify` compares each table's values with
its rows' references and deadlines.
"""

import os
import random
import subprocess

import psycopg
import pytest
from cluster import wait_until
from postgres_server import POSTGRES_BINARY_DIRECTORY, run_postgres

MAX_LOG_SIZE = 400
SCHEMA = """
DROP TABLE IF EXISTS documents, archive, parts CASCADE;
CREATE TABLE documents (id int PRIMARY KEY, n int CHECK (n < 90), body text NOT NULL, data jsonb,
    numbers int[], note text);
CREATE TABLE archive (id int REFERENCES documents ON DELETE CASCADE ON UPDATE CASCADE, body text);
CREATE TABLE parts (id int, n int, body text) PARTITION BY RANGE (n);
CREATE TABLE parts_low PARTITION OF parts FOR VALUES FROM (0) TO (5);
CREATE TABLE parts_high PARTITION OF parts DEFAULT;
CREATE OR REPLACE FUNCTION count_change() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN NEW.n := length(OLD.body) % 9; RETURN NEW; END'
"""
TEMPLATES = [
    "INSERT INTO documents (id, n, body, data, numbers) VALUES ({key}, 1, {text}, {json}, {array})",
    "INSERT INTO documents (id, n, body, note) SELECT i, 2, {text}, i || {text} "
    "FROM generate_series({key}, {key} + 12) i ON CONFLICT DO NOTHING",
    "INSERT INTO documents (id, n, body) VALUES ({key}, 3, {text}) "
    "ON CONFLICT (id) DO UPDATE SET n = 4, note = excluded.body",
    "COPY documents (id, n, body) FROM STDIN",
    "UPDATE documents SET n = n + 1 WHERE {condition}",
    "UPDATE documents SET n = n + 1 WHERE {condition} RETURNING md5(documents::text)",
    "UPDATE documents SET n = 99 WHERE id = {key}",
    "UPDATE documents SET body = {text}, data = {json} WHERE {condition}",
    "UPDATE documents SET note = body, body = coalesce(note, '') WHERE {condition}",
    "UPDATE documents SET numbers = {array}, note = NULL WHERE {condition} RETURNING md5(body)",
    "UPDATE documents SET id = {key} WHERE id = {key}",
    "UPDATE documents d SET n = 5 FROM archive a WHERE a.id = d.id AND a.body <= d.body",
    "UPDATE documents d SET n = 6 FROM parts p WHERE p.id = d.id",
    "MERGE INTO documents d USING (VALUES ({key})) s (id) ON d.id = s.id "
    "WHEN MATCHED AND n > 3 THEN DELETE WHEN MATCHED THEN UPDATE SET n = 7 "
    "WHEN NOT MATCHED THEN INSERT (id, body) VALUES (s.id, {text})",
    "DELETE FROM documents WHERE id = {key}",
    "WITH d AS (DELETE FROM documents WHERE id = {key} RETURNING id, body) "
    "INSERT INTO parts SELECT id, 1, body FROM d",
    "WITH u AS (UPDATE documents SET body = {text} WHERE {condition}) "
    "SELECT id, md5(body) FROM documents",
    "INSERT INTO archive SELECT id, body FROM documents WHERE id = {key}",
    "UPDATE parts SET n = (n + 3) % 10",
    "SELECT md5(string_agg(body, '')) FROM (SELECT body FROM documents ORDER BY id DESC) d",
    "SELECT id, md5(note) FROM documents WHERE {condition}",
]
SCHEMA_TEMPLATES = [
    "ALTER TABLE documents ALTER note SET STORAGE {storage}",
    "ALTER TABLE parts ALTER body SET STORAGE {storage}",
    "ALTER TABLE documents DROP note, ADD note text",
    "ALTER TABLE documents ALTER note TYPE {type}",
    "ALTER TABLE documents ALTER body TYPE text USING body || 'r'",
    "ALTER TABLE archive ADD PRIMARY KEY (id)",
    "ALTER TABLE archive DROP CONSTRAINT archive_pkey",
    "CREATE INDEX extra ON documents {index}",
    "DROP INDEX extra",
    "CREATE TRIGGER counted BEFORE UPDATE ON documents FOR EACH ROW "
    "EXECUTE FUNCTION count_change()",
    "DROP TRIGGER counted ON documents",
    "TRUNCATE parts_high",
]
BLOCK_TEMPLATES = [
    "SAVEPOINT s",
    "ROLLBACK TO s",
    "FETCH 3 FROM rows",
]


def measure_log_size(node, statement, repeat_count=1):
    """Runs `statement` repeatedly, and returns the mean of the bytes that it adds to the log."""

    def read_log_size():
        [(position,)] = connection.execute("SHOW quorate.last_sequence_number").fetchall()
        wait_until(
            lambda: node.get_metrics()["quorate_applied_sequence_number"] >= int(position),
            f"the metrics include sequence_number={position}",
        )
        return node.get_metrics()["quorate_log_appended_bytes_total"]

    with node.open_connection() as connection:
        connection.execute("SELECT FROM pg_namespace")
        initial_size = read_log_size()
        for _ in range(repeat_count):
            assert connection.execute(statement).rowcount == 1
        return (read_log_size() - initial_size) / repeat_count


@pytest.fixture
def node(create_cluster):
    cluster = create_cluster(node_count=1).initialize_cluster()
    yield cluster.nodes[0]
    cluster.verify_data()


def test_update_of_a_small_column_does_not_log_a_large_one(node):
    node.execute_sql(
        "CREATE TABLE t (id int PRIMARY KEY, n int, body text, data jsonb, numbers int[],"
        "    created timestamptz DEFAULT now()) WITH (ttl = '1 day', ttl_column = 'created');"
        "CREATE INDEX ON t (md5(data::text));"
        "INSERT INTO t VALUES (1, 0, repeat('x', 200000), to_jsonb(repeat('y', 2000)),"
        "    array_fill(1000, ARRAY[1000]))"
    )
    for assignments in ("n = n + 1", "n = length(body)", "body = repeat('x', 200000)"):
        assert measure_log_size(node, f"UPDATE t SET {assignments}", 20) < MAX_LOG_SIZE, assignments
    assert measure_log_size(node, "UPDATE t SET created = now()") > 200_000
    assert node.execute_sql("SELECT length(body), length(data::text), numbers[1000] FROM t") == [
        (200_000, 2002, 1000)
    ]


def test_storage_mode_decides_for_new_values(node):
    node.execute_sql("CREATE TABLE t (id int PRIMARY KEY, n int, body text)")
    for key, (mode, size, is_external) in enumerate(
        [("EXTERNAL", 1000, True), ("EXTENDED", 1000, False), ("MAIN", 5000, False)]
    ):
        node.execute_sql(f"ALTER TABLE t ALTER body SET STORAGE {mode}")
        node.execute_sql(f"INSERT INTO t VALUES ({key}, 0, repeat('x', {size}))")
        log_size = measure_log_size(node, f"UPDATE t SET n = n + 1 WHERE id = {key}", 20)
        assert (log_size < MAX_LOG_SIZE) == is_external, (mode, log_size)
    node.execute_sql("DELETE FROM t")


def test_values_expire_exactly_with_their_rows(node):
    """Rows 1 and 2 outlive their first deadline, by an update and by a change of the ttl."""
    node.execute_sql(
        "CREATE TABLE t (id int PRIMARY KEY, n int, body text, created timestamptz)"
        "    WITH (ttl = '1 hour', ttl_column = 'created');"
        "INSERT INTO t SELECT i, 0, repeat(i::text, 3000), now() - interval '40 minutes'"
        "    FROM generate_series(1, 3) i;"
    )
    node.execute_sql("UPDATE t SET created = now() WHERE id = 1")
    node.execute_sql("ALTER TABLE t SET (ttl = '2 hours'); UPDATE t SET n = 1 WHERE id > 1")
    node.execute_sql("UPDATE t SET created = now() - interval '20 minutes' WHERE id = 2")
    node.execute_sql("UPDATE t SET n = 2; ALTER TABLE t SET (ttl = '30 minutes')")
    query = "SELECT id, body = repeat(id::text, 3000) FROM t"
    wait_until(lambda: node.execute_sql(query) == [(1, True), (2, True)], "row 3 expires")
    node.execute_sql("ALTER TABLE t RESET (ttl, ttl_column)")
    node.execute_sql("INSERT INTO t VALUES (3, 0, 'short')")
    assert node.execute_sql(query) == [(1, True), (2, True), (3, False)]


def test_errors_show_external_values(node):
    node.execute_sql(
        "CREATE TABLE t (id int PRIMARY KEY, n int NOT NULL, body text UNIQUE, note text);"
        "ALTER TABLE t ALTER body SET STORAGE EXTERNAL, ALTER note SET STORAGE EXTERNAL"
    )
    with (
        node.open_connection() as connection,
        pytest.raises(psycopg.errors.UniqueViolation, match=r"\(body\)=\(v7\)"),
        connection.cursor().copy("COPY t FROM STDIN") as copy,
    ):
        copy.write("".join(f"{key}\t0\tv{key % 49_993 or 7}\tx\n" for key in range(1, 49_994)))
    node.execute_sql("INSERT INTO t VALUES (1, 0, 'first', 'second')")
    with pytest.raises(psycopg.errors.NotNullViolation, match=r"\(2, null, first, second\)"):
        node.execute_sql("UPDATE t SET id = 2, n = NULL")


def test_large_commits_and_online_rewrites_keep_values(node):
    node.execute_sql(
        "CREATE TABLE t (id int, n int, body text, dropped text);"
        "ALTER TABLE t ALTER dropped SET STORAGE EXTERNAL"
    )
    with node.open_connection() as connection:
        with connection.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("".join(f"{key}\t0\t{f'{key:05}' * 500}\tabc\n" for key in range(8000)))
        for statement in [
            "UPDATE t SET body = body || '', n = 1",
            "ALTER TABLE t ADD PRIMARY KEY (id)",
            "ALTER TABLE t DROP dropped",
            "UPDATE t SET n = 2 WHERE id % 3 = 0",
            "VACUUM FULL t",
            "CREATE INDEX ON t (md5(body))",
            "ALTER TABLE t ALTER n TYPE text",
            "UPDATE t SET id = id + 100000 WHERE id % 2 = 0",
            "ANALYZE t",
        ]:
            connection.execute(statement)
            assert connection.execute(
                "SELECT count(*) FROM t WHERE body = repeat(lpad((id % 100000)::text, 5, '0'), 500)"
            ).fetchall() == [(8000,)], statement
            node.cluster.verify_data()


def test_storage_modes_are_described_and_dumped_as_by_postgres(node):
    statements = [
        "CREATE TABLE t (id int, a text, b text, c numeric, d text) PARTITION BY LIST (id)",
        "CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1)",
        "ALTER TABLE t ALTER a SET STORAGE EXTERNAL, ALTER d SET STORAGE MAIN",
        "ALTER TABLE ONLY t ALTER b SET STORAGE plain, ALTER c SET STORAGE EXTENDED",
        "CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2)",
        "CREATE TABLE u (LIKE t INCLUDING STORAGE)",
        "CREATE TABLE v (LIKE t)",
        "ALTER TABLE u ALTER d TYPE varchar",
        "VACUUM FULL u",
        "ALTER TABLE u ALTER id SET STORAGE PLAIN",
        "ALTER TABLE u ALTER id SET STORAGE EXTERNAL",
        "ALTER TABLE u ALTER a SET STORAGE elsewhere",
        "ALTER TABLE u ALTER missing SET STORAGE MAIN",
    ]

    def describe_tables(address):
        def run_client(name, *arguments):
            command = [POSTGRES_BINARY_DIRECTORY / name, *arguments, address]
            return subprocess.run(command, check=True, capture_output=True, text=True).stdout

        with psycopg.connect(address, autocommit=True) as connection:
            outcomes = [run_statement(connection, statement) for statement in statements]
        dump = run_client("pg_dump", "--schema-only").splitlines()
        return outcomes, run_client("psql", "-Xc", r"\d+ u"), [x for x in dump if "STORAGE" in x]

    with run_postgres() as address:
        assert describe_tables(node.get_connection_string()) == describe_tables(address)


def run_statement(connection, statement, copy_input=""):
    """Returns the sorted rows or the command tag, or the SQLSTATE."""
    try:
        cursor = connection.cursor()
        if statement.startswith("COPY"):
            with cursor.copy(statement) as copy:
                copy.write(copy_input)
        else:
            cursor.execute(statement)
        return sorted(cursor.fetchall(), key=repr) if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        assert error.sqlstate, error
        return error.sqlstate


class Placeholders(dict):
    """Draws a new value for each occurrence of a template's field."""

    def __init__(self, generator):
        self.generator = generator

    def __missing__(self, name):
        choose = self.generator.choice
        size = choose([0, 3, 200, 1795, 1796, 1797, 1798, 2500, 30_000])
        text = f"repeat('{choose('ab')}', {size})"
        key = self.generator.randrange(40)
        return choose(
            {
                "key": [key],
                "text": [text],
                "json": [f"jsonb_build_object('k', {text})", "NULL"],
                "array": [f"array_fill(1000, ARRAY[{size // 3 + 1}])"],
                "condition": [f"id = {key}", f"id > {key}", "length(body) > 1900", "n % 2 = 0"],
                "storage": ["EXTERNAL", "EXTERNAL", "EXTENDED", "MAIN"],
                "type": ["text", "varchar"],
                "index": ["(n)", "(md5(body))", "(id) WHERE note > 'a'", "USING gin (numbers)"],
            }[name]
        )


@pytest.mark.parametrize("is_forced", [False, True], ids=["by_size", "forced"])
def test_generated_changes_agree_with_postgres(create_cluster, is_forced):
    cluster = create_cluster(node_count=1).initialize_cluster()
    with (
        run_postgres() as address,
        psycopg.connect(address, autocommit=True, prepare_threshold=None) as expected,
        cluster.nodes[0].open_connection(prepare_threshold=None) as actual,
    ):
        actual.execute(f"SET quorate.force_external_values = {is_forced}")

        def compare_statement(statement, copy_input=""):
            outcome = run_statement(expected, statement, copy_input)
            assert run_statement(actual, statement, copy_input) == outcome, (seed, statement)
            return outcome

        def compare_template(templates):
            keys = generator.sample(range(200), 2)
            copy_input = "".join(f"{key}\t1\t{'c' * key * 20}\n" for key in keys)
            statement = generator.choice(templates).format_map(Placeholders(generator))
            return compare_statement(statement, copy_input)

        for seed in range(int(os.environ.get("QUORATE_SEED_COUNT", 3))):
            generator = random.Random(seed)
            compare_statement(SCHEMA)
            for _ in range(30):
                for _ in range(6):
                    compare_template(TEMPLATES + SCHEMA_TEMPLATES)
                level = generator.choice(["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
                compare_statement(f"BEGIN ISOLATION LEVEL {level}")
                has_cursor = generator.random() < 0.5
                if has_cursor:
                    compare_template(TEMPLATES[:2] + TEMPLATES[4:5])
                    compare_statement(
                        "DECLARE rows CURSOR FOR SELECT md5(d::text) FROM documents d ORDER BY id"
                    )
                compare_statement("SAVEPOINT s")
                for _ in range(8):
                    compare_template(
                        TEMPLATES + 3 * BLOCK_TEMPLATES + ([] if has_cursor else SCHEMA_TEMPLATES)
                    )
                    if expected.info.transaction_status == psycopg.pq.TransactionStatus.INERROR:
                        compare_statement("ROLLBACK TO s")
                compare_statement("COMMIT")
                for table in ("documents", "archive", "parts"):
                    compare_statement(f"SELECT md5(t::text) FROM {table} t")
            cluster.verify_data()
