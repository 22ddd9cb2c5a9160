# Convoys for contested keys

> **Speed and scale.** On 450 nodes, reads of the few busiest keys were asked up to eight times, and their nodes set the peak. They now take the log, one request at a time. The peak rose by 13%. On one machine that cost 18%, so a convoy now begins only after a slow read.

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

A key's convoy begins when one read has missed twice, with a write owed, and has taken 50 ms. After a second it tries the two copies again, still one request at a time, so a key that is no longer written leaves the log. No read waits over 100 ms for the one ahead. A read never joins a request that has left, so the argument for shared reads is unchanged.

## What it gained

One set of machines, with routers restarted in between, in this order. Times are in ms.

| | Peak, millions a second | Single requests' p99 there | Failed in 5 s | The fullest node's loop runs |
|---|---|---|---|---|
| Convoys | 2.55 | 580 | 586 | 0.33 of the time |
| None | 2.26 | 740 | 1,819 | 0.54 |
| Convoys | 2.56 | 552 | 1,359 | 0.36 |

At 1.5 million, reads that were asked again fell from about 5% of all operations to 3.4%, and 0.8% now take the log. That is across sets of machines.

**The price:** a contested key's read waits for a sync, and for half of another on average.

## What it cost on one machine

At first two misses were enough, however quick, and we did not time that on one machine. A later comparison with 899da59d showed the pipelined peak a fifth lower. Replies leave a connection in order, so a read that waits for syncs holds up all behind it.

Three nodes and a router share six cores of a quiet machine: `dev --nodes 3 --racks 3`, then `bench --keys 300000 --preload --connections 64 --threads 4 --duration 4s`, with Zipf 0.99. Each cell has three alternating runs. Rates are in thousands a second, and times in ms.

| | 899da59d | 5b208751 |
|---|---|---|
| Pipelined peak | 435, 419, 465 | 366, 327, 353 |
| `realistic` peak | 393, 304, 321 | 298, 344, 395 |
| Transfers' peak | 23, 24, 22 | 22, 22, 26 |
| Writes' p99, one by one at 100,000 a second | 6.7, 7.1, 6.4 | 6.2, 7.6, 7.6 |
| One hot key at that rate: reads' p50/p99 | 1.2/4.3, 1.6/4.2, 1.5/4.5 | 2.9/4.8, 2.8/4.6, 2.8/4.2 |
| Its writes' p99 | 5.1, 5.2, 5.8 | 4.4, 4.3, 3.7 |

A lone client was level. We suspected convoys, and the timing of every request (2743330f). A trial on a busy machine could not tell them apart: one program gave both 88 and 50. So we ran the quiet one again. The last two columns are one program, which has the timing, with the threshold read from its environment. The hot key's runs add `--distribution hot --rate 100000 --one-by-one`, for 2 s.

| | 899da59d | After any two misses | **Only after 50 ms** |
|---|---|---|---|
| Pipelined peak | 423, 416, 390 | 336, 345, 341 | 422, 383, 405 |
| For each CPU-second | 81, 79, 74 | 67, 69, 69 | 82, 73, 77 |
| Writes' p99 there | 10.4, 10.1, 10.6 | 12.1, 11.8, 11.8 | 10.3, 11.1, 10.2 |
| One hot key: reads' p50/p99 | 2.0/4.5, 1.8/4.0, 1.9/3.9 | 2.1/3.9, 2.3/4.1, 2.3/4.2 | 1.6/4.2, 1.9/4.7, 1.6/3.8 |
| Its writes' p99 | 5.4, 5.1, 4.9 | 4.5, 4.8, 4.9 | 5.3, 6.3, 4.9 |
| Its writes' p99.9 | 10.8, 7.4, 5.6 | 5.4, 5.8, 6.0 | 8.8, 12.4, 6.4 |

No answer was wrong. Convoys were the cause. The median that remains is 3% lower, within the runs' spread, so these runs show no cost of the timing. The threshold gives up the shorter tail that convoys gave one hot key's writes.

The 450 nodes were measured before the threshold, and not again. Two misses take two round trips, so at 25 ms or more for each it changes nothing, and the reads that set the tail there were older than 200 ms. No value but 50 was tried.

**What is left.** Only `GET` has convoys. The peak is now set by the slowest machines.
