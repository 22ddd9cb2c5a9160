# Independent checks of cells, admission, streams and the live upgrade

> **Testing.** Three checks by models that had written none of it. They found two faults in new fixes, a dozen tests that had become looser, and no lost write in the records.

Each script ran once on a crowded machine, on `b83ecc41` or `0681493a`. None met the later changes to waiters at a bank, or to a leader that cannot commit.

## What held

| Tried on real processes | Record |
|---|---|
| `ONCE` repeats in other orders through two routers, with kills and splits | 24,530 payments, none twice. The same judge finds 882 faults with `99e6cc69` |
| The changelog's upgrade under load: a canary and back, everything and back, then the signing | 16,793 payments exact, and an identical standby |
| Sums at each limit of size | Whole or refused |
| A fence beside paused and cut routers, restarts, lifts and splits | Nothing missing, in seven cases |
| 24 nodes in cells: a rack killed, paused and cut; eight deaths in a cell; 73 overlapping faults; approvers killed beside a lost node; four drills | About 350,000 operations, all right |
| 25 faults while ranges of 30 MB streamed | Right, and healed |

Not tried: power cuts at approvers, so that deposits' durability rests on the scenarios alone; sites; five copies; a real liar beyond the drills.

## What they found

| | Outcome |
|---|---|
| A late `GETDEL` lost its value, and two payers' payments under one id were refused. Both came of new fixes | Mended, and checked again |
| A copy could wait for a voter that was no partner | Mended, by reading |
| The upgrade's step for a standby was in the wrong order | Mended, and checked again |
| `promote` without `--after` does not notice a cluster that takes a write every 2.5 s | A known issue |
| With two approvers down, an emptied node's ranges stay stopped | A known issue |
| One of five overloads had not cleared after 30 s, while the machine's capacity halved | Not traced |
| Seven checks that allow for a stalled machine were looser | Tightened. They still excuse up to 2 s of a measured standstill, two turns under 250 ms, and two void rounds |
| Six replaced tests were looser | Made strict again, and five of their cases are now expected failures. Two tests of merges got a new set-up, which no one else has read |

## Promises that are weaker than at `99e6cc69`

- Failover needs three approvers, or one named pair. With two in each of two sites, one site's loss stops the cluster.
- In cells, nine chosen nodes hold a majority of 4,097 ranges, and not 309. The patient attacker gets 1.78 times chance, and not 1.72.
- In cells, the model repairs a node in 102 s, and not 10.
- A streamed copy needs both sources for up to 20 s.
- A payment is refused after a second's wait, and not three. A large reply that is late becomes `UNKNOWN`.
