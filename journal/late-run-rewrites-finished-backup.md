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

**What is left.** If a run's write of its signature or manifest is held up in the network while operators delete the place *and finish another backup in it*, that write lands on the new backup. Only the store could refuse it.
`verify` then fails, as `known_issue_a_manifest_that_is_held_up_replaces_that_of_a_new_backup_in_the_same_place` shows. The manual says to take the next backup to another place.
