# Model-checking the real Raft, and planting bugs from outside

> **Checking.** A model check of the product's code, and mutations.

## The problem

The first models were written by hand from the node's code, so they could drift from it. The first checker that drove the
Raft crate itself delivered, lost or delayed each message in turn. It finished two terms with no fault, and one term with an
old disk. Two terms with an old disk, and a whole move, did not finish, and those are where the old models had found bugs.

## What made it finish

| Step | Effect |
|---|---|
| Number each state of a copy, and run the real code once for each state and input | A state of the group is a few small integers, and most steps are look-ups. This is why the search is our own, and no longer `stateright`'s |
| Keep every message for ever, and only the strongest of each kind. Any run of a leader's log, and any lower acknowledgement, may arrive in its place | Loss, order and repeats need no states of their own |
| After each input, make a copy forget what only paces it, through its own messages: rejections to a leader, a resignation to a follower | A leader's knowledge of three followers no longer multiplies its states |
| Compare logs by their entries, not by how they were bundled | The same log, received in different pieces, is one state |
| Those four together | An old disk: 5.3 million states. A joint move had passed 4.1 million when we stopped it |
| In a move, forget whether a follower voted for its leader, and drop acknowledgements that are committed. Let a state that has only gained a message stand in for its predecessor | An old disk: 4.9 million. A joint move: 0.79 million |

We considered collapsing the states that a copy can go back and forth between, which needs no knowledge of the protocol.
By our estimate a leader with three followers has about 400,000 of them, so we did not build it.

The old models had 0.16 million states for an old disk and 0.62 million for a move with a lost disk, against 4.9 and 11
million now. Real copies have more to differ in, such as a commit index, a fence and a half-finished recovery.

## What it found

The first run of a move with a lost disk found a state in which no leader could be elected. A learner waives its log in a
vote, but only did so once it knew that its own entry was committed. With a new disk it could recover from a leader that
had committed nothing yet. The hand-written model missed this because it called a copy a learner by its log alone, which
was what the code should have done. It needs a lost disk and then a lost leader, and costs no data.

## Planted bugs

They were switches in the product, behind a Cargo feature, and one could delete ranges. Patch files would need a build
each, at minutes a build for the simulator, and go stale with any nearby line. `cargo-mutants` chooses its own mutations, and
cannot remove the six checks that together stop one drill.

A mutation now replaces one expression, and the script wraps every one of them in a switch in a scratch copy. One build
serves them all. Within the hour a rewrite of the rules left six of 85 expressions stale, so CI checks that each
still finds its place.

## Kept seeds

Eighty seeds that had once failed were run in CI. Any change to the protocol gives a seed other events, so they had
become random seeds. Each bug is now a script or a scenario, and all but three have a mutation that shows the test
reaching it. As many fresh seeds took the old ones' place.
