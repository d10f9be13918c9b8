"""Input for the date and time types that is damaged, meant for another type, or random tokens."""

import re
from random import Random

from expressions import split_words
from literals import TYPES, corrupt_text, make_digits, make_input_text, quote_text, spell_type
from oracle import Statement

DATETIME_TYPES = ("date", "time", "timestamp", "timestamptz", "interval")
# None depends on the clock.
WORDS = split_words("""
    jan February sept Mon tues am PM ad BC at on T t z utc est cest japan Europe/Berlin Etc/GMT+3
    utc+3 a.b-2 epoch infinity -infinity allballs doy d x ago day days hour h min s ms us week mons
    year dec century millennium quarter P PT Y M W D H S e
""")
SEPARATORS = ("", "", "", " ", " ", " ", " ", "-", "-", ":", ":", ".", "/", ",", " -", " +", "_")
# PostgreSQL can overflow on a year in the millions with a day number, or a long compact date.
WRAPPING_YEAR = re.compile(r"\d{7}\D+\d{3}(?!\d)|\d{14}")
FORMAT_FIELDS = {
    "YYYY": ["2024", "1999", "24", "0"],
    "YY": ["24", "70", "5", "2024", "600"],
    "MM": ["01", "02", "2", "12", "13", "00"],
    "FMMM": ["2", "11"],
    "Mon": ["Jan", "FEB", "June"],
    "Month": ["February", "may      ", "Sep"],
    "DD": ["01", "7", "29", "31", "32"],
    "DDth": ["1st", "22nd", "3"],
    "DDD": ["001", "60", "366", "400"],
    "Dy": ["Mon", "sun"],
    "HH24": ["00", "9", "23", "24"],
    "HH12": ["01", "12", "13"],
    "MI": ["00", "5", "59", "60"],
    "SS": ["00", "7", "59", "60"],
    "MS": ["5", "003", "1234"],
    "US": ["5", "000123", "1234567"],
    "AM": ["am", "PM"],
    "BC": ["AD", "bc"],
    "TZH": ["+02", "-8", "05", "+16"],
    "TZM": ["00", "30", "60"],
}
FORMAT_LITERALS = ("", "", " ", " ", " ", "-", "-", ":", "/", ".", ", ", "  ", " - ", "T", "é", "0")


def generate_token(random: Random, type_name: str) -> str:
    kind = random.random()
    if kind < 0.3:
        return random.choice(WORDS)
    if kind < 0.55:
        return str(random.randint(0, 32))
    if kind < 0.75:
        return make_digits(random, random.choice([4, 6, 8]))
    return make_input_text(random, random.choice([type_name, type_name, "date", "time"]))


def generate_text(random: Random, type_name: str) -> str:
    kind = random.random()
    if kind < 0.2:
        return make_input_text(random, random.choice(TYPES))
    if kind < 0.55:
        tokens = [generate_token(random, type_name) for _ in range(random.randint(1, 4))]
        return "".join(token + random.choice(SEPARATORS) for token in tokens[1:]) + tokens[0]
    text = make_input_text(random, type_name)
    index = random.choice([0, len(text), random.randint(0, len(text))])
    insertion = random.choice(["", generate_token(random, type_name)]).join(
        random.choices(SEPARATORS, k=2)
    )
    return text[:index] + insertion + text[index + random.choice([0, 0, 1, 3]) :]


def generate_formatted_statement(random: Random) -> Statement:
    """Returns a call of to_date or to_timestamp whose text follows its format only roughly."""
    format_text = text = ""
    for field in random.choices(list(FORMAT_FIELDS), k=random.randint(1, 4)):
        literal = random.choice(FORMAT_LITERALS)
        format_text += field + (f'"{literal}"' if random.random() < 0.1 else literal)
        text += random.choice(FORMAT_FIELDS[field])
        text += literal if random.random() < 0.75 else random.choice(FORMAT_LITERALS)
    if random.random() < 0.15:
        text = corrupt_text(random, text)
    function = random.choice(["to_date", "to_timestamp", "to_timestamp"])
    return Statement(f"SELECT {function}({quote_text(text)}, {quote_text(format_text)})", function)


def generate_datetime_statement(random: Random) -> Statement:
    if random.random() < 0.25:
        return generate_formatted_statement(random)
    type_name = random.choice(DATETIME_TYPES)
    text = generate_text(random, type_name)
    while type_name != "interval" and WRAPPING_YEAR.search(text):
        text = generate_text(random, type_name)
    literal = quote_text(text)
    return Statement(f"SELECT {literal}::{spell_type(random, type_name)}", f"text as {type_name}")
