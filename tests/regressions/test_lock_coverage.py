"""A lock covers its rows whatever the size or storage of the other write."""

import pytest
from outcomes import SUCCESS, fetch_value, try_execute
from sql_workloads import BULK_TABLES, SETTINGS, UPDATE_SIZES


@pytest.mark.parametrize("row_count", UPDATE_SIZES)
def test_delete_waits_for_key_share_lock(start_cluster, row_count):
    cluster = start_cluster(node_count=1)
    cluster.execute_setup(BULK_TABLES, "BEGIN", "SELECT FROM parcels WHERE id = 0 FOR KEY SHARE")
    outcome = cluster.try_execute(
        0,
        f"""SET lock_timeout = '1s'; DELETE FROM parcels WHERE id = 0;
        UPDATE parcels SET note = note || 'y' WHERE id <= {row_count}""",
    )
    assert outcome.sqlstate == "55P03", outcome


@pytest.mark.parametrize("row_count", [30_000, pytest.param(3000, id="control_not_staged")])
def test_bulk_delete_waits_for_key_share_lock(start_cluster, row_count):
    """The removed keys of 30,000 rows exceed 2 MiB, so that commit is staged."""
    cluster = start_cluster(node_count=1, **SETTINGS)
    codes = f"SELECT lpad(i::text, 100, '0') FROM generate_series(1, {row_count}) i"
    holder = cluster.execute_setup(
        "CREATE TABLE parcels (code text PRIMARY KEY)", f"INSERT INTO parcels {codes}"
    )
    holder.execute("BEGIN")
    query = "SELECT code FROM parcels WHERE code = lpad('7', 100, '0') FOR KEY SHARE NOWAIT"
    assert len(holder.execute(query).fetchall()) == 1

    deleter = cluster.open_connection()
    deleter.execute("SET lock_timeout = '3s'")
    deletion = try_execute(deleter, "DELETE FROM parcels")
    holder_commit = try_execute(holder, "COMMIT")
    sqlstates = (deletion.sqlstate, holder_commit.sqlstate)
    assert sqlstates == ("55P03", SUCCESS), f"{sqlstates=}"


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param("TRUNCATE rates; LOCK TABLE rates", id="lock_after_truncate"),
        pytest.param("LOCK TABLE rates; TRUNCATE rates", id="control"),
    ],
)
def test_table_lock_excludes_writers_after_truncate(start_cluster, statements):
    cluster = start_cluster(node_count=1)
    holder = cluster.execute_setup("CREATE TABLE rates (id int PRIMARY KEY)")
    holder.execute(f"BEGIN; {statements}")
    insert = cluster.try_execute(0, "SET lock_timeout = '300ms'; INSERT INTO rates VALUES (1)")
    holder.execute("COMMIT")
    assert insert.sqlstate == "55P03"


@pytest.mark.parametrize(
    "level", ["READ COMMITTED", "SERIALIZABLE"], ids=["read_committed", "control"]
)
def test_for_update_on_parent_excludes_new_child(start_cluster, level):
    """PostgreSQL's foreign key check takes FOR KEY SHARE on the parent, so the INSERT waits."""
    cluster = start_cluster(node_count=1)
    lock_holder = cluster.execute_setup(
        "CREATE TABLE trailers (id int PRIMARY KEY, final_load_count int)",
        "CREATE TABLE loads (id int PRIMARY KEY, trailer_id int REFERENCES trailers)",
        "INSERT INTO trailers VALUES (1)",
    )
    lock_holder.execute(f"BEGIN ISOLATION LEVEL {level}; SELECT FROM trailers FOR UPDATE NOWAIT")
    load_count = fetch_value(lock_holder, "SELECT count(*) FROM loads WHERE trailer_id = 1")
    insert = cluster.try_execute(0, "SET lock_timeout = '1s'; INSERT INTO loads VALUES (1, 1)")
    update = f"UPDATE trailers SET final_load_count = {load_count}"
    commit = try_execute(lock_holder, f"{update}; COMMIT")
    assert [insert.sqlstate, commit.sqlstate].count(SUCCESS) == 1, f"{insert=}, {commit=}"


@pytest.mark.known_bug("merged references are not held against locks")
@pytest.mark.parametrize("row_count", [200_000, pytest.param(2000, id="control")])
@pytest.mark.parametrize("key", ["PRIMARY KEY", "UNIQUE"], ids=["primary_key", "unique"])
def test_for_update_on_parent_excludes_bulk_insert_of_children(start_cluster, row_count, key):
    cluster = start_cluster(node_count=1)
    holder = cluster.execute_setup(
        f"CREATE TABLE trailers (id bigint {key})",
        "CREATE TABLE loads (trailer_id bigint REFERENCES trailers (id))",
        f"INSERT INTO trailers SELECT generate_series(1, {row_count})",
        "BEGIN; SELECT FROM trailers WHERE id = 1000 FOR UPDATE",
    )
    insert = f"SET lock_timeout = '1s'; INSERT INTO loads SELECT generate_series(1, {row_count})"
    assert try_execute(cluster.open_connection(), insert).sqlstate == "55P03"
    holder.execute(f"ROLLBACK; BEGIN; SELECT FROM trailers WHERE id = {row_count} FOR UPDATE")
    assert try_execute(cluster.open_connection(), insert).sqlstate == "55P03"

    holder.execute("ROLLBACK; BEGIN; SELECT FROM trailers WHERE id = 1000 FOR NO KEY UPDATE")
    assert try_execute(cluster.open_connection(), insert).sqlstate == SUCCESS
    assert fetch_value(holder, "SELECT count(*) FROM pg_locks") == 1
