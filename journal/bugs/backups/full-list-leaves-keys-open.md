# A restore went on although a range had not closed its keys

**Found by** a reading of the restore's code, as a suspected silent loss, and then shown on real processes (`full-list-leaves-keys-open`).

**How it showed.** Every other share of a restore under a long prefix was run, which filled a range's list of closed keys. The next share, and a second restore, then said that another process had finished them or given them up.
The second left its keys closed in one range and served in the next.

**Cause.** A range whose list would pass 1 MiB leaves it as it is, and replies as to a step that had nothing to do. The restore did not look at the difference.

**Fix.** After any step, a repeat of it would change nothing. So the restore works the step out on the reply, and stops if anything is left to do. One that has yet to write then opens its keys again. Steps that open keys or give up are not checked, since they make the room.

**A wrong guess.** We found no way for it to exit with 0 and lack a key or an id: it ends only when every range has noted its keys as written, and that note is refused too.

**Tests.** `a_restore_changes_nothing_if_one_of_its_ranges_has_no_room_to_close_its_keys`, which fails on the earlier program, `a_reply_shows_whether_the_list_had_room_for_the_step`, and the script, which also finishes the first restore and compares its keys.

**Cost.** None.

**What is left.** A merge joins two lists whatever their size. If the sum is over the limit, a step that shortens it is refused too, unless it gets below. That takes about ninety unfinished restores with the longest keys, or many thousands with short ones.
Only `known_issue_a_list_that_a_merge_has_made_too_long_cannot_be_shortened` shows it. Letting such a step through would change what logged entries give, and so needs a new version of the rules.
