"""Compares what psql, pg_dump, SQLAlchemy and COPY see on Quorate and on PostgreSQL."""

import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psycopg
import pytest
import sqlalchemy
from cluster import DEFAULT_TIMEOUT, REPOSITORY_DIRECTORY, Cluster
from postgres_server import POSTGRES_BINARY_DIRECTORY, run_postgres

SCHEMA_TEXT = (Path(__file__).parent / "data" / "carrier_schema.sql").read_text()
BINARY_HEADER = b"PGCOPY\n\xff\r\n" + bytes(9)
BINARY_ROW = bytes.fromhex("0002 00000004 00000007 00000002 6869")
OUTPUT_OPTIONS = ("", "BINARY", "CSV HEADER", "(format csv, force_quote *, escape '!')")
# Debian 12 does not package it. .ci/run installs it from conda-forge.
PG_DUMP_17 = REPOSITORY_DIRECTORY / "build/postgresql-17/bin/pg_dump"
Servers = tuple[str, str]


def run_tool(name: str, connection_string: str, *arguments: str, **options: Any) -> str:
    command = [str(POSTGRES_BINARY_DIRECTORY / name), "-d", connection_string, *arguments]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=DEFAULT_TIMEOUT, **options
    )
    assert result.returncode == 0 and not result.stderr, result.stderr
    return result.stdout


def run_script(connection_string: str, script: str) -> str:
    return run_tool("psql", connection_string, "-X", "-v", "ON_ERROR_STOP=1", input=script)


def dump_database(connection_string: str) -> list[str]:
    """Omits comments and the random key of \\restrict."""
    lines = run_tool("pg_dump", connection_string).splitlines()
    return [line for line in lines if line and not line.startswith(("--", "\\restr", "\\unrestr"))]


@pytest.fixture(scope="module")
def servers(shared_cluster: Cluster) -> Iterator[Servers]:
    """The connection strings of Quorate and PostgreSQL, each with the schema loaded."""
    with run_postgres() as postgres:
        pair = (shared_cluster.find_follower().get_connection_string(), postgres)
        for server in pair:
            run_script(server, "ALTER SCHEMA public OWNER TO admin;" + SCHEMA_TEXT)
        yield pair


@pytest.mark.parametrize(
    "command",
    [
        r"\d",
        r"\d parcels",
        r"\d+ parcels",
        r"\d+ depots",
        r"\d billing.*",
        r"\d heavy_parcels",
        r"\d parcels_id_seq",
        r"\d depots_pkey",
        r"\dt",
        r"\di",
        r"\dv billing.*",
        r"\ds",
        r"\dT+",
        r"\dn billing",
        r"\dp",
        r"\du auditor",
        r"\df",
        r"\l quorate",
    ],
)
def test_psql_describes_objects(servers: Servers, command: str) -> None:
    assert run_script(servers[0], command) == run_script(servers[1], command)


def test_psql_lists_sizes(servers: Servers) -> None:
    assert "One row per parcel" in run_script(servers[0], r"\dt+")


@pytest.mark.parametrize(
    "query",
    [
        "table_name, table_type FROM information_schema.tables WHERE table_schema = 'billing'",
        """table_name, column_name, ordinal_position, column_default, is_nullable, data_type,
           character_maximum_length, numeric_precision, numeric_scale, datetime_precision, udt_name,
           is_identity, generation_expression FROM information_schema.columns
           WHERE table_schema IN ('public', 'billing')""",
        """constraint_name, k.table_name, column_name, constraint_type
           FROM information_schema.key_column_usage k
           JOIN information_schema.table_constraints USING (constraint_name)
           WHERE k.table_schema IN ('public', 'billing')""",
        "* FROM information_schema.referential_constraints",
        "* FROM information_schema.constraint_column_usage WHERE table_schema = 'public'",
        "* FROM information_schema.sequences",
        "* FROM pg_indexes WHERE schemaname = 'public'",
    ],
)
def test_catalog_views(servers: Servers, query: str) -> None:
    script = f"SELECT {query};"
    quorate, postgres = (sorted(run_script(server, script).splitlines()) for server in servers)
    assert quorate == postgres


