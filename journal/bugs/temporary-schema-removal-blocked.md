# One session stopped the removal of all temporary objects

- **Found by** independent testing of guards and clients (a model).
- **Symptom:** no temporary object was dropped any more after one cascade was refused, or on a distant node beside frequent schema changes. Another cascade dropped an attribute of stored composite values, which then returned the neighbouring field.
- **Cause:** one optimistic transaction dropped all abandoned schemas, without the checks that end a statement.
- **Fix:** the removal ends with `finish_catalog_edit`, runs on its own thread, locks the catalog header after a conflict, and falls back to one transaction per schema, with growing delays.
- **Rejected:** refusing every dependency of a permanent object on a temporary one. PostgreSQL accepts them, and most can be dropped.
- **Cost:** a schema whose cascade is refused stays until that changes, and `DISCARD TEMP` gets the same error.
- **Test:** `test_temporary_schema_does_not_block_removal_of_others`, `test_removal_of_temporary_type_leaves_composite_values_readable`, `test_distant_node_drops_temporary_objects_beside_schema_changes`.
