# A run of operator characters stalled a node

**Found by.** Independent testing of the parser's limits (a model).

**Symptom.** Any role could send a million `+` in a `DO` block, or half a million `/*`. No timeout ended the statement, and the node refused new clients.

**Cause.** The library's scanner matches the whole run for each operator or comment in it, which takes quadratic time, and it cannot yield.

**Fix.** A text with a run of over 256 such characters outside its literals and comments never reaches the scanner. The parser gives 54000, and a PL/pgSQL body 42601. After [a comment within an `E''` literal](continued-literal-hid-tokens.md), the library can take a literal for code, as further testing showed, so every later run counts.

**Test.** `tests/cluster/resources/test_operator_runs.py`.
