# A node that heard nothing from three voters kept them from going on

**Found by** the simulator's mode `sites`, with five copies.

**How it showed.** Requests failed for 14 s beside a one-way cut.

**Cause.** The deaf node had the lowest id and a quorum in *some* range, so its claims came first. It also claimed only while its rivals did, and they withdrew while it did, so both sides began again every 100 ms.

**Fix.** A node counts all its rivals as absent, and one that has a quorum in *all* the shared ranges comes first. It keeps a claim against a former rival until that answers. Working the rank out only once a rival was known came too late, so it is done for every peer that is about to be left out.

**Tests.** `five_copies_go_on_without_a_node_that_hears_nothing_from_three_of_them`.

**Cost.** A node works out its rank over the shared ranges for each peer that it is about to leave out, and no longer only for a rival. Not measured.
