# The deterministic simulator

## Problem

The protocol's bugs need three or four faults in a particular order, within milliseconds of each other. Real processes reach a few such orders per minute and cannot repeat them.

## Design

| Question | Choice | Why |
|---|---|---|
| What runs | The whole `Replica` and the real `Log`, not only `group` | Counterexamples 3, 6, 7, 9 and 12 are outside `group` |
| What the model sees | Bytes written and synced, calls to `Storage`, and clients' requests and replies | It shares no state and no quorum code with the protocol, and survives refactoring |
| When an entry counts as committed | When any node first applies it | That is when it becomes visible. The durable quorum is checked at that step, not after a later crash |
| Scenarios | Weighted fault mixes, not message scripts | A script breaks with every change of message order |
| Planted bugs | Text replacement in generated copies of the sources, one program with a switch per bug | One program per bug would need 27 links; switches in the sources would ship |
| Isolation | Worker processes | An assertion ends one seed, and the run reports the others |

A seed costs about 7 ms of CPU for 9 simulated seconds and 8,000 events. Ticks and heartbeats dominate, so 98% of seeds use 50 ms ticks and 100 ms heartbeats instead of 5 and 25 ms.

## Counterexamples

Each was found in the first version of the protocol, and is fixed.

| | Execution | Consequence | Fix |
|---|---|---|---|
| 1 | A follower ends `(3, 56) (5, 57)`. The sequencer has no epoch 5; its epoch 4 ends at 54. The follower truncated to min(56, 54), inside a batch of epoch 3 | Crash, on the first seed | Ends of different epochs are not comparable. Drop the later epochs, and ask again |
| 2 | A node is restored from a backup taken before `init`. "Every node of my view agrees" holds for a view without nodes | It elects itself and reuses epoch 1 | A unanimous election needs a configuration |
| 3 | A closed segment is corrupt before the applied position. Seeking passes the corruption, and the repairing truncation fails on it too | The node never starts | Reset the log to the applied position. A truncation that meets damage records it for the next start |
| 4 | The sequencer's disk hangs while both followers lack one batch. Only the sequencer has it, and a handover needs a synced successor | No commits | A stalled sequencer resigns |
| 5 | As 4, but the stalled sequencer cannot see the other quorum, or has nothing to write and so never notices | No commits | It resigns regardless, after a longer time, and rewrites its metadata periodically |
| 6 | A donor's outdated view lacks the joiner, so it ignores it. The joiner forgets the failure just in time to choose it again | The joiner never syncs | Donors refuse explicitly; failures last for the whole catch-up; synced donors rank first |
| 7 | A deposed sequencer rejoins and truncates in memory; its disk has not done so yet. It donates, and the read runs past its durable position into the old tail | **A replica applied entries that were never committed** (3 in 30,000 seeds) | A donor returns nothing past its durable position |
| 8 | A paused sequencer resumes. It suspends suspicion, and announces a quorum from before the pause | A minority node is `synced` for 2 s (P3) | No quorum is announced until reachability is fresh |
| 9 | The only donor with the range has a hung disk, but sends heartbeats | The joiner never takes a snapshot, and the quorum needs it | Repeated timeouts disqualify the donor |
| 10 | A disk is rolled back in place. A peer's record exposes it, and the peer records the new incarnation. The disk is rolled back again before a view names that | **Commits lost**: the old incarnation still votes, and no record contradicts it | A peer keeps the old record until a stable view names the new incarnation |
| 11 | One weighted node and two learners; backup; the learners gain weight; the first node is restored. By its own view, every weighted node has been restored | **Fork** | The election after a full restore needs the learners too |
| 12 | A running node's closed segment is corrupt. The node has the highest log, is elected, and cannot donate entries that no snapshot holds yet | No commits | A node that cannot read unapplied entries stops, and restarts with a new incarnation |
| 13 | The sequencer reaches a quorum only by counting a node with a full disk. Its followers refuse to elect another one, although they form a working quorum with nodes that it cannot reach | No commits (seed 256,872) | It resigns after 2 s without a quorum of working disks |
| 14 | A promise made a node forget how far the cluster is stable, so its lag read zero during an election. Found by reading the traces of the slowest recoveries | A lagging node is briefly `synced` | The stable position survives epoch changes |
| 15 | A truncation waits for a slow disk while a snapshot is installed. Eviction follows the storage past the truncation point (seed 324,812) | Crash | Eviction stops at a pending truncation |

Counterexample 10 first showed as a stall, because the surviving node refused to truncate stable entries. The model now also checks that no epoch opens at or before a decided entry.

## Wrong guesses

