"""GIN indexes beside concurrent writers, and indexes on nodes with another version of ICU."""

import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from cluster import wait_until
from preload_libraries import compile_library

# Reports another version, whose sort keys differ.
OTHER_ICU_SOURCE = r"""
#include <string.h>
#include <unicode/ucol.h>

void u_getVersion(UVersionInfo version) { memset(version, 99, U_MAX_VERSION_LENGTH); }
int32_t ucol_getSortKey(const UCollator* collator, const UChar* text, int32_t length, uint8_t* key,
                        int32_t capacity) {
  key[0] = 0;
  return 1;
}
"""
LINEARIZABLE = "SET quorate.read_consistency = linearizable"


@pytest.mark.sanitizer
def test_online_build_and_bulk_load_beside_writers(shared_cluster):
    first, second, _ = shared_cluster.nodes
    with first.open_connection() as builder, second.open_connection() as writer:
        builder.execute("CREATE TABLE loaded (id int PRIMARY KEY, tags int[], details jsonb)")
        builder.execute("CREATE INDEX ON loaded USING gin (details)")
        with builder.cursor().copy("COPY loaded FROM STDIN") as copy:
            copy.write("".join(f'{n}\t{{-1,{n}}}\t{{"n": {n}}}\n' for n in range(30_000)))
        writer.execute(LINEARIZABLE)
        with ThreadPoolExecutor() as executor:
            build = executor.submit(builder.execute, "CREATE INDEX ON loaded USING gin (tags)")
            while not build.done():
                writer.execute(
                    "UPDATE loaded SET tags[1] = -2 WHERE id = %s", [random.randrange(30_000)]
                )
            build.result()
        for condition in ["tags @> '{29999}'", """details @> '{"n": 29999}'"""]:
            query = f"SELECT id FROM loaded WHERE {condition}"
            assert "Index Cond" in str(writer.execute(f"EXPLAIN {query}").fetchall())
            assert writer.execute(query).fetchall() == [(29_999,)]
    shared_cluster.verify_data()


@pytest.mark.parametrize(
    ("change", "conflicts"),
    [
        ("INSERT INTO tagged VALUES (500, '{1,2}')", True),
        ("UPDATE tagged SET tags = '{1,2}' WHERE id = 200", True),
        ("UPDATE tagged SET tags = '{1}' WHERE id = 300", True),
        ("INSERT INTO tagged VALUES (500, '{7}')", False),
    ],
)
def test_search_conflicts_only_with_writers_of_its_tokens(shared_cluster, change, conflicts):
    node = shared_cluster.nodes[0]
    node.execute_sql(
        """DROP TABLE IF EXISTS tagged; CREATE TABLE tagged (id int PRIMARY KEY, tags int[]);
        CREATE INDEX ON tagged USING gin (tags);
        INSERT INTO tagged SELECT n, ARRAY[1, 1 + n / 300] FROM generate_series(1, 300) n"""
    )
    with node.open_connection() as reader:
        reader.execute("BEGIN")
        assert reader.execute("SELECT id FROM tagged WHERE tags @> '{1,2}'").fetchall() == [(300,)]
        reader.execute("INSERT INTO tagged VALUES (400, '{7}')")
        node.execute_sql(change)
        if conflicts:
            with pytest.raises(psycopg.errors.SerializationFailure):
                reader.execute("COMMIT")
        else:
            reader.execute("COMMIT")


def test_entries_expire_with_their_rows(shared_cluster):
    node = shared_cluster.nodes[0]
    node.execute_sql(
        """CREATE TABLE scans (id int PRIMARY KEY, tags int[], time timestamptz)
          WITH (ttl = '1 second', ttl_column = 'time');
        CREATE INDEX ON scans USING gin (tags);
        INSERT INTO scans SELECT n, '{1,2}', now() + '1 day' FROM generate_series(1, 2) n"""
    )
    node.execute_sql("UPDATE scans SET time = now() WHERE id = 1")
    query = "SELECT id FROM scans WHERE tags @> '{2}'"
    wait_until(lambda: node.execute_sql(query) == [(2,)], "the first row expires")
    shared_cluster.verify_data()


def test_node_with_another_icu_version_builds_no_keys(cluster, tmp_path):
    old_node, _, new_node = cluster.nodes
    old_node.execute_sql(
        """CREATE TABLE towns (code text COLLATE "de-x-icu" PRIMARY KEY, visits int,
          name text COLLATE "de-x-icu" UNIQUE);
        CREATE TABLE depots (town text REFERENCES towns (name));
        INSERT INTO towns VALUES ('k', 0, 'Köln')"""
    )
    compile_library(OTHER_ICU_SOURCE, tmp_path / "icu.so")
    new_node.stop_process()
    new_node.start_process(["env", f"LD_PRELOAD={tmp_path / 'icu.so'}"])
    cluster.wait_until_synced()

    def check_foreign_node(node):
        with node.open_connection() as connection:
            connection.execute(LINEARIZABLE)
            assert (
                connection.execute("UPDATE towns SET visits = 1 WHERE name = 'Köln'").rowcount == 1
            )
            for values in ["towns VALUES ('c', 0, 'Köln')", "depots VALUES ('Köln')"]:
                with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="ICU 99"):
                    connection.execute(f"INSERT INTO {values}")

    check_foreign_node(new_node)
    new_node.execute_sql("REINDEX INDEX towns_name_key")
    new_node.execute_sql("INSERT INTO depots VALUES ('Köln')")
    with pytest.raises(psycopg.errors.UniqueViolation):
        new_node.execute_sql("INSERT INTO towns VALUES ('c', 0, 'Köln')")
    check_foreign_node(old_node)


def test_range_partitions_refuse_a_default_icu_order(create_databases):
    with psycopg.connect(create_databases("icu")[0], autocommit=True) as connection:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute("CREATE TABLE towns (name text) PARTITION BY RANGE (name)")
        connection.execute('CREATE TABLE towns (name text) PARTITION BY RANGE (name COLLATE "C")')
