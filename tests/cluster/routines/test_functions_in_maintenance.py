"""A function gives maintenance the result that it gives a writer, or an error."""

import pytest
from maintenance_tables import (
    ROW_COUNTS,
    WORKER_ROW_COUNT,
    create_items,
    create_owner,
    run_single_node,
)
from outcomes import fetch_value, try_execute

# Each assigns `result`.
FUNCTION_BODIES = {
    "unqualified_callee": "result := util.call_format(number)",
    "set_clause": "result := format_with_clause(number)",
    "session_functions": "result := number || current_setting('server_encoding') || version()",
    "window_function": "SELECT number + row_number() OVER () INTO result",
    "cursor_loop": "FOR item IN numbers LOOP result := item.value + number; END LOOP",
    "scrolling_cursor": """OPEN scrolling SCROLL FOR SELECT generate_series(1, 5) + number;
                           FETCH LAST FROM scrolling INTO result;
                           MOVE BACKWARD 2 FROM scrolling;
                           FETCH RELATIVE -1 FROM scrolling INTO result;
                           CLOSE scrolling""",
}


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    for single_node in run_single_node(tmp_path_factory):
        single_node.execute_sql(
            """CREATE SCHEMA util; GRANT USAGE ON SCHEMA util TO PUBLIC;
               CREATE FUNCTION util.format_number(int) RETURNS text IMMUTABLE RETURN 'util ' || $1;
               CREATE FUNCTION format_number(int) RETURNS text IMMUTABLE RETURN 'public ' || $1;
               CREATE FUNCTION util.call_format(int) RETURNS text IMMUTABLE LANGUAGE plpgsql
                 AS 'BEGIN RETURN format_number($1); END';
               CREATE FUNCTION format_with_clause(int) RETURNS text IMMUTABLE LANGUAGE sql
                 SET DateStyle = 'ISO, MDY' SET app.prefix = 'key'
                 AS $$ SELECT current_setting('app.prefix') || $1 $$"""
        )
        yield single_node


@pytest.fixture
def connection(node):
    owner, owner_connection = create_owner(node)
    with owner_connection:
        yield owner_connection
    node.execute_sql(f"DROP SCHEMA {owner} CASCADE")


def create_key_function(connection, body):
    connection.execute(
        f"""CREATE FUNCTION get_key(number int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
            DECLARE
              result text;
              numbers CURSOR FOR SELECT generate_series(1, 2) AS value;
              scrolling refcursor;
            BEGIN
              {body};
              RETURN result;
            EXCEPTION WHEN OTHERS THEN
              RETURN NULL;
            END $$"""
    )


@pytest.mark.parametrize("row_count", ROW_COUNTS)
@pytest.mark.parametrize("name", FUNCTION_BODIES)
def test_index_build_and_verify_agree_with_writers(node, connection, name, row_count):
    create_items(connection, row_count)
    create_key_function(connection, FUNCTION_BODIES[name])
    connection.execute("CREATE UNIQUE INDEX ON item (get_key(size))")

    assert try_execute(connection, "INSERT INTO item VALUES (0, 2)").sqlstate == "23505"
    connection.execute("INSERT INTO item VALUES (0, 0)")
    node.cluster.verify_data()


@pytest.mark.sanitizer
@pytest.mark.parametrize("name", ["cursor_loop", "scrolling_cursor"])
def test_validation_reads_cursors(connection, name):
    create_items(connection, 3)
    create_key_function(connection, FUNCTION_BODIES[name])
    connection.execute("ALTER TABLE item ADD CHECK (coalesce(get_key(size)::int, 0) = size + 2)")


def test_workers_have_settings_of_their_session(node, connection):
    create_items(connection, WORKER_ROW_COUNT)
    create_key_function(connection, "result := current_setting('app.prefix') || number")
    connection.execute("SET app.prefix = 'key'")
    connection.execute("CREATE UNIQUE INDEX item_key ON item (get_key(size))")

    assert try_execute(connection, "INSERT INTO item VALUES (0, 2)").sqlstate == "23505"
    output = node.cluster.run_command("verify", check=False).stdout
    assert 'index "item_key" of table "item" was not checked' in output


def test_handler_of_indexed_function_catches_no_lack_of_stack(connection):
    create_items(connection, 0)
    create_key_function(connection, "result := get_key(number)")
    connection.execute("CREATE INDEX ON item (get_key(size))")
    assert try_execute(connection, "INSERT INTO item VALUES (1, 1)").sqlstate == "54001"


def test_handler_of_default_catches_no_refused_write(connection):
    create_items(connection, 3)
    connection.execute(
        """CREATE TABLE event (id int);
           CREATE FUNCTION add_event() RETURNS int LANGUAGE plpgsql AS $$
           BEGIN INSERT INTO event VALUES (1); RETURN 1;
           EXCEPTION WHEN OTHERS THEN RETURN 0; END $$"""
    )
    outcome = try_execute(connection, "ALTER TABLE item ADD event_id int DEFAULT add_event()")
    assert outcome.sqlstate == "0A000"


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ("ALTER size TYPE text USING get_name(size)", ["tools", "tools", None, "tools"]),
        (
            "ADD result text GENERATED ALWAYS AS (get_name(size)) STORED",
            ["tools"] * 2 + [None, "tools"],
        ),
        ("ADD result text DEFAULT count_items()", ["4"] * 4),
    ],
    ids=["conversion", "generated_column", "default"],
)
def test_function_in_rewrite_reads_all_rows(connection, change, expected):
    connection.execute(
        """CREATE TABLE item (id int PRIMARY KEY, name text, size int);
           INSERT INTO item VALUES (1, 'a', 3), (2, 'b', 3), (3, 'tools', NULL), (4, 'c', 3);
           CREATE FUNCTION get_name(int) RETURNS text IMMUTABLE LANGUAGE sql
             AS 'SELECT name FROM item WHERE id = $1';
           CREATE FUNCTION count_items() RETURNS text LANGUAGE sql AS 'SELECT count(*) FROM item'"""
    )
    connection.execute(f"ALTER TABLE item {change}")
    assert [row[-1] for row in connection.execute("TABLE item ORDER BY id")] == expected


