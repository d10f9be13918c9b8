# Some statements blocked their thread, or passed the memory budget

- **Found by** independent testing of guards and of sessions (a model).
- **Symptom.** A regular expression, many calls on one large value, a long enum or password, and `DROP SCHEMA CASCADE` each blocked every connection of their thread for seconds, and ignored `statement_timeout`. A slow match in a replay stalled contended writes on every node. An `int2vector` literal, a long `GRANT`, a CSV file with a stray quote and the drop of a chain of views passed `memory_budget`.
- **Cause.** RE2 and SASLprep cannot be interrupted. The others were loops without checks, several of them quadratic.
- **Fix.** A long search is abandoned, through RE2's hooks, once its DFA fails or keeps discarding its cache. The project's own automaton, which checks for interrupts, then repeats it. A call with a large argument checks first. `DROP` uses an index of dependents and no recursion. DDL checks its limits per object, and the two buffers before they grow.
- **Wrong guess.** The slow compilation was blamed on RE2. The pattern parser searched the whole remaining pattern for a quantifier at each atom.
- **Failed attempt.** The first fix chose the automaton by RE2's worst case. Independent testing (a model) showed ordinary patterns over 10 kB texts running 1,000 times slower, and a long alternation refused as too complex.
- **Cost.** Such a search takes longer. RE2 is linked statically, because its shared library hides the hooks. A non-ASCII password over 2,048 bytes is refused.
- **Left.** [Single long calls](long-function-call-ignored-timeout.md) were fixed later.
- **Tests.** `tests/cluster/resources/test_statement_interruption.py`, `tests/cluster/resources/test_memory_budget.py`.
