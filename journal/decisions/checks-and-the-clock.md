# Checks that a stalled machine could fail

> **Checking.** Bounds on time are held in simulated time, and on real processes without the machine's measured standstills.

## The problem

CI refused a good commit when one turn took 53 ms of the 50 allowed. `crowded-log-gets-nolog` failed after any stall of 0.8 s, and a dozen other checks compared the wall clock with 2 or 10 s. A run takes half an hour. Those bounds are promises, so none could be raised or dropped.

## Options

| Option | Verdict |
|---|---|
| Higher limits, or a second try | No. Both hide a real failure that comes only sometimes |
| Simulated time alone | It cannot fail by chance, but has no sockets, threads or real disk. Used, but not alone |
| Counting instructions | The best measure of a turn, but `perf` finds no counter in our virtual machines. Valgrind counts a run, not a turn |
| **Counting what the time stood for** | Used where there is such a thing: a thread's sleeps, and a slow liar's answers |
| **The least of five identical trials** | Used for a turn's processor time. A machine can only add to it, so it would have to stall the same turn five times |
| **Leaving out measured standstills** | Used on real processes. A thread sleeps 50 ms and syncs a byte, and whatever a lap takes beyond 250 ms does not count, up to 2 s in all |

A request may also fail if the machine stood still for 2 s during its own wait. That leaves it less time than a failover may take.

## Each check, and the fault that failed it

| Check | Planted | Result |
|---|---|---|
| `spare`, `images` and `proofs`, on real processes | Nodes wait 2.2 s longer for a silent peer | 2.69, 2.71 and 2.02 s |
| Their twins in `promised_times` and `stops`, and the rolling restart's | The same | All four fail, with waits of 2,060 to 2,600 ms in `promised_times` |
| `memory`'s stuck ranges | Each node sleeps for 2.5 s now and then | 2.53 s |
| Its twin | A node with a copy that may not vote hears no one | A request fails |
| `no_message_makes_a_long_turn` | A loop on each large message | 56 ms, where the longest is otherwise 9 |
| The crowded log, and its twin | Short commands wait outside the log | 18 of 940 writes fail, and the twin fails after 3,760 ms |
| A wake within a turn | The wake is forgotten | 1,001 sleeps |
| A slow approver | No one is hurried | 10 answers awaited |
| The flood on real processes | The same loop on large messages | A router's key makes three or more long turns |
| The rolling restart on real processes | Nodes stop abruptly, and failover takes 5 s longer | One write is `UNKNOWN` |
| `answers`' report within 2 s | Approvers hide an alert for 11 s | 11.05 s |
| The drills' 10 s | Approvers hide an alert for 11 s | "was reported late", with no standstill |

The other way round, we stopped `memory`'s test and all its processes for 3 s. By the wall clock it failed with 3.04 s, and now it passes.

## Wrong guesses

- That reading a whole batch of notes in one turn would make a long one. It took 11 ms, since a batch's items are bounded too. The scenario failed only on its check that notes take several turns.
- That a standstill fails only the writes that wait through it. After 1.2 s, the crowded log refused 190, and then 6 more. We take those to have waited behind the refused writes' lines, and the script looks 4 s further back to call a round void.
- The same for the rolling restart. After 5 s with every process stopped, the first 64 requests were refused. In a second run 72 were, and those we timed within 4 ms. We had the load look 4 s back too, and that hid [a fault](#an-open-fault). It no longer does.
- That two tests caught the planted bug `call-any-tail-a-fork`. One of them passes with it, which a wide filter hid. The bug now names the other.

## Our first replacements were too loose

An independent reader compared each with the check that it replaced, and found that seven could pass where the old one rightly failed. The plants above were tried on the first forms, and not again.

| Check | What it let through | Now |
|---|---|---|
| The load's failures, in the rolling restart, the upgrade and `images` | Any refusal in the 4 s after a standstill | Only a standstill within the request's own wait counts |
| `spare`, `images`, `proofs`, `memory` and `answers` | A cluster that chokes its own disk, for any time | At most 2 s are left out, so the wall clock must show less than twice the bound. `images` leaves out only a lack of cores |
| The drills' 10 s | A late alert of a remote cluster, after a stall of the drill's machine | At most 2 s, and only if every address in the charter is on the loopback |
| The crowded log | Any error after 0.35 s of standstill, if one write succeeded | Only a round without any failure passes. One whose failures all followed a standstill is void, which for `NOLOG` takes 2 s. After three void rounds the set-up has failed |
| A slow approver | One long wait for the liar | The bound on time is back, beside the count |
| The flood on real processes | Two turns of any length | Each must be under 250 ms |
| The simulator's check of the feed | Plain fingerprints under rules 7 | Only in a cluster that began under rules 6 |

## An open fault

After every process has been stopped for 5 s, the first requests are refused at once: 64 in one run, and 72 in another, where those we timed took under 4 ms. They had 4 s to wait for a range that was about to serve. Nothing is lost, since a refused request took no effect. [The cause](starved-nodes.md#a-freeze-of-the-whole-cluster) was traced later. To see it, send SIGSTOP to the rolling restart's test and all its processes, and SIGCONT 5 s later. A machine that stands still so long can therefore fail that test.

## What is left

- A machine that is slow throughout, or that stalls only a cluster's cores, shows no standstill and can still fail a bound on real processes.
- A cluster that stalls the disk by its own writing is excused for up to 2 s, except in `images`, and no scenario has a real disk.
- The flood from twelve links on real processes now allows each victim two turns of 50 to 250 ms, where it allowed none. The scenario allows none, at half the limit, but has no links. A rare long turn that only links cause would pass both.
- Checks that need one command to succeed at its first try still fail after a standstill of about 4 s. `tests.promises` and the second adversary still judge their 10 s by the wall clock.

## Two checks that failed beside other work

Each failed once, at a load of 100 to 140 on 32 cores. Neither was changed.

- `a_crashed_process_serves_within_two_seconds_beside_a_node_that_died_with_it` took 2.04 s. It usually takes 1.5 to 1.7, and 1.8 with `99e6cc69`.
- `a_node_that_missed_more_than_the_logs_hold_in_memory_copies_no_range_again` allows 33,600,000 bytes, and counted 33,607,619. It usually counts 32.55 million, and 32.53 with `99e6cc69`. The node took no image, so we infer that it was sent one slice of 1 MiB twice.
