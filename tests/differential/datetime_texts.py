"""Input for the date and time types that is damaged, meant for another type, or random tokens."""

from random import Random

from expressions import split_words
from literals import TYPES, make_digits, make_input_text, quote_text, spell_type
from oracle import Statement

DATETIME_TYPES = ("date", "time", "timestamp", "timestamptz", "interval")
# None depends on the clock.
WORDS = split_words("""
    jan February sept Mon tues am PM ad BC at on T t z utc est cest japan Europe/Berlin Etc/GMT+3
    utc+3 a.b-2 epoch infinity -infinity allballs doy d x ago day days hour h min s ms us week mons
    year dec century millennium quarter P PT Y M W D H S e
""")
SEPARATORS = ("", "", "", " ", " ", " ", " ", "-", "-", ":", ":", ".", "/", ",", " -", " +", "_")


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


def generate_datetime_statement(random: Random) -> Statement:
    type_name = random.choice(DATETIME_TYPES)
    literal = quote_text(generate_text(random, type_name))
    return Statement(f"SELECT {literal}::{spell_type(random, type_name)}", f"text as {type_name}")
