# A lagging or cut-off node accepted a revoked login

- **Found by:** Independent testing of sessions and of recorded histories (models).
- **Symptom:** With `quorate.allow_stale_reads`, a disabled role logged in on a cut-off node with
  its old password, and wrote once the link healed. A lagging node accepted the old password and
  refused the new one. A role's own `allow_stale_reads` was ignored at login.
- **Cause:** Authentication read a local snapshot, confirmed only a missing role, and looked only at
  the connection's options.
- **Fix:** A login on a synced node waits for a barrier. One without a quorum keeps its credentials:
  each later snapshot must accept them, and the first statement on a synced node checks them after a
  barrier. A revoked session gets 28000 and is closed.
- **Cost:** One round trip between sites for each login. The waits overlap: 4,000 simultaneous logins
  on a follower took 1.35 to 1.59 s, against 1.60 to 1.70 s before (three runs each, over loopback
  without TLS, with a cheap verifier, on a loaded machine). Emulated links were not measured.
- **Tests:** `tests/cluster/security/test_revoked_logins.py`, and
  `test_login_without_quorum_obeys_allow_stale_reads`.
