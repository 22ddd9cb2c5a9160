# A retired member's alerts hid those of its namesake

**Found by** the independent test of operators' tools, on real processes.

**How it showed.** A coordinator was accused, and replaced by a new one of the same name. That one's illegal command appeared neither in `alerts` nor in `health`. Nor did a new node's `disk-old`, with no attacker.

**Cause.** Approvers keep alerts by the culprit's id, but commands merged them by its name. The older one, which had ended, took the newer one's place.

**Fix.** Commands merge by the id as well, and the console and the webhook tell the two apart by it.

**Test.** `a_retired_members_alert_does_not_hide_its_namesakes` and `namesakes_problems_are_not_the_same`, each seen to fail with the id left out, and the script `reused-name-hides-alert`.

**Cost.** None. Two alerts can now have the same kind and name, and their metric is the sum.
