# The outcome of a commit

## Problem

After 08007, the only remedy was a unique key in every transaction. It counted 58,509 of 58,509 requests, but a ported application had to change each transaction.

## Options

Only the last option of each table was built, so there are no figures for the others.

| Where the outcome is | Verdict |
|---|---|
| In the log | Its retention differs by node, and absence from it prevents no late commit |
| A row that the transaction inserts first, and updates at its commit | One more round trip for each transaction |
| **A row that the commit writes, and another that the asker writes** | Certification orders the two, so the sequencer and the log need no change |

| Whether it is still running | Verdict |
|---|---|
| A lock for each transaction | A round trip and two log entries each |
| **Ask its node, and take an excluded node's transactions as ended** | A wrong answer costs an abort or a delay, never a wrong outcome |

| Identifiers | Verdict |
|---|---|
| The time and the node's index | A clock that steps back repeats them |
| A counter alone | A restore repeats them, and an old client would get another transaction's answer |
| **Blocks of 65,536 from a counter that is at least the time in microseconds** | Clocks matter only across a restore. The block's row has the node, the history and the deadline |

## What the other paths required

- **`READ COMMITTED`.** The first design had one key for both outcomes. But the commit refreshes its snapshot, also after a lock transfer, and a refresh validates no
  read of a key that the transaction has written. An abort between the read and the refresh would have been overwritten. So each outcome has its own key. This was found by reading, not by a test.
- **Replays.** A first execution without writes can write in its replay, which would then commit without the record. A replay that writes nothing is reported as a conflict, although its record
  would have committed. So a transaction with an identifier is not replayed. To lift that, the record must become a retained write, and both cases need a rule.
- **Compiled requests** accept only listed volatile functions, so they never have an identifier.
- **Read-only transactions.** Debezium takes an identifier in a serializable snapshot that runs beside writers. A record in that transaction would have its reads certified, so it commits separately, afterwards.
- **Reruns.** An implicit transaction is rolled back before the session knows whether it runs again. Its identifier stays active until the next transaction or the end of the request.

## Checks

Without the certification of the other record, a paused node's block committed after `aborted`. Without that of the deadline, a block committed after NULL. One test fails for each.
