# Restarts amid purges had a node accused of `flood`

**Found by** the independent test of reports (`restarts-during-purges-flood`).

**How it showed.** A job purged accounts one by one, and the range's leader was restarted twice. Approvers named it in `flood`, and dropped its wishes to split.

**Cause.** A node paces its records of purges to half of what approvers allow it. Its allowance was full again at each start, and the approvers' account of it was not.

**Fix.** The node saves its allowance in the small file `log-space`, and runs it on the log's time, as approvers do.

**What we did not do.** An allowance that starts empty needs no file, but every restart would then hold records back for hours, and a restart loop would still get one free record each time.

**Test.** `restarts_amid_purges_do_not_use_up_what_a_node_may_tell_the_log`.

**Cost.** One more small file. [Its loss](damaged-file-gets-flood.md) was dealt with later.
