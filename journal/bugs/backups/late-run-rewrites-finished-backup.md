# A run that woke late rewrote a finished backup

**Found by** the independent test of backups.

**How it showed.** A backup's link to its store stalled. The operator finished it with `--resume` from another machine, noted the digest, and took an incremental backup on it. The link came back,
and the first run wrote another manifest. The noted digest no longer opened the backup, and nothing could restore the incremental one.

**Cause.** The code assumed that every run makes the same manifest. But each run names its own objects, and the last completion of a span replaces the one before. Nothing looked for a manifest before writing one.
A run also printed whatever manifest it found as its own, even that of a later backup in the same place.

**Fix.** The runs agree on one manifest before any writes it (`backup/agreement.rs`), so a late write brings the same bytes. A run checks that the manifest it prints is of its own snapshot.
One that finds its snapshot gone because another run has done the work now prints the digest, where it used to advise a new backup.

| Not chosen | Why |
|---|---|
| Look for a manifest, then write | The request that stalls may be the manifest's own |
| A conditional write | Some stores accept the condition and ignore it, and others refuse it |
| A lock | Its holder may be the run that has died, and no timer can tell that from a stall |

Our first draft of the agreement chose the next round's digest from the listing that showed the conflict. A listing is not one moment, so it can miss a mark that is older than an offer that it shows. It now lists again.

**Tests.** `a_run_that_wakes_after_another_has_finished_changes_nothing_wherever_it_stalled` stalls each kind of write in turn. `two_runs_that_made_different_manifests_write_the_same_one` has both runs
reach the choice. The planted bug is `own-manifest`.

**Cost.** About a dozen more requests at the end of a backup. A finished backup's format is unchanged.

**A place that is reused.** A run's write of its signature or manifest can be held up while operators delete the place *and finish another backup in it*. That write lands on the new backup, and only the store could refuse it.
The new backup was then lost, with all that built on it. Each backup now also keeps both under `spares/DIGEST`, a name that no other run writes. Whoever has the digest, as every incremental backup has of its base, finds them there.
That costs one more object, as large as the manifest. The test is `a_new_backup_outlasts_the_last_writes_of_a_run_that_had_its_place_and_was_held_up`, whose case of the manifest had been an expected failure.

**What is left.** Without its digest such a backup still fails, as a `known_issue_` test shows. The digest is the name under `spares/` that verifies. Taking the newest spare unasked would let a date decide which backup is restored.
