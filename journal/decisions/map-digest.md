# The map's digest, and trying a block

> **The rules and the command log.** A Merkle tree, and undoing a block that was tried.

**Problem.** Every header carries a digest of the whole map, so that a newcomer can start from a snapshot that
anyone serves. Every node computes it on its event loop, for each block.

**Options.** A sum or XOR of the ranges' hashes costs two hashes a change, but it is linear: whoever serves a
snapshot can solve for a false set of ranges with the same digest. It was not built. A Merkle tree with eight
ranges to a leaf costs about 0.8 MB, and a block rehashes only the paths that it changed.

A snapshot holds only the charter, the cluster-wide state and the ranges. Counts, indexes and the tree are
rebuilt on decoding, so there is nothing in it that the digest does not cover.

**Trying a block.** Approvers must check proposals that may never commit, and the planner must see the effect
of its earlier choices. All changes to a range go through one function that returns the old value, so the same
undo list serves both, and nobody copies the map.

## Faster windows: two wrong guesses

Computing windows is the largest part of genesis, which every process runs at start. At 450 nodes and 180,000
ranges, on a busy machine, one run each:

| Variant | Genesis |
|---|---|
| As kept: SplitMix64, minimum by key | 355 ms |
| The node's id packed into its hash, for a minimum without branches | 335 ms |
| That, with folded 128-bit multiplications, which the compiler does not emulate in SSE2 | 330 ms |

The differences are within that machine's noise, so neither was kept.
