# 450 nodes again, with one history

**No answer was wrong, and repair is two to four times faster. But requests still fail at 1.5 million a second, and more of them than with the last release.** The machines' packets are the limit, and a write now takes more of them.

## Method

[`scripts/full-size`](../../scripts/full-size/README.md) ran three times, for about four minutes each. There were 450 nodes in 30 racks on 150 virtual machines, with 180,000 small ranges, 20 million keys, 256-byte values, 80% reads, skew 0.775 and `dead_after` 10 s. The build's profile was `counted`.
Traffic crosses tunnels that use the machines' cores, and processors differ twofold. Each run had other hosts, so **the runs cannot be compared closely, with each other or with the last release's.**

| Run | Build | Cores for three nodes | Routers | Machines that could not carry their packets |
|---|---|---|---|---|
| A | `4979b6ca`, with [a gap on routers' links](../decisions/cold-links.md#the-gap-on-450-nodes) | 3 | 30 | 3 |
| B | `0c305197`, with the gap and [the cures for a full network](../decisions/a-full-network.md) | 3 | 30 | 16 |
| C | `1bf1cf35`, with the same | 5 | 48 | 7, while the gap was off or short |

On those machines at least 4% of bare round trips took over 400 ms. In B one that we followed was 10% idle, against 24% in A at the same rate of packets. In C the hosts took over a fifth of the time of 12 machines.

## Against the targets

At 1.5 million operations a second. Only C served all of them: A served 1.2 million and B 1.3.

| | `5afc9e75`, three cores | Run C, five cores | Target |
|---|---|---|---|
| Requests that fail after a rack's loss | 719 and 6,894 | **18,239** of 60 million, half of them in the first 9 s | None |
| The slowest request then | 4.3 s | **4.1 s** | 2 s |
| 18,000 repairs, from the death | 61 and 70 s | 99.8% in 11 s, and the last 17 by **about 30 s** | 20 s |
| p99 of reads, against the bare network's | 5.7 times | **8 times** (640 and 79 ms) in the best 10 s, and 20 times just before the loss | 3 times |
| Packets for an operation | 2.9 | **3.1**, or 2.6 with 30 routers | 2 |
| Elections in 20 s with no fault | Thousands | **1,300** in the 15 s before the loss, and 8 in the calmest 8 s | Under 100 |
| A snapshot | 17 s | **Refused** after 18.5 s. With no load, 2.6 s | 5 s |
| Failures as all routers restart under 800,000 | About 100 | **2,045** | None |
| 100,000 transfers a second beside 1.4 million others | | **Not carried.** The 38 generators that started offered 79,000, and got 42,000 | |

In C the median read took 134 ms, and the median write 148. Before the loss, 185,000 requests failed while we switched the gap off and on. A failed 1.2% of its requests with no fault, and B 0.5%.

**Acknowledged writes.** In C all 234,936 that we read back were right. One generator's 5,000 were not read, since its step ran out of time. In A and B, 327,608 were right, 1,374 could not be read just then, and none was wrong. Two generators' were not read. No healthy node was declared dead, and the audits of B and C were clean.

## Why

1. **Packets between nodes.** Each such link carries nine messages a second, so nothing gathers. Promises add two messages to a write's four, and a late promise adds four more. A node that falls behind is therefore sent more, and stays behind. A machine here is full at about 25,000 packets a second, far below a real network card's limit.
2. **Two slow copies, or a slow one beside a lost one.** Such a range has no prompt majority. By their count that explains the failures of B and C, but we did not trace single requests. Routers that restart failed requests at a time when several machines were full, so that question is still open.
3. **A snapshot under this load is an outage.** Every node must confirm its hold within 150 ms, and here the slowest of 435 seldom can. After 7.5 s of attempts the driver goes on regardless. Each range then logs its reads until it has opened the snapshot, and we infer that this filled the network. The cluster served from a quarter to two thirds of its load for 8 s. A longer pause for large clusters, and reads that wait for the opening entry in place of being logged, would each help. Neither is built.
4. **About 17 of 18,001 repairs stood for up to 26 s,** and about 130 requests failed each second meanwhile. That is the load of so many ranges. Two leaders were named in `repair-held`, and their networks were sound then. [A fault that fits](../bugs/repair/joining-leader-lacks-witness.md) has been mended since.
5. **A transfer is three writes,** so 100,000 of them double the packets between nodes. The nodes' bare round trip doubled, and ten generators could not log in within 10 s.
