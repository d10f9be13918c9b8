"""A view that an upgraded node accepts works on the nodes of the previous release."""

import pytest
from node_operations import restart_until_synced
from outcomes import SUCCESS, try_execute
from second_release import start_second_release
from sql_workloads import PARCEL_TABLES, read_linearizable

DEPOT_NAME = "(SELECT name FROM depots d WHERE d.depot_id = p.depot_id)"


@pytest.mark.parametrize("group_key", [DEPOT_NAME, "1"], ids=["repeated_subquery", "control"])
def test_accepted_view_is_readable_on_second_release(start_cluster, group_key):
    cluster = start_second_release(start_cluster)
    restart_until_synced(cluster, 0)
    connection = cluster.execute_setup(*PARCEL_TABLES)

    view = f"CREATE VIEW depot_names AS SELECT {DEPOT_NAME} FROM parcels p GROUP BY {group_key}"
    outcome = try_execute(connection, view)

    if outcome.sqlstate != "55000":
        assert outcome.sqlstate == SUCCESS, outcome
        assert sorted(read_linearizable(cluster, 1, "TABLE depot_names")) == [
            ("north",),
            ("south",),
        ]
