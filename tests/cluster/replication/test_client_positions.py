"""quorate.last_sequence_number and quorate.min_sequence_number, as docs/porting.md has them."""

import itertools
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from postgres_server import run_pgbouncer
from psycopg import errors

SHOW_POSITION = "SHOW quorate.last_sequence_number"
SET_POSITION = "SET quorate.min_sequence_number = {}"
SET_LOCAL_POSITION = "SET LOCAL quorate.min_sequence_number = {}"
SET_CONFIG = "SELECT set_config('quorate.min_sequence_number', '{}', true)"
COUNT = "SELECT count(*) FROM numbers"
INSERT = "INSERT INTO numbers VALUES (DEFAULT)"
UNREACHABLE_POSITION = 2**63 - 1


def fetch_last_value(connection, sql):
    """Returns the first column of the last statement that has rows."""
    cursor = connection.execute(sql, prepare=False)
    value = None
    while True:
        value = cursor.fetchone()[0] if cursor.description else value
        if not cursor.nextset():
            return value


def get_position(connection):
    return int(fetch_last_value(connection, SHOW_POSITION))


@pytest.fixture
def writer(shared_cluster):
    with shared_cluster.nodes[0].open_connection() as connection:
        connection.execute("DROP TABLE IF EXISTS numbers; CREATE TABLE numbers (id serial)")
        yield connection


@pytest.fixture
def reader(shared_cluster, writer):
    with shared_cluster.nodes[1].open_connection() as connection:
        yield connection


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    "statements",
    [
        [SET_POSITION, COUNT],
        [f"{SET_POSITION}; {COUNT}"],
        ["BEGIN", SET_LOCAL_POSITION, COUNT],
        ["BEGIN", SET_CONFIG, COUNT],
        [f"{SET_CONFIG}; {COUNT}"],
        ["BEGIN", "SELECT 1", "SAVEPOINT s", SET_POSITION, COUNT],
        ["BEGIN ISOLATION LEVEL READ COMMITTED", COUNT, SET_POSITION, COUNT],
        ["SET quorate.force_retry = 'transaction'", SET_POSITION, COUNT],
        ["BEGIN", SET_POSITION, f"DECLARE c CURSOR FOR {COUNT}; FETCH c"],
    ],
)
def test_read_waits_for_a_position_that_its_node_lacks(writer, reader, statements):
    """The position does not exist yet, so that the node lags for certain."""
    position = get_position(writer) + 20
    *preparation, query = (statement.format(position) for statement in statements)
    for statement in preparation:
        reader.execute(statement)
    with ThreadPoolExecutor() as pool:
        result = pool.submit(fetch_last_value, reader, query)
        positions = [0]
        while positions[-1] < position:
            writer.execute(INSERT)
            positions.append(get_position(writer))
        assert result.result() >= sum(value <= position for value in positions[1:])
    assert get_position(reader) >= position


def test_clients_of_poolers_read_their_writes_on_the_next_node(shared_cluster, writer):
    with (
        run_pgbouncer(shared_cluster.nodes[1]) as first_address,
        run_pgbouncer(shared_cluster.nodes[2]) as second_address,
        psycopg.connect(first_address, autocommit=True) as first,
        psycopg.connect(second_address, autocommit=True) as second,
    ):
        connections = itertools.pairwise(itertools.cycle([writer, first, second]))
        for count, (source, target) in zip(range(1, 100), connections, strict=False):
            position = fetch_last_value(source, f"BEGIN; {INSERT}; COMMIT; {SHOW_POSITION}")
            query = f"BEGIN; {SET_LOCAL_POSITION.format(position)}; {COUNT}; COMMIT"
            assert fetch_last_value(target, query) == count
            assert fetch_last_value(target, "SHOW quorate.min_sequence_number") == "0"


