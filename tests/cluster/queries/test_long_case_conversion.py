"""A long text is converted in chunks, whose boundaries must not change the result."""

import random

import pytest

# Characters whose mapping, or whose word boundary, depends on their neighbours.
ALPHABET = "  \n\rΣΣηήάΐIİiìjJaß'.:1ŉ中ก\u0301\u0307\u0345\u00ad\u200d"


@pytest.mark.parametrize("locale", ["und", "el", "lt", "nl", "tr"])
def test_case_conversion_matches_postgres(compared_connections, locale):
    text = "".join(random.Random(locale).choices(ALPHABET, k=50_000))
    # Each prefix moves the boundary to another position of the text.
    query = f"""SELECT md5(lower(text)), md5(upper(text)), md5(initcap(text))
        FROM (SELECT (repeat('-', 60 * length) || %s) COLLATE "{locale}-x-icu" AS text, length
              FROM generate_series(0, 39) length) texts ORDER BY length"""
    actual, expected = (client.execute(query, [text]).fetchall() for client in compared_connections)
    assert actual == expected
