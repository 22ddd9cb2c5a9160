# Checking the tests that changed with the feed and the write path

> **Checking.** No edit hides a lost write or a wrong answer, and no fault test's limit was raised. The scenarios no longer cover the way in which large clusters replicate, and four smaller things are tested less.

A model that wrote none of this code read the edits to existing tests, checkers, seeds, drills, bug scripts and planted bugs between `da730e4e` and `f75ffec2`.
It built and ran nothing, so every verdict comes from reading, and no mend has been tried. *Unlisted* means that no author had put the change up for a check.

## Looser

| # | Change | Verdict | Mend |
|---|---|---|---|
| 1 | Scenarios run with early entries, and the switch `EARLY` is gone | **Their timing changed, and the old one is not kept.** A cluster of over 24 members sends no early entries. Only two scenarios and a quarter of the seeds still run that way | In `Cluster::found`, set `sends_early: std::env::var_os("LATE").is_none()`. Have `.ci/run` run the scenarios again with `LATE=1` |
| 2 | The rolling restart with a rack down expects "these do not run", not "not safe to stop". Unlisted | It still demands that nothing restarts. But it no longer shows that the guide's restart is refused for lack of a majority | After that refusal, run `roll` with n3 and n4 skipped and `--within 1s`. Demand a refusal, and the same `pids` |
| 3 | Every seed has payers, and its routers are on call | The checks are stricter, but **each seed is now another run.** None lacks the payers' traffic, which could wake a range that would otherwise stay stuck | Restore `Workload::pays`, and also run the seeds of `outages` and `disks` without it |
| 4 | `never-ration-writers` is caught by `under_the_next_leader`, not `takes_seconds_for_a_slice`. Unlisted | The guard is now tested only beside handovers | In `under_the_next_leader`, also run `Pace { hands_over: false, ..pace }`, and see that this alone catches the bug |
| 5 | The test of cloned disks skips the piece across each file's old end, if at most 40 of its bytes are new | The reason is sound, and a repeated key stream would show in the next piece. But 16 of those bytes are a tag, which must differ | Use `HEADER_BYTES - TAG_BYTES` in place of `HEADER_BYTES` |

## As strict, or stricter

| Change | Verdict |
|---|---|
| `payers.rs` and `markets.py` seek one order; the simulator's operator and R3 | Stricter. R3 reads only `Append`, which is enough, since no change of members is sent early |
| `payments.rs` is deleted | As strict. `seeds.rs` has its demands, for more seeds and modes |
| The simulator's liar misuses early entries; seeds must meet three more cases | Stricter |
| `replay_under_load` bounds the writers' rate and the time without a success, and holds a second image for 12 s | Stricter, with the same deadlines. It also looks for the end between slices, by the same measure |
| Scenarios that withhold or forge entries match `Early` too; `as_synced` | As strict, but for 1 |
| `a_write_takes_six_notes` and, unlisted, `a_follower_that_lags` turn early entries off | As strict. They ran so before, and early entries have tests of their own |
| `streams.rs` gives its forged hash the sender's own envelope, and waits. Unlisted | Stricter |
| `keys.rs` and `can-stop-counts-idle-cut-off-router` are no longer expected to fail; CI runs the short scripts of fixed bugs | Stricter |
| Raft's liar test bounds its stuck runs, and tells copies who is revoked | Stricter; the second supplies an input that Raft now asks for |
| `one_order` answers `Look`, has no doubts in the calm, and needs 16 cases | Stricter. The judge is untouched |
| `transactions::reads` asks for `has_changed` and `point` | As strict, and it also checks a watch |
| The router's rig takes floors from writes; sealed bytes end in a stamp | As strict. Reads carry no floor now |
| `reads_never_travel_with_writes` is replaced; pacing uses `RANGE` | The design changed. Both are as exact, and pacing still needs many trips |
| `paging_changes_no_answer` sees shedding by the floor | As strict |
| The test of flipped bits restores whole files. Unlisted | As strict. Every bit is still flipped, with the same verdict |
| `mistakes.rs` has two proposals about one node | The promise changed. A conflict is still refused |
| `awkward.rs`, `kit_forks.py`, `kit_captures.py` and `sign-reviews-against-rival-charter.py` keep a process from its own charter file | As strict. Each takes away a new guard that would stop the set-up |
| `zeroed-sector-never-salvaged.py` | Stricter |
| Unit tests of `peers.rs` (640 ms), `window.rs` (7,200) and `plan.rs` (five times) | They follow the product's new limits. The last limit is itself looser: more dead bytes may wait for a merge |
| Unit tests of `log.rs`, `seal.rs`, `trend.rs`, `cores.rs` and `shortlist.rs`. Unlisted | As strict or stricter |
| `rehearse-systemd` starts with `--no-block`; `failover` waits only for victims that are nodes. Unlisted | As strict |
| `try_enact` passes `--allow` on; the mock bucket; new wordings and fields in tests and drills | No verdict changed |
| Other planted bugs that were edited, among them `moment-ends-early`, `give-way-while-deciding` and `free-writers-in-second-image`, which were unlisted | They read as the same bugs, or as their successors in the new reads |

## The mends of [the last check](checking-the-tests-of-transactions-and-scale.md)

| Mend | State |
|---|---|
| 1, 5, 6, 7, 8, 9 | Applied |
| 4 | Applied in another form: the operator does not sign for other ranges, so the run fails as they wait |
| 2 | In part. The bound of 10 s is in, and the changelog lacks the claim. The product fails the demand for `TRYAGAINLATER`, which is now an expected failure. `promises.md` still says that a repair ends "however busy the range is", although `writers-outrun-repair` is open |
| 3 | Only the manual's sentence. The drills still take back their claims |

## Four late fixes

| Commit | Verdict |
|---|---|
| `219ed360`, a renumbered write | No flaw found. Earlier entries commit without this one being worked out, so the wait ends. What is forgotten stays so, and the entries that raise `forgot_below` are applied before any later one is judged |
| `abe5f958`, a begun beat | Safe, but **it marks the beat before it has read any of it.** If a piece is missing, the follower or a first promotion leaves the mark with no value sent. Moving the manifests away, as the known issues advise, then ends in "has lost beats". Mark after `stretch.read`, and have the control of `damaged-beat-blocks-promotion` try a promotion first |
| `abe5f958`, ids in the feed | No flaw found |
| `cf0b9c5d`, forgotten attempts | Safe, but the list is half empty after the first late reply, so a second one still has the follower left out until the leader says `Interrupted`. That costs only time |
| `3bf38134`, witnesses | No flaw found. It changes whom a copy asks, and not what counts as a witness |

## Not checked

- Whether planted bugs are still caught. Their authors report that `gone-by-an-old-map` is not.
- New tests. The mode `sites` runs seeds 0 to 15, and its seeds 18 and 20 are reported to fail.

## Later

Mends 3 to 5 were applied as written, and each passes. The scenario with one leader catches `never-ration-writers` by itself.
