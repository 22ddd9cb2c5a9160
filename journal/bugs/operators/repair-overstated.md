# The console overstated a repair of overwritten data

**Found by** the independent test of the console.

**How it showed.** A range of 100 KB that had been overwritten a hundred times was shown with 10 MB left to copy.

**Cause.** The figure was each range's estimate of its size, which counts every write as growth until the range is next surveyed.

**Fix.** A node scales its figure by what its store holds against what all its copies estimate.

**Test.** `what_a_repair_has_left_to_copy_does_not_grow_with_overwrites`, among the node's scenarios.

**Cost.** None. It is still an estimate: it counts dead rows until they are merged away, and takes a node's ranges to be overwritten alike.
