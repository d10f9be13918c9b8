"""A prepared statement never reads its parameter as an unrelated type."""

import pytest
from outcomes import try_execute


@pytest.mark.parametrize(
    "end_statement",
    ["ROLLBACK", "ROLLBACK TO start", "COMMIT; DROP TYPE sizes"],
    ids=["rolled_back", "savepoint", "control_dropped"],
)
def test_parameter_of_removed_enum_rejects_label_of_later_enum(start_cluster, end_statement):
    connection = start_cluster(node_count=1).execute_setup(
        "BEGIN; SAVEPOINT start; CREATE TYPE sizes AS ENUM ('small')",
        "PREPARE format_size (sizes) AS SELECT $1::text",
        end_statement,
        "CREATE TYPE colors AS ENUM ('red')",
    )
    outcome = try_execute(connection, "EXECUTE format_size('red')")
    assert outcome.rows == [], outcome


@pytest.mark.parametrize(
    "change",
    ["ROLLBACK; CREATE TYPE sizes AS ENUM ('small')", "COMMIT; ALTER TYPE sizes RENAME TO formats"],
    ids=["created_again", "renamed"],
)
def test_parameter_of_same_enum_stays_valid(start_cluster, change):
    connection = start_cluster(node_count=1).execute_setup(
        "BEGIN; CREATE TYPE sizes AS ENUM ('small')",
        "PREPARE format_size (sizes) AS SELECT $1::text",
        change,
    )
    assert try_execute(connection, "EXECUTE format_size('small')").rows == [("small",)]
