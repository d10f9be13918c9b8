# Positions for reading one's own writes

## Problem

Behind a round-robin balancer, 39% of reads missed the client's preceding insert. Linearizable reads fix that for a
round trip between sites each. A client that carries its commit's position needs none, but a sequence number alone is
ambiguous: after `restore`, `recover` or an election by copied directories, the cluster assigns the abandoned numbers
again. Seconds later it would accept the position of a lost write, and answer without it.

## Options

| Option | Why not |
|---|---|
| The sequence number, and a list of restore points | A number after a restore point may belong to either history |
| Skip sequence numbers at a restore | The log and the table files assume no gaps, and two restores of one backup must skip differently |
| A text token with the history's ID | Clients cannot take the greater of two, and it is no number, as the setting's name promises |
| A random tag in the high bits | Only 16 bits remain in a `bigint`, and tags are not ordered |
| **An offset per history, from the clock in nanoseconds** | Chosen |

A history gains at most about 10⁶ entries a second and the clock 10⁹, so a history never reaches the start of the next,
also if both were restored from one backup a second apart. Microseconds would have kept positions below 2⁵³, but then a
trial restore that overlaps the live cluster's history by a few hours could be overtaken by it. If the clock is not above
the inherited positions, a random gap of up to 2⁵² takes its place. A clock that is wrong otherwise makes an abandoned
position look like a future one, which gives 57P03 instead of 55000.

The view holds the offset and the inherited ranges, so they reach storage, snapshots and backups with no further code.
A history starts in the election that already sets `history_epoch`, and when the cluster version rises to 4: a backup of
version 3 has no room for the field, yet may be restored after its cluster has issued positions.

## Waiting

The session polls the applied position, at 200 µs and then at an eighth of the time that it has waited. A list of waiters
in the applier would save at most that interval, and would put a check on every batch for a feature that most clusters
do not use. A barrier would prove at once that a position does not exist, but costs the round trip that this avoids.

[The manual](../docs/porting.md#reads-behind-a-load-balancer) has the measured waits. Their p99 is close to the 8 ms by which west's
commits are slower than the other sites'. A session that sets nothing pays one comparison per snapshot
and statement, and one maximum per transaction; that was not timed by itself.

## Wrong guesses

- That the commit's number is the session's position. Online schema changes and `setval` commit in other transactions;
  after those, `SHOW` returns the node's applied position.
- That refusing a late `SET`, as for `quorate.read_consistency`, is enough. `SET` takes no bound parameter, so drivers
  need `set_config`, which is itself the first query. The snapshot is refreshed instead.
- `INSERT ...; SHOW ...` in one message looks right and would return the position before the commit. It is refused.
- That the election alone can close the old history. A repeated `recover` took the first one's seed entry for a commit, and
  so kept one abandoned position, and a salvage kept all positions although it loses rows. The seed now closes it.
