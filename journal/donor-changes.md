# Changing donors

## The problem

On five machines at full size, a joiner received 1 GB of a 17 GB snapshot in 280 s. Its donor had lost 60% of its
processor time, and a healthy node stood beside it. A donor was replaced only if it was silent.

## The rule

`DonorChangePolicy` measures the donor's rate in periods of 10 s. After a period in which the joiner mostly waited
for the donor, it changes if the rest would take 1.5 times as long as everything from another healthy donor, plus one
period. That must have held for as long as the staged bytes would take to arrive again. A catch-up has no staged
bytes, and uses the same rule.

Another donor's rate is its last measured one. For an untried donor it is the highest rate of this transfer, or
three times the present rate, within the rate limit. Each change therefore leads to an untried donor or a faster one.

## Options

| Option | Verdict |
|---|---|
| Choose by health reports alone | They miss a slow link, a slow disk and a donor whose budget has fallen to protect its clients |
| Assume that an untried donor reaches the rate limit | Behind a slow link, a node that returns when a snapshot is 90% complete would cause a change |
| Probe another donor while keeping the staged files | Loses nothing, but needs a second checkpoint and receiver, and both share the link. The first period loses at most 10 s anyway |
| Keep the received key ranges | They are at another log position, so each range would need its own replay |

## Results

| Case | Result |
|---|---|
| Processes: 126 MB, and the nearest donor sends 1 MiB/s | Snapshot in 12.9 s; catch-up of 115 MB in 14.0 s. Without a change, both need over 110 s |
| Model: 17 GB, one donor at 4 MB/s and the others at 170 | One change; at most 112 s instead of 4,250 |
| Model: a link of 10 MB/s | Each of four donors is tried once, for at most 35 s in addition to 1,700 |
| Model: the first donor is four times as fast as the others, but far below the limit | It is left three times, for 10 s each |

A joiner tells the previous donor to release its checkpoint. That frees the donor's disk at once. Otherwise a return
to that donor would also fail once, because it would offer a checkpoint whose start it has deleted.

A node that [sends its clients away](slow-nodes.md) says so in its heartbeats. It then ranks after every healthy donor, and is no
target of a change.
