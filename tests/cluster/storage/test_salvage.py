"""`quorate recover --salvage` keeps only current rows, and accounts for all the others."""

import csv
import hashlib
import os
import random
import re

import psycopg
import pytest
from cluster import Cluster
from disk_damage import flip_bit

ROW_COUNT = 20_000
SETUP = f"""
CREATE TABLE padding AS SELECT md5(i::text) FROM generate_series(1, 3000) i;
CREATE TABLE parcels (id int PRIMARY KEY, code text UNIQUE, label text);
CREATE INDEX parcels_label ON parcels (upper(label) DESC) WHERE id % 2 = 0;
CREATE TABLE scans (id int PRIMARY KEY REFERENCES parcels);
INSERT INTO parcels SELECT i, md5(i::text), md5('a' || i) FROM generate_series(1, {ROW_COUNT}) i;
INSERT INTO scans SELECT id FROM parcels WHERE id % 7 > 0;
"""
CHANGES = f"""
UPDATE parcels SET label = md5('b' || id) || e'",\\n', code = md5('c' || id) WHERE id % 5 = 0;
DELETE FROM parcels WHERE id % 7 = 0;
INSERT INTO parcels SELECT -i, md5(i::text), NULL FROM generate_series(7, {ROW_COUNT}, 7) i;
"""


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, 1) as started:
        yield started.initialize_cluster()


def flush_statements(cluster, *transactions):
    """Stops the node afterwards. Returns the table file with their effect, and all parcels."""
    node = cluster.nodes[0]
    cluster.start_nodes()
    for statements in transactions:
        node.execute_sql(statements)
    rows = read_parcels(node)
    node.stop_process()
    return max(node.data_directory.glob("storage/*/*.table")), rows


def read_parcels(node):
    return {row[0]: row for row in node.execute_sql("SELECT * FROM parcels")}


def run_salvage(cluster, report_name="report", confirmation="test"):
    arguments = ["--node", cluster.nodes[0].name, "--salvage", cluster.directory / report_name]
    return cluster.run_command("recover", *arguments, "--confirm", confirmation, check=False)


def find_report_file(cluster, suffix):
    [(oid,)] = cluster.nodes[0].execute_sql("SELECT 'parcels'::regclass::oid")
    return cluster.directory / f"report/{oid}-{suffix}.csv"


def check_salvaged_rows(cluster, expected_rows, summary):
    """Returns the identifiers of the missing parcels."""
    cluster.start_nodes()
    cluster.verify_data()
    rows = read_parcels(cluster.nodes[0])
    assert rows.items() <= expected_rows.items()
    missing_ids = expected_rows.keys() - rows.keys()
    path = find_report_file(cluster, "lost-keys")
    lines = path.read_text().splitlines() if path.exists() else []
    unlisted_ids = missing_ids - {int(row["id"]) for row in csv.DictReader(lines)}
    section = summary.partition('"parcels":')[2].partition("Table")[0]
    assert not (unlisted_ids and "no other row is missing" in section)
    pattern = r'between (?:"\(id\)=\((-?\d+)\)"|the start) and (?:"\(id\)=\((-?\d+)\)"|the end)'
    ranges = [
        (float(low or "-inf"), float(high or "inf")) for low, high in re.findall(pattern, section)
    ]
    assert all(any(low < each < high for low, high in ranges) for each in unlisted_ids)
    return missing_ids


@pytest.mark.parametrize("seed", range(int(os.environ.get("QUORATE_SEED_COUNT", 4))))
@pytest.mark.parametrize("has_external_values", [False, True])
def test_random_damage(cluster, has_external_values, seed):
    node, generator = cluster.nodes[0], random.Random(seed)
    flush_statements(cluster, f"SET quorate.force_external_values = {has_external_values}; {SETUP}")
    flush_statements(cluster, CHANGES)
    cluster.start_nodes()
    node.execute_sql("UPDATE parcels SET label = 'only in the log' WHERE id % 11 = 0")
    expected_rows = read_parcels(node)
    node.kill_process()
    for path in sorted(node.data_directory.glob("storage/*/*.table")):
        # The catalog precedes these offsets.
        offsets = range(32768, path.stat().st_size)
        for offset in generator.sample(offsets, min(len(offsets), generator.choice([1, 3, 20]))):
            flip_bit(path, offset)

    result = run_salvage(cluster)

    assert result.returncode == 0, result.stderr
    missing_ids = check_salvaged_rows(cluster, expected_rows, result.stdout)
    # An update that is only in the log restores no external value that it has left unchanged.
    assert has_external_values or all(each % 11 for each in missing_ids)
    [(is_valid,)] = node.execute_sql("SELECT convalidated FROM pg_constraint WHERE contype = 'f'")
    assert not (missing_ids and is_valid)


