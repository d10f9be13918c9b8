# Unnamed descriptions of idle sessions exceeded the memory budget

- **Found by:** Independent testing of statement descriptions (a model). No release has the bug.
- **Symptom:** 2,000 idle connections, each with four described statements of 1.4 KB, took 872 MiB under a
  budget of 512 MiB.
- **Cause:** [The descriptions](second-parse-lost-described-types.md) kept whole plans without a charge.
- **Fix:** They keep only [a digest and the types](large-description-was-dropped.md), which count as prepared statements.
- **Test:** `test_idle_descriptions_stay_within_memory_budget`.
