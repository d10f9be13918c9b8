"""Random input text for each type: mostly valid, with boundary values and some malformed text."""

import json
from collections.abc import Callable
from random import Random

ENUM_LABELS = ("low", "medium", "high", "Very High")
TIME_ZONES = ("UTC", "America/New_York", "Europe/Berlin", "Asia/Kolkata", "Australia/Lord_Howe")
WORDS = ("", "a", "b", "ab", "abc", "A", "Ab c", " ", "a ", "  b", "a,b,,c", "é", "日本語", "ß€😀")
WORDS += ("12", "-3.5", "%", "a_c", "it's", 'q"t', "x\\y", "foo bar baz", "null", "line\nbreak")
JSON_KEYS = ("a", "b", "c", "ab", "", "é", "0", "1")


def quote_text(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def make_digits(random: Random, max_count: int) -> str:
    return "".join(random.choices("0123456789", k=random.randint(1, max_count)))


def make_integer(random: Random, bit_count: int) -> str:
    limit = 1 << (bit_count - 1)
    kind = random.random()
    if kind < 0.7:
        return str(random.randint(-3, 12))
    if kind < 0.8:
        return str(random.choice([limit - 1, -limit, limit - 2, 1 - limit]))
    return str(random.randint(-limit, limit - 1) >> random.randrange(bit_count))


def make_decimal(random: Random) -> str:
    sign = random.choice(["", "", "-"])
    kind = random.random()
    if kind < 0.06:
        return random.choice(["NaN", "Infinity", "-Infinity", "0", "0.00", "-0", "1", "1.0"])
    if kind < 0.3:
        return f"{sign}{random.randint(0, 12)}{random.choice(['', '.5', '.0', '.25', '.50'])}"
    if kind < 0.75:
        return f"{sign}{make_digits(random, 4)}.{make_digits(random, 5)}"
    if kind < 0.9:
        return f"{sign}{make_digits(random, 3)}.{make_digits(random, 9)}e{random.randint(-30, 30)}"
    return f"{sign}{make_digits(random, 45)}.{make_digits(random, 25)}"


def make_text(random: Random) -> str:
    return "".join(random.choices(WORDS, k=random.choice([1, 1, 1, 2, 4])))


def make_date(random: Random) -> str:
    year = random.choice([random.randint(1995, 2030)] * 6 + [random.randint(1, 3000), 2024, 2000])
    month, day = (
        random.randint(1, 12),
        random.choice([1, 15, 28, 29, 30, 31, random.randint(1, 28)]),
    )
    if random.random() < 0.15:
        return random.choice(["2024-03-10", "2024-11-03", "2024-03-31", "2024-10-27", "2024-02-29"])
    name = ["Jan", "February", "mar", "APR", "May", "June"][month % 6]
    alternatives = [
        f"{month}/{day}/{year}",
        f"{year:04}{month:02}{day:02}",
        f"{name} {day}, {year}",
    ]
    alternatives += [f"{day} {name} {year}", f"{day:02}-{name}-{year}", f"{year}/{month}/{day}"]
    return (
        f"{year:04}-{month:02}-{day:02}" if random.random() < 0.85 else random.choice(alternatives)
    )


def make_time(random: Random) -> str:
    if random.random() < 0.2:
        return random.choice(
            ["00:00", "24:00:00", "23:59:59.999999", "02:30", "01:30:00", "4:05 PM", "12:00 am"]
        )
    fraction = random.choice(["", "", "." + make_digits(random, 7)])
    return (
        f"{random.randrange(24):02}:{random.randrange(60):02}:{random.randrange(60):02}{fraction}"
    )


def make_timestamp(random: Random) -> str:
    if random.random() < 0.04:
        return random.choice(["infinity", "-infinity", "epoch", "0044-03-15 12:00 BC"])
    date = make_date(random)
    separator = "T" if date[4:5] == "-" and random.random() < 0.2 else " "
    zone = random.choice([""] * 6 + ["Z", "+02", "-08:00", " +0530", " PST", " Europe/Berlin"])
    return date if random.random() < 0.1 else f"{date}{separator}{make_time(random)}{zone}"


def make_interval(random: Random) -> str:
    if random.random() < 0.15:
        return random.choice(
            ["P1Y2M3DT4H5M6S", "PT1.5H", "P2W", "1-2", "3 4:05:06", "-1 2:03", "0", "90", "24:00"]
            + [
                "1 mon",
                "30 days",
                "@ 1 day ago",
                "1:2.5",
                "-1-2 +3 -4:05:06",
                "P0001-02-03T04:05:06",
            ]
        )
    units = ["years", "mon", "weeks", "days", "hours", "min", "seconds", "ms"]
    fields = [
        f"{random.randint(-9, 40)}{random.choice(['', '', '', '.5', '.123'])} {unit}"
        for unit in sorted(random.sample(units, random.randint(1, 4)), key=units.index)
    ]
    return " ".join(fields)


def make_json(random: Random, depth: int = 0) -> str:
    kind = random.random() + depth * 0.25
    separator = random.choice([",", ", ", " , "])
    child_count = random.randint(0, 4)
    if kind < 0.45:
        members = (
            f"{json.dumps(random.choice(JSON_KEYS))}: {make_json(random, depth + 1)}"
            for _ in range(child_count)
        )
        return "{" + separator.join(members) + "}"
    if kind < 0.75:
        return "[" + separator.join(make_json(random, depth + 1) for _ in range(child_count)) + "]"
    string = json.dumps(random.choice(WORDS), ensure_ascii=random.random() < 0.3)
    return random.choice(["null", "true", "false", "1", "2", "1.0", "-0.50", "1e3", '"a"', string])


def make_array(random: Random, element_type: str) -> str:
    def make_element() -> str:
        if random.random() < 0.1:
            return "NULL"
        text = make_input_text(random, element_type)
        is_plain = text.isalnum() and random.random() < 0.8
        return text if is_plain else '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'

    element_count = random.randint(0, 4)
    bounds = f"[0:{element_count - 1}]=" if element_count and random.random() < 0.05 else ""
    return bounds + "{" + ",".join(make_element() for _ in range(element_count)) + "}"


GENERATORS: dict[str, Callable[[Random], str]] = {
    "bool": lambda random: random.choice(["t", "f", "true", "FALSE", "yes", "off", "1", "0"]),
    "int2": lambda random: make_integer(random, 16),
    "int4": lambda random: make_integer(random, 32),
    "int8": lambda random: make_integer(random, 64),
    "numeric": make_decimal,
    "float4": make_decimal,
    "float8": make_decimal,
    "text": make_text,
    "varchar": make_text,
    "bpchar": make_text,
    "name": make_text,
    "bytea": lambda random: random.choice(
        ["abc", "a\\000\\001b", "\\x" + random.randbytes(random.randrange(6)).hex()]
    ),
    "uuid": lambda random: random.choice([random.randbytes(16).hex(), "0" * 31 + "1"]),
    "date": lambda random: make_timestamp(random) if random.random() < 0.2 else make_date(random),
    "time": make_time,
    "timestamp": make_timestamp,
    "timestamptz": make_timestamp,
    "interval": make_interval,
    "json": make_json,
    "jsonb": make_json,
    "priority": lambda random: random.choice(ENUM_LABELS),
}
ARRAY_ELEMENT_TYPES = ("int4", "int8", "text", "numeric", "timestamptz", "priority", "bool")
# Spelled as in pg_type.typname, where an array type starts with an underscore.
TYPES = (*GENERATORS, *(f"_{element_type}" for element_type in ARRAY_ELEMENT_TYPES))
MODIFIED_TYPES = {
    "varchar": ["varchar(3)", "varchar(20)"],
    "bpchar": ["char(1)", "char(5)"],
    "numeric": ["numeric(5,2)", "numeric(12)", "numeric(40,10)", "numeric(3,-1)", "numeric(2,4)"],
    "time": ["time(0)", "time(3)"],
    "timestamp": ["timestamp(0)", "timestamp(2)"],
    "timestamptz": ["timestamptz(0)", "timestamptz(3)"],
    "interval": [
        "interval(1)",
        "interval day",
        "interval year to month",
        "interval hour to minute",
    ],
    "_numeric": ["numeric(6,1)[]"],
}


def make_input_text(random: Random, type_name: str) -> str:
    if type_name.startswith("_"):
        return make_array(random, type_name[1:])
    return GENERATORS[type_name](random)


def spell_type(random: Random, type_name: str) -> str:
    """Returns the SQL spelling of `type_name`, sometimes with a modifier."""
    if type_name in MODIFIED_TYPES and random.random() < 0.4:
        return random.choice(MODIFIED_TYPES[type_name])
    return f"{type_name[1:]}[]" if type_name.startswith("_") else type_name


def corrupt_text(random: Random, text: str) -> str:
    index = random.randint(0, len(text))
    return random.choice(
        [f" {text} ", text[:index], text[:index] + random.choice("!9 ") + text[index:], ""]
    )


def corrupt_bytes(random: Random, value: bytes) -> bytes:
    index = random.randrange(len(value))
    byte = bytes([random.choice([0, 1, 2, 0x40, 0x7F, 0x80, 0xFF])])
    return random.choice(
        [value[:index], value + byte] + [value[:index] + byte + value[index + 1 :]] * 4
    )
