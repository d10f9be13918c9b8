# json_to_record() could not fill a composite column from an object

- **Found by** independent testing of query results (a model).
- **Symptom:** 22P02, "malformed record literal", for a member that is an object.
- **Cause:** every member was cast from its text.
- **Fix:** an object goes to `json_populate_record()`.
- **Cost:** none.
- **Test:** `json_object_fills_composite_column` in `type_cases/definitions.sql`.
