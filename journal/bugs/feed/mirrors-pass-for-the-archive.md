# Mirrors still passed for the archive, and others' ids for its own

**Found by** the independent check of [the fix for second archives](second-archive-takes-records.md).

| How it showed | Cause | Fix |
|---|---|---|
| After the nodes had restarted, a stale mirror was accepted, and a consumer got 50 payments twice | Only checkpoints kept a release. I had thought that harmless, since the replay files those records again and the mirror stays whole | Nodes log each release |
| A spare on a current copy locked the running feeder out | Both archives were whole, and the first to release won | A new feeder waits until the other has begun no beat for 3 s |
| An upgraded feed took another cluster's id, and `XRANGE` gave nothing for one | Only numbers were compared, and that id lay among those that the upgrade had skipped | An entry's id must name a beat that the archive has |

The last fix also covers a mirror that lacks only a beat which no node has heard to be archived. An `XRANGE` from the very first id no longer gets `FEEDGONE`, which my fix for bare beats had caused.

**Test.** `a_stale_mirror_is_refused_after_the_nodes_have_restarted`, `a_feeder_begins_no_beat_while_another_goes_on_with_a_copy_of_its_archive` and `a_consumer_gets_each_record_once_and_in_order_however_it_reads_and_whoever_serves_it`. The scripts `stale-mirror-repeats-records-after-crash`, `spare-on-mirror-locks-out-real-archive` and `other-clusters-id-passes-after-upgrade`.

**Cost.** One more record in each node's log for each busy beat, and a listing of the store for each idle one. Starting a spare holds the feed up for about 4 s.
