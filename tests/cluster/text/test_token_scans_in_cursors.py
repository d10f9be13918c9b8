"""A function in a cursor never scans a GIN index that the cursor's snapshot lacks."""

import pytest
from outcomes import try_execute

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY, routes int[], weight int);
    INSERT INTO parcels SELECT i, ARRAY[i], 1 FROM generate_series(1, 3000) i;
    CREATE FUNCTION count_parcels(int) RETURNS bigint STABLE LANGUAGE sql
    AS 'SELECT count(*) FROM parcels WHERE routes @> ARRAY[$1]';"""
CREATE_INDEX = "CREATE INDEX ON parcels USING gin (routes)"
REWRITE = "ALTER TABLE parcels ALTER weight TYPE text"


@pytest.mark.parametrize(
    ("setup", "change", "expected"),
    [("", CREATE_INDEX, [(1,), (1,)]), (CREATE_INDEX, REWRITE, "40001")],
    ids=["index", "rewrite"],
)
def test_stable_function_reads_no_later_token_index(sessions, setup, change, expected):
    sessions.create_schema(SCHEMA + setup)
    reader = sessions.begin_block(
        0,
        """DECLARE counts CURSOR FOR SELECT count_parcels(i) FROM generate_series(1, 3) i;
           FETCH counts""",
    )
    sessions.open_connection(0).execute(change)
    outcome = try_execute(reader, "SELECT 1; FETCH ALL counts")
    assert (outcome.rows or outcome.sqlstate) == expected
