# A range that lost every copy could never be restored

**Found by** the second independent test of operators' tools, on real processes.

**How it showed.** Three nodes that shared a range were lost and retired. The tools advised restoring a backup, but a restore needs the range to serve, and a second rebuild was refused. No backup of the
healthy ranges could be made either, since a snapshot needs every range.

**Cause.** The rule for a rebuild asked for a survivor among the range's holders.

**Fix.** From version 4 of the rules, any live node may be named if all holders are retired. It finds no source, and [begins the range empty](../rebuilds/rebuild-from-empty-only-survivor.md). The draft leaves such ranges out unless it is given
`--allow empty`, because an error is a better answer than nil until operators are ready to restore. The map shows this case, so each signer must allow it too.

**Tests.** `a_range_with_no_copy_left_can_begin_again_on_any_live_node`, among the rules' tests, and `keys_that_lost_every_copy_can_be_restored` on real processes.

**Cost.** A cluster must be upgraded to version 4 of the rules first. Between the rebuild and the restore, the keys read as absent.
