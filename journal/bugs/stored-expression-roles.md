# A table owner's expressions ran as another role

- **Found by** independent testing of guards (a model).
- **Symptom.** A `CHECK` whose validation was taken over ran as `admin`. A child's default or check ran as the role that deleted the parent. Either could reset any sequence.
- **Cause.** `StandaloneContext` defaulted to the administrator, and referential actions kept the statement's role.
- **Fix.** Work without a client has only the privileges of `PUBLIC`, and a takeover those of the table's owner. A referential action runs as the child's owner. `set_config` cannot bring the caller's role back, and the details of a violation still depend on the caller's privileges.
- **Test.** `tests/cluster/security/test_stored_expression_roles.py`.
