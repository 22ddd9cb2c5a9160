# The last checks of format 8

> **Checking.** 43 of 10,000 new seeds failed, over half of them beside slow nodes, and none gave a client a wrong answer. Three old scripts no longer pass, for reasons that are known. A clean clone and an install from git run the demo.

[The record under power cuts](checking-with-power-cuts.md), [the clearing day](a-clearing-day.md) and [the timings](the-last-build-against-the-release.md) have their own pages. CI runs every listed drill, the short scripts, the install from packages, and the samples of each released format.

## Seeds

`scripts/simulate` at `8b169908`, from seed 170000000 on, with 416 to 624 in each of the 15 modes, with `--feed`, and with cells. Three more failed in batches that were stopped unfinished: 170000579 and 170000598 of `sites`, and 170000603 of `slow`.

| Failure | Mode, and the seed less 170000000 |
|---|---|
| Requests fail beside a starved node and a lost rack, or beside slow disks (21), or p99 stays high (2) | `slow`, as 19, 65, 70, 52 and 192. The first kind is [a known issue](../../docs/known-issues.md#outages) |
| A repair does not end, or a range does not come to rest | `blackouts` 116, `forks` 232, `partings` 31, `sectors` 129, `outages` 417, `sites` 145 |
| A range has not answered 2 s after a loss | `sites` 201, 345 and 513, `outages` 354 |
| An approver does not call a node unreachable | `dial` 314; with cells, which adds 1000000000000: 54, 227 and 497 |
| A repair takes a second image | `promises` 520, `resp` 82 |
| **A false report of a forked range,** which names no one | `disks` 188 |
| **A record is not in the feed** | `--feed` 34 |
| The feed is over 120 s behind | `--feed` 525 |
| A subtraction overflows in a repair's pace | `blackouts` 333 |

Only the last three were traced.

- **The missing record** is that of a write which ended `UNKNOWN` in a power cut, and took effect. Operators then vouched, and the feed did report a gap over that key. So the promise held, and the check does not excuse a record in that kind of gap.
- **The feed that is behind** has a second share with hundreds of beats queued, each with a gap. It waits 2 s for each of nine, and then a minute again.
- **The overflow** is mended, though that seed was not run again. Release builds wrapped there, to the same effect as the fix.

The runs also counted 72 streams thrown away in a calm. Only the tests of `proofs` forbid that, and 5 of them were in that mode.

## Every bug's script

The 297 scripts that CI does not run ran on `6fc6804c`, 22 at a time, beside builds, at a load of 120 to 265. 269 held. Of the other 28, 14 had lacked an old release's program. 26 ran again, seven at a time and with those programs, and 23 held. **Two did not run again:** `rebuild-at-full-size-is-never-logged` and `rebuild-outgrows-a-block`, whose large clusters had not started in time, and need the whole machine.

| Still fails | Why |
|---|---|
| `shrink-outruns-routers-map`, and the set-up of `old-disk-new-voter` | They stop two approvers or all, and then expect a failover. That is [given up on purpose](../decisions/quorums-that-meet.md). The first one's control fails too, and both hold on `99e6cc69` |
| The set-up of `retired-nodes-slow-failover` | It drains 90 of 102 nodes, and allows 150 s. 3,210 moves end within seconds, but `wait` also waits for the cells to be dealt anew. That stood at 2% for about a minute |

Each of the three has a Rust test in CI that guards its bug. The scripts need set-ups that suit today's rules.

## A clean clone

At `9bcd1eaf`, `cargo run --release --bin countersign -- dev --demo` ran in a new clone, and the demo also ran after `cargo install --git`. Each lost a rack and then every process, and read back all of about 18,000 writes. CI runs the README's other command.
