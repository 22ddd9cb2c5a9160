# Simulated outages, new keys, and what "whole" means

> **Checking.** Timed probes the moment that a range is called whole, and one definition of that. **Not met:** 121 of 100,000 seeds fail.

## The problem

0.3.0 passed 101,000 seeds with no wrong answer, and on real machines it lost a write when a host was replaced, and stopped for 58 s after one pause.
The simulator had never changed a key. It kept storms short while a disk recovered, so no timer ever ran out. And it asked only that the cluster be well 120 s after a storm.

## One definition of whole

`status` counted a copy once it had recovered, and `can-stop` had a similar test of its own.

| Option | Result |
|---|---|
| Each copy says whether it is behind | A follower that was paused does not know. Not enough |
| The leader allows a lag of 1,000 entries | That is milliseconds of small writes, or a gigabyte of large ones |
| **The leader names each follower that lacks what was committed a heartbeat ago** | Kept. A copy also names itself while it pulls or has no leader |

`rules::whole` joins those lists with the map, and the simulator asks the approvers' `status`. Both tests in `spare.rs` fail on 0.3.0. The first passed
there with 150 MiB and no load, and failed with 450 MiB under load. An answer can still be a second old, so the 2 s hold only where missed entries cover that second.

## The new modes, on the old protocols

Hours pass at once, since simulating them would take 180,000 ticks each. A process that is up takes that for a pause.

| Of 300 seeds | Failed as |
|---|---|
| `outages`: 96 | A restart beside a failed node waited |
| 20 | A range never became whole. In the three that we traced, a copy was still pulling snapshots after 120 s |
| 16 | An honest leader's clock was doubted after hours |
| 5 | A whole range stopped after one loss. In the three that we traced, a copy was still kin |
| 3 | A range did not serve 10 s after the storm |
| `disks`: 67 | A committed entry was lost, or a term had two leaders |

The stall of kin beside a voter that is behind every log came only after we added a storm that keeps one link broken for long.

## What it found

| Fault | Change |
|---|---|
| After a rotation, whoever lagged in the log accused an honest process: of a false report, an unendorsed decision, a forged consent or a false answer | The accusation waits to see whether a newer charter comes. We first patched two cases apart, and then found the claims that already did this |
| A copy that became leader during its own check compared manifests of two indexes, and gave up sound data | A manifest names its index |
| Damage to the one row that listed all pages of replies left the copies without them | Each copy's row names its pages |
| After a merge, snapshots lived for as long as the two clocks had differed | Their times move to the merged clock |
| A follower skipped a long read, and its repeats were ignored for 4 s | A repeat is logged again |
| An emptied disk skipped a split, and its child waited for ever beside a voter that was behind | Only a sound copy's skip counts against the leader |
| A leader was blamed for the time that an image had brought | The follower's bound follows that time |
| The rows that a settlement turned down were kept in one turn | A turn's worth at a time. We first blamed the check, and rewrote it to no effect |
| **A snapshot held a write from after its moment,** since a repeated hold marked the copy as unchanged | Only a hold that begins marks it. A scenario fails without that |
| **A check ended at an index that its copy had not applied,** and the copy skipped the writes between | It waits for that index. Only the simulator tests this |
| A copy that lacked a version of a disputed row called itself checked | It stays unchecked |

The last three, with one more case of the first, cut the seeds in which a copy differed or was doubted without cause from 46 in 60,000 to 2 in 38,000. We did not run them apart.

The outage mode no longer draws nodes that keep no missed entries. With those, 8 of 1,120 seeds missed the 2 s, and without them 4 of 1,920, on a later commit.
A profile of the simulator is flat, with no function above 4%, so a seed still costs about a second.

## What is open

Of 100,000 seeds, 358 failed at `edf2c84`, and 121 of another 100,000 at `2198086`. [The stalls](stalls.md) have an entry of their own.
These seeds replay at `2198086`, unless another commit is named. Those of 0.3.0's long run no longer replay, but failures like them still come.

| Failure | Seeds | What we know |
|---|---|---|
| **A page lists an altered row** | `disks` 3012878 | A link had been broken for about the charter's time for a death. As it healed, a laggard still counted the sound voter as absent, and took the altered leader's image as a single source. It reported that |
| **The same** | `disks` 1006156 at `edf2c84` | One disk was damaged, and the third voter was behind all kept entries, so the altered copy was the only source |
| Copies that count as sound differ | 6, such as 3010997 | None is traced, but at least three follow an altered session. In 2017074 at `4c7f4bb`, a newer reply with the same number hid an altered one, so the check cleared the copy too early |
| A node is lost before a new cluster's copies have met | 44, such as 3038490 | A copy that has never recovered looks like an empty disk, so neither a proof nor operators' word covers it |
| Other stalls | 33, and `disks` 23, which the tests run | In that one, the only two holders differ, and the range cannot commit the dispute |
| A repair under load takes over 120 s | 10, such as `outages` 3012811 | Not traced |
| A range serves late | 12, such as `outages` 3021169 | Not traced |
| An honest leader's clock is doubted | 5, such as `outages` 3014758 | In an earlier one, the first entry that a restarted follower saw was hours old |
| Other false reports | 3027049, 3035056, 3022563, 3035558 | Not traced |
| Failed requests, cold reads, a long turn and a needless election | 6 | Not traced |

## A third run

[Later runs](stalls.md#the-second-round) have replaced this one.

At `536fabc`, with the two fixes at the end of [stalls](stalls.md) and stricter checks, 101 of 100,000 seeds failed, counting up from 5000000: 54 in `promises`, 21 in `disks` and 26 in `outages`.
In 34 a node was lost before a new cluster's copies had met. `disks` 5005234 served an altered counter: one voter's disk was emptied, another was behind, and both took the altered third's image.
That is the price of going on from one source. `disks` 5006865, where a sound copy is given up, and `promises` 5037116, where sound copies differ, have not been traced, and nor have the rest.
