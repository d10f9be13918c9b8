# A checksum that failed counted as a mismatch

- **Found by** a review of the verifier (a model).
- **Symptom:** if one node could not read a block during `verify`, every node logged `checksums differ`, and `QuorateChecksumMismatch` fired. If all nodes failed alike, no alert fired.
- **Cause:** the error's text was compared as part of the checksum.
- **Fix:** a result with an error is compared with nothing. It counts in `quorate_checksum_failures_total`, and the log names the node and the error.
- **Cost:** the mismatch was the only alert for damage, so operators must add the new rule `QuorateChecksumFailed`.
- **Test:** `test_read_error_of_verify_is_no_checksum_mismatch`.
