"""A prepared statement never reads its parameter as an unrelated type."""

import pytest
from outcomes import try_execute


@pytest.mark.known_bug("a later enum reuses the OID of the rolled-back parameter type")
@pytest.mark.parametrize(
    "end_statement", ["ROLLBACK", "COMMIT; DROP TYPE sizes"], ids=["rolled_back", "control_dropped"]
)
def test_parameter_of_removed_enum_rejects_label_of_later_enum(start_cluster, end_statement):
    connection = start_cluster(node_count=1).execute_setup(
        "BEGIN; CREATE TYPE sizes AS ENUM ('small')",
        "PREPARE format_size (sizes) AS SELECT $1::text",
        end_statement,
        "CREATE TYPE colors AS ENUM ('red')",
    )
    outcome = try_execute(connection, "EXECUTE format_size('red')")
    assert outcome.rows == [], outcome