def test_last_position_follows_only_the_sessions_own_work(shared_cluster, writer):
    query = "SELECT max(sequence_number) FROM quorate.audit_events"
    assert get_position(writer) >= shared_cluster.nodes[1].execute_sql(query)[0][0]
    writer.execute(INSERT)
    position = get_position(writer)
    shared_cluster.nodes[0].execute_sql(INSERT)
    assert get_position(writer) == position
    writer.execute("BEGIN; SELECT 1; ROLLBACK")
    assert get_position(writer) > position
    for query in (
        "SELECT current_setting('Quorate.Last_Sequence_Number')",
        "SELECT setting FROM pg_settings WHERE name = 'quorate.last_sequence_number'",
    ):
        assert int(fetch_last_value(writer, query)) == get_position(writer)


@pytest.mark.parametrize(
    "statement",
    ["CREATE INDEX ON numbers (id)", "SELECT setval('numbers_id_seq', 9000)"],
    ids=["online_change", "setval"],
)
def test_last_position_includes_separate_commits(writer, statement):
    writer.execute("INSERT INTO numbers SELECT generate_series(1, 5000)")
    position = int(fetch_last_value(writer, f"SELECT 1; {SHOW_POSITION}"))
    writer.execute(statement)
    assert get_position(writer) > position + ("INDEX" in statement)


@pytest.mark.parametrize(
    ("sql", "sqlstate"),
    [
        (SET_POSITION.format(-1), "22023"),
        (SET_POSITION.format(2**63), "22023"),
        (SET_POSITION.format("1.5"), "22023"),
        (SET_POSITION.format("''"), "22023"),
        ("SET quorate.last_sequence_number = 1", "55P02"),
        (f"{INSERT}; {SHOW_POSITION}", "25001"),
        (f"{INSERT} RETURNING current_setting('quorate.last_sequence_number')", "25001"),
        (f"ALTER ROLE admin {SET_POSITION.format(1)}", "0A000"),
        (f"ALTER DATABASE quorate {SET_POSITION.format(1)}", "0A000"),
        (f"CREATE FUNCTION f() RETURNS int {SET_POSITION.format(1)} RETURN 1", "0A000"),
        (f"DO 'BEGIN {SET_POSITION.format(1)}; END'", "0A000"),
        (f"{SET_POSITION.format(UNREACHABLE_POSITION)}; {INSERT}", "57P03"),
    ],
)
def test_refusal(writer, sql, sqlstate):
    with pytest.raises(psycopg.Error) as error:
        writer.execute(sql)
    assert error.value.sqlstate == sqlstate
    assert fetch_last_value(writer, COUNT) == 0


def test_wait_is_canceled_and_the_setting_can_be_reset(reader):
    reader.execute(SET_POSITION.format(UNREACHABLE_POSITION))
    reader.execute("SET statement_timeout = 100")
    with pytest.raises(errors.QueryCanceled):
        reader.execute(COUNT)
    reader.execute("DISCARD ALL")
    assert fetch_last_value(reader, COUNT) == 0


@pytest.mark.parametrize(
    ("first_statement", "error_class"),
    [
        (COUNT, errors.SerializationFailure),
        (f"DECLARE c CURSOR FOR {COUNT}", errors.ActiveSqlTransaction),
        ("SELECT pg_export_snapshot()", errors.ActiveSqlTransaction),
    ],
)
def test_snapshot_that_cannot_advance_gives_an_error(writer, reader, first_statement, error_class):
    reader.execute(f"BEGIN; {first_statement}")
    writer.execute(INSERT)
    reader.execute(SET_POSITION.format(get_position(writer)))
    with pytest.raises(error_class):
        reader.execute(COUNT)


def test_snapshot_that_precedes_the_position_is_not_imported(shared_cluster, writer, reader):
    snapshot_id = fetch_last_value(reader, "BEGIN; SELECT pg_export_snapshot()")
    writer.execute(INSERT)
    with shared_cluster.nodes[1].open_connection() as importer:
        importer.execute(SET_POSITION.format(get_position(writer)))
        with pytest.raises(errors.ActiveSqlTransaction, match="snapshot precedes"):
            importer.execute(f"BEGIN; SET TRANSACTION SNAPSHOT '{snapshot_id}'")


