# An old unnamed description typed a later client's values

- **Found by:** Independent testing of statement descriptions (a model). No release has the bug.
- **Symptom:** Through PgBouncer, an `INSERT` long after a change from `bigint` to `float8` stored 4.65e+18
  for 1500. A text parameter with binary results lost its time after a change from `date` to `timestamp`.
- **Cause:** [Keeping the described types](second-parse-lost-described-types.md) applied a description
  that was never bound to any later Parse of its text. The pooler had sent the first client's Bind and
  the second client's Describe to another session.
- **Fix:** Bind infers the types, and consults the description only if a binary format differs. A
  description expires with its transaction, or at a statement that is not a query or write. The session
  then cannot know which types the client used, so it gives 0A000, which asyncpg retries outside a block.
  A Query message outside a block discards the descriptions.
- **Cost:** After a type change, a pooled session can refuse one valid Bind per expired description.
- **Tests:** `test_expired_description_refuses_changed_format`, `test_query_message_discards_description`,
  `test_description_does_not_apply_after_own_change` and `test_description_does_not_type_text_parameter`.
- **Superseded:** [One catalog per transaction](../statement-descriptions.md) has replaced this fix and its tests.
