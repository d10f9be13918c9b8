"""A row that a BEFORE trigger skips is locked like a changed one, as in PostgreSQL 15."""

import pytest
from outcomes import SUCCESS, try_execute

STATEMENTS = {
    "update": "UPDATE parcels SET status = 'loaded'",
    "delete": "DELETE FROM parcels",
    "merge": "MERGE INTO parcels USING (SELECT) s ON id = 1 WHEN MATCHED THEN DELETE",
    "upsert": "INSERT INTO parcels VALUES (1) ON CONFLICT (id) DO UPDATE SET status = 'loaded'",
}


def create_parcels(sessions, trigger_body):
    sessions.create_schema(
        f"""CREATE TABLE parcels (id int PRIMARY KEY, status text);
        INSERT INTO parcels VALUES (1, 'loaded');
        CREATE TABLE versions (number int);
        CREATE FUNCTION filter_change() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN {trigger_body} END $$;
        CREATE TRIGGER filter_change BEFORE UPDATE OR DELETE ON parcels
          FOR EACH ROW EXECUTE FUNCTION filter_change()"""
    )


def test_redundant_update_waits_for_writer(sessions):
    create_parcels(sessions, "IF NEW = OLD THEN RETURN NULL; END IF; RETURN NEW;")
    first = sessions.begin_block(0, "UPDATE parcels SET status = 'returned'")
    second = sessions.begin_block(1)
    update = sessions.start_blocked_statement(second, STATEMENTS["update"], first)
    first.execute("COMMIT")
    assert update.result().message == "UPDATE 1"
    second.execute("COMMIT")
    assert sessions.fetch_rows("SELECT status FROM parcels") == [("loaded",)]


@pytest.mark.parametrize("command", STATEMENTS)
def test_skipping_trigger_reads_under_row_lock(sessions, command):
    create_parcels(sessions, "INSERT INTO versions SELECT count(*) + 1 FROM versions; RETURN NULL;")
    first = sessions.begin_block(0, STATEMENTS[command])
    key_share = try_execute(sessions.open_connection(2), "SELECT FROM parcels FOR KEY SHARE NOWAIT")
    assert key_share.sqlstate == ("55P03" if command in ("delete", "merge") else SUCCESS)
    second = sessions.begin_block(1)
    future = sessions.start_blocked_statement(second, STATEMENTS[command], first)
    first.execute("COMMIT")
    assert future.result().sqlstate == SUCCESS
    second.execute("COMMIT")
    assert sessions.fetch_rows("SELECT number FROM versions ORDER BY 1") == [(1,), (2,)]
