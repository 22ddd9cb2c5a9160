# A pipeline's writes take a few reads along

> **Routers and commands.** Reads that follow a write of their tag run in its entry. That gives pipelined mixed traffic 5 to 12%.

## The problem

A connection's commands of one tag take effect in order, and [a batch](pipelines.md) held only reads or only writes. At Zipf 0.99, a pipeline of 128 has about ten commands of the busiest account, two of them writes. Those took four or five round trips in a row, and every later reply waited. The router was idle for 40% of the time at peak.

## Options

| Option | Verdict |
|---|---|
| Send a lane's reads side by side, and repeat the later ones if an earlier one saw newer data | It needs versions in the session, and does nothing for writes |
| Mix freely | A read would wait for a sync, and fail with a write, that its client sent only later |
| **Only reads that follow a write join it** | Chosen. They wait for that write anyway, and already fail if it does |

Three copies work such a read out, and remember its reply. That was why batches never mixed. But the writes behind it then need no entry of their own, which costs more. A batch takes 16 keys along at most, and fewer if the connection's replies are large.

A `SET` that a later one replaces used to be left out unless a write of several keys came between them. A read of several keys must now stop that too.

## Results

`realistic`, in three trials of 8 s, side by side.

| | Without | With |
|---|---|---|
| Peak, thousands a second | 153; 215; 230 | 172; 225; 251 |
| CPU for each, µs | 25.1; 20.3; 19.2 | 23.5; 19.4; 17.5 |
| Writes' p99 at 120,000 a second, ms | 46.1; 18.0; 18.6 | 50.7; 17.3; 17.3 |

Requests that come one by one seldom queue in a lane, so they gain nothing.
