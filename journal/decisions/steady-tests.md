# Tests that failed only sometimes

> **Checking.** The cause of each, and checkpoints that are paced by merging.

## The problem

A run of `.ci/run` lost two fault tests that had passed an hour before. The easy cure is a longer wait or a second try. The rule
here was the opposite: find what the system did, and change a test only if it demanded something that was never promised.

To find more of them, every test that starts processes ran again and again in a drawn order, on machines of eight cores with six clusters
at once. That is three times as crowded as `.ci/run` ever is.

## What they were

| Test | Cause | Fix |
|---|---|---|
| A stalled follower | The store held writes back for seconds, so a trial of 3 s served none | `da7d796`, `521f800`, `e192d61` |
| A payment with an altered id | The test knew one of two orders of events | `190e00a` |
| No key makes a long turn | One message took 20 ms as a rule, and 41 ms or more on a busy machine | `908a6f3` |
| Approvers that return | After a pause they believed messages that had waited on closed links | `3c8538f` |
| A node that missed writes | Seals made an entry 171 bytes, and twice the record is 168. It failed every time | `35e07c8` |
| The same, later | On a busy machine the node was 28,000 entries behind before it was killed, and the test did not count those as missed | It now makes sure that the node has caught up |
| Pipelines of large reads | A connection's first 256 reads all left before any size was known, and 60 MB of them came too late | Its first reads are 64 at a time |
| A backup after merges | By the code, it could cut its parts by the cluster's first map, before it had the present one. | It waits for the map |
| The drill `forged-snapshot` | A forged piece that seemed to have arrived was not reported | A copy judges a piece that it no longer waits for, and the drill trusts no answer over a later link |

**The stall.** Checkpoints were delayed by 8 ms for each run past 24, and at 48 runs they waited outright. The delay was too short for a busy
disk, and runs leave only when their merge ends. So any store could stop for as long as its largest merge takes. The run's own message
was lost, but one node's log had grown by under 8 MB in its last 11 s while merging wrote all the time. The two nodes were left with 38 and 44 runs, which
held 800 MB of missed entries.

| Option | For | Against |
|---|---|---|
| A higher limit, or longer delays | One line | Right for one speed of disk only |
| **A checkpoint waits for one step of merging for each run past 24** | Follows the disk. A wait is a few steps, however long the merge | No fixed bound on runs, though each one more slows writers further |

With that alone the test passed four times of four, but took up to 515 s. The nodes were keeping over a gigabyte of entries for a voter
whose data was 32 MB, so they now give up entries that outweigh their rows. We expected that to make the test quick, and it still took 125 s. A
full buffer also waited out the 100 ms between checkpoints, and no longer does. It now takes 105 to 132 s, and a node of 64 MiB still holds
some writes of 64 KiB for 430 ms. That was not traced.

**The payment.** Two copies had lost a payment's id. If the comparison finds the id first, the repeat is refused, which is all that the test
expected. If the repeat comes first, those two copies run it again and the third does not. The reply then has no independent quorum and is
never sent. The client gets `UNKNOWN` and then `DISPUTED`, and both the id and the balance are disputed until operators keep the third copy's. No one is
told a wrong balance. The test now checks every copy's version in either order, and a scenario forces the second.

**The long turn.** A request could take 24 MiB to decode, though the largest legal one needs under 4, and a batch could have 32,768 items, though a router
has 6,000 outstanding. Both bounds are now near what is needed. A batch of many legal transactions may still take 24 MiB.

**The drill.** It takes an answer that follows its piece for proof that the piece was read, but shares the link with the real node. Our first cure let it
try three pieces (`d399952`), which only hid the failure, and was taken back. The fault was the node's: a copy that had stopped waiting for a piece dropped it unread, forged or not. With one try again, on
crowded machines, the drill failed 8 times of 75 against that node, and none of 79 once a copy judged such a piece too.

**Large reads.** A connection that has read small values, and then asks for 256 large ones, can still get `TRYAGAIN` from a slow cluster.

`increments_apply_once_each_while_leaders_die_and_fall_silent` had failed once, before `status` stopped trusting a heartbeat from before a restart.
It did not fail again, so that cause is not proven. At `fbbc755e` it passed 40 runs of 40, at load averages of 136 to 262. With the old trust planted again (`live-after-hanging-up`) it passed 30 of 30,
so **that explanation is unconfirmed too.** The change to `status` had no test of its own, and now has one.

**Overload, and the largest commands.** These two tests had failed at load averages over 130. At `fbbc755e` and load averages of 130 to 262, `overload_is_held_off_in_bounded_memory` passed 12 runs of 12, and
`the_largest_commands_from_many_clients_leave_a_node_of_256_mib_within_its_memory` 20 of 20. Its highest peak was 211 to 232 MiB in most runs, and 243, 254 and **278 in three, against a limit of 281.** The last was by far the slowest run.
So it can still fail on a starved machine, and the node would then be at fault: [no bound covers the copies of such a command](memory-for-the-node.md#a-fourth-try). Neither test was changed.

## The time

`cargo test` runs its programs one after another, and five of them end on one or two long tests while the other cores idle: 1,025 s of a run's
1,309. Clusters already took turns through file locks, so `.ci/rust-tests` starts the programs together, and no more clusters run at once than
before. Builds and tests that only compute run at the lowest priority.

## On tmpfs, and on a busy machine

**Cold reads.** The test evicts a table's pages until a read finds them missing. With eight copies on one core, 4 runs of 240 hung. A read that is
preempted can find that the disk has already answered, and the store then keeps that block, so no later eviction can make it cold. Each attempt now opens
the store afresh. It also hung whenever the build was on tmpfs, whose pages cannot be evicted, so it then uses `/var/tmp`.

**A rotation that is submitted whole.** On tmpfs a dead rack is repaired so fast that the next step became safe just after `--within` had run out. `submit` then
said that the step "may still get" into the log, though it had never sent it. The test was right, and the command was mended.

## Failures under a load average of 150 to 300

Each of these failed in a run of CI beside other clusters and the simulator. None was changed.

| Test | What happened |
|---|---|
| `a_read_and_a_write_allocate_little` | It counted 2.19 allocations for a read, in a run that took two minutes. Untraced: 47 further runs gave 0.11 to 0.17, with slow syncs, slow reads and writes, late wake-ups, an emptied page cache or one core. So [our guess about hung disks](../measurements/changed-tests.md) is unproven |
| `keys_rotate_while_moves_are_open` | Its moves had ended before its last rotation |
| `a_hundred_trial_balances_…` | A listing got `PARTIAL` after 4 s, which its reader does not follow |
| The drills `fickle-node` and `forged-membership` | Neither took effect, but one alert did not come in the drill's time, and the other took 13 s |

Linux shares the cores between sessions first, and applies `nice` only within one. So 24 simulators at the lowest priority, each started by `setsid`, took 24 of the 32 cores from the tests.
