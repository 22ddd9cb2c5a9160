# Three sites

> **The rules and the command log.** Each site's share of a range follows from the charter alone, and a lost site's nodes do not die unasked.

**Problem.** A trial as a new user destroyed the cluster's one site, and lost all 4,023 payments since the last backup. Three sites entered as three racks kept serving, but R9 then lets two whole sites die, a lost site fills the other two, and a real rack is no failure domain any more.

## Where the site is kept

`Member` is encoded inside every old charter and revision, so a field there would have changed signed bytes. A map from racks to sites was smallest, but routers have no rack. The charter therefore lists each site's members, among the fifth rules' settings.
Those settings have no tag: a reader tries each old form. A first draft simply added fields, which a site with a name of one particular length would have turned into a valid 32-byte hash. The new form has 32 zeros in that place, and a test tries every length.

## Windows

| Option | The coordinator's choices for a range | |
|---|---|---|
| One node in each site | 1 | No balancing at all |
| Two in each site | 8 | Twice today's 4, so an attacker gains |
| One in each, and the next best rack anywhere | 2 | Chosen |

The first two were not built. The model of the patient attacker takes `--sites`, but has not been run with it.

Shares are by site, since each of three sites holds all the data whatever its weight. With shares by the whole cluster's weight, every node of a small site would be over its cap for good.

## What a site's loss may set off

The first plan was only a limit on copies in each site, with R9 as it was. Reading the planner showed the cost: 67 of a site's 150 nodes die, and 80,000 repairs are ordered to the other 83, stall, and are ordered again. With four sites they would succeed, and fill the others. So R9 also refuses every death in a site that has lost all its nodes, or more than the limit.

Approvers find those nodes overdue up to a few seconds apart, so the first would still die. Having the planner hold back would cost it its turn for neglect. Approvers instead name such a site's nodes together, and wait at most 30 s for the rest. The refusal rests on testimony that can change under a batch, so only the replay at the batch's own head may call it guilt.

Operators ask for copies elsewhere by draining the site, which raises the others' share. That needed no new state and no new kind of decision: `draft drain` adds the waiver. That first came after the drain, on the wrong guess that a silent node cannot be drained. It can: the guide's test once saw a node emptied, and so dead, before the waiver that named it arrived. At first the drained site's dead then used up the limit on deaths for good.

## Timeouts

Nodes take many silent peers for congestion, and stretch their timeouts by 20 ms for each beyond 32. The guess was that this would slow the failover itself. It did not: all 150 are found silent before the count has risen. It slowed every *repeat*, for as long as the site was down. Now the site with the most silent nodes counts no more than the next.

The time until the last of 3,000 ranges took a write, with 450 nodes in one thread, in one deterministic run each:

| Messages lost between nodes | Before | After |
|---|---|---|
| None | 0.88 s | under 2 s, which is the test |
| 1 in 100 | 5.2 s | 1.9 s |
| 1 in 20 | 10.5 s | 3.3 s |

## On real processes

The kernel here cannot delay packets, so the fault tests' library holds back what a process reads from another site. These are debug builds on eight cores of a machine at a load of 100, whose shared disk made a sync take about 3 ms. One client sent 600 commands of each kind, one at a time, to a router in the first site.

| Round trip | `SET`: p10, median, p99 | `GET` | A payment across tags |
|---|---|---|---|
| 0 | 2.9, 6.4, 15 ms | 0.1, 0.14, 2.6 ms | 5.4, 10, 28 ms |
| 5 ms | 11, 17, 27 ms | 5.6, 5.9, 10 ms | 28, 35, 83 ms |
| 10 ms | 18, 29, 37 ms | 11, 11, 14 ms | 43, 48, 64 ms |

That is what the protocol needs: a write takes a round trip and a half from its leader, since the followers promise each other, and one more in the two cases of three in which the leader is in another site than the router. Leaders near their routers would save that one, and were not tried.

With 12 nodes, 600 ranges and 5 ms, every range had taken a write 120 to 285 ms after a site was killed, 602 to 630 ms after it was paused, and 638 to 664 ms after it was cut off, in four runs each.

## Left as it is

- A range that was moving one copy when another's node died let the dead one go in its place, and then had two copies in one site. [That is mended](../bugs/repair/death-during-move-fills-site.md).
- With four sites or more, a lost rack's copies may go to any site that has none.
