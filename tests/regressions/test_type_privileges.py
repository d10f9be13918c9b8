"""Naming a type requires USAGE on its schema."""

import pytest
from outcomes import try_execute
from sql_workloads import INSUFFICIENT_PRIVILEGE, create_user


@pytest.mark.known_bug("a cast does not check USAGE on the schema of its type")
def test_cast_to_enum_requires_schema_usage(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup("CREATE SCHEMA depot", "CREATE TYPE depot.sizes AS ENUM ('small')")
    outcome = try_execute(create_user(cluster, "clerk"), "SELECT 'small'::depot.sizes")
    assert outcome.sqlstate == INSUFFICIENT_PRIVILEGE, outcome
