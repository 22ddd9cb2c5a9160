# Retired nodes erased records that were not archived

**Found by** the test of other systems' reports.

**How it showed.** Three of six nodes were retired while the feeder was stopped. The feed lacked half of 256 writes.

**Cause.** Records stay on the node that a copy leaves, and nothing asked about them before a retirement.

**Fix.** Once the nodes are empty, `submit` waits until the archive has a beat that ended after that. If none comes it stops, and names `--allow feed-gap`. It asks about the archive and not about those nodes, since they may be down by then. For a node merely not to erase would not help: no feeder asks a retired one.

**Test.** `nodes_are_not_retired_before_their_records_are_archived`, and the script `retire-erases-unarchived-records`.

**Cost.** With the feed on, a retirement takes a few seconds more.
