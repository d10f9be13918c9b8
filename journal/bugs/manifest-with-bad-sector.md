# One unreadable copy of a manifest prevented every start

**Found by.** Independent testing of the platform (a model).

**Symptom.** With a bad sector in `manifest-a` or `MANIFEST-a`, each start ended with `Input/output error`, although the other copy was intact.

**Cause.** The copy is rewritten in place with less than a block, for which the kernel must read that block. The log's file `stable` had the same mistake.

**Fix.** After such a failure, `overwrite_record` empties the file and writes it again. The damaged copy is always written before the intact one.

**Cost.** None.

**Test.** `test_node_rewrites_file_with_bad_sector`.
