# A rack's repair waits for round trips

> **Speed and scale.** Deaths come within half a second of `dead_after`, and a cell's small repairs take 18 round trips where they took 42. A repair that queues at a starved node goes elsewhere.

**Problem.** On [450 nodes](../measurements/450-nodes-in-cells.md) a rack's 18,000 repairs of 30 KB ended 22.3 s after the cut, where the limit is 10.5. The machines computed for 18% of that time. So they mostly waited, and each wait had its own cause. We read those from the code, and then reproduced the first, third and fourth.

| Phase | It took | The cause |
|---|---|---|
| The deaths | 1.9 s past `dead_after` | Most nodes share no range with the lost one. They probed it only when approvers asked, and counted its silence from then |
| Signing | 4 s | 35 batches of 512, each five messages in a row |
| Images | Until 8 s after the first order | A node took its 86 four at a time, whatever their size |
| Changes of members | 1.5 s more | A busy leader started 32 at a time, and a new copy waited up to 850 ms for a checkpoint that it could share |
| Receipts | Hidden behind the images | By arithmetic they fill 40 to 60 blocks of 16 KB, which would have been the next 3 s |

## Moves

The scenario `small_repairs_take_a_few_dozen_round_trips` loses one of five nodes that act as a cell of a large cluster. Each survivor takes 75 copies, and a round trip between nodes takes 120 ms. Time runs from the orders to the last receipt. [This patch](a-racks-repair.patch) takes each change out.

| Without | Round trips | Notes about each image |
|---|---|---|
| Nothing | **18** | **26** |
| Up to 32 small images at once | 37 | 26 |
| All of a leader's repairs starting together, so 32 at a time as for a busy one | 36 | 24 |
| A prompt checkpoint once no image is under way | 22 | 27 |
| Looking every 100 ms, not 500, whether receipts are complete | 21 | 27 |
| Silence toward the dead, and rarer repeats by a copy that has caught up | 18 | 43 |
| All five | 42 | 41 |

**The limit** for this protocol is one move's own time. That was 15 round trips in a trace: three for each of its three steps, and six for the new copy's first questions, its image and its checkpoint.

**A copy learns its image's size only from the first piece.** So the node begins with four, and widens as they turn out small. A large one that finds four others queues again, which wastes one piece. A size in the order would have been the coordinator's word, and a new message.

**Where cores are short, the wide windows hurt.** `scripts/rack_repair.py --nodes 15` ran on eight cores that a whole run of tests shared. An unoptimised build of this change took 18.2 s, with a write p99 of 2.3 s and four failed requests. An optimised build of the code before it took 18.0 s, with 0.95 s and none.
The builds differ too, so that proves little. But both windows now shrink in proportion once ticks are over 10 ms late. [That was not enough](repair-on-a-full-loop.md). Six nodes with 300 copies each, unoptimised, took 11.3 s, and the death 10.3.

## Deaths

A node now tells approvers how long it has not *heard* a silent peer, but from no more than 2.5 s before its first probe. So the approver's own clock decides. That now runs from when the missed heartbeat was due, or the link closed, since a node may have run until then.

With `dead_after` 3 s and no delays, a death came after 4.62 s. It now comes after 3.02 to 3.40 s, by the heartbeat's phase. Testimony also no longer waits 200 ms for other entries.

**The price.** A node that approvers have not heard for `dead_after` may have worked with its partners for the first 2.5 s of that, before most nodes asked after it. It is then declared dead that much sooner after its real end. A node that has itself been out of touch gets no such allowance.

## Orders and receipts

A batch has 2,048 moves at any size, so a rack takes nine. It had been cut to 512 for 450 nodes on one machine. The coordinator plans as soon as a block comes, and a block takes 64 KB of receipts.
A replay costs what it did for each move, and holds a loop up four times as long at once. **Neither change was measured by itself.**

## The tail

In three early runs one starved destination held nearly all of the last 30 repairs. It answered pings, so it was not silent, and its queue earned it minutes of patience.

| Option | Verdict |
|---|---|
| Order a second destination, and take the first to finish | The coordinator would choose between two, and a range has one learner |
| Give up a destination that the leader finds slow | A lying leader can starve any learner, and so walk a copy to its accomplice |
| **Give it up on its own word** | Chosen. A destination could always get itself skipped by doing nothing, so no one gains a choice, and the rules are unchanged |

The voters give a repair up if its destination has said for 6 s that it is slow, and the rules would send the copy to one that has not. The leader asks for that only if the copy has waited 2 s without asking for its image, so no piece is wasted.
Beside a node that runs for 20 ms in each 320, the repairs of `repairs_that_queue_at_a_starved_destination` take **5.0 s, and 13.0 without this.** The node raises `learner-stalled`.

## What stands in the way

| | |
|---|---|
| Three steps, each with its consents | A move and the handover after it sent 150 notes before the repeats were cut. Adding the learner needs no data, and could overlap its image |
| Three blocks from testimony to the first order | Deaths and their repairs could share a batch, which would spare one |
| Every process replays every order and receipt | Only nodes of the same cell need them, but the map's digest covers all |
| A move's CPU and syncs | Not cut, and not measured again. `scripts/rack_repair.py` counts them |

**Wrong guess.** We took the 6 s of moves for their 32 ms of CPU and 190 packets each. By arithmetic they were 22 turns of four images.
