# Open blocks retained the texts of finished statements

- **Found by:** Independent testing of binary parameters (a model). No release has the bug.
- **Symptom:** 450 open blocks, each after four unnamed queries of 240 KB, took 336 MiB of a 384 MiB budget,
  and valid queries got 53200.
- **Cause:** A block [keeps its bound descriptions](block-lost-described-types.md), and those of up to
  256 KiB were not charged.
- **Fix:** A description holds [a digest](large-description-was-dropped.md) in place of its text.
- **Test:** `tests/cluster/clients/test_block_description_memory.py`.
