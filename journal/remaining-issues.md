# Why the remaining losses and wrong results stay

Each entry under "Lost data", "Wrong results" and "Security" in [the known issues](../docs/known-issues.md), and the record of why it is not fixed.
A proof gives two executions that a node cannot tell apart, and that need different results.

| Entry | Record |
|---|---|
| A restored sole voter accepts writes | [Proof](bugs/rollback-to-before-growth.md), and a Spin trace |
| A row that was written while most clocks were behind expires early | [Proofs](expiry-clock.md#rows-that-are-written-while-the-clocks-are-behind) of the three cases |
| `ARRAY[x]` of a domain over an array, in a routine | [Two failed attempts](bugs/array-of-domain-over-array.md). A fix is possible, with a type and a stored format for arrays of arrays |
| `restore --time` is off by the error of the clocks | [Proof](bugs/restore-omitted-commits-after-wrong-clocks.md) |
| A default read is stale after a pause with stopped clocks | [Proof](bugs/pause-with-stopped-clocks.md) |
| Rows live too long: one of two clocks is fast | [Proof](bugs/fast-peer-lengthens-rows.md) |
| Rows live too long: the writer's clock was ahead | Proof below |
| `restore --time` includes a later commit on asymmetric links | [Proof](bugs/timestamps-lagged-by-link-delay.md): no protocol measures the delay of one direction |
| A node without a quorum links to a removed node | [Proof](bugs/removed-node-certificate.md) |

## The writer's clock is ahead

A writer whose clock is D ahead of the others' sees the same as one whose clock is right, while the others have been D behind since `init`. Counting from their time
would expire the row D early in the second execution, once they are corrected. Counting from the writer's keeps it D too long in the first, which loses no data.
Trusting the majority would trade this entry for more lost data, so the later time stays.
