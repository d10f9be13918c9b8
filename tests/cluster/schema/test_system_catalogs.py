"""The system catalogs have PostgreSQL's tables and columns, and its rows for what exists here."""

from collections.abc import Iterator

import psycopg
import pytest
from cluster import Cluster
from outcomes import SUCCESS, fetch_value, try_execute
from postgres_server import run_postgres

pytestmark = pytest.mark.sanitizer

SCHEMA = """
    CREATE SCHEMA listed;
    CREATE ROLE listed_group;
    CREATE ROLE listed_clerk LOGIN IN ROLE listed_group;
    CREATE TYPE state AS ENUM ('received');
    CREATE TABLE depots (id int GENERATED ALWAYS AS IDENTITY (START 5) PRIMARY KEY,
        code varchar(7) UNIQUE NULLS NOT DISTINCT, network cidr, flags bit(3), hours tsrange);
    CREATE TABLE parcels (id serial PRIMARY KEY, depot int REFERENCES depots, states state[],
        weight numeric(6, 2) CHECK (weight > 0), delay interval day to second(2), notes text[],
        grams numeric GENERATED ALWAYS AS (weight * 1000) STORED);
    CREATE INDEX ON parcels (weight DESC, notes);
    CREATE VIEW weights AS SELECT id, weight, 1 AS one FROM parcels;
    CREATE FUNCTION skip_load() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE VIEW loads AS SELECT DISTINCT depot FROM parcels;
    CREATE TRIGGER skip INSTEAD OF UPDATE OR DELETE ON loads
        FOR EACH ROW EXECUTE FUNCTION skip_load();
    CREATE VIEW outer_loads AS SELECT depot, 1 AS one FROM loads;
    CREATE FUNCTION find_weight(key bigint = nextval('parcels_id_seq')) RETURNS numeric
        RETURN (SELECT weight FROM parcels WHERE id = key);
    CREATE FUNCTION add_weights(base numeric = find_weight(1)) RETURNS numeric
        RETURN base + find_weight(2) + (SELECT sum(weight) FROM weights);
    CREATE PROCEDURE add_parcel(labels text[]) BEGIN ATOMIC
        INSERT INTO parcels (weight) VALUES (1); UPDATE depots SET code = 'a'; END;
    CREATE VIEW computed_weights AS SELECT find_weight(id) FROM parcels;
    ALTER DEFAULT PRIVILEGES FOR ROLE listed_clerk GRANT SELECT ON TABLES TO listed_group;
    ALTER DEFAULT PRIVILEGES IN SCHEMA listed GRANT USAGE ON SEQUENCES TO listed_clerk;
    GRANT SELECT, UPDATE ON parcels TO listed_group;
    GRANT USAGE ON SEQUENCE parcels_id_seq TO listed_clerk"""
SYSTEM_COLUMNS = """
    SELECT table_schema, table_name, table_type, column_name, ordinal_position, udt_name
    FROM information_schema.tables JOIN information_schema.columns USING (table_schema, table_name)
    WHERE table_schema IN ('pg_catalog', 'information_schema')"""
