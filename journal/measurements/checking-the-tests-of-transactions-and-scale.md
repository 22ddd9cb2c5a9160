# Checking the tests that changed with transactions and scale

> **Checking.** No edit hides a lost write. One check was weakened where the manual still promises more: snapshots and reads need not fit one order. Several others are looser than their reasons require.

A model that wrote none of this code read the edits to existing tests, checkers, drills, bug scripts and planted bugs between `41d370cf` and `83a2196c`.
It built and ran nothing, so every verdict comes from reading, and no mend has been tried. *Unlisted* means that no author had put the change up for a check.

## Looser

| # | Change | Verdict |
|---|---|---|
| 1 | The simulator's `payers.rs` and `tests/promises/markets.py` seek one order for reads and another for snapshots (`b4911d99`). Unlisted | **Hides a gap between the product and its manual** |
| 2 | Two tests in `scenarios/images.rs` accept any result within 4.5 s. The expected failure that one replaces wanted success within 2 s | The reason is sound, but **both would pass if the ration refused every write** |
| 3 | `forked-range` and `denied-write` take back the twins' claims before the node returns | Looser, with a sound reason. It avoids a wait that is designed, and that no test on real processes now meets |
| 4 | The simulator's operator signs for debts once it has emptied a liar's disk | The reason is sound, but it signs for every node and range |
| 5 | In mode `forks`, R3 counts the liar as caught up | The reason is sound, but it counts the liar even if neither twin has caught up |
| 6 | Raft's new liar test with early entries ignores runs that stay stuck | Leaves a known bug without a test. Its author saw 2 of 10,000 |
| 7 | `own-leftovers-ignored` is now caught by a test of the driver, not by `one_order`. Unlisted | The guard is still tested, but the random search seems to have lost that case |
| 8 | `zeroed-sector-never-salvaged.py` spoils its sector before the start | Sound for a filter, which now stays in memory, and the verdict is the same. `WHERE=row` needlessly loses the sector that fails while the node runs |
| 9 | The check for flapping leaders remembers slow reads from the 10 s before a cut | Looser, with a sound reason. That is the node's `COST_WINDOW_MS`, and the node must also be on probation |

## The mends

Mends 1, 4, 5 and 9 have since been applied, and the first in [a wider form](../decisions/reads-and-snapshots-in-one-order.md). Of mend 3 only the manual's sentence was taken, since a drill should not sign `draft vouch` on a user's cluster.

**1. Two orders.** A snapshot holds a write from when it is logged, and a read shows it only later. Say that A is logged before the pause and commits slowly, and B is made in another range just after the pause.
The snapshot has A without B, and a read across tags can show B without A. No one order explains both. At `689fef66` the simulator compared audits with snapshots (`check_all`), and `62d887a0` demanded one order of everything.
The commit that split the order names no seed, and we found no page about it.

Each transaction is still whole, and what `snapshots.md` promises holds. But `docs/use/commands.md` says that each command takes effect at one moment, and that this holds "in snapshots and backups".

- To keep that promise, have a copy that is marked for a snapshot answer no read until it has applied the entries through its mark. Then use one `Order` in `payers.rs`, and return `list(markets.values())` in `as_single_tags`.
- Until then, end that sentence with "That holds through any failure that a write survives. A snapshot or backup has each command whole or not at all."
  Add to the known issues: "**A snapshot and a read can disagree on the order of two writes** that overlap each other and its `SNAPSHOT CREATE`." Add the case above to `scenarios/cuts.rs` as an expected failure.

**2. Rationed writers.** Sixteen open writes cannot each take under 2 s at four a second, so the old test was wrong. But its successors look only at the time, and the router answers everything by then.
The product has changed as well: a ration has no floor, where writers used to keep 30 ms of every 250. So one slow copy can fail writes that two sound ones could serve, as `second-opinions.md` says.

- In `replay_under_load`, note when a write last succeeded, and assert at each tick that this was under 10 s ago, which is two laps.
- In both closures, also require `result.as_ref().err().is_none_or(|it| it.is_transient())`, since the manual allows only `TRYAGAINLATER`.
- The changelog says that a repair "ends however busy the writers are". `writers-outrun-repair` is still open, so strike those words.

**3. The drills.** The node returns under its key with a disk that lacks what a twin claimed. It cannot tell that from a lost write, so the range rightly waits for operators. Every verdict on the lie is taken before the retraction, and the last read still demands the acknowledged count.
But the retraction is sent once, with no confirmation. If it is lost, or the drill is interrupted, a user's range waits, and `drills.md` does not say so.

- Say there that an interrupted drill can leave `writes-missing`, which `draft vouch` ends.
- Better, delete `take_back_claims`. After `rig.play`, wait until the range serves or some node's `stats.owing` is set. Check that no read gives too little meanwhile, sign those tickets, and then call `check_end`. That would be the first test of that path on real processes.

