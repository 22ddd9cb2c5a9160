# Writers outrun a very slow new copy

**Found by** the author of the pacing, and shown on real processes by the independent test of the core. **It is still open on a crowded machine.**

**How it showed.** A move's destination has about 1% of a core, and clients write flat out. It got its image in 2 s, and the move was still open after 100 s.

**Why it stayed open.** The leader has only the copy's word for its pace, so whatever rate a slow copy may impose, a lying one may too. We first kept a floor for writers, and later gave that up for a ration of half the copy's rate.

**Causes that were left.**

1. Only the leader knew the copy's pace, and a drain's leader hands over before the last step. The next one began anew, with 10 s before any ration. Now every voter follows the pace, and a slow copy goes on reporting it until its move has ended.
2. The copy weighed a second image against the entries that were left. Writers go on at half its pace, so those count twice.
3. A ration that began with a second image was counted from the start of the last lap. Writers then owed all that they had written since, and **no write succeeded until the image was done.**
4. Held writes are served oldest first, so a ration can go to writes whose routers have given up. Those are now refused. This was our first guess at cause 3, and no test shows it by itself.

With the first mend alone the script's move ended after 50 and 61 s. With the second, at a load average of 130, it ended after 35 and 45 s, and once not within 100 s. With all four, at load averages of 100 to 170, four of eight runs ended within 100 s.

**Why the tests missed it.** Three planted bugs of the ration passed them. A second image came within one tick and ended each test, so no ration ever lasted. A second image now takes 12 s, the tests bound the writers' rate, and some write must succeed in every 10 s.

**What remains.** A write that waits past its router's deadline ends `UNKNOWN`, though it never ran. We tried refusing it after 1.5 s. A sealed write must then be cancelled through the log, so a refusal costs the slow copy an entry as the write would have, and some still ended `UNKNOWN`. It would take routers that seal no more writes than the ration admits.

**Tests.** `images::writers_do_not_outrun_*` and `known_issue_a_rationed_write_succeeds_or_is_plainly_refused` among the node's scenarios, and the script of this name.
