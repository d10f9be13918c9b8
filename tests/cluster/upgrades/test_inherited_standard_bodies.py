"""A RETURN or BEGIN ATOMIC body that release 0.4.0 stored names what it named at its creation."""

import pytest
from outcomes import fetch_value, try_execute
from release_upgrades import (
    start_release,
    upgrade_with_full_stop,
    wait_for_version_5_rules,
)
from sql_workloads import execute_all, run_client

QUERY = "SELECT concat_ws(' ', count_orders(7), get_rates(), get_label(1), sum_aliased())"
EXPECTED_TEXT = "1 12 generic 5"


def test_inherited_body_keeps_its_objects(start_cluster):
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE orders AS SELECT n AS id, n AS customer FROM generate_series(1, 10) n",
        "CREATE SCHEMA archive",
        "CREATE TABLE rates AS SELECT 1 AS unused, 1 AS rate",
        "CREATE TABLE archive.rates AS SELECT 2 AS rate",
        "CREATE FUNCTION describe(anyelement) RETURNS text LANGUAGE sql AS $$ SELECT 'generic' $$",
        """CREATE FUNCTION count_orders(customer_id int) RETURNS bigint
           RETURN (SELECT count(*) FROM orders WHERE customer = customer_id)""",
        """CREATE FUNCTION get_rates() RETURNS text
           RETURN concat((SELECT rate FROM rates), (TABLE archive.rates))""",
        "CREATE FUNCTION get_label(n int) RETURNS text RETURN describe(n)",
        """CREATE FUNCTION sum_aliased() RETURNS int RETURN (SELECT d
           FROM ((SELECT 5, 5) pair CROSS JOIN rates CROSS JOIN (SELECT 5) last)
           j (a, b, c, e, d))""",
        "SELECT set_config('search_path', '', false)",
        "CREATE FUNCTION public.get_one() RETURNS int RETURN 1",
        "RESET search_path",
        "ALTER TABLE orders ADD customer_id int",
        "UPDATE orders SET customer_id = customer",
        "CREATE FUNCTION describe(int) RETURNS text RETURN 'specific'",
        "CREATE SCHEMA admin",
        "CREATE TABLE admin.rates AS SELECT 3 AS rate",
    )
    upgrade_with_full_stop(cluster)
    wait_for_version_5_rules(cluster)

    connection = cluster.open_connection()
    connection.execute("CREATE TEMPORARY TABLE rates AS SELECT 4 AS rate")
    assert fetch_value(connection, QUERY) == EXPECTED_TEXT
    dump = run_client(cluster, "pg_dump")
    connection.execute("ALTER FUNCTION get_rates RESET ALL")
    assert fetch_value(connection, QUERY) == EXPECTED_TEXT

    execute_all(connection, "DROP SCHEMA public, archive, admin CASCADE", "CREATE SCHEMA public")
    run_client(cluster, "psql", "-X", "-vON_ERROR_STOP=1", input_text=dump)
    assert fetch_value(connection, QUERY.replace(", get_label(1)", "")) == "1 12 5"
    # The text of that release's dumps relies on their SET clause.
    execute_all(
        connection,
        "SET search_path = ''",
        """CREATE FUNCTION public.get_old() RETURNS int SET search_path TO '$user', 'public'
           RETURN (SELECT max(customer) FROM orders)""",
    )
    assert fetch_value(connection, "SELECT public.get_old()") == 10


def test_inherited_body_keeps_copying_later_column(start_cluster):
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels AS SELECT n AS id, 5 AS weight FROM generate_series(1, 2) n",
        "CREATE TABLE archive (LIKE parcels)",
        """CREATE PROCEDURE archive_parcel(fee int) BEGIN ATOMIC
             INSERT INTO archive SELECT * FROM parcels WHERE id = fee;
             WITH moved AS (DELETE FROM parcels RETURNING *)
             INSERT INTO archive SELECT * FROM moved WHERE id <> fee;
           END""",
        """CREATE FUNCTION get_weight() RETURNS int
           RETURN (SELECT min((ROW(weight, id)).f1) FROM parcels)""",
        "ALTER TABLE parcels ADD fee int DEFAULT 100",
        "ALTER TABLE archive ADD fee int",
    )
    upgrade_with_full_stop(cluster)
    connection = cluster.open_connection()
    assert fetch_value(connection, "SELECT get_weight()") == 5
    connection.execute("CALL archive_parcel(1)")
    assert connection.execute("TABLE archive ORDER BY id").fetchall() == [(1, 5, 100), (2, 5, 100)]


