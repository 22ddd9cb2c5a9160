# A flood of repairs

> **Speed and scale.** Spreading the starts of moves. **Later reversed in part.** Nodes that share a machine no longer take turns.

**Problem.** With 450 nodes on one 32-core machine, a lost rack's 18,000 repairs ran at about 20,000 a minute, were not all
approved within 28 s, and cost the coordinators their turn. Current figures are in [docs/operate/performance.md](../measurements/past-performance.md#a-lost-rack).
On one machine the rate and the clients' latency are still missed. This page says what was learnt.

## Where the time went

The clients' load alone takes half the machine. A profile of the repair showed signature checks at about 13% of all cores,
allocation and first touches of memory at about 7%, windows at 2.5%, and checkpoints and compactions at 4%.

| Cost | What was done |
|---|---|
| Each batch of orders waited behind the receipts that the last one caused | A batch goes first, and takes none of their room. This was the cause of the waves, and of the lost turns |
| Every node signed its receipts every 1.4 s, and all 450 verified each signature | A node with moves under way gathers receipts for 4 to 7 s |
| A window ranked all 450 nodes | It ranks the dozen whose hash is under a bar, and falls back if they do not settle it. A test compares the two |
| Each hash allocated its encoding, and each change to a range rewrote five indexes | Neither does now |
| A copy verified its own consent, and signed it again when asked again | It remembers the last one |

None of these changes what is checked, by whom, or any stored byte. Every process still verifies every signature of every
block and compares every digest, so the [threat model](../../docs/trust/threat-model.md) stands as it was. The rest of the work only
delays things: a crowded node replays a pushed block at most 3.8 s late, and routers and approvers never wait.

## What we did not build

| Idea | Saving, by arithmetic | Why not |
|---|---|---|
| A node verifies only receipts for its own ranges | About a quarter of the flood's CPU | Three approver keys could then put a false membership in the map of every node but the range's own. Such a node later checks a snapshot against that map, and it would no longer be true that every process refuses an illegal block |
| Verify the others after the flood | None | It moves the cost out of the measured time, and a node cannot take a block back |
| Compare the map's digest only now and then | About a sixth | A certified false digest would go unnoticed |
| Verify a block's signatures as one batch | Under a tenth, since a block now holds about ten | Batch and single verification accept different signatures, so every process would have to switch at one height |

## Approving quickly made it worse

The waves had been a brake. Without them all 18,000 moves were under way at once, and the machine collapsed and stayed
down. Each row is `scripts/rack-loss` at 450 nodes.

| Variant | Runs | Approved in | Repairs a minute | p99 during repair |
|---|---|---|---|---|
| Before (`ceafb3b`) | 3 | Not in 28 s | 16,000 to 21,800 | 0.8 to 0.9 s |
| Replay and starts spread at a fixed rate; nodes at a lower priority (`4f6e787`) | 3 | 2.9 to 3.2 s | 230 to 570 | 18 to 19 s |
| A budget for pings, and starts that slow down past round trips of 20 ms (`5e42b3b`) | 1 at each priority | 25 s or more | About 1,500 to 2,500 | 17 s or more by the end |
| The same at the usual priority, with starts under half as fast, that slow down past 4 ms | 1 | 8.4 s | 45,800 | 0.39 s |
| Starts wait for replay; fewer checkpoints and repeats; lower priority (`74c1885`), on a starved host | 3 | 3.3 s, 3.6 s, never | 6,500; 7,100; 0 | 5.0, 5.5 and 24 s |

The code that was kept is that last variant at the usual priority, with the slower starts of the row above it. Its runs are in the docs.
They too had a starved host, one of the three collapsed, and none matched the single run at 45,800, so a gain on one machine is unproven.

Our first guess was a storm of probes, since an overloaded node hears nobody and asks everybody. A budget for pings did not
end the collapse, though it stays, and thinner routine pings cut the idle cost from about 4 cores to 2.3 to 2.7. In the
collapse about 900 threads waited for the disk, and a quarter of the CPU went to sending. Table writers were later found to starve on saturated cores
(`f6f1be1`), but the collapse outlived that fix too. We read it as follows, and did not prove it: each small copy needs checkpoints, their syncs hold up every node's log, a node whose log stalls says that it is
unhealthy, and thousands of unfinished moves then repeat their questions ten times a second.

Lowering the nodes' priority was meant to protect the few routers and approvers, and it did keep approval and `status` quick.
But a fifth of the cores then stood idle while 400 threads waited for one. With 150 nodes on 12 cores it halved the rate, in
one run each, and left p99 about as it was. It was removed; `74c1885` has it.

## What is kept

Nodes that share a machine with more than 32 others take turns to replay a large block, and a move there starts in its
destination's turn, so that its copies share checkpoints. Separate machines needed a brake too, for their network, so every
cluster of more than 64 members spreads a flood's starts. The constants were tuned on very few runs.

By our estimate the flood still costs one machine about 350 CPU-seconds, two thirds of it the same replay done 450 times. With
14 cores to spare that cannot fit in the 18 s that the target allows. The next step would be fewer checkpoints for small copies,
and one replay for all the nodes of a machine.

## Before and after pacing

| Three runs each | Target | Before pacing (`ceafb3b`) | With it (`05ef045`) |
|---|---|---|---|
| CPU time that the host withheld | | 1.5; 0.1; 0.1% | **11; 15; 5%** |
| All approved, after the death | 5 s | Not within 28 s | 6.2 s; not within 45 s; 2.6 s |
| Repairs a minute | 60,000 | 16,000; 19,700; 21,800 | 13,200; 77; 19,100 |
| p99 before the loss | | 7; 5; 4 ms | 45; 25; 8 ms |
| p99 during repair | 50 ms | 0.9; 0.8; 0.8 s | 2.0; 26; 1.8 s |
| Slowest `status` | 1 s | 2.0; 1.4; 1.5 s | 1.3; 9.6; 1.2 s |
| Failed requests | | None | 0; 88,029; 0 |

No repair ended within its run. The later runs had a much busier host, so the columns do not show how much of the difference is the
code's.

## What fed the overload

With two copies in each answer, the same run collapsed before the rack was lost. Each row is one run, and includes the changes above it.

| | Cores under the load alone | Repairs a minute | Failed requests |
|---|---|---|---|
| At first | 21 | 0 | 185,897 |
| A change in a peer's health ticks only the copies that it concerns; copies tick less often while dozens of peers are silent; routine pings are spread (`575137a`). Moves start more slowly as round trips grow, and share checkpoints for longer (`9d23ae2`) | 18 | 1,980 | 52,311 |
| Batches of 512 moves, not 2,048, and timeouts that allow for a lag which all nodes share (`99672e1`) | 19 | 6,762 | 0 |

In the first, ticks of copies led the profile: under overload some peer's health changes all the time, and each change ticked all 1,200. Every node also pinged all its partners at one moment every
45 s, since they had first been pinged together. In the second, the collapse began with the first batch, and about 1,000 threads then waited for the disk. The third still has 600 waiting, most of them in the
block layer's queue, so we take the disk for what is left. The last run allowed for all of the common lag, and the code that was kept only for what exceeds 10 ms.

**The price.** On 60 machines a rack's repair now takes 22 s, against 14 s for 0.2.0. We did not separate these changes from the longer moves of 0.3.0.