SUBSTITUTE_TYPES = dict.fromkeys(["anyarray", "_pg_statistic"], "_text") | dict.fromkeys(
    ["pg_ndistinct", "pg_dependencies", "pg_mcv_list"], "bytea"
)
VIEWS_BY_SCHEMA_COLUMN = {
    "table_schema": """tables columns views table_privileges role_table_grants column_privileges
        role_column_grants column_udt_usage column_column_usage constraint_table_usage""",
    "object_schema": "element_types data_type_privileges usage_privileges role_usage_grants",
    "view_schema": "view_table_usage view_column_usage",
    "specific_schema": """routine_table_usage routine_column_usage routine_sequence_usage
        routine_routine_usage view_routine_usage""",
}
CLASSES = "pg_class WHERE relnamespace = 'listed'::regnamespace"
EQUAL_QUERIES = [
    *(
        # The specific name of a routine ends with its OID.
        "SELECT regexp_replace(entry::text, '_[0-9]{5,}', '', 'g')"
        f" FROM information_schema.{view} entry WHERE {column} = 'listed'"
        for column, views in VIEWS_BY_SCHEMA_COLUMN.items()
        for view in views.split()
    ),
    "SELECT * FROM information_schema.table_constraints WHERE constraint_name ~ '^depots'",
    "SELECT * FROM information_schema.applicable_roles WHERE grantee ~ 'listed'",
    "SELECT groname, grolist::regrole[]::text FROM pg_group WHERE groname ~ 'listed'",
    "SELECT objid::regclass, refobjid::regrole, deptype FROM pg_shdepend"
    " WHERE refobjid::regrole::text ~ 'listed' AND classid = 'pg_class'::regclass",
    "SELECT classid::regclass, defaclobjtype, refobjid::regrole, deptype"
    " FROM pg_shdepend JOIN pg_default_acl ON oid = objid WHERE refobjid::regrole::text ~ 'listed'",
    "SELECT relname, pg_column_is_updatable(oid, 1::int2, true),"
    f" pg_relation_is_updatable(oid, false) FROM {CLASSES}",
    "SELECT relname, indexrelname FROM pg_stat_user_indexes WHERE schemaname = 'listed'",
    "SELECT indexrelid::regclass, opcname, pg_index_column_has_property(indexrelid, 1, 'desc')"
    " FROM pg_index JOIN pg_opclass ON oid = ANY (indclass) WHERE indrelid = 'parcels'::regclass",
    f"SELECT relname, pg_relation_is_updatable(oid, true) FROM {CLASSES}",
    f"SELECT relname, has_column_privilege('listed_clerk', oid, 2::int2, 'update, insert'),"
    f" has_table_privilege('listed_clerk', oid, 'select with grant option') FROM {CLASSES}"
    " AND relkind = 'r'",
    "SELECT grantee::regrole, privilege_type, is_grantable FROM pg_class, aclexplode(relacl)"
    " WHERE oid = 'parcels'::regclass",
    "SELECT has_database_privilege('listed_clerk', current_database(), name)"
    " FROM unnest('{connect, create}'::text[]) name",
    "SELECT information_schema._pg_char_max_length(information_schema._pg_truetypid(a, t),"
    " information_schema._pg_truetypmod(a, t)) FROM pg_attribute a JOIN pg_type t"
    " ON t.oid = atttypid WHERE attrelid = 'depots'::regclass AND attnum > 0",
    "SELECT * FROM pg_get_keywords()",
    "SELECT to_regproc('now')::oid, to_regproc('abs'), to_regprocedure('abs( decimal(3, 1) )'),"
    " to_regoper('||/'), to_regoperator('-(none, int)'), 'abs(int)'::regprocedure::regproc",
]
# With the least number of rows that Quorate must have.
SUBSET_QUERIES = {
    """SELECT oid, typname, typlen, typbyval, typtype, typcategory, typispreferred, typarray,
        typinput, typoutput, typreceive, typsend, typalign, typstorage, typcollation
        FROM pg_type WHERE oid < 10000""": 130,
    """SELECT oid, oid::regprocedure, prokind, proretset, provariadic, pronargdefaults, proargnames,
        proargmodes, pg_get_function_arguments(oid), pg_get_function_result(oid)
        FROM pg_proc WHERE oid < 9000""": 1600,
    """SELECT oid, oid::regoperator, oprkind, oprresult, oprcode FROM pg_operator
        WHERE oprcode IN (SELECT oid FROM pg_proc)""": 560,
    "SELECT castsource, casttarget, castfunc, castcontext, castmethod FROM pg_cast": 160,
    "SELECT amopfamily, amopstrategy, amopopr FROM pg_amop": 200,
    "SELECT aggfnoid::oid, aggkind, aggnumdirectargs FROM pg_aggregate WHERE aggfnoid < 9000": 130,
    "SELECT rngtypid, rngsubtype, rngmultitypid, rngsubopc FROM pg_range": 6,
    "SELECT * FROM pg_timezone_abbrevs": 45,
}


@pytest.fixture(scope="module")
def servers(shared_cluster: Cluster) -> Iterator[tuple[psycopg.Connection, psycopg.Connection]]:
    with (
        run_postgres() as address,
        psycopg.connect(address, autocommit=True) as postgres,
        shared_cluster.find_follower().open_connection() as quorate,
    ):
        for connection in (quorate, postgres):
            connection.execute(f"SET search_path = listed; {SCHEMA}")
        yield quorate, postgres


def fetch_rows(connection, query):
    return sorted(map(repr, connection.execute(query)))


def test_every_column_exists_and_can_be_read(servers):
    quorate, postgres = servers
    expected = {
        (*row[:-1], SUBSTITUTE_TYPES.get(row[-1], row[-1]))
        for row in postgres.execute(SYSTEM_COLUMNS)
    }
    assert sorted(expected - set(quorate.execute(SYSTEM_COLUMNS))) == []
    for schema, table in {row[:2] for row in expected}:
        for is_binary in (False, True):
            query = f"TABLE {schema}.{table}".encode()
            assert quorate.pgconn.exec_params(query, [], result_format=is_binary).nfields, table


def test_rows_of_user_objects_agree(servers):
    quorate, postgres = servers
    for query in EQUAL_QUERIES:
        expected = fetch_rows(postgres, query)
        assert expected, query
        assert fetch_rows(quorate, query) == expected, query


def test_rows_of_builtin_objects_agree(servers):
    quorate, postgres = servers
    for query, min_row_count in SUBSET_QUERIES.items():
        rows = set(fetch_rows(quorate, query))
        assert sorted(rows - set(fetch_rows(postgres, query))) == []
        assert len(rows) >= min_row_count, query


