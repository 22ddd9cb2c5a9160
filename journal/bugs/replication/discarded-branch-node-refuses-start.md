# Nodes on a fork's discarded side refused to start, and advised emptying their disks

**Found by** the independent attempt on the fixes of charters, on real processes. The check of a saved map against the charter file had brought it in.

**How it showed.** The discarded branch had an amendment, and the kept one replaced two operators. With the epoch's charter file, two of three nodes exited, and told operators to move their folders aside. No key was served.

**Cause.** A process added the file's charters to its own branch's, whose operators had not signed them. That failed, so the saved map counted as contradicting the file.

**Fix.** If the file has an epoch that is later than every saved charter, the process takes the file's charters, and leaves its branch as it would after any epoch. The error that remains says to keep the folder.

**Test.** `a_node_on_a_discarded_branch_starts_with_the_epochs_file_although_its_operators_are_others`.

**Cost.** None: the file is each process's root of trust already.

**What is left.** Such a process cannot take the epoch while it runs, since it knows none of the signers. Before the epoch, it refuses the kept side's file.