def test_sqlalchemy_reflection(servers: Servers) -> None:
    def reflect_schema(connection_string: str) -> list[str]:
        parameters = psycopg.conninfo.conninfo_to_dict(connection_string)
        engine = sqlalchemy.create_engine("postgresql+psycopg2://", connect_args=parameters)
        inspector = sqlalchemy.inspect(engine)
        facts = [inspector.get_enums(), sorted(inspector.get_view_names())]
        facts.append(sorted(inspector.get_sequence_names()))
        for table in sorted(inspector.get_table_names()):
            facts += [table, inspector.get_columns(table), inspector.get_pk_constraint(table)]
            facts += [inspector.get_foreign_keys(table), inspector.get_indexes(table)]
            facts += [inspector.get_unique_constraints(table), inspector.get_table_comment(table)]
            facts.append(inspector.get_check_constraints(table))
        engine.dispose()
        return [repr(fact) for fact in facts]

    assert reflect_schema(servers[0]) == reflect_schema(servers[1])


def test_dump_restores_into_postgres(servers: Servers) -> None:
    with run_postgres() as target:
        run_script(target, "CREATE ROLE auditor;" + run_tool("pg_dump", servers[0]))
        assert dump_database(target) == dump_database(servers[1])


@pytest.mark.parametrize("program", ["pg_dump", str(PG_DUMP_17)], ids=["15", "17"])
@pytest.mark.parametrize("source_index", [0, 1], ids=["quorate", "postgres"])
def test_dump_restores_into_quorate(
    servers: Servers, create_cluster: Callable[..., Cluster], source_index: int, program: str
) -> None:
    if not (POSTGRES_BINARY_DIRECTORY / program).exists():
        pytest.skip(f"{program} is not installed")
    target = create_cluster(node_count=1).initialize_cluster().nodes[0].get_connection_string()
    run_script(target, "CREATE ROLE auditor;" + run_tool(program, servers[source_index]))
    with run_postgres() as second_target:
        run_script(second_target, "CREATE ROLE auditor;" + run_tool("pg_dump", target))
        assert dump_database(second_target) == dump_database(servers[1])


EXTENDED_TYPE_SCHEMA = """
    CREATE EXTENSION citext;
    CREATE TABLE scanners (
        name citext PRIMARY KEY CHECK (name ~ '^s'), address inet DEFAULT '10.0.0.1/8',
        network cidr CHECK (address << network), hardware macaddr, flags bit(3) DEFAULT B'101',
        mask varbit(9), location point, hours tstzrange, lanes int4multirange DEFAULT '{[1,3]}',
        filter jsonpath DEFAULT '$.a ? (@ > 1)', grid int[] DEFAULT ARRAY[[1, 2], [3, 4]],
        corner int GENERATED ALWAYS AS (grid[2][1]) STORED);
    CREATE INDEX ON scanners (network, lower(hours)) WHERE flags <> B'000';
    CREATE VIEW corners AS SELECT grid[:1][2:] AS part, location[0] AS x FROM scanners;
    INSERT INTO scanners (name, network, hardware, mask, location, hours)
        VALUES ('S1', '10/7', '0800.2b01.0203', x'a', '(1.5,2)', '[2024-01-01,)');"""


def test_dump_with_extended_types(create_cluster: Callable[..., Cluster]) -> None:
    quorate = create_cluster(node_count=1).initialize_cluster().nodes[0].get_connection_string()
    script = """SET TimeZone = UTC;
        INSERT INTO scanners (name) VALUES ('s1'), ('s2') ON CONFLICT DO NOTHING;
        SELECT * FROM scanners ORDER BY name; SELECT * FROM corners ORDER BY x;
        SELECT pg_get_viewdef('corners'), pg_get_indexdef('scanners_network_lower_idx'::regclass);
        SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef ORDER BY adnum;"""
    with run_postgres() as source, run_postgres() as target:
        run_script(source, EXTENDED_TYPE_SCHEMA)
        run_script(quorate, run_tool("pg_dump", source))
        run_script(target, run_tool("pg_dump", quorate))
        expected = run_script(source, script)
        assert run_script(quorate, script) == expected
        assert run_script(target, script) == expected


