"""Changes of a sequence in a transaction commit, and a rollback repeats no value."""

import pytest


@pytest.mark.parametrize("is_used", [True, pytest.param(False, id="control_unused_sequence")])
@pytest.mark.parametrize(
    "statement",
    [
        "BEGIN; ALTER SEQUENCE labels CYCLE; ALTER SEQUENCE labels INCREMENT -1; COMMIT",
        "ALTER TABLE parcels ALTER id SET CYCLE, ALTER id SET INCREMENT -1",
    ],
    ids=["sequence", "identity"],
)
def test_second_change_commits(start_cluster, statement, is_used):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE SEQUENCE labels", "CREATE TABLE parcels (id int GENERATED ALWAYS AS IDENTITY)"
    )
    if is_used:
        connection.execute("SELECT nextval('labels'); INSERT INTO parcels DEFAULT VALUES")
    connection.execute(statement)


@pytest.mark.parametrize("change", ["CYCLE", pytest.param("INCREMENT 2", id="control")])
def test_nextval_after_rolled_back_change_commits(start_cluster, change):
    connection = start_cluster(node_count=1).execute_setup(
        "CREATE SEQUENCE labels", "SELECT nextval('labels')"
    )
    connection.execute(
        f"BEGIN; SAVEPOINT a; ALTER SEQUENCE labels {change}; ROLLBACK TO a;"
        " SELECT nextval('labels'); COMMIT"
    )


@pytest.mark.parametrize(
    ("options", "statements"),
    [
        pytest.param("CYCLE", "ALTER SEQUENCE labels MAXVALUE 10", id="already_cyclic"),
        pytest.param(
            "", "SELECT nextval('labels'); ALTER SEQUENCE labels MAXVALUE 11 CYCLE", id="used"
        ),
        pytest.param("", "ALTER SEQUENCE labels MAXVALUE 10 CYCLE", id="control"),
    ],
)
def test_rolled_back_change_repeats_no_value(start_cluster, options, statements):
    connection = start_cluster(node_count=1).execute_setup(
        f"CREATE SEQUENCE labels {options}", "SELECT setval('labels', 10)"
    )
    connection.execute(f"BEGIN; {statements}; SELECT nextval('labels'); ROLLBACK")
    assert connection.execute("SELECT nextval('labels')").fetchone()[0] > 10
