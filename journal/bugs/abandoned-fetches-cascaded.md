# One abandoned fetch made a joiner repeat many

- **Found by** repeated runs of `test_incremental_catch_up_sends_each_entry_once`, which failed once in 24.
- **Symptom:** on a link of 10 Mbit/s, donors sometimes sent up to 28 MB for 10 MB of entries.
- **Cause:** a lost notice or an epoch change abandons the outstanding fetches, but their replies still arrive and extend the log. The joiner then found that its new fetches no longer began at the log's end, and abandoned them too. Each round left more replies in transit, and the donor took the quick requests for a fast link and made them larger.
- **Fix:** a fetch stays outstanding while its announced range covers the next entry, and ends once the log has all of it. A reply that is shorter than its notice does not complete it.
- **Wrong guess:** the lost notice alone. It repeats at most three replies.
- **Measured:** before, 2 of 136 runs exceeded the test's 15 MB. After, the largest of 125 runs was 12.3 MB.
- **Cost:** none.
- **Test:** `JoinerTest.RepliesToAbandonedFetchesRepeatNoOutstandingRange`.
