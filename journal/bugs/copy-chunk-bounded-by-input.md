# A `COPY` of short lines into wide rows got 53200

- **Found by** independent testing of tables (a model).
- **Symptom:** 900 kB of input failed for a `char(4000)` column, and for 30 indexes, at a budget of 256 MiB. One thread loaded it.
- **Cause:** only its input bounded a chunk, and all of its rows and entries were encoded in memory.
- **Fix:** encoding stops at 16 MiB of output. The other records become a chunk of their own, which the session encodes next.
- **Rejected:** smaller chunks on a small budget pass the reported case, but fail for wider rows. Several segments for one chunk would bound the memory, but not the size of a batch.
- **Cost:** a chunk whose index entries take it over 16 MiB is finished by the session instead of a worker.
- **Test:** `test_copy_of_short_lines_fits_memory`.
