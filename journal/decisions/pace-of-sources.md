# No one source sets the pace

> **The rules and the command log.** Ask a second source as well, and read all approvers' copies side by side.

## The problem

A process had one request open at a time, and each part of a snapshot renewed its deadline. With 32 parts and 3 s for each, one approver that claimed a far head
could keep a restarted standby from its map. An independent attack held repair for 160 s that way, and the standby was blamed.

The commands had the same fault in four places. `draft` asked the highest claim first, and waited up to 4 s for each part. `audit` read each approver in turn, with 4 s for each
reply, and a reply may hold one block. The console's history and the list of endangered ranges did likewise.

## Options

None but the last was built, so the figures are worked out from the limits.

| Option | Cost of one slow source | Why not, or why |
|---|---|---|
| One deadline for the whole snapshot | That deadline | It must fit the largest map on the slowest link, so it is long for every small one |
| A least rate | Size divided by that rate | The liar names the size, and stays just above the rate |
| Always ask all four | None | Four times 7 MB for every process at every start of 450 |
| Parts from several sources | None | Approvers' snapshots are of different heights, and a part cannot be checked by itself |
| **Ask another as well after a second** | One second | Chosen. It needs no guess at a rate, gives up nothing that is merely slow, and costs nothing when all is well |

For blocks the wait is 100 ms, but a replay has thousands of requests, so the liar must not get every fourth. Our first idea was to ask whoever was fastest last time. That
starves: an honest source that timed out once looks worse for good than a liar who gives one block every 99 ms. Instead a source comes last for eight times as long as its
last answer took, which bounds its share of the time and forgets by itself.

A slow source is named only when a later one overtakes it, or when the head that it claimed proves false. Naming it at a timeout would have a process with a bad link
name everyone.

Our first version cancelled the overtaken transfer. Reading it again, we saw that a liar with a stock of old checkpoints could then cancel every honest transfer that took over a second.
Transfers now go on until the head is fresh. For the same reason an empty node may take a second snapshot, or one old one would make it replay years of blocks.

## Commands

`audit` must read every copy, so it cannot take the first answer. It reads them side by side. Once two have finished a run, the others draw on an allowance of 1.5 s that refills at a fifth
of the time. A fixed grace for each run would have let a liar add it to each of the 3,900 runs of a five-year log. One that finishes at once may be the liar, which is why it takes two.

## Who signed

Each approver keeps the first three precommits that it had, so 55 of 56 moves showed other signers after a restart of the console. Making approvers agree on one certificate would need
the next block to hold it, and would not help old logs. With all copies at hand, the auditor takes the union, and checks only signatures that it has not seen. The console leaves a block that only
some approvers have until its next look, or it would miss their signatures and differ from `audit`.

## Left open

A new approver's background replay uses the same order of sources, but one request at a time, and takes a checkpoint from one approver. A liar can slow that, which delays no vote.
