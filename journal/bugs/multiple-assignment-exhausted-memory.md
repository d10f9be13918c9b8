# A short `UPDATE` exhausted a node's memory in the parser

**Found by.** Independent testing of clients and privileges (a model).

**Symptom.** Any role could send `UPDATE t SET (a, b) = (WITH w AS (...) SELECT 1, 2)`, nested 25 times in 1.4 kB. The node allocated gigabytes, ignored `statement_timeout`, and exited when memory ran out. A list of 6,000 columns did the same.

**Cause.** In the grammar's tree all targets point to one source, and libpg_query serializes it once for each. The estimate of a parse assumed a size that is linear in the text, and skipped short texts.

**Fix.** A pass over the tokens estimates those copies before the parse. They count towards the statement's memory, and a large amount moves the parse off the SQL thread. Only a text in which `=` or a comment follows a parenthesis gets that pass.

**Cost.** An assignment to many hundreds of columns from one list can get 53200.

**Test.** `tests/cluster/resources/test_multiple_column_assignments.py`.
