# Where a request waits

> **Links and operators.** Leaders give an account of each attempt, and routers divide every request's time into nine phases that add up.

## The problem

`health` said `ok` while p99 was 731 ms, and nothing named a user, a key or a cause.

## Options

| Option | Why, or why not |
|---|---|
| Trace a sample of requests | The slow ones are not known beforehand |
| Nodes report averages | An average sync says nothing of the request that waited for a slow one |
| A message of its own for a node's times | In a large cluster a message has about one reply, so that would double them |
| **An item before the reply, if the attempt took a millisecond** | Chosen. It takes 13 bytes, and a read that is answered in its turn has none |
| Read a finer clock for each request | Turns have their time already. Whole milliseconds are enough above 10 ms, and their sums are right |

A step's stopwatch is 24 bytes, and a connection's entry still takes 128. Decoding and locks are rationed: a thread logs about 160 slow requests a second for each user, and samples a few hundred for `BUSIEST`. A read still allocates nothing.

## What was nearly reported falsely

- A request's arrival, as deadlines have it, is the earliest that it can have come. On an idle router that is up to 40 ms too early, and `INFO commandstats` counted it. Reports now go by when the router saw it. So a router's own pause before that is not shown.
- Until the upgrade is signed, nodes give no account. The whole round trip is then `other`, and not `network`.
- `network` includes the wait for either loop to read its socket. Only the kernel's timestamps could tell those apart.

## The cost

It has not been counted yet. `scripts/costs` before and after would show it.
