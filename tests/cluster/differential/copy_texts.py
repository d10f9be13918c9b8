"""COPY of random, often malformed, text and CSV under random options."""

from random import Random

from expressions import split_words
from format_texts import join_tokens, quote_tokens
from literals import quote_text
from oracle import Oracle, Statement

FIELD_TOKENS = [
    *split_words('a a b é 1 " " "" \' \\ \\N \\\\ \\t \\n \\x41 \\101 \\. N , ; NULL'),
    *("", "", " ", "\t", "\n", "\r"),
]


def make_options(random: Random, is_input: bool) -> tuple[str, str, str]:
    """Returns the option list, the delimiter and the quote, which is empty for the text format."""
    is_csv = random.random() < 0.6
    delimiter = random.choice(["," if is_csv else "\t"] * 4 + [";", " ", "a", '"'])
    quote = random.choice(['"', '"', '"', "'"]) if is_csv else ""
    choices = ["HEADER", "NULL ''", "NULL 'NULL'", "NULL '\\N'"]
    choices += ["HEADER match"] if is_input and random.random() < 0.3 else []
    if is_csv or random.random() < 0.1:
        choices += ["ESCAPE '\\'", "ESCAPE ''''"]
        choices += ["FORCE_NULL (a)", "FORCE_NOT_NULL (a, b)"] if is_input else ["FORCE_QUOTE (b)"]
    options = [*random.sample(choices, random.randint(0, 2)), f"DELIMITER {quote_text(delimiter)}"]
    options += ["FORMAT csv", f"QUOTE {quote_text(quote)}"] if is_csv else []
    return ", ".join(options), delimiter, quote


def generate_copy_from(random: Random) -> Statement:
    options, delimiter, quote = make_options(random, is_input=True)

    def make_field() -> str:
        enclosure = random.choice(["", quote])
        return enclosure + join_tokens(random, FIELD_TOKENS, 2) + enclosure

    lines = [make_field() + delimiter + make_field() for _ in range(random.randint(1, 2))]
    lines = random.choice([[], [], [f"a{delimiter}b"]]) + lines
    lines += random.choice([[], [], [], ["\\."], ["\\.", "x"], [""]])
    line_ending = random.choice(["\n", "\n", "\r\n", "\r"])
    data = (line_ending.join(lines) + random.choice([line_ending] * 3 + [""])).encode()
    offset = random.randint(0, len(data))
    return Statement(
        f"COPY copied FROM STDIN ({options})",
        "copy from",
        is_simple_query=True,
        copy_input=(data[:offset], data[offset:]),
    )


def generate_copy_to(random: Random) -> Statement:
    columns = [f"{quote_tokens(random, FIELD_TOKENS, 2)} AS b", "NULL AS a"][: random.randint(1, 2)]
    options = make_options(random, is_input=False)[0]
    sql = f"COPY (SELECT {', '.join(columns)}) TO STDOUT ({options})"
    return Statement(sql, "copy to", is_simple_query=True)


def check_copy_statements(oracle: Oracle, random: Random, statement_count: int) -> None:
    oracle.compare_statement(Statement("CREATE TABLE copied (a text, b text)", "copy"))
    for _ in range(statement_count):
        oracle.compare_statement(generate_copy_to(random))
        statement = generate_copy_from(random)
        oracle.compare_statement(statement)
        # The comment puts the input into the report of a mismatch.
        sql = f"DELETE FROM copied RETURNING * -- {statement.sql!r} {statement.copy_input}"
        oracle.compare_statement(Statement(sql, "copied rows", is_ordered=False))
    oracle.compare_statement(Statement("DROP TABLE copied", "copy"))
