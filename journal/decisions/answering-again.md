# A copy answers a read again, unasked

> **Speed and scale.** It removed nine in ten of the router's second requests, but made no read sooner, and cost 4% of the peak. So it was taken out.

## The problem

A follower *owes* a write from when it promises it, since the third copy may then confirm it to a lying leader. The router takes no reply that lacks such a write. So 5.7% of mixed commands and 17% of payments' were sent to both copies twice. Ignoring owed writes, which is unsafe, [had gained 10 to 25%](../measurements/where-the-speed-went.md). Once reads across tags were cheap, its gain was within the noise: 203; 180; 224 thousand a second, against 182; 156; 197 and 201; 206; 209 in two neighbouring trials.

## Options

| Option | Verdict |
|---|---|
| Both copies hold the read until they can show the write | They get the request at different moments. A leader that waits for a write which the follower has not seen spoils a read that would have passed at once |
| Only the follower holds it | The router must still ask the leader again, and learns that later |
| Ask the third copy, and skip a write that no follower has synced | It halves the time in which a write stops reads. But it costs a round trip or a third opinion, and needs a new argument for restarts. Not built |
| A follower promises only after its sync | Every write would take one more hop |
| A follower that owes a write does not work out its first opinion | Built, and dropped. Payments made 48; 60; 59 thousand with it, and 57; 60; 56 without |
| **Both answer at once, and say that another answer follows** | Built, and dropped. The router takes the first two that agree |

The leader answers again as it applies writes to the keys, twice at most, and the follower once, when it has passed what it owed. Safety rests on none of it: the router judges each pair as before. If no agreement comes in 30 ms, it asks again, and from then on ignores such promises.

## Results

Three trials of 8 s, side by side, with three nodes and a router on six cores.

| | Without | With |
|---|---|---|
| `realistic` at 120,000 a second: reads asked again, thousands | 69; 112; 68 | 4; 10; 4 |
| Its reads' median, ms | 4.4; 13.4; 4.1 | 4.6; 14.1; 4.2 |
| `realistic` at peak, thousands a second | 221; 157; 217 | 209; 151; 207 |
| Payments at 35,000: reads asked again, thousands | 13; 19; 12 | 1; 3; 1 |
| Payments at peak | 77; 64; 76 | 77; 63; 73 |

**The guess was wrong.** I expected a round trip less for those reads. But on loopback the second request had arrived before the write was applied anyway. And the leader answered again for every unapplied write, mostly after the router had its reply, which cost 4% of the peak. Answering again only for a write that it has sent still raised the nodes' work on held requests from 0.6% to 3.5% of all samples, in one profile each.

So the router asks again, as before. [The patch](answering-again.patch) has the last version. It may pay where routers are further from nodes than a sync takes, which was not tried.
