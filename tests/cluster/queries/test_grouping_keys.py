"""Compares with PostgreSQL which expressions a grouping set replaces by NULL."""

import itertools

import psycopg
from postgres_server import run_postgres

SCHEMA = """CREATE TABLE parcels (id int PRIMARY KEY, n int, t text, v varchar, w varchar(9),
                                  r real, d date);
            INSERT INTO parcels VALUES (1, 10, 'ta', 'va', 'wa', 1.5, '2020-01-01'),
                                       (2, 20, 'tb', 'vb', 'wb', 2, '2020-01-02')"""
# Operands, their casts, and the expressions over both.
FAMILIES = [
    (
        ["t", "v", "w", "left(t, 2)", "coalesce(v, w)", "(SELECT v)", "(SELECT t)"],
        ["", "::text", "::varchar", "::varchar::text", "::text::varchar"],
        ["{}", "lower({})", "{} || '-'", "{} = 'va'", "coalesce({}, 'z')", "ARRAY[{}]"],
    ),
    (
        ["n", "(n + 1)", "(SELECT n)", "(n > 10)::int", "EXISTS (SELECT WHERE n > 10)::int"],
        ["", "::bigint", "::bigint::int"],
        ["{}", "{} + 1::bigint", "{} > 10", "coalesce({}, 0::bigint)", "nullif({}, 10::bigint)"],
    ),
    (["r", "abs(r)"], ["", "::float8"], ["{}", "{} * 2::float8", "sqrt({})"]),
    (
        ["d"],
        ["", "::timestamp"],
        [
            "{}",
            "{} < timestamp '2020-01-02'",
            "{} IN (timestamp 'epoch', timestamp '2020-01-02')",
            "coalesce({}, timestamp 'epoch')",
        ],
    ),
]


def generate_queries():
    """Every column is grouped in every set, so that PostgreSQL reads none from an arbitrary row."""
    for operands, casts, forms in FAMILIES:
        for operand, key_cast, cast in itertools.product(operands, casts, casts):
            key = operand + key_cast
            targets = ", ".join(form.format(operand + cast) for form in forms)
            for columns in ["id", "n, t, v, w, r, d"]:
                yield f"SELECT {targets} FROM parcels GROUP BY {columns}, ROLLUP ({key})"
                yield (
                    f"SELECT {key}, grouping({key}) FROM parcels GROUP BY ROLLUP ({key}), {columns}"
                )


def fetch_result(connection, query):
    try:
        return sorted(connection.execute(query).fetchall(), key=str)
    except psycopg.Error as error:
        return error.sqlstate


def test_omitted_keys_are_null_as_in_postgres(shared_cluster):
    with (
        run_postgres() as address,
        psycopg.connect(address, autocommit=True) as postgres,
        shared_cluster.nodes[0].open_connection() as quorate,
    ):
        postgres.execute(SCHEMA)
        quorate.execute(SCHEMA)
        differences = {
            query: (actual, expected)
            for query in dict.fromkeys(generate_queries())
            if (actual := fetch_result(quorate, query))
            != (expected := fetch_result(postgres, query))
        }
    assert differences == {}
