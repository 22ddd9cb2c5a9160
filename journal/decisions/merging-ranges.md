# Merging ranges

> **The rules and the command log.** Same nodes, a seal, and no window that the keys have not paid for. **Later reversed in part.** [Operators can waive that](ordered-merges.md), and [heirs now draw too](merges-that-draw.md).

**Problem.** Purged ranges stayed for ever, each with three copies and a line in every process's map.

**What others do.** CockroachDB (`docs/tech-notes/range-merges.md` in its repository) first puts both ranges on the same stores, freezes the
right one, and waits for all of its replicas. Much of that note is about replicas that missed the merge. TiKV's reports show the same places:
a stale read during a merge (issue 8034), peers left behind (15919), copies that disagree on commit or rollback (15682), a failed merge
followed by another that lost data (6460), and destroying an overlapped peer together with applying a snapshot (pull request 8301).

| Option | Outcome |
|---|---|
| Send the upper range's rows through the lower one's log | The lower range would have to take its leader's word for them |
| Seal both, and make a third range | Two logs must agree on the outcome, and both stop serving |
| Move the upper range to the lower one's nodes, seal it, and widen the lower | Chosen. The moves exist, one log decides, and each voter needs only its own two copies |

Nothing depends on the sealed copy staying. A copy that comes to the step without it takes a snapshot, where CockroachDB must hold back
its collection of replicas. That costs a sound copy its independence, but only after an old disk or the like.

## What was wrong at first

| Belief | What showed otherwise | Now |
|---|---|---|
| A merge into the lower window is no draw | A leader can split off hundreds of empty ranges, each with a window, and have keys merged into the luckiest. In the model that won 4 times of 20 | A range takes back only keys that its window has had. For others it draws anew, and both pay |
| Every merge could simply draw | Appended ranges are born with their budget spent, so a purge would free nothing for a week | Only those merges draw |
| Ranges on nodes over their cap should absorb nothing | A coordinator that does not balance leaves honest nodes just over it, and its own under. Its majorities came to hold 3.4 times chance's data | The limit is 1.25 times the cap, which gives 2.1. That cost something: the patient attacker's month with merges went from 1.28 times chance to 1.46 |
| The lower range's patience can begin when it could absorb | In 1 seed of 4,000 its leader's upper copy had just taken a snapshot and was not yet fit, and the range stayed sealed for 5 s | It begins when the seal is seen |

**Left open.** Lying majorities can refuse to merge away while the cluster shrinks around them, and so come to hold 7 times chance's part
of the data. With no limit on their nodes it was 10 times, and with none on pairs either about 15.

Two stricter rules are in `fdad45c`. The figures are means of three or four seeds at 120 nodes, as multiples of chance.

| A range takes in another only if | Coordinator alone | Majorities refuse to merge away | They keep one range for each pair | Ranges left, of 3,010 |
|---|---|---|---|---|
| Its pairs are within the cap (kept) | 2.1 | 7.3 | 7.0 | 350 to 450 |
| They are within the target | 2.9 | 3.4 | 4.3 | 440 to 620 |
| It first draws a new window, every time | 1.6 | 2.7 | | 800 to 1,200 |

The target trades the lying nodes' gain for the coordinator's, which is the attacker that we fear most. Drawing each time copies both ranges at every merge, and stops when the budget of draws is spent, with
three times the ranges left. And by our reckoning no rule can reach 2: a lying majority keeps what it has, which is 1.3 times chance, and every key that changes windows gives it one more throw.
