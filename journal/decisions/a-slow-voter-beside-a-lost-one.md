# A slow voter beside a lost one

> **Speed and scale.** With one voter lost, a round trip of 600 ms to another stopped the range until its repair. The slow node now misses the lost one sooner, and the sound one waits for the slow one.

## The problem

[Shorter queues](one-packet-in-flight.md) still leave a congested node with round trips of a few hundred milliseconds. We expected a range to bear that. `scenarios/congestion.rs` delays all links of one of 24 nodes, and then cuts another's power. Requests failed from a round trip of 200 ms, and from 600 they went on failing.

## Causes, from traces of single ranges

| Cause | Change |
|---|---|
| Every wait grows by four of the node's usual round trips. A follower waits for a promise, then for an answer to its question, and then for a ping: twelve in all | A node that is four times slower than its peers allows one round trip in each. For the ping it does so only if a voter, a router or the approvers miss that peer too |
| A candidate gave up after 300 to 600 ms, before the only vote could come | It adds that voter's round trip |
| An answer that takes over 400 ms makes its node silent in between. The leader then had no majority, sent no entries, and refused requests | A voter whose answers still come within 2 s is waited for, if the range needs it |
| The slow node won elections, or split the vote | It stands two round trips later |

A slow node still goes on without a peer only once approvers miss that peer too, or after 15 s. So the rule that keeps [one history](one-history.md) is as it was.

## What each gained

These are the failures among some 250 requests to the seven shared ranges in the 10 s after the loss. The last 3.5 s of them have no result yet, so about 150 means all.

| Round trip, ms | 200 | 300 | 400 | 600 | 1,000 | 1,600 |
|---|---|---|---|---|---|---|
| Before | 13 | 23 | 26 | 94 | 153 | 152 |
| Only the shorter waits | 5 | 5 | 13 | 88 | 152 | 152 |
| Only the longer election | 10 | 22 | 27 | 71 | 153 | 152 |
| Only waiting for the voter | 13 | | 34 | 94 | 122 | 111 |
| The first two | 5 | 7 | 10 | 28 | 152 | 152 |
| All three | 5 | 7 | 9 | 29 | 57 | 86 |
| And it stands later | 0 | 0 | 1 | 14 | 37 | 77 |

In the last row we also gave the nodes 1 MiB for their logs. With the scenarios' usual 4 KiB, the slow node needed images. So that row's gain is shared between the two. If the node slows down only 2 s before the loss, the row is 0, 0, 7, 3, 34 and 55.

## What remains

If the lost node led, the range needs about seven slow round trips: to miss it, for the pre-vote, the vote and the term's first entry, and for the request. From about 400 ms that is more than a request's 3.5 s, so the first requests fail. At 1.6 s failures go on.

Letting the slow voter grant a pre-vote on the candidate's word would save two of those. But one liar could then depose a sound leader, so we did not build it.
