# A malformed expiry history aborted instead of reporting damage

- **Found by:** `peer_message_fuzzer` with coverage guidance, twice: after 1.6 and 6.4 million inputs.
- **Cause:** The in-memory test storage asserted that the history loads. With that fixed, `ExpiryHistory::load` threw `std::out_of_range` for a key
  that is shorter than its prefix. No release writes such a key.
- **Fix:** Both report data loss.
- **Test:** `ChangeWithTruncatedKeyIsDataLoss`.
