# Referential actions ran in the order of their tables

- **Found in** the [unreleased work](../unreleased-work.md), which does not record how.
- **Symptom:** triggers fired in another order if two keys of one child table were created before and after another table's key.
- **Cause:** the keys were listed table by table.
- **Fix:** they are sorted by OID, which is the order of their creation.
- **Cost:** none.
- **Test:** `tests/cluster/routines/scripts/referential_action_order.sql`.
