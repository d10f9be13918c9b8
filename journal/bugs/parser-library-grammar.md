# The parser library's grammar is not PostgreSQL's

- **Symptom:** `ALTER ROLE r PASSWORD $1` succeeded and locked the role out. `NOT /* c */ IN` gave 42601.
- **Cause:** libpg_query 15-4.0.0 applies seven patches to PostgreSQL's source. Two change the language. One
  accepts a parameter after `PASSWORD`, in every form of `SET`, as the field of `EXTRACT` and after a type's name.
  The other makes comments tokens, which defeats the parser's lookahead and the continuation of literals.
- **Fix:** `grammar_differences.cc` replaces comments with spaces before parsing, and rejects those parameters
  afterwards. A block comment between two literals stays, because PostgreSQL does not join them.
- **Not changed:** The library drops the grammar's hints, and the notice for a truncated identifier.
- **Test:** `test_grammar.py` compares SQLSTATEs, positions and rows with PostgreSQL 15.
