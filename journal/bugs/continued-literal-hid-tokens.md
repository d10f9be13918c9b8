# A comment inside a continued `E''` literal hid tokens from the limits

**Found by.** Independent testing of the parser's limits (a model).

**Symptom.** After `E'a' -- note`, a new line and `'\''`, an expression of any depth passed the nesting limit and ended the node. Such a literal could also lose text that looked like a comment, or get 42601.

**Cause.** [The library's scanner](parser-library-grammar.md) does not continue a literal across a comment, and read the second part without escapes. The parser got the text without comments, and read it with them. Every pass over the tokens then disagreed with the parser about what was inside a literal.

**Fix.** `visit_tokens` finds the end of each `E''` literal itself, and scans again from there if the scanner ended it earlier. `PREPARE` uses it too.

**A second way**, found by further testing: a block comment just before a lexical error was removed, which joined two literals and so ended the error. The parser now gets a text with such an error unchanged. So it accepts only a text whose every token the limits have seen.

**Test.** `tests/cluster/queries/test_continued_literals.py`.
