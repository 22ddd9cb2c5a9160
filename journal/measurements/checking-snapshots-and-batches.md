# Checking snapshots, affidavits and batches

> **Checking.** Two readings, a record under faults and an outsider's upgrade. They found a lost write, a deleted key that came back, and starved reads. None had been released.

Each checker was a model that had written none of what it checked.

## What they found

| Found by | Fault | What was done |
|---|---|---|
| Reading | A voter's affidavit left before its term was synced. With a liar and two restarts, an answered write was dropped | Fixed, with two scripts that failed. A second reader found nothing |
| Reading | A checkpoint dropped a deletion that followed a batch in a cleared span, so the key came back | Fixed, with a test that failed |
| The record | An ordinary user's wide `MGET` starved behind background jobs: 4 of 180 were answered under faults | [Fixed in part](../decisions/payments-before-batch-jobs.md) |
| The record | Two pipelines of snapshot reads took 4.5 s with a majority down, and two jobs 4.1 s, where the promise is 4 | Not traced |
| Alternating runs | Convoys took a fifth off one machine's pipelined peak | [They begin only after 50 ms](../decisions/convoys.md) |
| The simulator | A late `Finish` read cold rows on the loop. A leader held replies that no follower would confirm. A slow disk was not named | Fixed |
| The simulator, seed 9 of `7ed5b4a9` | A leader on probation traded the lead each second with a voter that was cut off from the third | It keeps the lead, and that seed then passes. No scenario pins this, and later changes moved the seed off it |

## The record

Four runs on 10 or 24 nodes had 57 faults: kills, pauses, emptied disks and lost racks. They had 388 snapshots, 400,000 operations on busy keys, 25,000 payments and repeats, 8 restored backups, and 4 promoted standbys with shares. No write was lost, and no answer was wrong.
It came before every fix in the table but the first. It had no liar, cut link, power cut, split or merge.

## The upgrade

A checker that read only the changelog and the manual took 24 loaded nodes from 0.3.0 through a canary and back, the whole roll, the signing and the move into cells. 51 requests failed, all at a restarting router. 13,264 writes and 14,242 payments were whole, in the feed too, and the old chain of backups restored.
It tried no standby, site or fault, and the load was 150 requests a second. Its notes on the wording are now in the changelog. `wait` still says that the work goes on when a move is held.

## Tests that changed

A reader went through those that had changed by the end of the main work. It put two tests of snapshots back under the newest rules. These are looser, or not shown to be as strict: ([Some were restored later.](checks-that-failed-by-chance.md))

- `resumed-restore-keeps-damaged-rows.py` holds with its bug planted. A Rust test catches that bug.
- The simulator no longer makes the snapshots of a cluster that has not signed the upgrade.
- The mode `slow` counts requests in flight at a rack's loss as beside that loss.
- Two known issues of repair were aimed anew, and no one traced why they had moved.

**Five later changes had a second reader.** The test of an S3 outage has values that do not compress. The drill `denied-write` tries again if the elected copy had caught up. The test of snapshots amid killed routers now bounds and drops those that they leave: amid payments, 20 of 24 interrupted ones stayed open. A known issue of long reads now has to pass. And the scripts' set-up of a dispute has 40 tries in place of 8: in 24 runs each try hit about one time in three, so 8 missed in about 3% of runs, as `dispute-without-versions` did once.
That reader found two looser. The set-up now fails if a client ever gets the altered value. The test of snapshots still does not count partial ones that it drops. It found no loss in the last three fixes of the product, and suspects that handing requests back can log retries much faster.

**Unexplained,** each once at a load average of 150 or more: a rolling restart failed two requests, and honest nodes left out a flooded one.
