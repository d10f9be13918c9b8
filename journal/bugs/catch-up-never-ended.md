# A catch-up never ended on a slow, congested or flapping link

**Found by.** Independent testing of replication (a model).

**Symptom.** A node fell further behind on a link with under twice the write rate. A cut of 4 s restarted a snapshot. After a delay, transfers collapsed under their own duplicates.

**Cause.** The live stream overflowed the joiner's buffer and was fetched again. The receiver blamed its donor for its own isolation. Every timeout repeated all outstanding requests.

**Fix.** The sequencer pauses the stream before that buffer overflows. A snapshot waits while the joiner has no sequencer. A timeout sends a probe, whose reply arrives in order and so proves a loss. Probes alone did not suffice for fetches at 5 Mbit/s, where heartbeats are lost too, so the donor also adapts the size of its replies.

**Cost.** One more round trip after a real loss; a catch-up starts with replies of 256 KiB. Still open: at 5 Mbit/s nothing is sent twice, but the transport delivers only 2.3 Mbit/s.

**Test.** `tests/cluster/replication/test_catch_up_links.py`.