def test_lost_updates_revive_no_old_version_and_cost_no_neighbor(cluster):
    node = cluster.nodes[0]
    _, old_rows = flush_statements(cluster, SETUP)
    path, expected_rows = flush_statements(
        cluster, "UPDATE parcels SET label = md5(label) WHERE id % 10 = 1"
    )
    flip_bit(path, 100)
    damaged_bytes = path.read_bytes()

    preview = run_salvage(cluster, "preview", confirmation="no")
    assert "nothing was changed" in preview.stderr and "rows are removed" in preview.stdout
    assert path.read_bytes() == damaged_bytes
    (cluster.directory / "preview/notes.txt").touch()
    assert "is not empty" in run_salvage(cluster, "preview").stderr
    assert (cluster.directory / "preview/summary.txt").exists()
    missing_ids = check_salvaged_rows(cluster, expected_rows, run_salvage(cluster).stdout)

    # The file's filter passes one in 1,024 of the other keys.
    assert sum(each % 10 == 1 for each in missing_ids) > 0.9 * len(missing_ids)
    assert (
        next(node.data_directory.glob(f"quarantine-*/*/{path.name}")).read_bytes() == damaged_bytes
    )
    validation = "ALTER TABLE scans VALIDATE CONSTRAINT scans_id_fkey"
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        node.execute_sql(validation)
    statement = "COPY parcels FROM STDIN (FORMAT csv, HEADER)"
    with node.open_connection() as connection, connection.cursor().copy(statement) as copy:
        copy.write(find_report_file(cluster, "outdated-rows").read_bytes())
    node.execute_sql(validation)
    assert read_parcels(node) == expected_rows | {each: old_rows[each] for each in missing_ids}


@pytest.mark.parametrize(
    "lose_file", [os.unlink, lambda path: os.truncate(path, 5000)], ids=["deleted", "truncated"]
)
def test_whole_file_is_lost(cluster, lose_file):
    flush_statements(cluster, SETUP)
    path, expected_rows = flush_statements(
        cluster, "UPDATE parcels SET label = md5(label) WHERE id % 2 = 1 AND id < 1000"
    )
    lose_file(path)
    assert check_salvaged_rows(cluster, expected_rows, run_salvage(cluster).stdout) == set(
        range(1, 1000)
    )


def test_outdated_row_is_not_exported_with_a_later_large_value(cluster):
    body = "(SELECT string_agg(md5(id || '-{}-' || g), '') FROM generate_series(1, 64) g)".format
    flush_statements(
        cluster,
        "CREATE TABLE padding AS SELECT md5(i::text) FROM generate_series(1, 3000) i;"
        "CREATE TABLE parcels (id int PRIMARY KEY, digest text, body text);"
        f"INSERT INTO parcels SELECT id, md5({body(1)}), {body(1)} FROM generate_series(1, 999) id",
    )
    path, _ = flush_statements(
        cluster, f"UPDATE parcels SET digest = md5({body(2)}), body = {body(2)} WHERE id % 10 = 1"
    )
    flip_bit(path, 100)

    assert run_salvage(cluster).returncode == 0

    cluster.start_nodes()
    rows = list(csv.DictReader(find_report_file(cluster, "outdated-rows").open()))
    assert rows
    for row in rows:
        assert not row["body"] or hashlib.md5(row["body"].encode()).hexdigest() == row["digest"]


def test_damaged_index_of_expiring_rows_costs_no_row(cluster):
    path, expected_rows = flush_statements(
        cluster,
        "CREATE TABLE parcels (id int PRIMARY KEY) WITH (ttl = '1 day')",
        "CREATE INDEX hashes ON parcels (md5(id::text))",
        f"INSERT INTO parcels SELECT generate_series(1, {ROW_COUNT})",
        "ALTER TABLE parcels SET (ttl = '2 days')",
    )
    flip_bit(path, path.stat().st_size // 2)
    summary = run_salvage(cluster).stdout
    assert 'index "hashes" is rebuilt' in summary
    assert check_salvaged_rows(cluster, expected_rows, summary) == set()


def test_damaged_block_index_and_filters_cost_no_row(cluster):
    """Those follow the blocks, of which the last ones belong to an index."""
    path, expected_rows = flush_statements(cluster, SETUP, "CREATE INDEX ON parcels (md5(label))")
    size = path.stat().st_size
    for offset in range(size * 88 // 100, size, 256):
        flip_bit(path, offset)
    summary = run_salvage(cluster).stdout
    assert "is rebuilt" in summary
    assert check_salvaged_rows(cluster, expected_rows, summary) == set()


def test_damaged_catalog_is_refused(cluster):
    path, _ = flush_statements(cluster, "CREATE TABLE parcels (id int PRIMARY KEY)")
    flip_bit(path, 10)
    assert "the damage affects the catalog" in run_salvage(cluster).stderr
    flip_bit(path, 10)
    cluster.start_nodes()
    assert not (cluster.nodes[0].data_directory / "salvaged-storage").exists()


@pytest.mark.known_bug("the catalog is stored once, and no row can be decoded without it")
def test_damaged_definition_costs_no_other_table(cluster):
    flush_statements(cluster, SETUP)
    path, expected_rows = flush_statements(cluster, "CREATE TABLE later (id int PRIMARY KEY)")
    flip_bit(path, 10)
    assert run_salvage(cluster).returncode == 0
    cluster.start_nodes()
    assert read_parcels(cluster.nodes[0]) == expected_rows