**4. The operator.** `has_emptied_a_liar` stays set, and applies to all nodes. A range of honest copies that waits by mistake is then freed too, and the run passes. A loss would still show in the read-back.
Keep the liar's id in place of the flag. Have the node give the ranges in its `Owing`, and fail the run if one of them has never seated the liar, itself or through a parent.

**5. R3.** Delete `|| twins == Some(seat.node)`. Move the update of `history.reached` from `check_copies` to a function, and call that for the second twin's ready copies in `as_second_twin`, before it swaps back.

**6. Stuck runs.** The known issues list this bug, but its expected failure covers only moves. Three voters pass because their seeds miss it.
Add `known_issue_three_voters_go_on_once_the_liar_is_revoked` with seeds 4294971492 and 4294972717. In the test with early entries, assert that at most two runs of three voters are stuck.

**7. `one_order`.** Run the planted bug against it. If it is caught, name both tests in `caught_by`. If not, `note` a hint that reaches a driver whose own attempt has failed to unlock, and draw faults until the runs have it.

**8. The sector.** Touch the switch before the start only if `WHERE` is not `row`, and otherwise after it, as before.

**9. Flapping.** No mend of the check. The new constant has taken the comment of `WATCHED_FOR`, so move that line down.

## As strict, or stricter

| Change | Verdict |
|---|---|
| The drill `redirect` names another stranger if its own joins the range | As strict. It excuses only a node that the router's map has in the range |
| The interrupted rotation waits before its next draft | As strict. Both refusals and the steps are still demanded |
| The isolation check ignores `is_unsettled`. Unlisted | As strict. The field is new, and every older one must still clear |
| The simulator adds locks in memory to those in the store. Unlisted | As strict. It also alters locks and gives false hints, which is stricter |
| `one_order` answers `Point` and `Unchanged`, and advances drivers less often | As strict, but for 7. The judge is untouched, and runs must meet 15 cases, not 11 |
| `tests/promises` judges markets apart, and models `ADD` | Stricter, but for 1. Older clients are judged as before |
| `repairs.rs` stalls checkpoints, and counts the moves begun | Stricter. Thirty seconds must still blame no leader. No test now bounds a whole cluster's rate of moves, since that brake is gone |
| The checkpoint that is too large has 200 MiB, not 100; the test of many amendments has a larger map | As strict against the new limit of 192 MiB |
| `Cluster::deniers` hides from a staged liar what it had claimed | As strict. Without it the real program would stop lying |
| `proofs.rs` loses marks, `disputes.rs` cuts approvers off | Stricter. Each takes away a second guard |
| Raft's liar calls `pardon()`; five voters must go on | As the node does once it has read the command log; stricter |
| Expected failures became ordinary tests: the lost disk, the failing path, two on destinations | As strict or stricter |
| `commit-before-own-sync` and `held-but-by-the-leader` went with their guards | Sound. `handle_appended` ignores an index beyond `shown`, and only a sync raises that within a term |
| Two planted bugs of wide deletes went with their code. Unlisted | Sound. `across.toml` has their successors |
| Planted bugs that follow moved code, or remove a second guard | They read as the same bugs |
| Sessions and clients: `CROSSSLOT` became success, deletes in parts name over 1,000 tags, outcomes are logged | The promise changed. Each old path is reached another way, and outcomes have tests of their own |
| The ledger's outbox and the gateway's `largest()` took their tests along | Sound. The ledger's fault test is stricter |
| The driver's tests, `locked_keys.rs`, hints to both survivors, and unit tests of merges, heat and a snapshot's window | They pin the new behaviour as exactly as the old |

Both arms of the simulator's choice of `early_members` are 0 while that switch is off, so it never runs early entries.

## From `41d370cf` to `689fef66`

| Change | Verdict |
|---|---|
| The mends of [the last check](checking-the-tests-of-one-history.md): `altered.rs`, `cuts.rs`, `disks.rs`, `doubles.rs`, `unlogged.rs`, a script of Raft, and false votes | Stricter, as that page says |
| `denied-write` tries up to six elections | Sound. It repeats only a set-up that failed, checks for loss each time, and fails if none succeeds |
| The ignored searches of one history take a move's two steps one at a time, and search two terms from `PLAIN`, not `LIAR` | **Looser,** since the whole move is too large to search. Raft's random liar covers it. To mend, keep `holds(MOVE)` and the old search of two terms as an ignored test of their own |
| The forking drills and seeds are no longer ignored | Stricter |
| nextest groups the tests with clusters | As strict. Still eight at once on 32 cores, and no retry |

## Not checked

- Whether the planted bugs are still caught. The last check found that unchanged tests had lost more than edited ones, and only a run shows that.
- Most new tests, `verify/bench`, and the scripts that measure.
