# A fair share of an overloaded router

> **Routers and commands.** A client that asks for less than its share skips the admission queue.

**Problem.** Beside a flood, a modest client lost four requests in five. [The queue](router-overload.md) gives each connection a turn, and refuses whichever has waited too long. So everyone lost the same part, and a flood needed only many connections.

| Option | Verdict |
|---|---|
| Fair queueing by the bytes served | A bulk load that has had 256 KB would wait until a thousand small connections had each had as much, and then be refused for the wait. Not built |
| An equal part for each connection | That is the fault itself: a flood on 1,000 connections leaves each 0.1% |
| Quotas in the users file | They need setting, and do nothing by default. Not built |
| **Keep the queue, and let those who ask for little skip it** | Chosen. It changes nothing for a router that keeps up |

A client is one user on one host. It skips the queue while it asks for under half of an equal part of what is served. Programs may share a user and a host, so a connection also skips while it sends under half as much as the busy ones, up to a third of what is served.

Three nodes and two routers shared two cores, and served about 200,000 a second. The flood offered 750,000 on 1,000 connections to the first router. These are single runs of 6 s on a busy machine:

| Beside the flood: requests refused | Before | Half-life of 0.2 s | **Of 2 s** |
|---|---|---|---|
| Another user, 5,000 a second on 2 connections | 17,634 | 0 | 0 |
| The flood's user and host, 1,000 a second on 32 | 5,149 | 2,818 | 0 |
| The same, 2,000 a second on 8 | 2,395 | 2,297 | 0 |
| Through the second router, 2,000 a second | 0 | 0 | 0 |

A flood of writes alone gave zeros too.

**A wrong guess.** We first let the past fade as fast as the queue's own figures. But a flooding connection waits a second for its turn, and by then it seemed to have sent nothing. So the flood used up the light connections' third.

**Across routers nothing was needed.** Each router has its own window at a node, and a node reads its links in turn. We had expected to need shares there too.

**Left.** A modest client still waits behind its router's window at the node: p99 was 300 to 800 ms, against 100 to 230 through the other router. A connection that is as busy as the flood's own, with the same user and host, cannot be told from them. With several threads, each keeps its own shares.
