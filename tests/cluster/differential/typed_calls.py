"""Calls whose arguments must fit together: aggregates, frames, series, modifiers and paths."""

from collections.abc import Callable
from random import Random

from expressions import split_words
from format_texts import make_operand
from oracle import Statement

NUMBER_TYPES = ("int2", "int4", "int8", "numeric", "float4", "float8")
TIME_TYPES = ("date", "time", "timestamp", "timestamptz", "interval")
UNARY_AGGREGATES = split_words(
    "sum avg min max bit_and bit_or bit_xor variance var_pop stddev stddev_pop json_agg jsonb_agg"
)
BINARY_AGGREGATES = split_words(
    "corr covar_pop covar_samp regr_slope regr_intercept regr_r2 regr_avgx regr_sxx regr_sxy "
    "json_object_agg jsonb_object_agg"
)
KEYS = ("'a'", "'b'", "'0'", "'1'", "'-1'", "''", "' 1'", "'+1'", "'1a'", "NULL")


def make_rows(random: Random, type_name: str) -> str:
    """Returns a FROM item with the unique integer `i`, and `x` and `y` of one type."""

    def make_value() -> str:
        return f"NULL::{type_name}" if random.random() < 0.1 else make_operand(random, type_name)

    rows = (f"({i}, {make_value()}, {make_value()})" for i in range(random.randint(1, 4)))
    return f"(VALUES {', '.join(rows)}) v(i, x, y)"


def generate_aggregate(random: Random) -> str:
    type_name = random.choice([*NUMBER_TYPES, *NUMBER_TYPES, "interval", "time", "text"])
    fraction = random.choice(["0", "1", "0.5", "0.33", "1.5", "NULL", "ARRAY[0.7, NULL, 0.1]"])
    call = random.choice(
        [f"{random.choice(UNARY_AGGREGATES)}(x)", f"{random.choice(BINARY_AGGREGATES)}(x, y)"] * 2
        + [f"percentile_{random.choice(['cont', 'disc'])}({fraction}) WITHIN GROUP (ORDER BY x)"]
    )
    # Equal values that print differently have no defined order.
    if "disc" in call and type_name not in ("int2", "int4", "int8", "time", "text"):
        call = "count(x)"
    return f"{call} FROM {make_rows(random, type_name)}"


def generate_frame(random: Random) -> str:
    type_name = random.choice([*NUMBER_TYPES, *TIME_TYPES])
    offset_type = "interval" if type_name in TIME_TYPES else type_name
    bounds = [
        f"{make_operand(random, offset_type)} {random.choice(['PRECEDING', 'FOLLOWING'])}",
        random.choice(["CURRENT ROW", "UNBOUNDED FOLLOWING"]),
    ]
    if random.random() < 0.5:
        bounds = ["UNBOUNDED PRECEDING", bounds[0]]
    return (
        f"i, sum(1 << i) OVER (ORDER BY x{random.choice(['', ' DESC'])} RANGE BETWEEN "
        f"{' AND '.join(bounds)}) FROM {make_rows(random, type_name)} ORDER BY i"
    )


def generate_series(random: Random) -> str:
    start = make_operand(random, "timestamp", "timestamptz", "date")
    step = random.choice(["1 mon", "-1 mon", "1 day", "25 hours", "1 mon 1 day", "0", "1 year"])
    end = f"{start} + interval '{random.choice(['70 days', '-100 days', '0'])}'"
    return f"generate_series({start}, {end}, '{step}') LIMIT 80"


def generate_modifier(random: Random) -> str:
    precision = random.randint(0, 7)
    operand, target = random.choice(
        [
            (NUMBER_TYPES, f"numeric({random.randint(1, 20)}, {random.randint(-3, 8)})"),
            (("time", "timestamp", "interval"), f"time({precision})"),
            (("timestamp", "timestamptz"), f"timestamptz({precision})"),
            (("interval", "time"), f"interval minute to second({precision})"),
            (("text", "bool", "numeric", "name"), f"char({precision})"),
            (("_text",), f"varchar({precision})[]"),
            (("text", "int4", "bpchar"), '"char"'),
            (("int2", "int4", "int8", "text"), "oid"),
            (NUMBER_TYPES, f"float({random.randint(20, 30)})"),
        ]
    )
    return f"{make_operand(random, *operand)}::{target}"


def generate_json_call(random: Random) -> str:
    type_name = random.choice(["json", "jsonb"])
    document = make_operand(random, type_name)
    keys = ", ".join(random.choices(KEYS, k=random.randint(1, 2)))
    column_type = random.choice(["int", "text", "numeric(3, 1)", "bool", "jsonb", "json", "text[]"])
    return random.choice(
        [
            f"{type_name}_extract_path{random.choice(['', '_text'])}({document}, {keys})",
            f"jsonb_exists_{random.choice(['any', 'all'])}({document}::jsonb, ARRAY[{keys}])",
            f"jsonb_set({document}::jsonb, ARRAY[{keys}], '7'), {document}::jsonb #- ARRAY[{keys}]",
            f"({document}::jsonb)[{random.choice([*KEYS, '0', '-1'])}]",
            f"* FROM {type_name}_to_record({document}) r(a {column_type}, b text)",
        ]
    )


GENERATORS: dict[str, Callable[[Random], str]] = {
    "typed aggregate": generate_aggregate,
    "range frame": generate_frame,
    "time series": generate_series,
    "type modifier": generate_modifier,
    "json path": generate_json_call,
}


def generate_typed_statement(random: Random) -> Statement:
    label = random.choice([*GENERATORS, "typed aggregate"])
    return Statement(f"SELECT {GENERATORS[label](random)}", label, has_several_failures=True)
