"""Random input texts for the types that cluster version 4 adds."""

import json
from collections.abc import Callable
from functools import partial
from random import Random

BOUNDS = {
    "int4": ["-1", "0", "1", "2", "3", "5", "2147483646"],
    "int8": ["-1", "0", "1", "2", "4", "9223372036854775806"],
    "num": ["-Infinity", "-1", "0", "0.5", "1", "2", "NaN"],
    "date": ["-infinity", "2024-02-28", "2024-02-29", "2024-03-01", "infinity"],
    "tstz": ["-infinity", '"2024-01-01 00:00+02"', "2024-01-01", "2024-06-01", "infinity"],
}
PATH_LITERALS = ["1", "2", "0", "-1.5", '"a"', '"ab"', "null", "true", "$x"]
PATH_METHODS = ["type", "size", "abs", "floor", "ceiling", "double", "datetime"]


def make_address(random: Random) -> str:
    if random.random() < 0.6:
        octets = random.choices([0, 0, 1, 10, 128, 192, 224, 255], k=random.choice([1, 3, 4, 4, 4]))
        return ".".join(map(str, octets)) + random.choice(["", "/0", "/8", "/17", "/24", "/32"])
    host = random.choice(["::", "::1", "2001:db8::", "2001:db8::1:0", "::ffff:1.2.3.0", "f:0:1::"])
    return host + random.choice(["", "/0", "/32", "/49", "/64", "/120", "/128"])


def make_hardware_address(random: Random, size: int) -> str:
    octets = random.choices(["00", "08", "2B", "ff", "fe"], k=size)
    step = random.choice([1, 1, 2, 3, size])
    groups = ("".join(octets[start : start + step]) for start in range(0, size, step))
    return random.choice("::-.").join(groups)


def make_bits(random: Random) -> str:
    size = random.choice([0, 1, 3, 7, 7, 8, 8, 9, 14, 32, 33])
    return random.choice(["", "", "b", "x"]) + "".join(random.choices("01", k=size))


def make_range(random: Random, family: str) -> str:
    if random.random() < 0.1:
        return "empty"
    bounds = ["", *BOUNDS[family], ""]
    first, last = sorted(random.choices(range(len(bounds)), k=2))
    return f"{random.choice('[(')}{bounds[first]},{bounds[last]}{random.choice('])')}"


def make_multirange(random: Random, family: str) -> str:
    return "{" + ",".join(make_range(random, family) for _ in range(random.randint(0, 4))) + "}"


def make_array(random: Random) -> str:
    def make_elements(lengths: list[int]) -> str:
        if not lengths:
            return random.choice(["1", "1", "2", "3", "NULL"])
        return "{" + ",".join(make_elements(lengths[1:]) for _ in range(lengths[0])) + "}"

    lengths = random.choices([1, 2, 2, 3], k=random.choice([0, 1, 2, 2, 2, 3]))
    lower = random.choice([1, 1, 0, 2])
    bounds = "".join(f"[{lower}:{lower + length - 1}]" for length in lengths)
    return (f"{bounds}=" if lower != 1 else "") + make_elements(lengths) if lengths else "{}"


def make_document(random: Random, depth: int = 0) -> object:
    kind = random.randrange(3 if depth else 2) if depth < 3 else 2
    if kind == 2:
        return random.choice([0, 1, 2, -1.5, "a", "ab", "2", "2024-02-29", None, True])
    values = [make_document(random, depth + 1) for _ in range(random.randint(0, 3))]
    return values if kind == 0 else dict(zip("abc", values, strict=False))


def make_path_value(random: Random, depth: int, start: str) -> str:
    text = random.choice([start] * 12 + ["$", *PATH_LITERALS])
    for _ in range(random.randint(0, 3)):
        accessors = [".a", ".b", ".*", "[*]", "[0]", "[1 to last]", "[last - 1, 0]", ".**"]
        accessors += [".**{1 to 2}", ".**{last}", ".keyvalue().value"]
        accessors += [f".{random.choice(PATH_METHODS)}()"] * 2
        if depth < 2:
            accessors += [f" ? ({make_path_predicate(random, depth + 1, '@')})"] * 4
        text = f"({text}){random.choice(accessors)}"
    if depth < 2 and random.random() < 0.1:
        return f"{text} {random.choice('+-*/%')} {make_path_value(random, depth + 1, start)}"
    return f"-{text}" if random.random() < 0.05 else text


def make_path_predicate(random: Random, depth: int, start: str) -> str:
    if depth < 3 and random.random() < 0.3:
        left, right = (make_path_predicate(random, depth + 1, start) for _ in range(2))
        return random.choice(
            [f"{left} && {right}", f"{left} || {right}", f"!({left})", f"({left}) is unknown"]
        )
    left, right = (make_path_value(random, depth + 1, start) for _ in range(2))
    tests = [f"{left} {symbol} {right}" for symbol in ("==", "!=", "<", "<=", ">", ">=")]
    tests += [f"exists({left})", f'{left} starts with "a"', f'{left} like_regex "B$" flag "i"']
    return random.choice(tests)


def make_path(random: Random) -> str:
    make_text = random.choice([make_path_value, make_path_value, make_path_predicate])
    return random.choice(["", "", "strict "]) + make_text(random, 0, "$")


def make_point(random: Random) -> str:
    coordinates = ["0", "1", "1.0000001", "-2.5", "3", "1e300", "NaN", "-Infinity"]
    return "({},{})".format(*random.choices(coordinates, k=2))


def make_words(random: Random) -> str:
    return "".join(random.choices(["a", "A", "b", "B", "_", "%", "é", " "], k=random.randint(0, 3)))


EXTENDED_GENERATORS: dict[str, Callable[[Random], str]] = {
    "inet": make_address,
    "cidr": make_address,
    "macaddr": partial(make_hardware_address, size=6),
    "macaddr8": lambda random: make_hardware_address(random, random.choice([6, 8])),
    '"bit"': make_bits,
    "varbit": make_bits,
    "pg_lsn": lambda random: "/".join(random.choices(["0", "1a", "FFFFFFFF"], k=2)),
    "point": make_point,
    "citext": make_words,
    "jsonpath": make_path,
    "_int4": make_array,
    **{f"{family}range": partial(make_range, family=family) for family in BOUNDS},
    **{f"{family}multirange": partial(make_multirange, family=family) for family in BOUNDS},
}
GENERATORS = EXTENDED_GENERATORS | {
    "int4": lambda random: str(random.choice([-1, 0, 1, 1, 2, 2, 3, 8, 24, 200])),
    "text": make_words,
    "jsonb": lambda random: json.dumps(make_document(random)),
}