def test_inherited_body_copies_no_later_column_into_another(start_cluster):
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels AS SELECT 1 AS id",
        "CREATE TABLE archive (id int)",
        "CREATE PROCEDURE copy_all() BEGIN ATOMIC INSERT INTO archive SELECT * FROM parcels; END",
        "ALTER TABLE parcels ADD size int DEFAULT 3, ADD tax int DEFAULT 7, ADD fee int DEFAULT 9",
        "ALTER TABLE archive ADD size int, ADD parcel_tax int, ADD fee int",
    )
    upgrade_with_full_stop(cluster)
    connection = cluster.open_connection()
    connection.execute("CALL copy_all()")
    assert connection.execute("TABLE archive").fetchall() == [(1, 3, None, None)]


@pytest.mark.parametrize(
    ("tax_name", "expected_row"), [("tax", (1, 7, 9)), ("parcel_tax", (1, None, None))]
)
def test_inherited_body_copies_later_columns_to_each_target(start_cluster, tax_name, expected_row):
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE letters AS SELECT 2 AS id; CREATE TABLE old_letters (id int)",
        "CREATE TABLE parcels AS SELECT 1 AS id; CREATE TABLE old_parcels (id int)",
        """CREATE PROCEDURE copy_all() BEGIN ATOMIC
             INSERT INTO old_letters SELECT * FROM letters;
             INSERT INTO old_parcels SELECT * FROM parcels;
           END""",
        "ALTER TABLE letters ADD fee int DEFAULT 5; ALTER TABLE old_letters ADD fee int",
        "ALTER TABLE parcels ADD tax int DEFAULT 7, ADD fee int DEFAULT 9",
        f"ALTER TABLE old_parcels ADD {tax_name} int, ADD fee int",
    )
    upgrade_with_full_stop(cluster)
    connection = cluster.open_connection()
    connection.execute("CALL copy_all()")
    assert connection.execute("TABLE old_letters").fetchall() == [(2, 5)]
    assert connection.execute("TABLE old_parcels").fetchall() == [expected_row]


def test_inherited_body_resolves_discarded_field(start_cluster):
    fields = ["p.id, p.weight", "id, get_size(id)", "id, p.get_size", "get_size(id), get_size(p)"]
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels AS SELECT 1 AS id, 5 AS weight",
        "CREATE FUNCTION get_size(numeric) RETURNS int RETURN abs($1)",
        "CREATE FUNCTION get_size(parcels) RETURNS int RETURN 7",
        *(
            f"CREATE FUNCTION get_{index}() RETURNS int"
            f" RETURN (SELECT (ROW({row})).f1 FROM parcels p)"
            for index, row in enumerate(fields)
        ),
    )
    upgrade_with_full_stop(cluster)
    connection = cluster.execute_setup("CREATE FUNCTION get_size(int) RETURNS int RETURN 9")
    assert [fetch_value(connection, f"SELECT get_{index}()") for index in range(4)] == [1] * 4


def test_later_column_shifts_no_value_of_inherited_body(start_cluster):
    rows = {
        "SELECT *, 5 FROM parcels": (1, 5, None),
        "SELECT *, fee FROM parcels": (1, 6, None),
        "SELECT *, 5 FROM parcels UNION SELECT *, 5 FROM parcels": (1, 5, None),
        "SELECT * FROM (SELECT *, 5 FROM parcels) p": (1, 5, None),
        "SELECT * FROM parcels": (1, None, None),
        "SELECT 5, * FROM parcels": (5, 1, 9),
    }
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels AS SELECT 1 AS id; CREATE TABLE archive (id int, size int)",
        *(
            f"CREATE PROCEDURE copy_{index}(fee int) BEGIN ATOMIC INSERT INTO archive {query}; END"
            for index, query in enumerate(rows)
        ),
        "ALTER TABLE parcels ADD fee int DEFAULT 9; ALTER TABLE archive ADD fee int",
    )
    upgrade_with_full_stop(cluster)
    connection = cluster.open_connection()
    for index, (query, expected_row) in enumerate(rows.items()):
        connection.execute(f"CALL copy_{index}(6)")
        stored_rows = connection.execute("DELETE FROM archive RETURNING *").fetchall()
        assert stored_rows == [expected_row], query


