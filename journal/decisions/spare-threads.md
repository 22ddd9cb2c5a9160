# A router's spare threads

> **Speed and scale.** A router has as many threads again, which take clients only once each of the others has 512. The peak of 2,048 pooled connections doubles. Payments from as many cost a fifth more CPU. **Later reversed.** [Threads by load](threads-by-load.md).

**Problem.** Three nodes on six cores served under 100,000 a second to 2,048 connections with one request each, while half the cores idled. The router's two threads were full. In a profile, 14 of their 22 µs were the kernel's sending and receiving, which such clients cannot share.

## Options

These are single trials of 1.4 s in separate runs, under `realistic`, on an idle 32-vCPU AMD guest beside another cluster.

| Threads for every load | 2,048 connections, thousands a second | 128 connections at 190,000: p99, ms |
|---|---|---|
| Two | 79; 92 | 84; 12 |
| Three | 136; 138 | 17; 14, and 18 to 334 in six later runs |
| Four | 152; 141 | 176; 120 |

More threads send the nodes smaller batches, and the nodes' loops then pass 85%. A thread's load cannot choose between them, since it fills its core with short turns at any high rate, and a connection stays with its thread. So the number of connections chooses.
A spare thread dials no node until it has a client. While it has one, it counts in the division of the process's bounds on requests. A router that is given `--threads` has no spare ones.

## What it gains and costs

Three runs in turns, of 2 s each, with three nodes on six cores and a disk. The new build also has the other changes since `99e6cc69`, but [rounds](rounds.md) hardly begin here.

| | `99e6cc69` | With spare threads |
|---|---|---|
| `realistic` from 2,048 connections: the peak, thousands a second | 66; 92; 86 | 165; 165; 177 |
| Its p99 at 70,000, ms | 21; 11; 11 | 11; 12; 10 |
| Payments from 2,000 connections: the peak | 78; 86; 66 | 76; 78; 72 |
| Their p99 at 35,000 | 9.0; 9.5; 14 | 12; 18; 18 |
| Their µs an operation then | 124; 124; 122 | 148; 147; 146 |

**Payments lose** where the router shares its cores with the nodes, since their limit is the nodes. We kept it, as a router that is full cannot be helped in any other way, and one on its own machine takes no node's core. Threads that shared their links would gain without that loss.
The aim was 300,000. At 31 to 34 µs an operation the six cores are now nearly full.
