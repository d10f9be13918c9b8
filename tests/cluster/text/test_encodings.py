"""client_encoding and COPY ... ENCODING exchange the same bytes as PostgreSQL."""

import psycopg
import pytest
from sql_scripts import compare_outcomes, run_script


def test_every_byte_of_every_encoding(create_databases):
    function = """CREATE FUNCTION convert_byte(code int, encoding name) RETURNS text
      LANGUAGE plpgsql AS $$ DECLARE letter text; BEGIN
        letter := convert_from(set_byte('a', 0, code), encoding);
        RETURN letter || convert_to(letter, encoding)::text;
      EXCEPTION WHEN untranslatable_character THEN RETURN NULL; END $$"""
    query = "SELECT convert_byte(n, pg_encoding_to_char({})) FROM generate_series(1, 255) n"
    statements = [function, *(query.format(n) for n in range(8, 35) if n not in (19, 32))]
    outcomes, expected = (run_script(address, statements) for address in create_databases())
    compare_outcomes(statements, outcomes, expected)
    assert not any(message for _, message in outcomes)


def copy_in(connection, options, data):
    with connection.cursor().copy(f"COPY towns FROM STDIN ({options})") as copy:
        copy.write(data)


def copy_out(connection, options):
    query = f"COPY (SELECT * FROM towns ORDER BY 1) TO STDOUT ({options})"
    with connection.cursor().copy(query) as copy:
        return b"".join(bytes(data) for data in copy)


def record_session(address):
    with psycopg.connect(address, autocommit=True, client_encoding="WIN1250") as connection:
        connection.execute('CREATE TABLE towns (id int PRIMARY KEY, "město" text)')
        connection.execute("INSERT INTO towns VALUES (1, 'Łódź'), (2, %t), (3, %b)", ["Plzeň"] * 2)
        query = "SELECT *, ARRAY[město], to_jsonb(t), to_tsvector(město) FROM towns t ORDER BY id"
        for result_format in (0, 1):
            result = connection.pgconn.exec_params(
                query.encode("cp1250"), (), result_format=result_format
            )
            yield result.fname(1), [result.get_value(r, c) for r in range(3) for c in range(5)]
        with pytest.raises(psycopg.errors.UntranslatableCharacter):
            connection.execute("SELECT chr(1078)")
        with pytest.raises(psycopg.errors.UndefinedColumn, match="město"):
            connection.execute("SELECT město")
        # The later rows take the path of bulk loads.
        lines = "".join(f"{number};Besançon €\r\n" for number in range(4, 20_000)).encode("cp1252")
        options = "FORMAT csv, DELIMITER ';', ENCODING 'windows-1252'"
        with pytest.raises(psycopg.errors.UntranslatableCharacter) as error:
            copy_in(connection, options, lines + b"0;a\x81\r\n")
        yield error.value.diag.message_primary, error.value.diag.context.split(":")[0]
        copy_in(connection, options, lines)
        binary_rows = copy_out(connection, "FORMAT binary")
        connection.execute("TRUNCATE towns")
        copy_in(connection, "FORMAT binary", binary_rows)
        yield binary_rows
        yield copy_out(connection, "FORMAT csv, HEADER")
        yield copy_out(connection, "ENCODING 'UTF8'")


def test_session_in_another_encoding(create_databases):
    actual, expected = (list(record_session(address)) for address in create_databases())
    assert actual == expected
