# `health` blamed a silent node while every node ran

**Found by** the independent test of [entries that a copy cannot check](../replication/unchecked-entries.md).

**How it showed.** Two nodes returned from one power cut with new keys. Their range waited, and `health`, `status` and clients' errors said to bring back a silent node.

**Cause.** The two treat the holder of an entry that they cannot check as silent, and then reported it so.

**Fix.** Such a copy does not count as waiting for a silent voter while it hears the holder. `health` says only `one-source-left`, and the alert names the holder.
`draft vouch` now signs for that holder's entries. It used to vouch for the two disks, which dropped them.

**Test.** `copies_that_cannot_check_a_running_voters_entry_blame_no_silent_node_and_take_one_signature`.

**The wait stays.** Either node may have acknowledged the entry and lost it, or the holder may have forged it. Only their old keys could tell, and those have been replaced.
