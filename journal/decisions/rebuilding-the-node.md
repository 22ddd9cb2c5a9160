# Rebuilding the node around a Raft crate

> **The data path.** Raft as a crate, and jobs that return actions.

## The problem

In 0.2.0 a copy was one struct with 175 methods in 17 files, and each method could change a `Host` that held everything else on the
node. Sixteen files used each other in a circle. Raft's leader also held splits, moves, scrubbing and expiry, so an election could not be
read, scripted or model-checked alone. The node had no assertions: a committed membership entry that failed its own check was skipped in
silence. Answers from two copies and snapshots of the cluster were both about to change the data path.

This page was written afterwards, from the code and its history. That history holds no alternative to what was chosen.

## What was done

| Commit | Step |
|---|---|
| `d384231` | The crates went into folders by their place in the architecture |
| `599544c` | One rate limit and one back-off, for every role |
| `c990a03` | The log's `Follower` became `ChainClient`, and nodes that share a machine stopped taking turns |
| `606ac44`, `286ab4c` | Raft was written as a crate beside the old node, and driven by scripts before anything used it |
| `3b120ba` | A membership entry needs a `VerifiedStep`, which only the check of its warrant and consents can make |
| `651ef51` | The node was rebuilt on that crate, in one commit, with the stored formats unchanged |
| `b582bf5`, `e2f32e5` | Planted bugs left the product, and became [mutations](checking-the-real-raft.md#planted-bugs) |

**Raft knows shapes, and nothing else of ours.** Its entries are bytes, and the owner checks each one through a callback before it is
appended. It does use the shared types for seats and shapes, since a joint quorum is part of the protocol.

**Jobs return actions, but call the store.** Messages, records and reports go through one executor, which is thus the only place that must
hold promises until a sync. Reads and writes of rows stay direct calls on the `Store` trait, as a command needs each row before it can go on.

**Duties took the place of timers and of separate paces.** A copy asks to be called for a duty, and one scheduler gives each duty a rate and
slows them all by one measure of load.

A test (`data/node/tests/layers.rs`) parses both crates, and fails if any files use each other in a circle.

## Size

The aim was a product no longer than just before the rebuild. **It was missed.** These are the lines of the `.rs` files under `src`, up to each file's
inline tests, in `base`, `control`, `data`, `io`, `apps/countersign` and `apps/client`.

| | Just before (`1a3e0d5`) | Just after (`651ef51`) | Since (`1231247`) |
|---|---|---|---|
| The node | 7,999 | 7,518 | 13,638 |
| The Raft crate | 1,953, not yet used | 1,960 | 2,351 |
| Stand-ins for tests | 992 | 992 | 0 |
| The product | 52,976 | 52,440 | 69,481 |

The rebuilding commit removed 536 lines, but that flatters it, because its parent held Raft twice. Leave out the crate that was not yet used, and
the product **grew by 1,417 lines**, or 2.8%, and the node with its Raft by 18%. Taking some 2,000 lines of Raft out of the node made it only 481
shorter. The node went from 48 files to 62.

A second pass looked for what could go. It moved the stand-ins, a disk in memory and a log that holds every key, to `verify` (`d1a3399`), which
leaves 425 of those lines. A search for repeated runs of six lines found only lists of fields, variants and arguments, and a search for public items that the product never
uses found two hooks for tests. The growth since is new work: answers from two copies, seals, snapshots of the cluster, merges, missed entries and disputes.

## Speed

Three nodes shared six cores of an idle 32-vCPU AMD EPYC guest, under the main load of [the manual](../measurements/past-performance.md#speed). The two
programs took turns for five rounds, with the generator of `651ef51` for both:

```sh
scripts/peers --threads 4 --client-cores 8-15 --duration 5s --systems countersign-3 --cases pipelined peak
```

| Thousands a second | 0.2.0 (`2ee68d6`) | Median | Rebuilt (`651ef51`) | Median |
|---|---|---|---|---|
| With p99 within 10 ms | 253, 400, 367, 381, 340 | 367 | 372, 362, 337, 270, 350 | 350 |
| Peak | 539, 609, 539, 586, 528 | 539 | 546, 517, 529, 508, 538 | 529 |

The rebuilt node's medians are 5% and 2% lower, and both lie within 0.2.0's own range. It won two of the five rounds in each row. So these runs
show no difference, and could not show a loss of a few percent. They also take in the 43 other commits between the two.

## What it has shown since

The model check now drives the real code, and [found a fault](checking-the-real-raft.md#what-it-found) that the hand-written model had hidden. Answers
from two copies (`68ba196`) came as new jobs beside the others.

## Left as it was

- `Replica` routes every input of a copy, and is the node's longest file.
- `Router` is still one struct with its methods in five files.
- A bound that is part of a format stands beside that format, in `base/types` or `io/disk`. The others are in each crate's `limits.rs`, or the rules' `bounds.rs`.
- Four hooks for tests stay in product crates, since they need private state, and no program is built with the first three: the feature `alterations` of the node and Raft,
  `io/disk/src/faults.rs`, the simulator's forgeable signatures, and `Network::look_up_with`.
