# A node did not send its intermediate certificates

**Found by.** Independent testing of the documented limits (a model).

**Symptom.** A client that trusted only the root failed to verify the node.

**Cause.** Only the first certificate of the file was loaded.

**Fix.** The whole chain is loaded, sent, and used when the node checks its own certificate.

**Cost.** None.

**Test.** `test_client_verifies_certificate_chain_with_root_only`.
