# 1,000 nodes and a million ranges

> **Speed and scale.** The cluster started, repaired a lost rack, and lost no write. It missed every target: about one request in 1,000 failed at a twelfth of the intended load, and no snapshot was made.

## Method

[`scripts/full-size`](../../scripts/full-size/README.md) ran once, with a `counted` build of `d6e87481`, to answer [these questions](../decisions/a-thousand-nodes.md#questions-for-1000-nodes). There were 200 eight-core machines with five nodes each, in 40 racks, 54 five-core machines with a one-thread router each, and two for control. There were 40 million keys, with 256-byte values, 80% reads and skew 0.775, and `dead_after` was 10 s. Traffic crosses tunnels that use the machines' cores, and processors differ twofold. It took 14 minutes and 437 core-hours, where we had planned 330.

| Trial, in order | Offered a second | Served | Failed | Reads' p50 and p99, ms | The bare network's, from routers and from nodes |
|---|---|---|---|---|---|
| 7 s, just after the fill | 548,000, and 18,900 transfers | 456,000, and 19,100 | 45,295, and 5,818 | 323, 3,528 | 48, 198 and 14, 553 |
| 68 s, with a rack cut off after 23 | 250,000, and 10,000 | 249,000, and 10,000 | 14,385, and 868 | 53, 2,902 | 14, 253 and 5, 526 |
| 42 s, with a snapshot | 250,000, and 10,000 for 12 s | 248,000, and 10,000 | 4,194, and 48 | 56, 2,507 | 15, 163 and 6, 433 |
| 7 s, with the snapshot still going | 3 million | 678,000 | 159,928 | 5,473, 8,490 | 53, 374 and 116, 1,782 |

## Against the targets

The targets are for 450 nodes at 1.5 million a second. **That size was not run again,** so its column is from before the latest changes. The two runs differ too much to show what those gained.

| | Target | [450 nodes](450-nodes-again.md), at 1.5 million | 1,000 nodes, at 260,000 |
|---|---|---|---|
| Requests that fail after a rack's loss | None | 18,239 of 60 million | 11,105 of 11.5 million. Before it, 4,148 of 6.2 million |
| The slowest request then | 2 s | 4.1 s | 4.1 s |
| Repairs, from the death | 18,000 in 20 s | About 30 s | 75,016. 82% took 136 s, and all under 195 |
| p99, against the bare network's from routers | 3 times | 8 | 11 |
| Packets for an operation | 2 | 3.1 | 12 |
| Elections in 20 s with no fault | Under 100 | 1,300 in 15 s | About 45,000. With no load, none |
| A snapshot | 5 s | Refused | No answer after 70 s, when the run ended |
| Operations a second, on 1,000 nodes | 3 million | | 678,000, and 1.1 million in the best second |
| Transfers a second among them | 100,000 | 42,000 | 10,000 |

## Answers

All 377,697 acknowledged writes that we recorded read back right, one of them at the second try. Every balance of the transfers was right. No healthy node was declared dead. There was no time for `audit`.

**The first trial counted 38,965 wrong answers, which we put down to the set-up.** Three generators' fills were cut off by our time limit, and the trial was told that every key had been written. It printed 510 of those answers. Each was a missing key in one of those three parts, beyond the part's first quarter. We then filled the three parts, and none of the next 33 million answers was wrong. We do not know why those three were slow.

## Why

1. **A few machines could not carry even this load.** The median one sent 10,000 packets a second, with a round trip of 4 ms. But on three the host took half of the time, and their median round trips were 200 to 480 ms. Routers gave nodes up 600 times a second. So we did not get the easy rate that we wanted. The loss itself added about 2,500 failures, in 6 s. We did not trace single requests.
2. **Slow nodes go in and out.** In the 21 s before the loss, nodes left a peer out 81,000 times, and 60 nodes on 13 machines account for 98% of that. A node that begins or ceases to sit out tells its 999 partners, and each then pings it and tells it something in turn. That is thousands of packets for a node that usually sends 2,000 a second, at its worst moment. It is the next thing that we would mend.
3. **Nothing gathers.** A link between two nodes carried a message every two or three seconds. [One packet in flight](../decisions/one-packet-in-flight.md#its-limit) does little for such links, and bare round trips still reached 4 s. On routers' links nearly every read needs its own leases, so a router sent 21,000 packets for 5,000 operations.
4. **The repair began at 200 moves a second, and reached 900 with no load.** The first control machine lost two fifths of its time, and its round trip was 155 ms. It had two approvers and the coordinator. Each control machine sent 15,000 packets a second even with no load. Our own `status`, every 2 to 5 s, seems to have cost each approver a turn of 300 ms. We do not know which of these set the pace.
5. **The repair drew notices:** 530 of `repair-held` and 16 of `learner-stalled`. Most must name sound nodes, whose moves waited their turn for longer than a follower allows. There was no `stall-disputed`, and no repair was left over.
6. **With transfers, the snapshot never got its moment.** Three times 42, 17 and then 2 nodes had not finished their transactions within 600 ms. Once the transfers had ended, all 975 nodes held and resumed within 451 ms, which the old bound would not have allowed. The median read then took up to 480 ms for 4 s, and the worst second served 69% of the load. Half a minute later the driver began again, for a reason that it does not log.

The start took about a minute, with 1.47 million elections. A node used at most 880 MB, a router 960 and an approver 330. Routers were not restarted, for lack of time.

## 210 nodes on one machine

`NODES=210 scripts/rack-loss` first ran with the same build, on one disk. It failed 10,807 requests, the slowest took 30 s, and the 8,401 repairs had not ended when the load did. No answer was wrong. An honest coordinator drew `coordinator-idle`.

Simulations and builds began on the same 32 cores just then, and the load average rose from 28 to 319. Before any fault the cluster got eight cores, and its median read took 250 ms. So the run says little about this build, for better or worse. [Earlier builds](../decisions/a-thousand-nodes.md#210-nodes-on-one-machine) failed nothing on a quiet machine.

We ran it once more, with `ecb0a14a`, as the simulations were ending and only lints ran beside it. No request failed, the slowest took 1.49 s, and the 8,403 repairs took 7.4 s. There was no wrong answer and no alert.
