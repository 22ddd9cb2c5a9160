# Ending a dispute, and keeping what is given up

> **The data path.** Operators sign what a disputed row holds, and nodes keep what they give up.

## The problem

In 0.2.0 a dispute ended when a client wrote the key. That failed in three ways. No command writes a `ONCE` id or a snapshot's old value, so
such a dispute lasted for ever and blocked a drain. A disputed key was still served. And the alert showed neither version. Separately, a
copy that lost a tail of its log, or rows to a snapshot, dropped them without a word, even a write that had been acknowledged.

Only the options that were kept were built. The others fell on paper, for the reasons given.

## How a dispute ends

| Option | Result |
|---|---|
| A client's write, with new commands for the other kinds of row | Any router's key could then rewrite a payment's id, and each new kind of row would need a command |
| Operators name a copy, and the others are rebuilt from it | One decision for any number of rows, but a blind one: the comparison stopped at the first difference. Of no use if no version is right |
| Move every version into a replicated record, and delete the row | Versions would outlast their nodes, and drains need not wait. But values of a megabyte go into the range's state, and the sound value is removed on the leader's account of it |
| **List the row in replicated state, leave each version where it is, and have operators sign a value** | Kept |

We first meant to let a plain `SET` through, since it depends on no version. It does while a snapshot is open: the write copies the old value
aside, and so moves the dispute to a row that no client can reach. The simulator had found exactly that, in about one seed of a hundred.
Refusing everything leaves one mechanism.

Comparisons skip a listed row, so one pass finds all the rows and one settlement ends them. That nearly undid the rule about kin. A copy whose pass
ends counts as independent, and it and its source could then outvote the third on anything that the listed row had caused. So a pass does not
end while the range has a dispute, and begins again at each change to the list.

The settlement is not an entry of the command log, which observers and coordinators read: it holds balances. The leader's report of it goes there instead.

A learner that waits for operators looked stalled. The leader would have blamed it, handed over, and had an honest destination skipped. It now has
credit for as long as the dispute lasts.

## Which dropped writes to report

A restarted leader cannot tell which of its last entries it acknowledged, because the commit index reaches its disk only with the next record.

| Option | Result |
|---|---|
| Sync the commit index before replying | A second sync in every write, and a follower still would not know |
| Report every dropped write | A critical alert after ordinary failovers, which operators would learn to ignore |
| **Report only if another voter has since recovered without hearing from everyone** | Kept. That is the only way in which Raft here can lose an acknowledged write. The voter has the range log one entry |

Looking only where Raft cuts a log would have missed the usual case. The others go on without a voter after the same time at which it is declared
dead, so with a spare node the returning copy has been replaced, and never gets another entry. Ranges therefore remember where their last 32
terms began, and tell any copy that asks for their status from an earlier term.

A copy that had *committed* the lost entries was worse off than we knew. Raft takes committed entries to be the same everywhere, so the copy would
have passed over the new leader's entries at those indexes and acknowledged them. It now starts again as an empty copy.

## Old data

Keeping a copy's old rows only when one source is left would need the copy to know, at the first piece, whether a third will be there at the last.
A snapshot already writes only the rows that differ, so the node keeps whatever any snapshot replaces. That also shows operators what an outvoted copy held.

## Against 0.2.0

The fault tests were run on 0.2.0's program, with its own store's code making the alterations.

| Test | 0.2.0 |
|---|---|
| A write is altered in the log from which a voter catches up | Served the altered balance, in 4 runs of 4 |
| A balance is inflated on its leader | Served it, and let a debit of five times the true balance pass `MIN 0` |
| A `ONCE` id is altered, and a follower emptied | Applied the payment twice |
| Two failures lose an acknowledged write, in three ways; one source is left | No alert within two minutes |

The first test at first failed there only for want of an alert, because the late copy happened to take the sound log. It now makes the altered log the longest.

Today `countersign alerts` showed `answers-differ` with the key 8 to 135 ms after the command was sent, in eight runs of debug builds on one busy machine.

When the simulator began to check `writes-dropped`, 7 seeds of 1,500 raised it with no node lost. A copy that has stopped cleanly goes on without a silent
voter at once, but its disk is proved current, so it now logs no doubt. The alert can still be a false alarm after a crash while another voter is lost:
the same 1,500 seeds, none of which loses a write, send approvers 13 such notices.

## A replaced copy that already knew the term

`dropped::and_a_copy_that_has_been_replaced` failed in CI, and then in 4 of 54 runs on a busy machine. The returning copy was deleted without keeping or
reporting its write. I first guessed that the doubt was logged too late, but a trace of a failure showed it logged at once, and no history reaching the copy.

A voter sent its history only to an asker with a lower term. But a note that had waited for the node can raise its term and leave its log as it was. A member
then finds the conflict in the leader's entries, but a removed copy gets none. 0.3.0 has the same condition.

A voter now also sends its history to any asker that is no member, so it precedes each answer that confirms a removal. Sending it with every answer would
do too, but would cost a note for each copy at each restart. With the fix, a trace of 89 runs showed the removed copy asking with the voters' own term in 4,
and all passed. A scenario now delivers the late notes itself, and fails without the fix.
