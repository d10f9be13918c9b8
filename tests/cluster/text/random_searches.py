"""Random calls of the text search functions, and random rows and conditions for GIN indexes."""

import json
import random
from collections.abc import Iterable

WORD_TEXT = """parcel parcels delivered the a of depot Depots München ÄRZTE running or OR it's
naïve x1 42 left-hand at sorted Häuser paquets посылки"""
FRAGMENT_TEXT = """a b ab de com e E x 1 23 ü Ж ß \u0301 € \u2013 http :// www <b> </b> <!-- -->
<script> </script> &amp; &#x1f; <a href= <?x <!D"""
WORDS = WORD_TEXT.split()
# Without a backslash: PostgreSQL drops an unclosed tag whose quoted attribute ends with an escape.
FRAGMENTS = [*FRAGMENT_TEXT.split(), *"...---__//@@::~+<>&#;?='\",   "]
LANGUAGES = ["simple", "english", "german", "french", "russian", "dutch"]
NAME_PARTS = [*"ab kis Kis KİS kıs straße STRASSE οδος ΟΔΟΣ Mün mün 12".split(), " ", " ", "-"]  # noqa: RUF001, SIM905
ITEM_TABLE = """CREATE TABLE items
  (id int PRIMARY KEY, tags int[], details jsonb, paths jsonb, words tsvector, name text)"""
ITEM_INDEXES = [
    f"CREATE INDEX ON items USING gin ({keys})"
    for keys in ["tags, words", "details", "paths jsonb_path_ops", "name gin_trgm_ops"]
]


