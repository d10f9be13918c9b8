# Two releases reported the same version

- **Found by** a review of the promises (a model).
- **Symptom:** `quorate --version`, `/status` and the log said 0.1.0 for both releases, although the upgrade steps depend on telling them apart.
- **Cause:** the project's version was not raised for the second release.
- **Fix:** this release is 0.3.0, and a test compares it with the programs of the earlier releases.
- **Cost:** none.
- **Test:** `test_version_is_later_than_that_of_earlier_releases`.
