# Trying to break one history

> **The data path.** Someone who did not write the protocol read it, staged what looked weak, and recorded clients under faults. Six faults were found, two of which lose writes, and none of them by the recorded runs.

## What was checked

| Promise | How |
|---|---|
| No acknowledged write is lost, each key is linearizable, and `TRYAGAINLATER` means not written | Recorded runs |
| Any one failure costs under 2 s, and every command is answered within 4 s | Recorded runs, and random scenarios |
| Ranges heal with no operator, and faults alone raise no accusation | The same |
| What the last release stored opens whole | Recorded runs across the upgrade |
| A liar and one failure lose nothing. A liar that stops a range is reported | Scenarios |

## Found

`data/node/tests/scenarios/parting.rs` has a scenario for each.

| Liar | Fault | Now |
|---|---|---|
| Yes | It took one honest copy to a term beyond the other's reach, with two messages. The other dropped its questions, so the first went on alone in **all** their ranges. One crash then lost acknowledged writes | Such a question counts as of an earlier term |
| Yes | It denied a write, and the other holder lost its disk. The third copy had noted the write, but the emptied copy's claim lowered that debt, so the range answered nil | Open. The write is gone either way, and the manual no longer says "any one failure" |
| Yes | It asked the unborn child of a split in the last term that there is. The child could never hold an election | An unborn copy has the same bound on terms |
| Yes | A follower stopped the range with one false claim, or one `Gone`, to the other follower. Only leaders reported that | Reported |
| No | An emptied voter that a move had added said, by its first map, that it was removed. Both sound voters stopped, and for good if it then died | Only a map that is newer than the copy shows a removal |
| No | A copy held the opening of a term that came to nothing, where the others had committed an older entry. It reported `forked-range` | A witness contradicts only the same position |

Three of these lay in the node's routing of messages, outside the Raft crate and so beyond its models. **Any path that drops an honest copy's question lets a liar cause a failure.** Others were sought only by reading.
The last came from random scenarios with overlapping faults, once in over 200 seeds. Another 500 seeds with one faulty node, amid splits, merges and moves, found no failed or slow request.

## Recorded runs

Builds `aad783e8` and `4c81b956`, in the development profile, on memory file systems. Four to seven nodes and three routers served about 20 clients, amid splits and moves and a few merges. The machine's load average was 75 to 160 on 32 cores.
A checker sought one order of each tag's commands. It found one for every tag, over 2.0 million commands and about 280 faults, and every cluster healed.

| Runs | Faults | Result |
|---|---|---|
| 2 | 41, one at a time: kills, pauses, cuts, and hung, empty and old disks | No request failed, but on a router that had itself failed or been cut off. The slowest took 1.2 s. In pipelines of 1,500 commands it took 2.7 s |
| 3 | 177, overlapping, with blackouts. One run had five copies, then three, then five | 874 replies late in pipelines of 1,500 took up to 4.6 s |
| 4 | `5afc9e75` wrote under load, and was stopped, killed, or lost its power. Two runs had a lagging node and faults before and after, and one had five copies. The new program then encrypted the folders | Whole 2.5 to 4.4 s after the start. 408 replies in pipelines of 1,500 took up to 4.03 s |

**Not checked:** a liar on real processes, a liar amid merges or images, real disks, and the fixes that came after those builds, which have only their scenarios.
