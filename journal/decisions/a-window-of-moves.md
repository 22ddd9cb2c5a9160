# Moves start as fast as earlier ones end

> **Speed and scale.** Each leader has a window of starting moves, in place of a share of a fixed rate. In a cell it is [now wide enough for all](a-racks-repair.md).

**Problem.** On 450 nodes a rack's 18,000 repairs took 61 and 70 s, though a move took under a second. The cluster could start 1,500 a second, so each leader had three, and a late or far one 0.45. At 1,000 nodes each share would be under half that, for 2.5 times as many repairs.

[The earlier brake](repair-flood.md) was made for 450 nodes on one machine, which collapsed when all moves began at once. On separate machines, 18,000 moves in 5 s are by estimate a twentieth of the clients' packets.

| Option | Why not, or why |
|---|---|
| Ten a second for each leader, slowed as before | The slowest leaders set the end, and they were slowed sevenfold by round trips that are usual there |
| Raise the rate as the map's open orders fall | It cures only the tail, and receipts reach the map seconds late |
| **A window of 12 moves, down to 4 on a late loop** | Chosen. Whatever is short makes moves last longer, so fewer start. It does not shrink as the cluster grows |

A stuck move leaves the window after 4 s. So a leader starts at least one a second, and its followers work out from that when to accuse it. A large range leaves once it has a learner, since the destination's intake then sets the pace.

Ranges that one more failure would stop now have their own queue. They used to wait behind up to 128 moves of a drain. The coordinator also orders the ranges with the fewest live copies first.

By arithmetic, 45 moves of a second each take a leader 4 to 11 s. With 3.5 s of approval and the receipts, that is within 20 s. For 100,000 repairs, approval alone would take about 18 s. **Neither has been measured.** In a scenario with 450 members, about 150 repairs for each leader took over 30 s before, and the rest now follow within seconds of the first.
