"""Random tokens for the small languages inside strings: input syntax, formats and patterns."""

from collections.abc import Callable
from random import Random

from expressions import DATETIME_FIELDS, UNITS, split_words
from literals import make_input_text, quote_text, spell_type
from oracle import Statement

NUMBER_TOKENS = [*split_words("0 1 7 12 007 99999 . . - + e E e-3 e400 nan inf Infinity _ x"), " "]
ARRAY_TOKENS = [*split_words('{ } } , , " " \\ a 1 NULL null [1:2]= [2]= é'), " "]
JSON_TOKENS = [*split_words('{ } [ ] , : " "a" \\ \\u0041 \\n 0 1 - . e true null é'), " ", "\t"]
BYTEA_TOKENS = [*split_words("\\x \\ \\\\ 0 1 47 400 a F g = == QQ YWJj - { } é"), " ", "\n"]
INPUT_TOKENS = {
    **dict.fromkeys(["int2", "int8", "numeric", "float4", "float8"], NUMBER_TOKENS),
    **dict.fromkeys(["_text", "_int4"], ARRAY_TOKENS),
    **dict.fromkeys(["json", "jsonb"], JSON_TOKENS),
    **dict.fromkeys(["bytea", "uuid"], BYTEA_TOKENS),
    "bool": [*split_words("t r ue F alse y es n o N of f on 1 0"), " "],
}
DATETIME_TOKENS = [
    *DATETIME_FIELDS,
    *split_words('FM FM TH th TM FX Y I IY IYY HH12 SSSSS FF1 FF6 A.D. bc rm tz Dy day " \\ - : é'),
    " ",
]
NUMBER_FORMAT_TOKENS = [*split_words("9 9 9 99 0 0 00 , . . G D FM S $ %"), " "]
MESSAGE_TOKENS = split_words("% % % s s I L 1$ 2$ 3$ - * *1$ 0 4 a é")
LIKE_TOKENS = [*split_words("% % _ _ a a b A \\ \\ # é É"), " "]
ZONES = [
    *split_words("UTC utc+3 UTC-03:30 +05 -5:45 <+03>-3 EST edt Etc/GMT+3 EST5EDT CET x 3 a-24"),
    *split_words("europe/london America/Sao_Paulo Pacific/Apia Africa/Casablanca Asia/Kathmandu"),
]
INTERVAL_QUALIFIERS = [
    *split_words("year month day hour minute second second(2)"),
    *(f"day to {unit}" for unit in ("hour", "minute", "second", "second(0)")),
    *("year to month", "hour to minute", "hour to second", "minute to second"),
]


def join_tokens(random: Random, tokens: list[str], max_count: int) -> str:
    return "".join(random.choices(tokens, k=random.randint(1, max_count)))


def quote_tokens(random: Random, tokens: list[str], max_count: int) -> str:
    return quote_text(join_tokens(random, tokens, max_count))


def make_operand(random: Random, *type_names: str) -> str:
    type_name = random.choice(type_names)
    return f"{quote_text(make_input_text(random, type_name))}::{type_name}"


def generate_input(random: Random) -> str:
    type_name = random.choice(list(INPUT_TOKENS))
    text = make_input_text(random, type_name) if random.random() < 0.6 else ""
    index = random.randint(0, len(text))
    insertion = join_tokens(random, INPUT_TOKENS[type_name], 2 if text else 5)
    text = text[:index] + insertion + text[index + random.randrange(3) :]
    # As documented, Quorate's json rejects a damaged surrogate pair like jsonb.
    if type_name == "json" and "\\ud" in text:
        type_name = "jsonb"
    return f"{quote_text(text)}::{spell_type(random, type_name)}"


GENERATORS: dict[str, Callable[[Random], str]] = {
    "input": generate_input,
    "to_char of a time": lambda random: "to_char({}, {})".format(
        make_operand(random, "timestamp", "timestamptz", "interval", "date", "time"),
        quote_tokens(random, DATETIME_TOKENS, 3),
    ),
    "to_char of a number": lambda random: "to_char({}, {})".format(
        make_operand(random, "int4", "int8", "numeric", "numeric", "float8"),
        quote_tokens(random, NUMBER_FORMAT_TOKENS, 6),
    ),
    "format": lambda random: "format({}, {}, {})".format(
        quote_tokens(random, MESSAGE_TOKENS, 6),
        random.choice(["3", "-4", "NULL", "'a b'"]),
        make_operand(random, "text", "bool"),
    ),
    "decode": lambda random: "decode({}, '{}')".format(
        quote_tokens(random, BYTEA_TOKENS, 4), random.choice(["hex", "base64", "escape"])
    ),
    "like": lambda random: "{} {} {}{}".format(
        quote_tokens(random, LIKE_TOKENS, 3),
        random.choice(["LIKE", "ILIKE"]),
        quote_tokens(random, LIKE_TOKENS, 4),
        random.choice(["", "", " ESCAPE '#'", " ESCAPE ''", " ESCAPE '%'", " ESCAPE 'é'"]),
    ),
    "zone": lambda random: "{} AT TIME ZONE {}".format(
        make_operand(random, "timestamp", "timestamptz"),
        random.choice([quote_text(random.choice(ZONES)), make_operand(random, "interval")]),
    ),
    "unit": lambda random: "{}({}, {})".format(
        random.choice(["date_part", "date_trunc"]),
        quote_text(random.choice(UNITS)[: random.randint(1, 12)] + random.choice(["", "", "s"])),
        make_operand(random, "timestamp", "timestamptz", "interval", "time"),
    ),
    "qualified interval": lambda random: "INTERVAL {} {}".format(
        quote_text(random.choice(["1", "1.5", "1 2", "-1 2:03", "1:02", "1-2", "1 2:03:04.56"])),
        random.choice(INTERVAL_QUALIFIERS),
    ),
}


def generate_format_statement(random: Random) -> Statement:
    label = random.choice([*GENERATORS, "input", "input", "input", "to_char of a time"])
    return Statement(f"SELECT {GENERATORS[label](random)}", label)
