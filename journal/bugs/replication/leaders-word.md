# What is still the leader's word

**Found by** the authors, and listed in the threat model. We tried each of the four again, and fixed none. Three were fixed later: see [true refusals](../../decisions/true-refusals.md), [marks](../../decisions/marks-for-watch.md) and [a snapshot's id](../../decisions/an-id-that-proves-its-moment.md).

## `TRYAGAIN` for a write that it logs all the same

A node that has been sent a sealed write can log it with either follower, then or when it next leads. So a router can know that a write will never run only from *both* other voters.

| Attempt | Why it fails |
|---|---|
| The refusal counts once a later write has raised the floor | The liar raises the floor with one follower, and runs the write with the other. That is [two logs](../../decisions/lying-nodes.md#why-there-is-no-v6). A range that is overloaded or full also logs nothing |
| Seals lapse after a time | The liar runs the write first, and refuses afterwards |
| Both followers promise the router never to take that number | Sound, if the promise is on disk. But each refusal then costs two syncs, on nodes that refused for want of time or space. And with any voter down there is no promise, so every failed write of an ordinary outage would be `UNKNOWN` |

The last is the only sound one, and it takes `TRYAGAIN` away in just the cases where clients meet it. `ONCE` already makes a resend safe against a liar.
Test: `known_issue_a_write_that_a_leader_refuses_has_no_effect`.

## `WATCH`

A follower could look through its own log from the mark on. That gains nothing while a leader can serve old values. It commits a write to the key with B, and keeps it from C. It gives the client a true mark after that write, and has C confirm a read of the old value.
No entry after the mark touches the key, so every honest check passes, and the update is lost.

It need not even serve an old value. After the `WATCH` it commits a write to the key with B, and then the transaction with C. All that C and the client's router see is an honest run in which B is down and no one wrote the key, and that run must commit.
So no rule for followers or routers prevents it, and this goes with [the two logs](../../decisions/lying-nodes.md#why-there-is-no-v6). We weighed what would at least force a liar to fork:

| Attempt | Why it fails |
|---|---|
| A follower checks its log, and passes what it cannot judge | The liar names a later mark, or fills the log until the follower has dropped the write |
| It refuses what it cannot judge | Its log begins at its last start or image. An honest leader's entry would stop the range whenever the third voter is down |
| It only withholds its confirmation | The transaction has run all the same, and honest ones get `UNKNOWN` |
| A mark holds a hash of the value, which every copy compares | The key is changed, read by the client, and changed back |

Test: `known_issue_a_leader_runs_no_transaction_whose_watch_has_failed`.

## A snapshot's moment

A follower could refuse to open a snapshot unless its copy had stood still since its own node's hold. The liar keeps an acknowledged write from C before the hold, and opens the snapshot with C. For C nothing has changed, and the backup lacks the write. This too goes with the two logs.
Test: `known_issue_a_leader_does_not_choose_a_snapshots_moment`.

## Ending a snapshot

No follower can see its leader's disk, and a leader whose disk is full must drop old values. Reads of the snapshot then fail, and none is wrong. A liar that could not say so would stop the range instead, and the backup would fail as well.
Test: `known_issue_a_leader_ends_a_snapshot_by_saying_that_its_disk_is_full`.
