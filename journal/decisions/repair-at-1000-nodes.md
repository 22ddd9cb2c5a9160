# What held a repair up on 1,000 nodes

> **Speed and scale.** The four ranges that seemed to lack a copy had three, of which one had missed a commit. Three passes over the map or over all copies are gone from a repair's turns, and a very late node takes twice the steps. **No run shows fewer failed requests.**

These come of the records of [that run](../measurements/1000-nodes-in-cells.md), whose nodes' logs were there after all, and of one starved cell.

## The four ranges

The log has 44,887 repairs ordered and ended. All 230 that stalled were ordered again, within 1.5 s. The other 160 moves evened out the load, and the 27 refusals came at that work's pace of one batch a second. So no range waited for the coordinator, and it has not changed.

Of all 45,047 moves, just four lack a line in one voter's log. It was the same node each time, and the line is for the last step.

| Second | What happened |
|---|---|
| 54.7 | Its peers leave that starved node out |
| 55 | The load ends |
| 55.4 to 56.0 | The four ranges commit their last steps. A leader sends nothing to a voter that is out and overrun, unless it needs it |
| From then | The node says that some copy is catching up, as it does of one that holds a change and has not applied it |

The leader saw a follower that had every entry and lacked only the commit index. That is left to the next notice, which is due after 64 to 128 s in a cluster of that size. So they would have been whole by second 184, or at their next write.

| Option | Verdict |
|---|---|
| More frequent notices | They would double the notes of a large cluster |
| Do not count such a copy as behind | It still has the old members |
| The follower asks | Its leader answers no such word, so that needs a new message |
| **A follower that has not committed the last change of members is behind** | Chosen. It is asked again like one that lacks an entry |

The scenario `a_voter_that_misses_the_news_of_a_moves_end_is_soon_told_again` fails without it. Its first two forms passed without it: one lost more than the notice, and in the other a comparison of copies brought the news.

## The failed requests

Of the 20,904, 72% came in seconds 32 to 41, when receipts came at under half their earlier rate. Up to half of the old requests then waited at seven nodes. **Their loops took 0.1 to 0.27 of a core more than before, however few steps they took.** The worst took 15 a second. They waited for a core for most of the remaining time.
Two had lost half their time to the host. Routers' loops were 95% busy before the cut, and 8,986 of the routers' 28,268 errors were for overload.

**Replaying is not the main cause.** On the median machine the least busy node's loop went from 0.22 of a core to 0.23 to 0.31. Hundreds of nodes had one long turn at the deaths, and nothing failed then. A block cannot be replayed over several turns, since requests read the map in between.

| What grew | How we knew | Now |
|---|---|---|
| **A leader read the whole map** for each learner that took over 10 s, to count that node's queue | Voters saw 913 such waits. The node with most old requests in seconds 32 to 35 had 36 of them in 12 s, and 55 turns of over 50 ms. Others with as many had no such turn, so this is not proof | The map has that count |
| **Every node read every open order** twice a second, to find its own | By the code: 45,000 orders, and two misses of the cache for each | It goes through their ids, and reads only its own |
| **A node that a peer has claimed looked through all its copies at every tick.** That is any node that is left out for being slow | On a starved node of 3,000 copies, that was 20% and 30% of the samples before the orders, in two profiles, and 3 to 4% in the repair | At each heartbeat, and when its rivals or its silent peers change |
| At 25 steps a second, a node of 3,000 copies needs 70 s for its 1,750 | The repair ended at 68 s | 50 a second, as in the best run of 450 nodes. It matters from 20 ms of lateness on |

The first two need a million ranges, and have not been measured. The coordinator gains no choice by any of them.

## One starved cell

`scripts/rack_repair.py` ran 15 nodes at 40,000 operations a second, of which two had a part of a core. Six such cells shared a quiet machine. [This patch](repair-at-1000-nodes.patch) has the switches, and two more changes: a late follower ticks its waiting moves in turns, and a swamped node stores missed entries a quarter as often.
Those were 9% and 6% of a starved loop's samples in the repair. *All three* are they and the change for claims. Runs ended about 35 s after the loss, and floors were rounded to the nearest step in a tick, where the product rounds down.

| Copies; part of a core | Failed before | All three | And 50 steps | And 75 |
|---|---|---|---|---|
| 3,000; 0.17 | 0; 0; 0 | 0; 0; 0 | | 0; 0; 0 |
| 3,000; 0.13 | 8,174; 1,557; 2,190 | 345; 3,612; 10,577 | 306; 1,295; 8,752 | 0; 6,473; 6,655 |
| 3,000; 0.115 | 6,845; 2,179; 2,981 | 2,364; 1,562; 9,872 | 1,027; 11,608; 4,369 | 114; 4,530; 11,929 |
| 1,200; 0.11 | 6,670; 1,729; 8 | 4,365; 170; 122 | | |
| 1,200; 0.105 | 166; 0; 1,375 | 6,269; 2; 4,171 | 263; 1,062; 0 | 634; 0; 3,008 |
| Its last repair, s | 29, 32, 31 | 30, and two did not end | **24, 27, 26** | 19, 22, 29 |

**Failures differ more between runs than between builds.** At 0.17, taking out each of the three by itself made no difference that stood out either. So we dropped the two changes that add a special case, and kept the one that only removes work. More steps end the repair sooner, and fail no more than the noise.

## What stands in the way

- **A starved node's cost is spread thin.** In the repair, notes took 33% of its loop and ticks 21%, of which half followed changes in its peers' health. Signatures were about 10%, and the replay 4%.
- **It is half of the only majority of a seventh of its ranges** until they are repaired, so no one can take that load from it.
- **Some went on leading.** No router saw probation on the two nodes with most waiting writes. We suspect that its limit, four times the peers' usual cost, is high where all are busy.
- **Evening out begins while repairs are open,** and sends copies to the very node whose repairs stalled, since that has too few. Those were 15 of the last 30 moves.
