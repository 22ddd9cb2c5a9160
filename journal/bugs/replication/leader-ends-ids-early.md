# A leader could end ids early

**Found by** the author of [the range's clock](../../decisions/the-ranges-clock.md), who listed both cases as left. Either lets a resent payment apply twice.

## Before the first tick

A range took its leader's time until its clock first ticked, and a liar need never log that tick. **Fix:** in a cluster that is made under version 4 of the rules, first copies begin with an agreed clock, and every other range descends from those.

That left an older cluster's range that no honest node has led since it was made or upgraded from 0.3.0. Its followers cannot tell a liar's entries from an old release's, which they must still take. Refusing only the entries that delete ids
would not do, since a liar can date an id early and then move the clock.

Followers came to take such a time [only from two holders](unchecked-entries.md), with one exception: a copy that could not recover from a power cut without it took up to one tick. Ids are kept a tick longer, but each such restart allowed another.

**Fix:** the exception holds only in a node's first start after 0.3.0, and counts from the time that the copy had then. So the clock gains one tick in all, which ends no id early.
The test is `a_range_that_has_never_ticked_takes_no_leaders_time_after_a_power_cut`, and `lone-entry-stops-whole-cluster` with `UPGRADE=1` shows that the exception still serves.

**Cost.** If 0.3.0 crashed under load, and two voters start twice before they have recovered, their range may wait for `draft vouch`.

Two other ways fell on paper. Taking only as much time as the copy has counted would stop a seldom written range with no liar at all. Allowing it until the copy has once recovered lets the liar keep it from recovering.

## After `keep_once` was raised

An entry that deleted ids could name any earlier charter's life, because a follower that catches up must take honest entries from before a change. So an honest leader that had not heard of a raise did the same.

**Fix:** the entry carries a permit, in which two voters sign that the ids before some time have had their life (`trust/lives.rs`). Each judges by its own charter and clock when it signs, and followers check only the signatures.
Under version 4 an entry of the old kind is taken only if it names the longest life of any charter.

Putting the life in the ticks was the unbuilt plan. It needs another stored number in every range, and a permit needs none. The permit also puts the [allowance after a cut](../clients/ids-end-early-after-cut.md) in two voters' hands.

**Tests.** `a_new_clusters_range_takes_no_leaders_time_before_its_first_tick`, `a_leader_that_has_not_heard_of_a_longer_period_ends_no_id_by_the_shorter`, and two tests of permits in `data/node/tests/liars/clock.rs`. The planted bug is `leaders-life`.
The test of an earlier release's entries now runs in a cluster made under version 3.

**Cost.** A new kind of entry and two messages. Two signatures for each pass, sixteen times in a period, and two checks for each entry that deletes ids. A copy that was away from before the upgrade until after version 4 may need an image, if `keep_once` has ever changed.