def test_inherited_body_keeps_returning_whole_rows(start_cluster):
    queries = [
        "WITH changed AS (UPDATE parcels SET id = 1 RETURNING *) SELECT * FROM changed",
        "SELECT * FROM parcels UNION SELECT * FROM parcels",
    ]
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels AS SELECT 1 AS id",
        *(
            f"CREATE FUNCTION list_{index}() RETURNS SETOF parcels BEGIN ATOMIC {query}; END"
            for index, query in enumerate(queries)
        ),
        "ALTER TABLE parcels ADD fee int DEFAULT 9",
    )
    upgrade_with_full_stop(cluster)
    query = "SELECT concat(list_0(), list_1())"
    assert fetch_value(cluster.open_connection(), query) == "(1,9)(1,9)"


def test_inherited_body_sees_columns_after_change_of_search_path(start_cluster):
    body = "(id int) RETURNS void BEGIN ATOMIC DELETE FROM parcels WHERE id = $1; END"
    schemas = ["public", "live", "clerk"]
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        "CREATE SCHEMA live; CREATE ROLE clerk; CREATE SCHEMA AUTHORIZATION clerk",
        *(f"CREATE TABLE {name}.parcels AS SELECT generate_series(1, 5) id" for name in schemas),
        f"CREATE FUNCTION remove_live{body}; ALTER FUNCTION remove_live SET search_path = live",
        f"ALTER TABLE clerk.parcels OWNER TO clerk; SET ROLE clerk; CREATE FUNCTION remove{body}",
    )
    upgrade_with_full_stop(cluster)
    connection = cluster.execute_setup(
        "ALTER ROLE clerk RENAME TO manager", "SELECT remove_live(1), clerk.remove(2)"
    )
    sums = [fetch_value(connection, f"SELECT sum(id) FROM {name}.parcels") for name in schemas]
    assert sums == [15, 14, 13]


@pytest.mark.parametrize(
    "source",
    ["done", "done_view", "list_done()", """json_populate_record(NULL::done, '{"id":1}')"""],
)
def test_subquery_of_inherited_body_sees_columns_after_change_of_search_path(start_cluster, source):
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        "CREATE SCHEMA live; CREATE TABLE parcels AS SELECT generate_series(1, 5) id",
        *(
            f"""SET search_path = {schema}; CREATE TABLE done AS SELECT 1 AS id;
            CREATE VIEW done_view AS TABLE done;
            CREATE FUNCTION list_done() RETURNS SETOF done LANGUAGE sql AS 'TABLE done'"""
            for schema in ("live", "public")
        ),
        f"""CREATE PROCEDURE purge() BEGIN ATOMIC
              DELETE FROM public.parcels WHERE id IN (SELECT id FROM {source}); END""",
        "ALTER PROCEDURE purge SET search_path = live",
    )
    upgrade_with_full_stop(cluster)
    connection = cluster.execute_setup("CALL purge()")
    assert fetch_value(connection, "SELECT sum(id) FROM parcels") == 14


def test_inherited_body_reads_no_other_column_by_position(start_cluster):
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels AS SELECT 1 id, 2 weight, 3 fee",
        "CREATE TABLE depots AS SELECT 4 code",
        """CREATE FUNCTION get_weight() RETURNS int
           RETURN (SELECT (ROW(p.*)).f2 FROM parcels p WHERE fee > 0)""",
        """CREATE FUNCTION get_constant() RETURNS int
           RETURN (SELECT (ROW(p.*, 100, 200, 300, 400)).f4 FROM parcels p)""",
        """CREATE FUNCTION get_code() RETURNS int
           RETURN (SELECT d FROM (parcels CROSS JOIN depots) j (a, b, c, d))""",
    )
    upgrade_with_full_stop(cluster)
    wait_for_version_5_rules(cluster)
    for table in ["depots", "parcels"]:
        connection = cluster.execute_setup(f"ALTER TABLE {table} ADD size int DEFAULT 5")
        values = connection.execute("SELECT get_weight(), get_code(), get_constant()").fetchone()
        assert values == (2, 4, 100)


def test_inherited_body_refuses_alias_that_column_took_before_upgrade(start_cluster):
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels AS SELECT 1 id; CREATE TABLE depots AS SELECT 4 code",
        """CREATE FUNCTION get_code() RETURNS int
           RETURN (SELECT b FROM (parcels CROSS JOIN depots) j (a, b))""",
        "ALTER TABLE parcels ADD size int DEFAULT 6",
    )
    upgrade_with_full_stop(cluster)
    assert try_execute(cluster.open_connection(), "SELECT get_code()").sqlstate == "42P13"


