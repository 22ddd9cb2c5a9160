# A guard for each fixed bug

> **Checking.** Each bug script that CI does not run names a Rust test of its cause, and a lint keeps that list true.

**The problem.** CI ran 141 of the 294 scripts of fixed bugs. Nothing said whether the other bugs could come back unnoticed.

**How we judged.** A model read each script's trigger beside the Rust tests that its fix's commit, its journal page or a search of the tests' names suggested. It found one for 143. Those bugs were not planted again, so that is a judgement and no proof.
Many of those tests stage only the cause, such as one bound of the store where the script measures a node's memory. So no script was deleted.

| Option | Outcome |
|---|---|
| Run all in CI | About ten minutes at 14 jobs, without the two that take 18 and 27 minutes |
| Name the test in the journal only | Under half of the scripts were named beside a test there, and nothing checks such names |
| A list, and a lint that fails if a script is unlisted or its test is gone, ignored or expected to fail | Chosen. The lint takes 0.2 s |

## The ten that had none

The list is [`guards.txt`](../../tests/bugs/guards.txt).

| Script | New guard | Seen to fail when |
|---|---|---|
| `drain-retires-disputed-version` | The script itself, which held in 15 runs of 15 | Not tried |
| `many-starts-unproved` | A scenario | A disk remembers 32 starts |
| `moved-range-needs-approvers` | A scenario | A node logs no blocks |
| `data-loss-alert-lost-after-epoch`, `ended-alert-back-after-epoch` | One test of the approvers | The kept approver's word does not count |
| `honest-alert-shown-as-false` | Another | A new approver takes over no alert |
| `three-new-approvers-stuck` | Another, of 8 s | Not tried |
| `long-log-memory` | A scenario, beside the store's test of spilling | A replay never spills, or never trims |
| `restore-slow-link` | A unit test, with no clock or link | Batches take no turns |
| `snapshot-saturates-nodes` | A scenario with 600 ranges, of 17 s on a crowded machine | Ranges tick out of turn: 2,394 questions in 4 s, against a bound of 1,800 |

The last three count steps where their scripts measure memory or time, so they cannot fail by chance. The first would not notice a replay that read its whole log into memory again.

**A wrong guess.** The first scenario of many starts failed at 36 starts and passed at 6, just as the bug had. Its nodes stored no missed entries, so the returning voter probably needed an image from a single source. It passes once they store them, as real nodes do.

## Runs of the slow scripts

These were on the programs of `22c00c73`. None was made on the build of `e4d0e3e3`, whose product has the same source.

| Scripts | Outcome |
|---|---|
| 143 | Held. Twelve first failed their set-up, since nftables was not installed |
| Five `upgrade-` scripts, and `verify-misjudges-missing-spare` | Set-up failed, with no build of 0.3.0 at hand |
| `listing-stretches-snapshots`, `merges-stop-id-clock`, `snapshots-stop-id-clock`, `snapshot-saturates-nodes` | Not run |

## One of each tool

The three suites in Python now share `tests/dev.py`, though each starts `dev` in its own way. The measuring scripts keep their own wrapper.
The bug scripts' eight C files became one rule in the fault tests' `shim.c`. After both changes 179 bug scripts, the clients' tests and the promises passed, once each.
The clusters in memory were not merged.
