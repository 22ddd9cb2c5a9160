# Each amendment took nodes further past `--memory`

**Found by** the independent test of large and old clusters.

**How it showed.** With 4,000 members, an idle node of 128 MiB passed 141 MiB after about 50 amendments, and gained 2 MiB with each.

**Cause.** The charter file held every charter whole. Each process built them all to save its own file, read the old file whole to check its heading, and decoded them all at once at a start. The file that records an epoch did the same.

**Fix.** Both files hold each charter as its difference from the one before, as checkpoints do. A file of the earlier form is decoded one charter at a time. In one run of the script, a node's peak was 89 MiB after 60 amendments.

**Cost.** Earlier programs cannot read a charter file that this one has amended. A start still checks every amendment, so its time still grows with their number.

**Tests.** `an_amendment_adds_only_what_it_changes_to_the_file`, which failed with 592 KB for a charter of 28, and the script of this name.