@pytest.mark.parametrize(("offset", "expected"), [(10, "00000"), (0, "23514")])
def test_check_in_rewrite_reads_all_new_rows(connection, offset, expected):
    connection.execute(
        """CREATE TABLE item (id int PRIMARY KEY, parent int);
           INSERT INTO item VALUES (1, 2), (2, 2);
           CREATE FUNCTION has_item(bigint) RETURNS boolean STABLE LANGUAGE sql
             AS 'SELECT EXISTS (SELECT FROM item WHERE id = $1)';
           ALTER TABLE item ADD CHECK (has_item(parent))"""
    )
    change = f"""ALTER TABLE item ALTER id TYPE bigint USING id + 10,
                   ALTER parent TYPE bigint USING parent + {offset}"""
    assert try_execute(connection, change).sqlstate == expected


def test_conversion_has_search_path_and_interval_style_of_its_statement(connection):
    create_items(connection, WORKER_ROW_COUNT)
    connection.execute(
        """CREATE TYPE delay AS (duration interval);
           ALTER TABLE item ADD source text DEFAULT 'item', ADD delay delay;
           UPDATE item SET delay = ROW('1 day') WHERE id = 1;
           SET IntervalStyle = iso_8601"""
    )
    for change in ["source TYPE regclass", "source TYPE text", "delay TYPE text"]:
        connection.execute(f"ALTER TABLE item ALTER {change}")
    rows = connection.execute("SELECT DISTINCT source, delay FROM item ORDER BY 2").fetchall()
    assert rows == [("item", "(P1D)"), ("item", None)]


@pytest.mark.parametrize(
    "condition", ["id > current_setting('app.floor')::int", "id > get_floor()"]
)
def test_vacuum_full_evaluates_no_check(connection, condition):
    create_items(connection, WORKER_ROW_COUNT)
    connection.execute(
        f"""SET app.floor = 0;
            CREATE TABLE floors AS SELECT 0 AS id;
            CREATE FUNCTION get_floor() RETURNS int STABLE LANGUAGE sql AS 'TABLE floors';
            ALTER TABLE item ADD CHECK ({condition}), DROP unused;
            UPDATE floors SET id = 5;
            SET app.floor = 5"""
    )
    connection.execute("VACUUM FULL item")
    assert fetch_value(connection, "SELECT count(*) FROM item") == WORKER_ROW_COUNT


@pytest.mark.parametrize(
    "index", ["((padding::code))", "(fold_code(padding))", "(id) WHERE padding::code <> ''"]
)
def test_rows_stay_usable_after_new_domain_constraint(node, connection, index):
    connection.execute(
        f"""CREATE DOMAIN code AS text;
            CREATE FUNCTION fold_code(code) RETURNS text IMMUTABLE RETURN lower($1);
            CREATE TABLE item (id int PRIMARY KEY, padding text);
            CREATE UNIQUE INDEX ON item {index};
            INSERT INTO item VALUES (1, 'x'), (2, 'xx'), (3, 'valid');
            ALTER DOMAIN code ADD CHECK (length(VALUE) > 2) NOT VALID"""
    )
    assert fetch_value(connection, "SELECT count(*) FROM item WHERE padding <> ''") == 3
    assert fetch_value(connection, "SELECT count(*) FROM item") == 3
    node.cluster.verify_data()
    connection.execute(
        "DELETE FROM item WHERE id = 1; UPDATE item SET padding = 'new' WHERE id = 2"
    )
    assert try_execute(connection, "INSERT INTO item VALUES (4, 'y')").sqlstate == "23514"
    node.cluster.verify_data()


def test_key_of_old_row_stores_no_unchecked_value(connection):
    connection.execute(
        """CREATE DOMAIN code AS text;
           CREATE TABLE history (name code);
           CREATE FUNCTION add_history(text) RETURNS code LANGUAGE sql
             AS 'INSERT INTO history VALUES ($1) RETURNING name';
           CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN add_history($1); END';
           CREATE TABLE item (name text);
           CREATE INDEX ON item (get_key(name));
           INSERT INTO item VALUES ('x');
           DELETE FROM history;
           ALTER DOMAIN code ADD CHECK (length(VALUE) > 2)"""
    )
    assert connection.execute("DELETE FROM item").rowcount == 1
    assert fetch_value(connection, "SELECT count(*) FROM history") == 0


def test_workers_of_query_and_copy_find_function_by_name(connection):
    connection.execute("CREATE TABLE job (id int PRIMARY KEY, handler text)")
    statement = "COPY job FROM STDIN WHERE to_regproc(handler) IS NOT NULL"
    with connection.cursor().copy(statement) as copy:
        copy.write("".join(f"{number}\tformat_number\n" for number in range(100_000)))
    assert fetch_value(connection, "SELECT count(*) FROM job") == 100_000
    assert (
        fetch_value(connection, "SELECT count(*) FROM job WHERE to_regproc(handler) IS NULL") == 0
    )
