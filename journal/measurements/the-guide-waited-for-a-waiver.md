# The guide waited for a waiver that was not needed

> **Testing.** The test of the operator's guide hung now and then. Its staged outage killed a node that could be empty, and an empty node does not count towards the limit on deaths.

**How it showed.** `the_guide_runs_from_top_to_bottom` was stopped after 900 s, once in three runs of CI. It prints a section's name only when that section ends, and the last was "Audit the log".

**Wrong guesses.** The run that hung was the first with a fix for the memory of a node that catches up, so we suspected that. Next we suspected a command of the epoch that might have no time limit. Neither had any part in it.

**The cause.** Of seven more runs, two hung. In the one that we looked at, `status` showed all five killed nodes as dead with no waiver.

1. "Revoke a stolen key" has all of n6's copies made elsewhere, and the next section brings n6 back.
2. A range that has moved rests before it makes a balance move. So nothing need be due, and `wait` rightly ends while n6 is still empty.
3. Two seconds later, "Many nodes are down" killed n6 to n10, and polled `status` for the advice to sign a waiver.
4. By rule R9 a node that dies with no copy does not count. Four deaths are within the limit, so the advice never came.

The cluster did what the rules say. The test passed whenever some range that had not moved gave n6 a copy in time.

| Option | Verdict |
|---|---|
| Have `wait` outlast ranges' rests | It would slow every operator's script, to suit one example |
| Have the guide poll until n6 has a copy | More to read, and n6 would die nearly empty |
| Kill n5, which is n6's neighbour, in its place | Chosen. The outage is still two racks and a half. n5 has held copies from the start, and took some of n6's, so more is lost than before |

## A second failure behind it

One of the next three runs failed in "Two racks are lost". The guide says that `status` names the keys of the ranges that have stopped. There were 21, and its table ended after 20.
That was the program's fault, so the test is unchanged. The table now has every range without a majority, and cuts only the others short.
