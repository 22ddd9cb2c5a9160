# Convoys for contested keys

> **Speed and scale.** On 450 nodes, reads of the few busiest keys were asked up to eight times, and their nodes set the peak. They now take the log, one request at a time. The peak rose by 13%.

## The problem

The peak on 450 nodes had fallen from 3.15 to 2.3 million a second, and we blamed starved machines and forwarders. [A count of what requests wait for](../measurements/where-requests-wait.md) showed otherwise. Over half of those older than 200 ms were at five nodes, on ordinary machines, with or without forwarders. Most were reads that had been sent again. Those nodes' loops ran up to twice as long as their neighbours'. We infer that they had the busiest keys, and did not look those up.

The busiest of 20 million keys takes 0.5% of the load, so it is written more than once a millisecond. [A read](reads.md) of it always meets an owed write, and is asked again. The second try needs both copies to answer within about one commit's time of each other. A copy with a queue does not, so there were four tries, each perhaps with a second question to the follower, and then the log. All that lengthened the queue.

## Options

| Option | Verdict |
|---|---|
| Both copies answer as of one named entry | Two round trips, and never more. But each copy needs old values of busy keys, on the path that safety rests on. Not built |
| Two tries in place of four | It halves the worst case, and the load still grows with the queue. Not built |
| [A copy answers again, unasked](answering-again.md) | Built earlier. It cost the nodes more |
| **The log at once, and one request under way for each key and thread** | Kept. Reads that come meanwhile share the next request, so a slower range is asked less |

A key's convoy begins when one read has missed twice, with a write owed. After a second it tries the two copies again, still one request at a time, so a key that is no longer written leaves the log. No read waits over 100 ms for the one ahead. A read never joins a request that has left, so the argument for shared reads is unchanged.

## What it gained

One set of machines, with routers restarted in between, in this order. Times are in ms.

| | Peak, millions a second | Single requests' p99 there | Failed in 5 s | The fullest node's loop runs |
|---|---|---|---|---|
| Convoys | 2.55 | 580 | 586 | 0.33 of the time |
| None | 2.26 | 740 | 1,819 | 0.54 |
| Convoys | 2.56 | 552 | 1,359 | 0.36 |

At 1.5 million, reads that were asked again fell from about 5% of all operations to 3.4%, and 0.8% now take the log. That is across sets of machines.

**The price:** a contested key's read waits for a sync, and for half of another on average. It was not timed on one machine.

**What is left.** Only `GET` has convoys. The peak is now set by the slowest machines.
