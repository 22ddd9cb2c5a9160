# Full disks, polls of voters and test clusters: what was merged

> **Checking.** The second voter's signature and the start of a role are now written once. Three wider merges each made the code longer, and are kept as patches.

## The problem

A review of the design counted cases for full disks in 17 files, several hand-written polls of a range's voters, and four in-memory clusters.
It guessed that each group lacked one idea. We wrote the merges, and kept those that left a piece of logic in one place where it had been in two.

## Options

| Merge | Lines added | Removed | Result |
|---|---|---|---|
| One way to get a second voter's signature | 33 | 24 | **Kept.** Ticks and permits had each checked for themselves that the signer is another voter, with today's key |
| [One `Poll`](one-poll-of-voters.patch) for ticks, permits, removals and stray versions, on top of that | 81 | 55 | Not kept. It compiles, and was not run |
| [One verdict on full disks](one-verdict-on-full-disks.patch) for the node, and one for a range | 133 | 62 | Not kept. It passes the node's tests, with identical traces |
| One `Program` for the simulator, the scenarios and the count of costs | 214 | 219 | **Kept**, as `verify/roles`. The lines include a new crate's manifest |
| [The approvers' tests on that too](approver-tests-on-shared-roles.patch) | 31 | 17 | Not kept. It compiles, and was not run |

**Polls** share only a loop of three lines. A tick needs one signature, a removal a majority under one nonce, and a stray version every voter within one round.
Each caller of `Poll` still had to say when to ask, whose answer counts and how many are enough. Two of the four had no use for its tally.

**Full disks** already have one verdict: the store's `nearly_full`, which the node reads once a tick. Most of the files only put off some work while it holds, in one clause each.
The patch names three states of a range, which reads well, but it touches 24 files and removes no case. One caller fits none of the three: where most voters are full, a full copy
takes its leader's entries, but fetches missed ones only if a voter is also silent. To make those alike would change behaviour.

**The clusters** keep their own networks, which we read side by side and did not try to merge. Each is the point of its tests:

| Cluster | Carries messages |
|---|---|
| The simulator | At random times, with a check after each |
| Scenarios | In order and at once, so that a test can stop after one, or keep it for later |
| The count of costs | Encoded, a turn's worth at a time, in buffers that it reuses |
| The approvers' tests | Encoded, with random delays, among scripted nodes |

In the last, nodes and routers are bare followers of the log, which are no `Machine`. So the shared `Program` had to be wrapped in a second enum, and those tests came to depend on 17 of the workspace's crates in place of 8.
The router's tests, the session's and the lying peers' have no cluster: the test itself plays everyone but one program.

We also searched the product's code for runs of four or more equal lines. Those that we opened were lists of parameters, fields and options, or methods that only pass a call on.

## A wrong guess

We expected the tests to guard a merge of harnesses. The first version dropped the line that puts the simulator's routers on call to end others' transactions. It compiled without a warning, since the field was still assigned elsewhere.
A comparison of `--trace` before and after showed it at once: all 61 seeds differed. With the line back, 65 traces in all ten modes were identical, over 8 million lines.
At least 17 have a full disk. None of the 61 that we searched asks for a permit to delete ids, so only the node's own tests cover that half of the signatures.