def test_dump_with_uuid_extension(create_cluster: Callable[..., Cluster]) -> None:
    quorate = create_cluster(node_count=1).initialize_cluster().nodes[0].get_connection_string()
    with run_postgres() as source, run_postgres() as target:
        run_script(source, 'CREATE EXTENSION "uuid-ossp"')
        run_script(source, "CREATE TABLE labels (id uuid DEFAULT uuid_generate_v4())")
        run_script(
            quorate, run_tool("pg_dump", source) + "INSERT INTO public.labels DEFAULT VALUES"
        )
        run_script(
            target, run_tool("pg_dump", quorate) + "INSERT INTO public.labels DEFAULT VALUES"
        )
        assert "(2 rows)" in run_script(target, "SELECT DISTINCT id FROM labels")


@pytest.mark.sanitizer
@pytest.mark.parametrize(
    ("options", "data"),
    [
        ("", b"1\ta\\tb\\\\\\101\\x41\\q\\\nc\n2\t\\N\n3\t\\\\N\n4\t\n"),
        ("", b"1\ta\r\n2\tb\r\n"),
        ("", b"1\ta\r2\tb"),
        ("", b"1\ta\n\\.\nignored"),
        ("", b"1\ta\\.\n"),
        ("", b"1\ta\\.b\n"),
        ("", b"1\ta\n2\tb\r\n"),
        ("", b"1\ta\r\n2\tb\n"),
        ("", b"1\ta\n\n"),
        ("", b"1\n"),
        ("", b"1\ta\tb\n"),
        ("", b"1\t\xff\n"),
        ("", b"1\t\\000\n"),
        ("", b"1\ta\n1\tb\n"),
        ("", b"\xef\xbb\xbf1\ta\n"),
        ("(delimiter '|', null '')", b"1|a\\|b\n2|\n"),
        ("WHERE id > 1", b"1\ta\n2\tb\n"),
        ("CSV", b'1,"a,""b""\r\nc"\r\n2,\r\n3,""\r\n4,a"b,"c\r\n5, \\.\r\n'),
        ("CSV", b'1,"open\n'),
        ("CSV", b"1,a\n\\.\n2,b\n"),
        ("CSV HEADER", b"\xef\xbb\xbfid,value\n1,a"),
        ("(format csv, header match)", b"id,value\n1,a\n"),
        ("(format csv, header match)", b"value,id\n"),
        ("(format csv, quote '''', escape '\\', delimiter ';')", b"1;'a\\';\\\\\\b'\n"),
        ("(format csv, force_not_null (value))", b"1,\n"),
        ("(format csv, force_null (value), null 'NA')", b'1,"NA"\n2,\n'),
        ("(quote '\"')", b""),
        ("(delimiter ',,')", b""),
        ("(format xml)", b""),
        ("BINARY", BINARY_HEADER + BINARY_ROW + b"\xff\xff"),
        ("BINARY", BINARY_HEADER + BINARY_ROW),
        ("BINARY", BINARY_HEADER + BINARY_ROW[:-1]),
        ("BINARY", BINARY_HEADER + b"\xff\xffextra"),
        ("BINARY", BINARY_HEADER + b"\0\3"),
        ("BINARY", b"1\ta\n"),
    ],
)
def test_copy(servers: Servers, options: str, data: bytes) -> None:
    def load_and_export(connection_string: str, chunk_size: int) -> object:
        with psycopg.connect(connection_string) as connection:
            cursor = connection.cursor()
            cursor.execute("CREATE TABLE copied (id int PRIMARY KEY, value text)")
            try:
                with cursor.copy(f"COPY copied FROM STDIN {options}") as copy:
                    for offset in range(0, len(data), chunk_size):
                        copy.write(data[offset : offset + chunk_size])
                outputs = []
                for output_options in OUTPUT_OPTIONS:
                    with cursor.copy(f"COPY copied TO STDOUT {output_options}") as copy:
                        outputs.append(b"".join(copy))
                return outputs
            except psycopg.Error as error:
                return error.sqlstate
            finally:
                connection.rollback()

    expected = load_and_export(servers[1], 1024)
    assert load_and_export(servers[0], 1024) == expected
    assert load_and_export(servers[0], 1) == expected
