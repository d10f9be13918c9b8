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
    ("change", "expected"),
    [
        # As in PostgreSQL, the new type has another OID.
        ("ROLLBACK; CREATE TYPE sizes AS ENUM ('small')", ([], "0A000")),
        ("COMMIT; ALTER TYPE sizes RENAME TO formats", ([("small",)], "00000")),
    ],
    ids=["created_again", "renamed"],
)
def test_parameter_follows_its_enum_and_not_the_name(start_cluster, change, expected):
    connection = start_cluster(node_count=1).execute_setup(
        "BEGIN; CREATE TYPE sizes AS ENUM ('small')",
        "PREPARE format_size (sizes) AS SELECT $1::text",
        change,
    )
    outcome = try_execute(connection, "EXECUTE format_size('small')")
    assert (outcome.rows, outcome.sqlstate) == expected


@pytest.mark.parametrize("next_statement", ["COMMIT", "SELECT"], ids=["committed", "in_block"])
def test_unrelated_rollback_keeps_parameter_of_renamed_enum_valid(start_cluster, next_statement):
    connection = start_cluster(node_count=1).execute_setup(
        "BEGIN; CREATE TYPE unrelated AS ENUM ('a'); ROLLBACK",
        f"BEGIN; CREATE TYPE sizes AS ENUM ('small'); {next_statement}",
        "PREPARE format_size (sizes) AS SELECT $1::text",
        "COMMIT; ALTER TYPE sizes RENAME TO formats",
    )
    assert try_execute(connection, "EXECUTE format_size('small')").rows == [("small",)]


def test_parameter_of_enum_in_rolled_back_schema_is_refused(start_cluster):
    connection = start_cluster(node_count=1).execute_setup(
        "BEGIN; CREATE SCHEMA depot; CREATE TYPE depot.kinds AS ENUM ('small')",
        "PREPARE format_kind (depot.kinds) AS SELECT $1::text",
        "ROLLBACK",
        "CREATE SCHEMA paint; CREATE TYPE paint.kinds AS ENUM ('red')",
    )
    assert try_execute(connection, "EXECUTE format_kind('red')").sqlstate == "0A000"


def test_unnamed_statement_without_plan_is_refused_after_rollback(start_cluster):
    """A session does not keep the plan of a large unnamed statement."""
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup("BEGIN; CREATE TYPE sizes AS ENUM ('small')").pgconn
    terms = ", ".join(f"random() + {index}" for index in range(5000))
    connection.prepare(b"", f"SELECT $1::sizes::text, ARRAY[{terms}]".encode())
    assert connection.exec_prepared(b"", [b"small"]).get_value(0, 0) == b"small"
    for command in (b"ROLLBACK", b"CREATE TYPE colors AS ENUM ()"):
        connection.prepare(command, command)
        assert not connection.exec_prepared(command, []).error_message
    assert b"must not change parameter type" in connection.exec_prepared(b"", [None]).error_message