def quote_text(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


class SearchGenerator(random.Random):
    def make_fragments(self, fragments: list[str], max_count: int = 10) -> str:
        return quote_text("".join(self.choices(fragments, k=self.randint(0, max_count))))

    def make_document(self, max_word_count: int = 12) -> str:
        separators = [" "] * 8 + [", ", ". ", " <i>"]
        return self.make_fragments([w + s for w in WORDS for s in separators], max_word_count)

    def make_vector(self) -> str:
        lexemes = []
        for _ in range(self.randint(0, 6)):
            positions = [
                f"{self.randint(1, 9)}{self.choice(['', '', 'A', 'b', 'C'])}"
                for _ in range(self.choice([0, 1, 1, 1, 2, 2, 3, 4]))
            ]
            word = self.choice(["a", "ab", "b", "c", "d"])
            lexemes.append(f"{word}:{','.join(positions)}" if positions else word)
        return f"'{' '.join(lexemes)}'::tsvector"

    def make_query_text(self, words: list[str], depth: int = 3) -> str:
        if depth == 0 or self.random() < 0.25:
            return self.choice(words) + self.choice([""] * 8 + [":*", ":A", ":*bd"])
        left, right = (self.make_query_text(words, depth - 1) for _ in range(2))
        operator = self.choice(["&", "|", "|", "<->", "<->", "<2>", "<0>"])
        return self.choice([f"!{left}", f"{left}{operator}{right}", f"({left} {operator} {right})"])

    def make_statement(self) -> str:
        language = quote_text(self.choice(LANGUAGES))
        vector, other_vector = self.make_vector(), self.make_vector()
        query, other_query = (f"'{self.make_query_text(list('abcd'))}'::tsquery" for _ in range(2))
        word_query = f"to_tsquery({language}, {quote_text(self.make_query_text(WORDS, 2))})"
        options = (
            f"'MaxFragments={self.randint(0, 2)}, MinWords={self.randint(1, 4)},"
            f' MaxWords={self.randint(5, 9)}, HighlightAll={self.random() < 0.1}, StopSel="] "\''
        )
        web_text = self.make_fragments([*WORDS, *'     ""--:(&', " or "] * 2, 12)
        names = ", ".join(self.make_fragments(NAME_PARTS) for _ in range(2))
        expressions = [
            f"* FROM ts_parse('default', {self.make_fragments(FRAGMENTS)})",
            f"* FROM ts_debug({language}, {self.make_fragments(FRAGMENTS)})",
            f"similarity({names}), word_similarity({names}), strict_word_similarity({names})",
            f"to_tsvector({language}, {self.make_document()})",
            f"plainto_tsquery({self.make_document()}), phraseto_tsquery({self.make_document()})",
            f"to_tsquery({quote_text(self.make_query_text(['a', 'the', 'depot', 'x-ray']))})",
            f"websearch_to_tsquery({language}, {web_text})",
            f"{vector} @@ {query}, querytree({query}), tsquerysend({query})",
            f"ts_rank({vector}, {query.replace('*', '')}, {self.randrange(64)})",
            f"ts_rank_cd('{{0.3,-1,0.5,0.9}}', {vector}, {query}, {self.randrange(64)})",
            f"{vector} || {other_vector}, {vector} < {other_vector}, tsvectorsend({vector})",
            f"{query} <-> !!{other_query}, {query} @> {other_query}",
            f"ts_headline({language}, {self.make_document(40)}, {word_query}, {options})",
            f"""{self.make_fragments([*"aab  ::,1'*A0", chr(92)])}::tsvector""",
            f"""{self.make_fragments([*"aab  :&|!()'*A", "<->", "<1", ">"], 6)}::tsquery""",
        ]
        return f"SELECT {self.choice(expressions)}"

    def make_json(self, depth: int = 2) -> object:
        children = [self.make_json(depth - 1) for _ in range(self.randint(0, 2) if depth else 0)]
        scalar = self.choice([1, 1.0, 2, "a", "b", "1", "ü", None, True])
        containers = [children, *[{self.choice("abü"): child for child in children}] * 2]
        return self.choice([scalar, *containers]) if depth else scalar

    def make_tags(self) -> str:
        tags = self.choices([*"123456", "NULL"], k=self.randint(0, 3))
        return quote_text("{" + ",".join(tags * self.choice([1, 1, 1, 40])) + "}")

    def make_upsert(self, ids: Iterable[int]) -> str:
        rows = []
        for row_id in ids:
            document = quote_text(json.dumps(self.make_json()))
            name = self.make_fragments(NAME_PARTS, 5)
            values = [self.make_tags(), document, document, self.make_vector(), name]
            values[self.randrange(5)] = "NULL"
            rows.append(f"({row_id}, {', '.join(values)})")
        return f"""INSERT INTO items VALUES {", ".join(rows)} ON CONFLICT (id)
          DO UPDATE SET (id, tags, details, paths, words, name) = ROW(excluded.*)"""

    def make_json_test(self, root: str) -> str:
        steps = "".join(
            self.choices([".a", ".b", '."ü"', "[*]", "[0]", ".*"], k=self.randint(0, 2))
        )
        test = f"{root}{steps} {self.choice(['==', '==', '!='])} {json.dumps(self.make_json(0))}"
        if self.random() < 0.6:
            return test
        other = self.make_json_test(root)
        nested = f"exists({root}{steps} ? ({self.make_json_test('@')}))"
        return self.choice([f"{test} && {other}", f"{test} || {other}", f"!({test})", nested])

    def make_condition(self) -> str:
        column = self.choice(["details", "paths"])
        collation = self.choice(["default", "C", "C.utf8", "und-x-icu", "tr-x-icu"])
        name = f'name COLLATE "{collation}"'
        like_pattern = self.make_fragments([*NAME_PARTS, *"%%%%%%%%_"], 4)
        regex = self.make_fragments([*NAME_PARTS, *"^$.|", "(ab|kis)", "(mün)+", "x?", "[kK]"], 4)
        similar_text = self.make_fragments(NAME_PARTS, self.choice([3, 3, 60]))
        conditions = [
            f"tags {self.choice(['@>', '<@', '&&', '='])} {self.make_tags()}",
            f"{self.make_tags()} <@ tags AND words @@ '{self.make_query_text(list('abcd'), 1)}'",
            f"'{self.make_query_text(list('abcd'))}' @@ words",
            f"{column} @> {quote_text(json.dumps(self.make_json()))}",
            f"details ? '{self.choice('ab1')}'",
            f"details {self.choice(['?|', '?&'])} '{self.choice(['{}', '{a,ü}', '{b,NULL}'])}'",
            f"{column} @@ '{self.choice(['', 'strict '])}{self.make_json_test('$')}'",
            f"{column} @? '$ ? ({self.make_json_test('@')})'",
            f"{name} {self.choice(['LIKE', 'ILIKE', 'ILIKE', '='])} {like_pattern}",
            f"{name} {self.choice(['~', '~*'])} {regex}",
            f"name {self.choice(['%', '%>', '%>>'])} {similar_text}",
        ]
        return self.choice(conditions)
