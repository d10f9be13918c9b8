# Quoting or encoding a large value exceeded memory_budget

- **Found by** independent testing of guards (a model), and by measuring 40 calls on values of 64 MiB.
- **Symptom.** Under a budget of 256 MiB, `quote_literal`, `quote_ident`, `to_json`, `to_jsonb`, `format`, `encode` and the text of a `bytea` reached 285 to 357 MiB.
- **Cause.** They copied or reallocated the whole value without a check: the closing quote alone copied the result.
- **Fix.** Each checks the size before it allocates, and the quoting functions allocate once. The same calls reach at most 234 MiB, and get 53200 beyond that.
- **Test.** `test_large_argument_stays_within_memory_budget`.
