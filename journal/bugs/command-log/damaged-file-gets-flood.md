# A node that had lost a small file was named in `flood`

**Found by** the independent test of the core, once, in a run that damaged files. `damaged-file-gets-flood` repeats it.

**How it showed.** Amid purges with long bounds, a node restarted with `log-space` damaged. Approvers reported that it had sent more than the log takes.

**Cause.** That file holds [the node's allowance for records](restarts-during-purges-flood.md). Without it the allowance was full again, and the approvers' account was not. One loss is enough, since a node may use half of that account and a record more.

**Fix.** A node whose records are in the log, and whose own account has never been charged, takes an eighth of the allowance to be left. That covers an emptied disk too.

**Test.** `nor_does_the_loss_of_its_own_account_of_that`, and the script.

**Cost.** Such a node logs about 40 purges at once in place of 350, and has the rest back within two hours. So does one that has logged records under a release without that file.

**Left,** by reckoning. Some five losses within two hours of unbroken purges still add up to the alert.
