# A restore as one change

> **The data path.** Each range keeps the spans that a restore has closed, and the first tag decides its end.

**Problem.** A restore of 0.3.0 was a stream of ordinary writes, and the guide told operators to keep clients away. Trials on real processes gave three wrong answers.

- Pay 100, back up, pay 50 under `ONCE pay-2`, purge the account, restore it, and resend `pay-2` as the guide said. The reply was 150 and the balance 100, because the
  newer id had survived. In a larger trial 763 resent payments were acknowledged and none applied.
- After a restore was killed, the cluster served missing accounts as nil, `health` was ok, and a backup of it verified. An early retry of a settled payment got
  `BELOWFLOOR`, and its id then kept that reply for good.
- A mistyped `--prefix` printed "restored 4 ranges, 2.9 MiB", which was the size of the backup.

The first two have one cause: a span's rows and its ids are one state, and the restore changed them piecemeal while clients could reach them.

## Where the refusal lives

It has to cost an ordinary command nothing, and follow the keys through splits, merges, moves and restarts. Only the last of these was built.

| Option | Why not, or what it costs |
|---|---|
| Routers refuse | An embedded client is its own router, and a router that starts later would have to be told |
| An entry in the command log | Every process would see it, but a restore would need approvers and a new rule, and each node would close its keys at a different point in each range's log |
| A marker row in each range | Rows travel for free, but every command would look one up. A cache of the row needs invalidating at each split, merge, image and settlement |
| **A list in the range's replicated summary** | It is in memory, and travels wherever the summary does. A command pays one test for an empty list. The saved summary gains a field, so data folders become format 4 |

The list is a map from spans to stages, with one operation: compare and set over a span. A split clips it and a merge concatenates it. Our first sketch kept one record for each
restore, with its whole span. That fails when an opened range merges with one that is still closed: the opened keys close again, and a repeated `--give-up` would erase what
clients had written there since. Clipped spans also turned out to replace the progress keys that 0.3.0 kept among clients' data, since *written* is just another stage.

An entry that changes the list holds up later entries until it is applied, as a settlement does. So all copies judge a write by the same list, and a leader that ignores
it gets no quorum. That is one round trip for each range and stage.

## Finishing against giving up

Ranges open one at a time, so a finish and a give-up that raced could leave half of each. The first tag of the span decides: it is closed first, opened last, and its range sets
`Finishing` or `Erasing`, never both. A client can find one range open and the next refused, but never half the data. Every load carries the restore's random id, so a paused
process that wakes after a give-up writes nothing.

Giving up leaves no ids, and does not bring back those that the restore erased. With the rows gone, those ids were the cause of the first fault.

## Erasing ids

Deleting the ids as one span would be quicker than naming each. But a deleted id keeps no old value for snapshots, since ids expire there too. A backup that had begun before the
restore would then hold an account's rows without its ids, and resent payments would apply twice. We noticed this while reading the code, and the test of the first fault now covers it. Ids are
erased by name, with their old values among the effects. Giving up a large restore therefore takes about as long as writing it did.

## Part of a tag

Ids belong to a tag and not to a key, so `--prefix '{alice}:'` selected none of them, and would have kept the first fault alive. A restore now closes whole tags. If the tag has
other live keys and kept ids, neither set of ids is right, so it is refused and the error points to `--under`.

## Backups during a restore

A backup could have left the closed span out and said so. But a backup that silently lacks an account when it is needed years later is worse than a failed job today, so it is refused.
The check is in the leader's opening of a snapshot, and not only in the last round: a small restore can end between the two.

The speed of a restore was not measured again. A load still logs its rows once.
