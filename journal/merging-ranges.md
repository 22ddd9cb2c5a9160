# Merging ranges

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