- **Random fault times would be enough.** They rarely hit a transition. Two thirds of the seeds now also inject faults right after a node syncs a view entry or installs a checkpoint, and a hang can block a single thread.
- **A configuration counts once it is on a disk.** It counts once the sequencer appends it in memory, and a follower may have it in flight after the sequencer has crashed. The model raised false P1 alarms until it allowed for requested configurations.
- **A repaired quorum commits through each of its nodes.** Not if the sequencer is outside that quorum, works, and cannot reach one of them. The real transport relays; the simulated network does not, because partial partitions are the harder case for the protocol.
- **Sampling connectivity every 100 ms is enough for P3.** A quorum that existed for 70 ms elected a sequencer. It is now sampled before every fault.
- **Uniform parameters exercise snapshots.** Line coverage over 6,000 seeds showed a quarter of a snapshot per seed, never a donor's error, and never a marker. The `snapshots` scenario and transfer errors were added for that.

## Planted bugs

Most fail within 200 seeds. The slow ones show where the search is weak; the counts vary from one version of the code to the next:

| Bug | Seeds until found |
|---|---|
| Stability without the epoch's opening entry (four epochs, with three precise interruptions) | 4,100 to 9,500 |
| The sequencer answers reads under a lease | 200 to 5,100 |
| Counterexample 7 | 2,500 to 4,000 |
| A new disk votes as soon as a view names it | Not in 30,000 |

The last needs an outdated sequencer to admit the disk before it notices that it has lost its quorum, so the failure detector hides it. The Spin model has no timeouts, and finds it after 35,000 states. That is the reason to keep both.

With [the restart rule](restart-rule.md) and the new log, several searches took minutes. The rule masks some bugs, because a disk that wrongly keeps its incarnation is now also unconfirmed. More load and more random faults gave at most 2 failures in 200 seeds. Checking the broken rule itself, or scripting its precondition, did far better:

| Bug | Change | Failing seeds |
|---|---|---|
| Stability without the opening entry | The model reads promises from the log's frames | 15 of 300 |
| A copied disk keeps its incarnation | Checked at every start | 161 of 300 |
| A sole voter is always exempt; an outdated copy elects itself | `sole-voter-rollback` | 30 and 58 of 300 |
| A release is refused without a change of state | The clock jumps within a task | 174 of 300 |
| Disjoint configurations | An isolated sequencer is asked to remove the others | 161 of 300 |
| Reads under a lease | Reads on an isolated sequencer, writes elsewhere | 33 of 300 |
| Submissions of other epochs | Late duplicates of markers. Duplicates of writes found nothing, because certification rejects them | 21 of 300 |
| A replay misses a retained write | `contention` | 9 of 300 |
| A donor sends entries that await truncation | `slow-logs`. Its first version slowed the applier too, so that nodes never became synced | 7 of 500 |

## Staged commits and expiry

The workload gained rows with deadlines and a client that stages with the production block builder, in
fragments of 150 bytes, some of which expire within a second. A fault often follows a fragment's commit.
The model knows a commit's timestamp exactly only in the last batch of an apply call, and by bounds
otherwise. `src/transaction` itself stays outside, because its threads would break the replay.

The new checks found no bug in the product. The suspected one, a view entry that advances the clock
past the timestamp at which later commits were certified, does not exist: views repeat the log's
timestamp. Each of five planted bugs is found within ten seeds, among them the one in which the
clock advances between certification and logging.

## One seed in a million

The next run of 1,000,000 seeds failed once, on progress (`mixed`, seed 144830). A sequencer handed over
to a node that it heard more slowly than the others. It saw their promises first, concluded that it had
lost its quorum, stood for the next epoch at once and deposed its successor. That repeated every 2 s, and
a joiner never got to its snapshot. A sequencer that resigns during a handover now waits one election
timeout before it stands. The same million seeds then passed.

## The Spin model

The first version did not finish in 100 s. Three reductions brought the two searches to 1.5 and 2.1 million states: data entries only in the first epoch, no record of acknowledgements that precede the opening entry, and forgetting who acknowledged what is already stable. All eleven removed rules still give counterexamples.

## A catch-up that one fetch per round trip cannot finish

Seed 5357 of `partitions` failed at one commit with "timeout waiting until every node commits", and passed once later changes had shifted its draws. The joiner had one fetch of about 500 bytes per 80 ms, or 44 entries a second, while the
others committed 67. The simulator draws such small fetches to split transfers often; a real fetch is thousands of times larger. Nothing was changed, so another seed can meet this. The fix would be to keep several fetches outstanding when a reply arrives with its notice.
