"""VALIDATE CONSTRAINT lets writers pass only if they check the same parents."""

import pytest


@pytest.mark.parametrize(
    ("preparation", "change", "route"),
    [
        ("", "ALTER TABLE routes ALTER id TYPE bigint USING id + 1", 1),
        ("ALTER TABLE parcels DISABLE TRIGGER ALL", "ALTER TABLE parcels ENABLE TRIGGER ALL", 99),
        (
            "",
            """ALTER TABLE routes DISABLE TRIGGER ALL; DELETE FROM routes WHERE id = 1;
               ALTER TABLE routes ENABLE TRIGGER ALL""",
            1,
        ),
        ("", "SET LOCAL session_replication_role = replica; DELETE FROM routes WHERE id = 1", 1),
    ],
    ids=["rewritten_parent", "enabled_triggers", "unchecked_deletion", "replica"],
)
def test_validation_in_block_excludes_writers_that_see_other_parents(
    sessions, preparation, change, route
):
    sessions.create_schema(
        f"""CREATE TABLE routes (id int PRIMARY KEY); CREATE TABLE parcels (route int);
        INSERT INTO routes VALUES (1), (2); INSERT INTO parcels VALUES (2);
        ALTER TABLE parcels ADD CONSTRAINT k FOREIGN KEY (route) REFERENCES routes NOT VALID;
        {preparation}"""
    )
    migration = sessions.open_connection(
        0, f"BEGIN; {change}; ALTER TABLE parcels VALIDATE CONSTRAINT k"
    )
    insertion = sessions.start_blocked_statement(
        sessions.open_connection(1), f"INSERT INTO parcels VALUES ({route})", migration
    )
    migration.execute("COMMIT")
    assert insertion.result().sqlstate == "23503"
