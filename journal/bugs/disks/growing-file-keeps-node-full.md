# Deletes freed nothing after another file had taken most of the reserve

**Found by** the test of [the fix for a disk that another file fills](full-node-stays-full.md).

**How it showed.** The file took more than one ballast. All that remained was kept for logging deletes, so no merge could write a row.

**First try.** Merges may borrow three quarters of the ballast for writes. That freed five nodes of six. A merge holds on to a table of each run until it has passed all of it, so it can use up any small room before it frees a byte.

**Fix.** Besides that, a merge leaves one table's room unused. When it can go no further, single tables are rewritten without their dead rows. That needs room only for the table's live rows, and frees more at once.

**Options.** Punching holes in the merged front of a table needs no room at all, but a salvage would take them for damage.

**Tests.** `deletes_free_space_though_the_merge_has_no_room_to_pass_its_first_table`, which fails without the rewriting, and `merges_get_room_after_another_file_has_taken_their_ballast_and_deletes_keep_some`. The script held in 4 runs of 4.

**Cost.** Deletes may be left only a quarter of their ballast. A file that takes all but that still leaves room only to drop tables with no live row.
