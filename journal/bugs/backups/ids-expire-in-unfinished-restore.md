# Restored ids expired before their keys were served

**Found by** the independent test of backups.

**How it showed.** With `keep_once` at 10 s, a restore's second share ran 40 s after its first. A payment that was sent again just after the exit applied twice. At the default, any break shortened the ids' new period by as much.

**Cause.** An id's period began when it was loaded, though no client could reach it until the whole restore was written.

**Fix.** A restore loads ids with no date (`once::UNDATED`). The leader's pass over the ids dates those whose keys are open, and each copy works that out from its own state, so a leader cannot date one early.
No stored entry holds such an id, so old logs replay as before.

The leader now also works its pass's result out again when it logs it, with the followers' own code. Before, a restore could replace an id between the pass's reading and its entry, and the copies would have differed.

| Not chosen | Why |
|---|---|
| Stop the range's clock while keys are closed | Snapshots and other tags' ids would not end either |
| Store the time of the last opening with the range | A new format, and every restore of one account would hold back all its neighbours' ids |
| Have the restore date the ids at its end | It can be interrupted there too, and takes as long as there are ids |

**Tests.** `a_restored_ids_period_begins_when_its_keys_are_opened`, and `a_restore_leaves_the_dating_of_ids_to_their_range` for the command. The planted bug is `date-while-closed`.

**Cost.** Each restored id is written once more, and lasts up to a sixteenth of `keep_once` longer. The leader looks up each id that it deletes. Passes begin a sixteenth of the way into a new cluster's first period, and no longer at its end.
A restore that an earlier release began keeps the dates of the ids that it had loaded.
