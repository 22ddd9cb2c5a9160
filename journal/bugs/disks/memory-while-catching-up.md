# A small node passes its memory while it catches up

> **Storage.** A copy that catches up beside a dead voter hoards up to 12 MiB of entries, and each checkpoint saves them as one row. A node of 128 MiB reached 163.

**Symptom.** `large_values_flat_out_and_faults_leave_a_node_within_its_memory` failed once on a crowded machine. Its limit is 140 MiB. These are development builds of `22c00c73`, with about three runs at a time.

| The cluster has | Runs | Failed | Highest peak of a run, MiB |
|---|---|---|---|
| One or two cores of a busy machine | 8 | 0 | 105 to 128 |
| Any core of it | 4 | 0 | 112 to 137 |
| A quiet machine | 20 | **7** | Up to 163 |

**We had guessed that crowding caused it, and it hides it:** a faster cluster leaves more to catch up with. Each failure was of the node that had been paused, by the check that follows the next node's kill and restart.

**Cause.** A trial build kept a backtrace of each allocation of 16 KiB or more, and listed those alive at each new peak. The peaks that we read were of 117 to 144 MiB.

| Holder | MiB |
|---|---|
| The program's own pages | 29 |
| Resident, but not allocated | Up to 50 |
| The store's two buffers, whose share is 6 | 9 to 41 |
| Of those, a few large rows, which by their caller are copies saved with their unapplied entries | Up to 9 |
| Large rows again, in a checkpoint's block, its packed form, and a merge | Up to 30 |
| Entries from `take_committed`, in the log and decoded | Up to 21 |
| The cache of rows | 9 |

The rest is read in the code. A copy whose log ends in an older term, or that follows no leader, may overdraw its room by `MOST_RANGE_BYTES`, since it may need the whole of the best log before anything commits. A copy that catches up gets the same credit, though its entries are committed already. Beside a dead voter it applies none of them until it is full and begins a preview. Each byte is weighed as four, but a checkpoint and a merge copy it several times more.

The table of descriptors, the filters' extra share and the threads that open tables were suspects too. None is among the large holders. We did not bisect, so we do not know whether taking merges out of the idle class made it likelier.

**Options.**

| | Verdict |
|---|---|
| A copy that catches up keeps to a follower's room | Taken |
| The cache of rows gives up what the buffers take beyond their share | Taken. It can gain 9 MiB at most |
| Writes stall while both buffers together are past their share | [Tried before](../../decisions/memory-for-the-node.md#a-third-try), with no gain |
| A copy's unapplied entries are saved in small rows | It is a new format |

**Result.** With both changes, 36 runs of 36 passed, and the highest peak was 115 MiB. Fourteen runs without them, at the same times, peaked at up to 147, and one failed. All were on a busy machine, and neither change was measured by itself. Only this test guards the first.

**Checked again,** by one who had not written the change. The store's unit test fails without it, and the planted bugs `rows-cede-nothing` and `rows-ignore-overrun` are caught. Every run of the fault test passed:

| Highest peak of a run, MiB | With both changes | Without |
|---|---|---|
| A crowded machine | 95 to 114, in 44 runs | 103 to 130, in 30 |
| A quiet one, four runs at a time | 96 to 103, in 8 | 104 to 115, in 4 |
| The same, with [large blocks given back at once](../../decisions/memory-for-the-node.md#large-blocks-go-back-at-once) | 98 to 103, in 4 | |

The changes take about 12 MiB off a usual peak. **The failure did not come back without them,** so these runs show a margin of 26 MiB, and not that its cause is gone. For the same reason the fault test is a weak guard of the first change.
