# Errors kept the values that they quoted outside the memory budget

- **Found by** independent testing of the documented limits (a model), as a lead.
- **Symptom:** 60 concurrent failed casts of a 20 MB text took 1,136 MiB of a 512 MiB budget, and 1,278 MiB if the clients did not read.
- **Cause:** the message contained the whole value, and waited in the output buffer after the statement's last memory check.
- **Fix:** each field of an error or notice is truncated to 64 KiB.
- **Cost:** PostgreSQL sends such a message whole.
- **Test:** `test_unread_errors_do_not_keep_the_values_that_they_quote`.
