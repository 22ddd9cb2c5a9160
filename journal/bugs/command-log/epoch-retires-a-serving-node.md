# An epoch retired a node that was still serving

**Found by** reading `submit`'s waits.

**How it could show.** `draft epoch --retire` took any member's name, and `--allow undo` let a node through. Operators could then rebuild its ranges at once.
Two such nodes that were only cut off, with a router, would go on acknowledging writes for half a minute beside the rebuilt range.

**Cause.** An amendment retires a node only if it is dead or empty, and `submit` waits for as long as a dead node might still serve. An epoch had neither guard.

**The fix that would not do.** The known issue asked for the amendment's wait. But that wait counts on the node having been silent for `dead_after` already, and so is zero by default.
A full half minute before the announcement is no better, since a live node can be cut off just as it ends. Nor is one after it: the epoch comes into force only when its new approvers run.
And a node that is dead by the epoch's block may have been revived in the blocks that the epoch discards.

**Fix.** `draft` and `submit` refuse an epoch that retires a node, unless a charter of some branch has retired it already. Operators retire it afterwards, by an amendment. The manual never offered an epoch for that.

**Test.** `epochs::an_epoch_retires_no_node`, and the planted bug `epoch-retires-a-node`.
