# A node whose network is full

> **Speed and scale.** One machine with seconds of queue failed 1% of a 450-node cluster's requests. Timeouts no longer follow the slowest peers, and an old answer is no sign of life.

## The problem

In [a run on 450 nodes](../measurements/450-nodes-again.md), between one and three machines could not carry their packets. Half of such a machine's round trips took under 100 ms, and a sixth took over 2 s. With no other fault, about 10,000 requests failed each second. One slow copy should cost time, and nothing else.

The failures matched those nodes' share of the leaders, so we first guessed that they could not hand over. But the counts of elections and redirects say that they soon led nothing, and the failures went on. Both turned out to be possible. `scenarios/congestion.rs` delays one node's links in several ways, and shows each.

## Causes and changes

| Cause | How we knew | Change |
|---|---|---|
| Timeouts stretch by the median round trip and cost of *answers*. A large cluster's node pings one troubled peer as often as all others together, so three such peers set the medians | Reading, then a unit test | Each peer counts about once between its routine pings |
| The least round trip was sampled likewise. A burst of one peer's late answers made **sound** nodes sit out, and a liar could have tried the same | A trace of the scenario, once stale answers were timed | The same |
| The stretch was 16 round trips and 12 costs, and a follower was missed only after three such waits. At the usual 22 and 15 ms, a read would wait 2.6 s | Arithmetic | The two waits before a ping stretch by four round trips. The part for size stops at 240 ms |
| Behind a steady queue, old answers keep coming, so the node is never silent | Scenario | Answers echo when the ping was sent. A node ignores one that is a second old. A router counts a node as down if its answers trail another's by 1.2 s |
| A voter has left the leader out, so the leader must wait for it at every entry. A handover waits until all is committed, which it never is | Scenario: 8 of 23 ranges stayed down | After a second the leader tells a voter that has the entry to stand at once |
| A node judged its own network by its quickest peer, and one is always quick | Reading | With eight partners or more, a median of 150 ms counts |
| A node that sat out, and heard nothing for 5 s, left sound peers out. They then had to wait for it | Scenario | It waits 15 s, unless approvers miss the peer |

## What each step gained

The scenario has 24 nodes. It sends 6,000 requests in 30 s to one node's ranges. These are the failures, with the changes in the order that we made them.

| | Queues on the even links | On the odd links | Shifting queues | Bursts on every link |
|---|---|---|---|---|
| Before | 308, and going on | 457, and going on | 9 | 37 |
| Stale answers, sampling, and the urgent handover | 42 | 174 | 0 | 46 |
| And the wait of 15 s | | 174 | | 6 |
| And ticks for a leader that is held up; stale answers are timed | 3 | 33 | 0 | 48 |
| And rarer samples, and the median from eight partners in place of 128 | 0 | 0 | 0 | 25 |
| And the least round trip is sampled too | 6 | 0 | 0 | 0 |

The six were sent in the first five seconds. The shorter stretch applies only from 128 partners, and was not timed alone.

On 450 nodes the runs differ too much to prove a gain. Before, 9 slow nodes failed 1.2% of the requests. After, 48 failed 0.5%, and 21 about 0.3%. About so many ranges had two slow copies, which no rule can serve.

## Not built

| Option | Why not |
|---|---|
| Sit out once many peers have left the node out twice | Its own ping arrives after the answer that lets it back, so it would seldom learn of that |
| Sit out if a quarter of the peers are late | One slow site would make every node sit out |
| Keep a peer out for longer after each relapse | It would spare a second's wait each time that a link stalls anew. But an honest node that is out counts as a failure. It is the next thing to try |
| Send a node that sits out no entries | Most of its packets are a follower's, so giving up leadership hardly relieves it. But its ranges would then have two current copies |
