# A node that returned to release 0.3.0 stayed uninitialized

- **Found by** independent testing of the operator's tools (a model).
- **Symptom:** under an upgraded sequencer, it logged `dropping a malformed message` for ever.
- **Cause:** its peers remembered it as upgraded, and sent heartbeats with fields that it cannot read. Having received none, it omitted its epoch history, and the peers dropped such heartbeats before they noted the version.
- **Fix:** they note the version of those heartbeats too.
- **Test:** `test_node_returns_to_previous_release`.
