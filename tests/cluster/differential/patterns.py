"""Generates regular expressions and SIMILAR TO patterns, with texts that they often match."""

from random import Random

from oracle import Statement

ATOMS = [
    *"aaaabbbc.. é1",
    "[ab]",
    "[^a]",
    "[a-c]",
    r"\w",
    r"\W",
    r"\d",
    r"\s",
    r"\D",
    "[[:upper:]]",
]
CONSTRAINTS = ["^", "$", r"\m", r"\M", r"\y", r"\Y", r"\A", r"\Z"]
LOOKAROUNDS = ["(?=", "(?!", "(?<=", "(?<!"]
QUANTIFIERS = [*"***+++???", "{2}", "{0}", "{1}", "{1,1}", "{0,2}", "{1,2}", "{2,}", "{2,3}"]
# Tokens for patterns that are often invalid.
SYNTAX_TOKENS = [
    *"ab12,-^$.|*+?()[]{}\\ #\né",
    *["[", "]", "-", "[^", "(?:", "(?i)", "(?x)", "(?n)", "(?#", "{1", "[:alpha:]", "[[:<:]]"],
    *[r"\d", r"\W", r"\y", r"\x61", r"\u0062", r"\012", r"\cJ", r"\n", r"\B", "***=", "***:"],
]
SIMILAR_TOKENS = [
    *"aaabbb%%%__|*+?().^$",
    "[ab]",
    "[^a]",
    "(a|ab)",
    "{1,2}",
    "#%",
    "#a",
    "[]a]",
    "[%]",
    "[[:alpha:]%]",
    "[^]_]",
    "[",
    "]",
]
FLAGS = ["", "", "", "", "", "i", "n", "p", "w", "x"]
CALLS = [
    "regexp_match({text}, {pattern}, {flags})",
    "regexp_match({text}, {pattern}, {flags})",
    "regexp_matches({text}, {pattern}, {flags} || 'g')",
    r"regexp_replace({text}, {pattern}, '<\&|\1|\2>', {flags} || 'g')",
    "regexp_replace({text}, {pattern}, '-', 2, 0, {flags})",
    "regexp_split_to_array({text}, {pattern}, {flags})",
    "regexp_instr({text}, {pattern}, 2, 1, 1, {flags}, 1), regexp_count({text}, {pattern})",
    "substring({text} FROM {pattern}), {text} ~ {pattern}, {text} ~* {pattern}",
]


def generate_pattern(random: Random, depth: int) -> str:
    branches = []
    for _ in range(
        random.choice([1, 1, 1, 2, 2, 3]) if depth < 2 else random.choice([1] * 5 + [2])
    ):
        branch = ""
        for _ in range(random.choice([0, 1, 1, 1, 2, 2, 2, 3, 3]) + (depth == 2)):
            if random.random() < 0.06:
                branch += random.choice(CONSTRAINTS)
                continue
            if depth > 0 and random.random() < 0.08:
                branch += random.choice(LOOKAROUNDS) + generate_pattern(random, depth - 1) + ")"
                continue
            if depth > 0 and random.random() < 0.5:
                branch += (
                    random.choice(["(", "(", "(?:"]) + generate_pattern(random, depth - 1) + ")"
                )
            else:
                branch += random.choice(ATOMS)
            if random.random() < 0.55:
                branch += random.choice(QUANTIFIERS) + random.choice(["", "", "?"])
        branches.append(branch)
    return "|".join(branches)


def generate_pattern_statement(random: Random) -> Statement:
    def join_tokens(tokens: list[str], max_count: int) -> str:
        return "".join(random.choices(tokens, k=random.randint(0, max_count)))

    alphabet = random.choice(["ab", "aab", "aaabbc", "aaabbbc é1A\n", "ab12-]{, \n"])
    text = "'" + join_tokens(list(alphabet), 10) + "'"
    form = random.random()
    if form < 0.1:
        pattern = '#"'.join(join_tokens(SIMILAR_TOKENS, 3) for _ in range(random.randint(1, 3)))
        call = random.choice(
            ["substring({} SIMILAR '{}' ESCAPE '#')", "{} SIMILAR TO '{}' ESCAPE '#'"]
        )
        return Statement("SELECT " + call.format(text, pattern), "SIMILAR")
    pattern = join_tokens(SYNTAX_TOKENS, 7) if form < 0.3 else generate_pattern(random, 2)
    call = random.choice(CALLS)
    flags = f"'{random.choice(FLAGS)}'"
    return Statement("SELECT " + call.format(text=text, pattern=f"'{pattern}'", flags=flags), call)
