# Every scan held its own copies of wide rows

- **Found by** independent testing of the fix that kept wide blocks out of the cache (a model).
- **Symptom:** 100 open cursors over rows of 8 MiB took 848 MiB with a budget of 256 MiB. The previous release took 56 MiB.
- **Cause:** the cache had also made readers share those blocks. A scan held one block of every run.
- **Fix:** readers share an uncached block while any of them holds it, and a scan holds only the wide block of its next row, as a merge does.
- **Cost:** a scan over several runs reads wide rows twice. Scans at different rows still hold one each, outside the budget.
- **Tests:** `CostTest.OpenScansShareABlockThatIsTooLargeForTheCache`, `CostTest.MergeOfRunsWithWideRowsKeepsTheNewestVersions`.
