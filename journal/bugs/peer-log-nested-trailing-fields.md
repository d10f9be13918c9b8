# XX001 when a slot's staged commit came from a peer's log

- **Symptom.** A new or replaced node could not read a slot whose backlog had a staged commit and then other changes. Never released.
- **Cause.** The reply embedded `StagedMutations` in a vector. `has_trailing_fields` is valid only at the end of a buffer, so the decoder took the next entry for amendments. The test's staged commit was the last entry.
- **Fix.** The reply has it as a string.
- **Test.** `test_replaced_node_serves_a_slot_from_the_log_of_a_peer`.