def test_node_without_a_quorum_serves_only_positions_that_it_has(cluster):
    node = cluster.nodes[0]
    with node.open_connection(options="-c quorate.allow_stale_reads=on") as connection:
        connection.execute(f"CREATE TABLE numbers (id serial); {INSERT}")
        connection.execute(SET_POSITION.format(get_position(connection)))
        for other in cluster.nodes[1:]:
            other.kill_process()
        node.wait_for_state("non_primary")
        assert fetch_last_value(connection, COUNT) == 1
        connection.execute(SET_POSITION.format(UNREACHABLE_POSITION))
        with pytest.raises(errors.CannotConnectNow):
            connection.execute(COUNT)
        with pytest.raises(errors.ReadOnlySqlTransaction):
            connection.execute(INSERT)


@pytest.mark.parametrize("method", ["restore", "recover", "copies"])
def test_abandoned_positions_stay_refused(create_cluster, tmp_path, method):
    cluster = create_cluster(node_count=1).initialize_cluster()
    node = cluster.nodes[0]
    node.execute_sql("CREATE TABLE numbers (id serial)")

    def insert_rows(row_count):
        with node.open_connection() as connection:
            for _ in range(row_count):
                connection.execute(INSERT)
            return get_position(connection)

    def count_rows(position):
        with node.open_connection(options=f"-c quorate.min_sequence_number={position}") as reader:
            return fetch_last_value(reader, COUNT)

    def save_data(directory):
        if method == "restore":
            cluster.run_command("backup", "--directory", directory)
        else:
            node.stop_process()
            shutil.copytree(node.data_directory, directory)
            cluster.start_nodes()

    def return_to_data(directory):
        node.kill_process()
        shutil.rmtree(node.data_directory)
        if method == "restore":
            cluster.run_command("restore", "--node", node.name, "--directory", directory)
        else:
            shutil.copytree(directory, node.data_directory)
        if method == "recover":
            cluster.run_command("recover", "--node", node.name, "--confirm", "test")
        cluster.start_nodes()

    kept_positions = [insert_rows(1)]
    save_data(tmp_path / "first")
    abandoned_positions = [insert_rows(1)]
    # The second round repeats the first, and the third continues the history of the second.
    for index, name in enumerate(["first", "first", "second"]):
        return_to_data(tmp_path / name)
        if index == 1:
            kept_positions.append(insert_rows(1))
            save_data(tmp_path / "second")
        # This passes the sequence numbers of the abandoned commits.
        position = insert_rows(20)
        assert position > max(abandoned_positions)
        row_count = len(kept_positions) + 20
        assert {count_rows(kept) for kept in [*kept_positions, position]} == {row_count}
        for abandoned in abandoned_positions:
            with pytest.raises(errors.ObjectNotInPrerequisiteState, match="abandoned"):
                count_rows(abandoned)
        abandoned_positions.append(position)


@pytest.mark.parametrize("is_salvaged", [False, True])
def test_repeated_recovery_keeps_exactly_the_recovered_positions(create_cluster, is_salvaged):
    cluster = create_cluster(node_count=1).initialize_cluster()
    node = cluster.nodes[0]
    node.stop_process()
    command = ["recover", "--node", node.name, "--confirm", "test"]
    options = ["--salvage", cluster.directory / "report"] if is_salvaged else []
    output = cluster.run_command(*command, *options).stdout
    position = int(re.search(r"through sequence number (\d+)", output)[1])
    cluster.run_command(*command)
    cluster.start_nodes()

    def is_accepted(candidate):
        try:
            node.execute_sql(f"{SET_POSITION.format(candidate)}; SELECT 1")
        except errors.ObjectNotInPrerequisiteState:
            return False
        return True

    # A salvage can lose rows of any commit.
    assert [is_accepted(position + offset) for offset in range(3)] == [
        not is_salvaged,
        False,
        False,
    ]