def test_whatever_is_missing_is_refused_as_unsupported(servers):
    quorate, postgres = servers
    statements = """
        SELECT format('EXPLAIN SELECT pg_catalog.%I(%s) WHERE false', proname,
            (SELECT string_agg(format('NULL::%s', type::regtype), ', ')
             FROM unnest(proargtypes) type))
        FROM pg_proc WHERE oid < 10000 AND provariadic = 0 AND prokind = 'f'
            AND NOT proargtypes::oid[] || prorettype && ARRAY(
                SELECT oid FROM pg_type WHERE typname ~ '^any')
        UNION ALL SELECT format('SELECT NULL::%I', typname) FROM pg_type
            WHERE oid < 10000 AND typtype <> 'c' AND typcategory <> 'A'
        UNION ALL SELECT format('SHOW %s', name) FROM pg_settings WHERE name !~ '[.]'"""
    outcomes = [try_execute(quorate, statement) for (statement,) in postgres.execute(statements)]
    assert len(outcomes) > 3000
    assert not [
        each.message for each in outcomes if each.sqlstate not in (SUCCESS, "0A000", "22000")
    ]


def test_own_views_are_listed_only_in_pg_catalog(servers):
    quorate = servers[0]
    query = "SELECT DISTINCT relnamespace::regnamespace::text FROM pg_class WHERE oid < 16384"
    assert sorted(quorate.execute(query)) == [("information_schema",), ("pg_catalog",)]
    assert fetch_value(quorate, "SELECT count(*) FROM pg_namespace WHERE nspname = 'quorate'") == 0
    assert fetch_value(quorate, "SELECT count(*) FROM quorate_nodes") == fetch_value(
        quorate, "SELECT count(*) FROM quorate.nodes"
    )


def test_password_verifiers_and_samples_stay_hidden(servers):
    quorate = servers[0]
    assert fetch_value(quorate, "SELECT rolpassword FROM pg_authid WHERE oid = 10")[:5] == "SCRAM"
    quorate.execute("INSERT INTO depots (code) VALUES ('a'), ('b')")
    quorate.execute("ANALYZE depots")
    sampled = "SELECT count(*) FROM pg_stats WHERE tablename = 'depots'"
    assert fetch_value(quorate, sampled) == 5
    assert fetch_value(quorate, "SELECT reltuples FROM pg_class WHERE relname = 'depots'") == 2
    with quorate.transaction(force_rollback=True):
        quorate.execute("SET LOCAL ROLE listed_clerk")
        assert fetch_value(quorate, sampled) == 0
        assert try_execute(quorate, "TABLE pg_authid").sqlstate == "42501"


@pytest.mark.parametrize("is_prepared", [False, True])
def test_truncated_names_give_notices(servers, is_prepared):
    def list_notices(connection):
        def record_notice(notice):
            notices.append((notice.sqlstate, notice.message_primary))

        notices = []
        connection.add_notice_handler(record_notice)
        for name in ["A" * 63, "A" * 64, '"' + 'é ""' * 16 + '"', "é" * 32]:
            connection.execute(f"SELECT '{'x' * 70}' AS {name}", prepare=is_prepared)
        connection.remove_notice_handler(record_notice)
        return notices

    notices = list_notices(servers[0])
    assert len(notices) == 3
    assert notices == list_notices(servers[1])


@pytest.mark.parametrize(
    ("setup", "clause"),
    [("", "(FREEZE)"), ("TRUNCATE parcels", "(FREEZE)"), ("", "WHERE grams > 0")],
)
def test_copy_is_refused_as_in_postgres(servers, setup, clause):
    def try_copy(connection):
        try:
            with connection.transaction(force_rollback=True):
                connection.execute(setup)
                with connection.cursor().copy(f"COPY parcels (weight) FROM STDIN {clause}") as copy:
                    copy.write("1\n")
        except psycopg.Error as error:
            return error.sqlstate
        return SUCCESS

    assert try_copy(servers[0]) == try_copy(servers[1])


def test_views_show_their_triggers(servers):
    def list_flags(connection):
        with connection.transaction(force_rollback=True):
            connection.execute("""
                CREATE VIEW totals AS SELECT count(*) FROM parcels;
                CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql
                    AS 'BEGIN RETURN NULL; END';
                CREATE TRIGGER skip_row INSTEAD OF INSERT OR DELETE ON totals
                    FOR EACH ROW EXECUTE FUNCTION skip_row()""")
            return connection.execute("""
                SELECT is_trigger_updatable, is_trigger_deletable, is_trigger_insertable_into
                FROM information_schema.views WHERE table_name = 'totals'""").fetchall()

    assert list_flags(servers[0]) == list_flags(servers[1]) == [("NO", "YES", "YES")]


def test_syntax_error_has_hint(servers):
    for connection in servers:
        with pytest.raises(psycopg.errors.SyntaxError) as raised:
            connection.execute("SELECT * FROM (SELECT 1)")
        assert "FROM (SELECT ...)" in raised.value.diag.message_hint
