# A write could run twice under a new number

**Found by** the model of a lying leader (`verify/sim/tests/liar/writes.rs`).

**How it showed.** A leader runs a write, waits until the range has had to forget its router's thread, and says that the number is forgotten. The router seals the write again under a higher number, and every copy runs it a second time.
The range must drop that thread within the write's 3.5 s, which takes 256 others or 16 MiB of replies. `ONCE` prevents the second run.

**Cause.** The router took "forgotten" to mean "never ran". Copies check that the old number is forgotten, which is just what the liar has waited for.

**The fix that failed.** A write kept its number, and ended as `UNKNOWN`. We had guessed that honest ranges seldom say "forgotten". The independent test of the fix showed otherwise (`past-wrong-date-fails-writes`):

| Honest cluster | Writes that got `UNKNOWN` |
|---|---|
| 320 threads of routers write to one range | 5%, and 1 in 10,880 without the fix |
| A router had been started 16 times with its date a day ahead | 77%, until the date caught up. None without the fix |

A range that is short of room drops live threads all the time, and there a new number is the only way in. Those are also the ranges in which the lie works, so no router can tell the two apart. The new bug took no liar, and the old one takes a liar that has [other ways](../replication/leaders-word.md) to the same harm. So we undid the fix.

**Fix.** The followers can tell. Each copy lists, in its memory alone, the writes whose replies its range has dropped (`range/shed.rs`). For a forgotten number the leader logs an entry that changes nothing,
and each follower that is sure not to have run the write *disclaims* it, with a MAC for the router. The router gives a new number only with the disclaimer of every follower that is up (`forgotten.rs`).

| We had first thought of | Why not |
|---|---|
| The highest number of each dropped thread | A thread's later writes run while an earlier one waits for its new number |
| Copies judge the renumbered write as they run it | One that has restarted must then either trust the leader or differ from the others |
| A stored list in the range's state | Copies that are upgraded at different entries would hash differently |
| A quorum of disclaimers | The liar runs the write with one follower, and asks the other |
| A disclaimer that names no key | The liar asks in another range with the same followers |

**Tests.** `a_write_whose_number_is_forgotten_runs_once_whatever_its_leader_says` has the whole case. `a_copy_disclaims_only_a_forgotten_write_that_it_is_sure_not_to_have_run` and two in the router's `retries.rs` have the parts, and the model has the rule.
The planted bug is `disclaim-any-write`. The router's other tests now give disclaimers with each "forgotten", and so does the simulator's liar, whose are false.

**Cost.** A new kind of entry, and a new outcome. A forgotten write takes one more entry. It gets `UNKNOWN` if a running follower is far behind, or if its number is from before a follower's start, image or merge;
the router's later writes have higher numbers. A range that drops threads keeps up to 8,192 numbers, about 300 KB.

The script that undid the first fix has no `UNKNOWN` now, in either of its cases. With a wrong date it made 2,100 and 2,800 writes in 5 s, against 3,400 before, on a crowded machine and with a debug build against a release one.

**What is left** takes two failures: a lying leader, and a follower that it has run the write with and that the router cannot reach.
`known_issue_a_forgotten_write_runs_once_on_a_follower_that_its_router_cannot_reach` shows it.
