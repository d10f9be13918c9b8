"""Short scripts give the result of PostgreSQL 15."""

import pytest
from outcomes import SUCCESS, try_execute
from sql_workloads import fetch_rows

PARENT_AND_CHILD = """
    CREATE TABLE parents (id numeric PRIMARY KEY); INSERT INTO parents VALUES (1.0);
    CREATE TABLE children (id numeric REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE);"""
GENERATED_TABLE = (
    "CREATE TABLE t (a int, b int GENERATED ALWAYS AS (a * 2) STORED); INSERT INTO t VALUES (2);"
)
JOB_CURSOR = """
    CREATE TABLE jobs AS SELECT 1 AS id;
    BEGIN; DECLARE c CURSOR FOR SELECT * FROM jobs FOR UPDATE;"""
ENUM_TYPE = "CREATE TYPE state AS ENUM ('new');"
DEFAULT_TEXT = "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 't'::regclass"
EXCEPT_QUERY = "SELECT count(*) FROM (SELECT x FROM a EXCEPT SELECT x FROM b) s WHERE {}"
EXCEPT_TABLES = "CREATE TABLE a AS SELECT 1.0 AS x; CREATE TABLE b AS SELECT 1.00 AS x;"


# Maps a test ID to a script and PostgreSQL 15's answer: its last rows, or its SQLSTATE.
POSTGRESQL_RESULTS = {
    # ActiveRecord sends this for `validates :name, uniqueness: {case_sensitive: false}`.
    "activerecord_case_insensitive_lookup": (
        "SELECT exists(SELECT * FROM pg_proc WHERE proname = 'lower'"
        " AND proargtypes = ARRAY['text'::regtype]::oidvector)",
        [(True,)],
    ),
    "activerecord_case_insensitive_cast": (
        "SELECT castsource::regtype::text FROM pg_proc"
        " JOIN pg_cast ON ARRAY[casttarget]::oidvector = proargtypes"
        " WHERE proname = 'lower' AND castsource IN ('varchar'::regtype, 'int'::regtype)",
        [("character varying",)],
    ),
    "control_oidvector_literal": ("SELECT '25'::oidvector::text", [("25",)]),
    # ActiveRecord parses these texts to find the defaults of a new record.
    "activerecord_backslash_default": (
        rf"CREATE TABLE t (path text DEFAULT 'a\b'); {DEFAULT_TEXT}",
        [(r"'a\b'::text",)],
    ),
    "activerecord_bytea_default": (
        rf"CREATE TABLE t (data bytea DEFAULT '\x61'); {DEFAULT_TEXT}",
        [(r"'\x61'::bytea",)],
    ),
    "activerecord_interval_default": (
        "SET intervalstyle = iso_8601; CREATE TABLE t (ttl interval DEFAULT 'P1D');" + DEFAULT_TEXT,
        [("'P1D'::interval",)],
    ),
    "control_plain_default": (
        f"CREATE TABLE t (path text DEFAULT 'ab'); {DEFAULT_TEXT}",
        [("'ab'::text",)],
    ),
    # TypeORM casts udt_schema and udt_name of every column to regtype.
    "typeorm_enum_array_type": (
        ENUM_TYPE + """SELECT '"public"."_state"'::regtype::text""",
        [("state[]",)],
    ),
    "control_enum_type": (ENUM_TYPE + """SELECT '"public"."state"'::regtype::text""", [("state",)]),
    "insert_beside_deleted_parent": (
        PARENT_AND_CHILD + "WITH d AS (DELETE FROM parents) INSERT INTO children VALUES (1)",
        "23503",
    ),
    "control_insert_after_deleted_parent": (
        PARENT_AND_CHILD + "DELETE FROM parents; INSERT INTO children VALUES (1)",
        "23503",
    ),
    "cascade_of_equal_key": (
        PARENT_AND_CHILD + "INSERT INTO children VALUES (1.0); UPDATE parents SET id = 1.00;"
        "SELECT id::text FROM children",
        [("1.00",)],
    ),
    "control_cascade_of_different_key": (
        PARENT_AND_CHILD + "INSERT INTO children VALUES (1.0); UPDATE parents SET id = 2.00;"
        "SELECT id::text FROM children",
        [("2.00",)],
    ),
    "generated_column_using": (
        GENERATED_TABLE + "ALTER TABLE t ALTER b TYPE bigint USING 99",
        "42611",
    ),
    "control_generated_column_type": (
        GENERATED_TABLE + "ALTER TABLE t ALTER b TYPE bigint; SELECT b FROM t",
        [(4,)],
    ),
    "check_after_type_change": (
        "CREATE TABLE t (s text CHECK (s > '10')); ALTER TABLE t ALTER s TYPE int USING s::int",
        "42883",
    ),
    "for_update_cursor_after_own_delete": (JOB_CURSOR + "DELETE FROM jobs; FETCH ALL c", []),
    "control_for_update_cursor": (JOB_CURSOR + "FETCH ALL c", [(1,)]),
    "current_setting_after_set_config": (
        "SELECT set_config('a.b', g::text, true), current_setting('a.b')"
        " FROM generate_series(1, 2) g",
        [("1", "1"), ("2", "2")],
    ),
    "record_field_names": (
        "CREATE TABLE t AS SELECT 1 AS id; SELECT json_agg(t), json_agg(ROW(t.id)) FROM t",
        [([{"id": 1}], [{"f1": 1}])],
    ),
    "control_record_field_names": (
        "CREATE TABLE t AS SELECT 1 AS id; SELECT json_agg(ROW(t.id)) FROM t",
        [([{"f1": 1}],)],
    ),
    "condition_over_except": (EXCEPT_TABLES + EXCEPT_QUERY.format("scale(x) = 1"), [(0,)]),
    "control_condition_over_except": (EXCEPT_TABLES + EXCEPT_QUERY.format("x = 1"), [(0,)]),
    "nullif_result_type": (
        "SELECT nullif(date '2020-01-01', timestamp '2020-01-02')::text",
        [("2020-01-01",)],
    ),
    "nullif_of_timestamp_and_timestamptz": (
        "SELECT nullif(timestamp '2020-01-01', now())::text, nullif(current_date, now()::date)",
        [("2020-01-01 00:00:00", None)],
    ),
    "conflict_predicate_with_row_list": (
        """CREATE TABLE t (a int, b int);
           CREATE UNIQUE INDEX ON t (a) WHERE (a, b) IN ((1, 2), (3, 4));
           INSERT INTO t VALUES (1, 2), (1, 2)
           ON CONFLICT (a) WHERE (a, b) IN ((1, 2), (3, 4)) DO NOTHING RETURNING a""",
        [(1,)],
    ),
    "conflict_target_with_nullif": (
        """CREATE TABLE t (day date, at timestamp); CREATE UNIQUE INDEX ON t (nullif(day, at));
           INSERT INTO t SELECT '2020-01-01', '2020-01-02' FROM generate_series(1, 2)
           ON CONFLICT (nullif(day, at)) DO NOTHING RETURNING 1""",
        [(1,)],
    ),
    "added_default_with_nullif": (
        """CREATE TABLE t AS SELECT 1 AS id;
           ALTER TABLE t ADD day text DEFAULT nullif(date '2020-01-01', timestamp 'epoch')::text;
           INSERT INTO t VALUES (2); SELECT count(DISTINCT day) FROM t""",
        [(1,)],
    ),
    "update_view_to_default": (
        """CREATE TABLE t (a text DEFAULT 'table'); CREATE VIEW v AS TABLE t;
           INSERT INTO v VALUES ('old'); UPDATE v SET a = DEFAULT RETURNING a""",
        [(None,)],
    ),
    "update_view_identity_to_default": (
        """CREATE TABLE t (a int GENERATED BY DEFAULT AS IDENTITY); CREATE VIEW v AS TABLE t;
           INSERT INTO v VALUES (DEFAULT); UPDATE v SET a = DEFAULT""",
        "23502",
    ),
    "update_view_always_identity_to_default": (
        """CREATE TABLE t (a int GENERATED ALWAYS AS IDENTITY); CREATE VIEW v AS TABLE t;
           INSERT INTO v VALUES (DEFAULT); UPDATE v SET a = DEFAULT""",
        "428C9",
    ),
    "update_view_generated_column_to_default": (
        """CREATE TABLE t (a int GENERATED ALWAYS AS (1) STORED); CREATE VIEW v AS TABLE t;
           INSERT INTO v VALUES (DEFAULT); UPDATE v SET a = DEFAULT""",
        "428C9",
    ),
    "drop_index_named_twice": (
        """CREATE TABLE t (a int); CREATE INDEX i ON t (a); CREATE INDEX j ON t (a);
           DROP INDEX i, public.i, j; SELECT indexname FROM pg_indexes WHERE tablename = 't'""",
        [],
    ),
    "drop_type_named_twice": (
        ENUM_TYPE + "DROP TYPE state, state; SELECT to_regtype('state')",
        [(None,)],
    ),
    "drop_shadowing_type_named_twice": (
        """CREATE TYPE e AS ENUM ('a'); CREATE TABLE t AS SELECT 'a'::e AS label;
           CREATE SCHEMA s; CREATE TYPE s.e AS ENUM (); SET search_path = s, public;
           DROP TYPE e, e CASCADE; SELECT label::text FROM t""",
        [("a",)],
    ),
    "drop_schema_named_twice": (
        """CREATE SCHEMA s; CREATE TABLE s.t (); DROP SCHEMA s, s CASCADE;
           SELECT nspname FROM pg_namespace WHERE nspname = 's'""",
        [],
    ),
    "rename_table_as_view": ("CREATE TABLE t (); ALTER VIEW t RENAME TO u", "42809"),
    "rename_index_as_sequence": (
        "CREATE TABLE t (id int PRIMARY KEY); ALTER SEQUENCE t_pkey RENAME TO u",
        "42809",
    ),
    "move_table_as_view": (
        "CREATE SCHEMA s; CREATE TABLE t (); ALTER VIEW t SET SCHEMA s",
        "42809",
    ),
    "rename_to_system_column": ("CREATE TABLE t (a int); ALTER TABLE t RENAME a TO ctid", "42701"),
    "pseudo_type_operand": ("SELECT null::anyarray = '{}'", "42804"),
    "json_interval_field": (
        """SELECT a::text FROM jsonb_to_record('{"a": "5"}') r(a interval minute)""",
        [("00:05:00",)],
    ),
    "control_interval_literal": ("SELECT interval '5' minute::text", [("00:05:00",)]),
    "ntile_after_null": (
        "SELECT ntile(n) OVER (ORDER BY id) FROM (VALUES (1, NULL), (2, 2)) v(id, n)",
        [(None,), (1,)],
    ),
    "read_only_after_release": (
        "BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s; SHOW transaction_read_only",
        [("off",)],
    ),
    "isolation_level_after_lock_table": (
        "CREATE TABLE t (id int); COMMIT; BEGIN; LOCK TABLE t;"
        "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1",
        [(1,)],
    ),
    "check_of_later_column": (
        "CREATE TABLE t (); ALTER TABLE t ADD x int CHECK (x < y), ADD y int; TABLE t",
        [],
    ),
    "type_modifier_over_grouping_key": (
        "SELECT f::numeric(8, 2)::text FROM (VALUES (1.5::float8)) t(f) GROUP BY f::numeric",
        [("1.50",)],
    ),
    "ungrouped_unused_column": (
        "CREATE TABLE t (a int, b int); SELECT a FROM t GROUP BY a HAVING b = 1 OR true",
        "42803",
    ),
    "insert_into_view_without_table_column": (
        "CREATE TABLE t (); CREATE VIEW v AS SELECT 1 FROM t; INSERT INTO v DEFAULT VALUES",
        "55000",
    ),
    "variadic_array_after_argument": ("SELECT concat('|', VARIADIC ARRAY[1, 2])", "42883"),
    "variadic_array_for_array_parameter": ("SELECT cardinality(VARIADIC ARRAY[1, 2])", [(2,)]),
    "variadic_array_for_scalar_parameters": ("SELECT mod(VARIADIC ARRAY[7, 4])", "42883"),
    "collation_of_integer_column": ('CREATE TABLE t (n int COLLATE "C")', "42804"),
    "collation_of_integer_key": (
        'CREATE TABLE t (n int); CREATE INDEX ON t (n COLLATE "C")',
        "42804",
    ),
    "ties_of_null_row_count": ("SELECT 1 ORDER BY 1 FETCH FIRST NULL ROWS WITH TIES", "2201W"),
    "converted_join_column_as_key": (
        """CREATE TABLE a (n int); CREATE TABLE b (n bigint);
           SELECT a.n FROM a LEFT JOIN b USING (n) GROUP BY n""",
        "42803",
    ),
    "inner_join_column_without_conversion": (
        "SELECT n::text FROM (SELECT 1 n) a JOIN (SELECT 1.0 n) b USING (n)",
        [("1.0",)],
    ),
    "jsonb_subscript_of_type_numeric": ("SELECT ('[1,2]'::jsonb)[1.0]", "42804"),
    "date_beyond_range_of_timestamps": (
        """SELECT d > timestamp '2020-01-01', d < timestamptz 'infinity', nullif(d, now())::text
           FROM (VALUES (date '300000-01-01')) t(d)""",
        [(True, True, "300000-01-01")],
    ),
    "nested_aggregate_of_outer_query": (
        "SELECT (SELECT max(min(n))) FROM (VALUES (1)) t(n)",
        "42803",
    ),
    "like_index_name_after_column_rename": (
        """CREATE TABLE t (a int); CREATE INDEX ON t (a); ALTER TABLE t RENAME a TO b;
           CREATE TABLE u (LIKE t INCLUDING ALL);
           SELECT indexname FROM pg_indexes WHERE tablename = 'u'""",
        [("u_a_idx",)],
    ),
    "custom_setting_after_rollback": (
        "BEGIN; SET app.depot = 'north'; ROLLBACK; SELECT current_setting('app.depot', true)",
        [("",)],
    ),
    "statement_timestamp_in_one_message": (
        "SELECT pg_sleep(0.001); SELECT statement_timestamp() = transaction_timestamp()",
        [(True,)],
    ),
}
# Open differences, described in sql-leads-without-a-wrong-value.md and sequelize-catalog-queries.md
# in journal/bugs.


@pytest.mark.parametrize("name", POSTGRESQL_RESULTS)
def test_script_matches_postgresql(start_cluster, name):
    script, expected = POSTGRESQL_RESULTS[name]
    outcome = try_execute(start_cluster(node_count=1).open_connection(), script)
    actual = outcome.rows if outcome.sqlstate == SUCCESS else outcome.sqlstate
    assert actual in (expected, "0A000"), outcome.message


@pytest.mark.parametrize("label", [pytest.param("", id="empty"), pytest.param("x", id="control")])
def test_rename_value_renames_label(start_cluster, label):
    cluster = start_cluster(node_count=1)
    connection = cluster.execute_setup(
        f"CREATE TYPE status AS ENUM ('{label}', 'sent')",
        f"CREATE TABLE parcels AS SELECT '{label}'::status AS status",
        f"ALTER TYPE status RENAME VALUE '{label}' TO 'unknown'",
    )
    assert fetch_rows(connection, "SELECT status::text FROM parcels") == [("unknown",)]
