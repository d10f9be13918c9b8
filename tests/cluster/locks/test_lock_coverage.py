"""A lock covers its rows whatever the size or storage of the other write."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from outcomes import SUCCESS, fetch_value, poll_until, try_execute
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


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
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


def create_sparse_load(cluster, key="PRIMARY KEY"):
    """Returns an insert whose 40,000 parents have even keys. Its commit is not staged."""
    cluster.execute_setup(
        f"CREATE TABLE trailers (id text {key})",
        "CREATE TABLE loads (trailer_id text REFERENCES trailers (id))",
        "INSERT INTO trailers SELECT lpad(generate_series(1, 80000)::text, 24, '0')",
    )
    return "INSERT INTO loads SELECT lpad(generate_series(2, 80000, 2)::text, 24, '0')"


def lock_trailer(number, strength="UPDATE"):
    return f"SELECT FROM trailers WHERE id = '{number:024}' FOR {strength}"


@pytest.mark.parametrize("key", ["PRIMARY KEY", "UNIQUE"], ids=["primary_key", "unique"])
def test_bulk_insert_of_children_waits_only_for_its_parents(start_cluster, key):
    cluster = start_cluster()
    insert = create_sparse_load(cluster, key)
    cluster.execute_setup(f"BEGIN; {lock_trailer(66_001)}; {lock_trailer(66_002, 'SHARE')}")
    holder = cluster.execute_setup(f"BEGIN; {lock_trailer(66_004)}")
    observer = cluster.open_connection()
    waiter_query = "SELECT count(*) FROM pg_locks WHERE NOT granted AND cause = 'commit'"

    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(
            try_execute, cluster.open_connection(1), f"SET lock_timeout = '30s'; {insert}"
        )
        assert poll_until(lambda: fetch_value(observer, waiter_query) == 1, 30)
        holder.execute("COMMIT")
        assert load.result().sqlstate == SUCCESS, load.result()


def test_no_bulk_insert_of_children_commits_under_a_short_lock(start_cluster):
    """Locks that are granted while the commit is in flight delay it too, but do not starve it."""
    cluster = start_cluster()
    insert = create_sparse_load(cluster)
    cluster.execute_setup("CREATE TABLE load_counts (id serial PRIMARY KEY)")
    is_finished = threading.Event()

    def count_loads_under_lock(node):
        holder, observer = cluster.open_connection(node), cluster.open_connection(node)
        observer.execute("SET quorate.read_consistency = 'linearizable'")
        query = "SELECT count(*) FROM load_counts"
        count_pairs = []
        while not is_finished.is_set():
            holder.execute(f"BEGIN; {lock_trailer(40_000 + 2 * node)}")
            count_pairs.append((fetch_value(observer, query), fetch_value(observer, query)))
            holder.execute("COMMIT")
        return count_pairs

    with ThreadPoolExecutor(3) as executor:
        results = executor.map(count_loads_under_lock, range(3))
        try:
            loader = cluster.execute_setup("SET statement_timeout = '60s'")
            for _ in range(5):
                loader.execute(f"{insert}; INSERT INTO load_counts DEFAULT VALUES")
        finally:
            is_finished.set()
        count_pairs = [pair for result in results for pair in result]
    assert count_pairs
    assert [(first, second) for first, second in count_pairs if first != second] == []


@pytest.mark.parametrize(
    ("token_length", "row_count", "id_key", "token_key"),
    [
        pytest.param(200, 6000, "PRIMARY KEY", "UNIQUE", id="long_keys"),
        pytest.param(36, 40_000, "PRIMARY KEY", "UNIQUE", id="keys_of_36_bytes"),
        pytest.param(200, 1000, "PRIMARY KEY", "UNIQUE", id="control_small_load"),
        pytest.param(200, 6000, "UNIQUE", "PRIMARY KEY", id="control_primary_key"),
    ],
)
@pytest.mark.parametrize("customer_id", ["NULL", "i % 6000 + 1"], ids=["one_key", "both_keys"])
def test_for_update_excludes_children_that_also_reference_long_unique_keys(
    start_cluster, token_length, row_count, id_key, token_key, customer_id
):
    cluster = start_cluster()
    # The ids of 12,000 customers take less than 256 KiB, and their tokens take more.
    token = f"rpad(md5((i % 12000)::text), {token_length}, 'x')"
    cluster.execute_setup(
        "CREATE TABLE trailers (id text PRIMARY KEY)",
        f"CREATE TABLE customers (id int {id_key}, token text {token_key})",
        "CREATE TABLE loads (trailer_id text REFERENCES trailers,"
        " customer_id int REFERENCES customers (id), token text REFERENCES customers (token))",
        "INSERT INTO trailers SELECT 'TRAILER-' || generate_series(0, 1000)",
        f"INSERT INTO customers SELECT i, {token} FROM generate_series(1, 12000) i",
        "BEGIN; SELECT FROM trailers WHERE id = 'TRAILER-5' FOR UPDATE",
    )

    outcome = try_execute(
        cluster.open_connection(1),
        f"SET lock_timeout = '500ms'; INSERT INTO loads SELECT 'TRAILER-' || i / 100,"
        f" {customer_id}, {token} FROM generate_series(1, {row_count}) i",
    )

    assert outcome.sqlstate == "55P03", outcome
