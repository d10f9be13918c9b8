"""Every release must open the data directories and backups that earlier releases wrote.

Each fixture has SCHEMA. Parcel 1 is in its checkpoint and flushed storage, and parcel 2 is only in
its logs. test_released_formats.py has fixtures with every kind of object.
"""

import decimal
import tarfile
from pathlib import Path

import psycopg
import pytest

FIXTURES_DIRECTORY = Path(__file__).parent / "fixtures"
FIXTURE_PATHS = sorted(FIXTURES_DIRECTORY.glob("*.tar.xz"))
SCHEMA = """
    CREATE TABLE depots (id serial PRIMARY KEY, name text UNIQUE NOT NULL);
    CREATE TABLE parcels (
        id bigint PRIMARY KEY, depot_id int REFERENCES depots, weight numeric CHECK (weight > 0),
        labels jsonb, created_at timestamptz DEFAULT now()
    );
    CREATE INDEX ON parcels (depot_id, weight DESC);
    CREATE VIEW located AS
        SELECT p.id, d.name, p.weight, p.labels FROM parcels p JOIN depots d ON d.id = p.depot_id;
    INSERT INTO depots (name) VALUES ('north');
    INSERT INTO parcels VALUES (1, 1, 2.50, '{"fragile": true}');
"""
REJECTED_LITERALS_SCHEMA = """
    CREATE TABLE delays (
        id int PRIMARY KEY, delay interval DEFAULT '1 ago'::interval,
        is_late bool GENERATED ALWAYS AS (delay > '1 ago') STORED,
        CONSTRAINT bounded CHECK (delay > '9 ago')
    );
    CREATE INDEX partial ON delays (id) WHERE delay > '1 ago';
    CREATE INDEX shifted ON delays ((delay + '1 ago'));
    CREATE VIEW late AS SELECT id FROM delays WHERE delay > '1 ago';
    INSERT INTO delays VALUES (1);
"""


@pytest.mark.parametrize("source", ["data_directory", "backup"])
@pytest.mark.parametrize("fixture_path", FIXTURE_PATHS, ids=lambda path: path.name)
def test_fixture_opens(create_cluster, fixture_path, source):
    cluster = create_cluster(node_count=1)
    with tarfile.open(fixture_path) as archive:
        archive.extractall(cluster.directory / "fixture")
    if source == "backup":
        backup_directory = cluster.directory / "fixture/backup"
        cluster.run_command("restore", "--node", "east-1", "--directory", backup_directory)
    else:
        (cluster.directory / "fixture/data").rename(cluster.directory / "data")
    cluster.start_nodes()
    node = cluster.nodes[0]
    assert (node.data_directory / "identity").read_text().startswith(("format=4 ", "format=6 "))
    assert node.execute_sql("SELECT * FROM located ORDER BY id") == [
        (1, "north", decimal.Decimal("2.50"), {"fragile": True}),
        (2, "north", 40, None),
    ]
    assert node.execute_sql("SELECT id FROM parcels WHERE depot_id = 1 AND weight > 3") == [(2,)]
    assert node.execute_sql("INSERT INTO depots (name) VALUES ('south') RETURNING id > 1")[0][0]
    cluster.verify_data()


@pytest.mark.parametrize("source", ["data_directory", "backup"])
def test_log_of_several_segments_opens(create_cluster, source):
    """Only a segment that continues another has a complete header.

    Version 0.1.0 wrote the fixture, and logged 70 rows of 1 MiB before parcel 2.
    """
    test_fixture_opens(create_cluster, FIXTURES_DIRECTORY / "two_segments/0.1.0.tar.xz", source)


def test_definitions_with_rejected_literals_can_be_dropped(create_cluster):
    """Version 0.1.0 wrote the fixture, with REJECTED_LITERALS_SCHEMA added to SCHEMA."""
    cluster = create_cluster(node_count=1)
    with tarfile.open(FIXTURES_DIRECTORY / "rejected_literals/0.1.0.tar.xz") as archive:
        archive.extractall(cluster.directory)
    cluster.start_nodes()
    node = cluster.nodes[0]
    assert node.execute_sql("SELECT id, is_late FROM delays WHERE id = 1") == [(1, False)]
    with pytest.raises(psycopg.errors.InvalidDatetimeFormat):
        node.execute_sql("INSERT INTO delays VALUES (2, '1 day')")
    node.execute_sql("DROP VIEW late; DROP INDEX partial, shifted")
    node.execute_sql("ALTER TABLE delays DROP is_late")
    node.execute_sql("ALTER TABLE delays DROP CONSTRAINT bounded, ALTER delay DROP DEFAULT")
    node.execute_sql("INSERT INTO delays VALUES (2, '1 day')")
    assert node.execute_sql("SELECT count(*) FROM delays") == [(2,)]
    cluster.verify_data()
