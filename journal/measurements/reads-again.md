# What reads cost after reads across tags were rebuilt

> **Speed and scale.** Payments are level with `5afc9e75` again. Mixed traffic is still a third below it, and the target of twice is missed by far.

An otherwise idle 32-vCPU AMD guest ran two or three clusters side by side on one disk, each on six cores. Builds had thin LTO. Each figure is 8 s on a fresh cluster, three times in turns, and every answer was checked. The host disturbed the second round. These builds lack early entries and the same day's other changes to writes and to the store.

```sh
scripts/builds OLD NEW --duration 8s --client-cores 6-9 --threads 4 --loads realistic realistic@120000 payments@35000 payments
```

## Against the release

| | `5afc9e75` | With the changes below, but the last |
|---|---|---|
| `realistic`: peak, thousands a second | 325; 252; 342 | 221; 157; 217 |
| Its CPU for each, µs | 14.7; 17.0; 14.0 | 20.7; 24.7; 20.5 |
| Writes' p99 at 120,000, ms | 24.7; 28.7; 20.9 | 34.6; 103.4; 21.2 |
| Payments: peak | 79; 62; 81 | 77; 64; 76 |
| Their reads' p99 at peak, ms | 118; 186; 129 | 74; 60; 71 |
| Writes' p99 at 35,000, ms | 154; 259; 14.4 | 78; 177; 25.7 |

Mixed traffic went from 0.55 of the release to 0.62 to 0.68. With three clusters on one disk neither build kept 10 ms at any rate tried, so **the rate within 10 ms is not measured here.**

## Each change

| Change | Load | Without | With |
|---|---|---|---|
| [One round for a read across tags](../decisions/reads-across-tags.md#one-round). Timed only together with the next two, once, on a crowded machine | `realistic`, µs for each | 23.0 | 18.4 |
| Such a read takes later reads along | `realistic` | 166; 177; 176 | 185; 188; 202 |
| [Writes take later reads along](../decisions/reads-behind-writes.md) | `realistic` | 153; 215; 230 | 172; 225; 251 |
| A listing passes over other tags' unapplied entries | Payments | 57; 57; 57 | 66; 76; 77 |
| POLYVAL for long replies' fingerprints, in one profile each | The router's share of all samples | 0.5% | 0.2% |

The two sides of a row ran on different cores, whose neighbours differed, so trust no gain under 10%. [Further answers](../decisions/answering-again.md) lost, and were taken out.

A listing used to look at every unapplied row of its range, twice. The deeper the queue, the more each cost. A copy now keeps a hash of each such entry's tag, from the first listing on.

## The roofline, and what bounds it

Twice the release's peak on six cores leaves 9 µs for an operation. These are shares of all samples, from one profile each on a crowded machine, before the change to listings.

| | `realistic`, pipelined | Payments |
|---|---|---|
| Nodes' loops: reads | 11% | 13%, of which the search above took 7 |
| Nodes' loops: writes, links and the rest | 45% | 39% |
| Nodes' other threads | 13% | 11% |
| The router, outside the kernel | 23% | 14% |
| The router's system calls | 8% | 23% |

So with reads that cost the nodes nothing, and a router that cost nothing, mixed traffic would still take 12 µs. The rest must come from writes. No function of the router has over 1.1% by itself.

When requests come one by one, the router's time in the kernel is 26 to 30% of everything at 200,000 a second. It reads and writes each client's socket in nearly every turn, whatever the rate, and on loopback a write also pays for waking the client. Visiting a streaming connection only every 2 ms should save half a core of six, and add 1 ms. That was not built.

## Transfers

Six nodes on six cores, in pipelines, with hot customers. [The earlier figures](transfers.md#the-targets) had twelve cores.

| Thousands a second | Earlier | With lines for wide transactions |
|---|---|---|
| One bank | 8; 12; 11 | 16; 18; 18 |
| Two customers and two banks | 4, with 226 errors; 4; 4 | 7; 7; 8, with none |

**The four missed targets of that page were not measured again,** and nothing here should move them.

- A transfer waits for `Lock` and then `Decide`. Each was two syncs in a row, and early entries make each one. `Decide` needs the locked values, and a lock that a crash could lose would tear the payment, so two is the least for this design.
- One lock row for a tag, in place of four, was priced and not built. Working out all steps and keeping their rows take 13% of the samples, so it could gain under a tenth. The rest is what any three entries cost.

With one range down and asked 20 times a second, counters in sound ranges made 76,000 a second with a p99 of 30 ms and no error, against 77,000 and 30 ms before. That was one run on a crowded machine, before [the fix for replies](../bugs/clients/down-range-sheds-replies.md).
