"""A cached plan uses no index whose time zone rules differ from those of its node."""

import shutil
from pathlib import Path

import pytest
from node_operations import restart_until_synced
from outcomes import fetch_value


@pytest.mark.parametrize(
    "zone_name", ["America/Regina", "America/Edmonton"], ids=["different_tzdata", "control"]
)
@pytest.mark.parametrize("padding_size", [0, 20_000], ids=["short_text", "long_text"])
def test_cached_plan_finds_first_row_of_zone_column(
    start_cluster, tmp_path, zone_name, padding_size
):
    """Node 2 has a tzdata version in which America/Edmonton has the transitions of zone_name."""
    cluster = start_cluster()
    zone_directory = tmp_path / "zoneinfo"
    (zone_directory / "America").mkdir(parents=True)
    shutil.copy(Path("/usr/share/zoneinfo") / zone_name, zone_directory / "America/Edmonton")
    restart_until_synced(cluster, 2, environment={"TZDIR": str(zone_directory)})
    key = "(scanned_at AT TIME ZONE zone)"
    writer = cluster.execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY, scanned_at timestamptz, zone text)",
        f"CREATE INDEX ON scans ({key})",
    )
    reader = cluster.open_connection(2)
    reader.execute("SET quorate.read_consistency = 'linearizable'")
    query = f"SELECT id FROM scans WHERE {key} = {' ' * padding_size}%s"
    assert reader.execute(query, ["2020-01-04 00:00"]).fetchall() == []
    writer.execute("INSERT INTO scans VALUES (1, '2020-01-04 12:00Z', 'America/Edmonton')")
    local_time = fetch_value(reader, f"SELECT {key}::text FROM scans")

    assert reader.execute(query, [local_time]).fetchall() == [(1,)]


def test_index_over_zone_column_serves_queries(start_cluster):
    key = "(scanned_at AT TIME ZONE zone)"
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE TABLE scans (id int PRIMARY KEY, scanned_at timestamptz, zone text)",
        f"CREATE INDEX local_times ON scans ({key})",
        "INSERT INTO scans VALUES (1, '2020-01-04 12:00Z', 'America/Edmonton')",
    )
    plan = connection.execute(f"EXPLAIN SELECT id FROM scans WHERE {key} = '2020-01-04 05:00'")
    assert "local_times" in str(plan.fetchall())