def test_column_added_after_upgrade_moves_no_counted_field(start_cluster):
    queries = [
        "SELECT (ROW(p.*, 3, 4)).f2 FROM parcels p",
        "SELECT (ROW(p.*, 3, 4)).f2 FROM (SELECT * FROM parcels) p",
        "SELECT (ROW(v.*, 3, 4)).f2 FROM parcel_view v",
        "SELECT (ROW(r.*, 3, 4)).f2 FROM list_parcels() r",
        "SELECT (ROW((p).*, 3, 4)).f2 FROM parcels p",
        "SELECT (ROW((list_parcels()).*, 3, 4)).f2 FROM parcels LIMIT 1",
        "SELECT (ROW(j.*, 3, 4, 5, 6)).f4 FROM (parcels CROSS JOIN depots) j",
        "SELECT (ROW(j.*)).f3 FROM (parcels CROSS JOIN depots) j",
        "SELECT (ROW(j.*)).f3 FROM (parcels JOIN parcel_view USING (id) CROSS JOIN depots) j",
        "SELECT d FROM (parcels JOIN depots ON code > 0 AND size > 0) j (a, b, d)",
        "SELECT d FROM (parcel_view CROSS JOIN depots) j (a, b, d)",
        "SELECT d FROM ((SELECT * FROM parcels) p CROSS JOIN depots) j (a, b, d)",
        "SELECT d FROM (list_parcels() CROSS JOIN depots) j (a, b, d)",
        "SELECT length(r::text) - 2 FROM list_parcels() WITH ORDINALITY r",
    ]
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels AS SELECT 1 id; CREATE TABLE depots AS SELECT 2 code, 3 size",
        "CREATE VIEW parcel_view AS TABLE parcels",
        "CREATE FUNCTION list_parcels() RETURNS SETOF parcels LANGUAGE sql AS 'TABLE parcels'",
        *(
            f"CREATE FUNCTION get_{index}() RETURNS int RETURN ({query})"
            for index, query in enumerate(queries)
        ),
    )
    upgrade_with_full_stop(cluster)
    wait_for_version_5_rules(cluster)
    connection = cluster.open_connection()

    def fetch_values():
        return [fetch_value(connection, f"SELECT get_{index}()") for index in range(len(queries))]

    assert fetch_values() == [3] * len(queries)
    for change in [
        "ALTER TABLE parcels ADD fee int DEFAULT 9 + 0 * random()",
        "ALTER TABLE parcels ADD tax int DEFAULT 8",
        "CREATE OR REPLACE VIEW parcel_view AS TABLE parcels",
    ]:
        connection.execute(change)
        assert fetch_values() == [3] * len(queries), change
    dump = run_client(cluster, "pg_dump")
    execute_all(connection, "DROP SCHEMA public CASCADE", "CREATE SCHEMA public")
    run_client(cluster, "psql", "-X", "-vON_ERROR_STOP=1", input_text=dump)
    assert fetch_values() == [3] * len(queries)


@pytest.mark.known_bug("release 0.4.0 did not store how many columns a body counted")
def test_column_added_before_upgrade_moves_no_counted_field(start_cluster):
    cluster = start_release(start_cluster, 4, node_count=1)
    definition = "() RETURNS int RETURN (SELECT (ROW(p.*, 3, 4, 5)).f3 FROM parcels p)"
    cluster.execute_setup(
        "CREATE TABLE parcels (id int)",
        f"CREATE FUNCTION get_before{definition}",
        "ALTER TABLE parcels ADD fee int",
        f"CREATE FUNCTION get_after{definition}",
        "INSERT INTO parcels VALUES (1, 2)",
    )
    upgrade_with_full_stop(cluster)
    query = "SELECT get_before(), get_after()"
    assert cluster.open_connection().execute(query).fetchone() == (4, 3)


@pytest.mark.known_bug("release 0.4.0 stored no reference to the row type of a discarded call")
def test_later_column_of_discarded_call_moves_no_counted_field(start_cluster):
    cluster = start_release(start_cluster, 4, node_count=1)
    cluster.execute_setup(
        "CREATE TABLE parcels AS SELECT 1 id",
        "CREATE FUNCTION list_parcels() RETURNS SETOF parcels LANGUAGE sql AS 'TABLE parcels'",
        "CREATE FUNCTION get_value() RETURNS int RETURN (SELECT (ROW((list_parcels()).*, 3)).f2)",
    )
    upgrade_with_full_stop(cluster)
    wait_for_version_5_rules(cluster)
    connection = cluster.execute_setup("ALTER TABLE parcels ADD fee int DEFAULT 9")
    assert fetch_value(connection, "SELECT get_value()") == 3
