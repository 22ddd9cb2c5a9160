# Nodes that restarted often never compared their large ranges

**Found by** the authors, and noted in [one comparison](../../decisions/one-comparison.md).

**How it showed.** An altered row in a range of 16 MiB was found within one life of 60 s, and never in thirty lives of 2 s. At full size a range takes days to get its turn.

**Cause.** A range saves up for its comparison, and began from nothing at each start.

**Fix.** It begins at a point that the date carries round at the node's rate, with an offset for each range. A node then compares as much just after a start as at any other time, and large ranges as often as before.

**What we did not do.** Storing what each range has saved would take a new form for every copy, and a write for idle ones.

**What failed.** The fault tests that alter a row restart its node once, and rely on half a minute before the next comparison, so that a client reads the row first. One of them then failed by chance. A disk now gets the head start only from
its second restart on. That was chosen for those tests, and costs a range one period at most.

**Test.** `an_altered_row_is_found_however_often_nodes_restart`.

**Cost.** None in formats or in rate. On a node that leads many ranges, a restart moves each one's turn at random, so the time to find a row is an average and not a bound.
